#pragma once

#include <vector>

#include "protocol/shard/state/chunked_array.h"
#include "protocol/wire/requests.h"

namespace tallytree {

// A ledger index that got or gave up a number at a time.
struct NumberEvent {
  // A seat, or the number of a vacated position.
  SeatNumber number = 0;
  LedgerIndex index = 0;
  WallTime time = 0;
};

// An append-only sequence of NumberEvents. Events with one time and with consecutive numbers and
// indexes, such as those of one key, share a Run.
class NumberRuns {
 public:
  // Bounds the work of loading one snapshot piece.
  static constexpr SeatCount kMaxRunLength = 32;

  // Stored in snapshots.
  struct Run {
    NumberEvent first;
    // The length of the sequence up to the end of this run. A seat's index has one event and a
    // position's at most two, so it fits.
    std::uint32_t end_offset = 0;
  };

  [[nodiscard]] const ChunkedArray<Run>& get_runs() const { return runs_; }
  [[nodiscard]] std::uint32_t get_length() const { return get_first_offset(runs_.size()); }
  [[nodiscard]] std::uint32_t get_first_offset(std::size_t run_index) const {
    return run_index == 0 ? 0 : runs_[run_index - 1].end_offset;
  }

  // Appends `count` events with consecutive numbers and indexes.
  void append_events(const NumberEvent& first, SeatCount count = 1);
  // Returns the numbers of the events from `begin` to before `end`, which is at most the length.
  [[nodiscard]] std::vector<SeatNumber> list_numbers(std::uint64_t begin, std::uint64_t end) const;
  // Precondition: `offset` is below the length.
  [[nodiscard]] NumberEvent get_event(std::uint64_t offset) const;
  // Precondition: the indexes of the events ascend.
  [[nodiscard]] std::optional<NumberEvent> find_event(LedgerIndex index) const;

  // Calls append(event) for each event of the encoded runs in `piece`, which must continue this
  // sequence. `append` must append the event to it.
  template <class Callback>
  void expand_piece(ByteView piece, Callback&& append) const {
    visit_elements<Run>(piece, [&](const Run& run) {
      const std::uint32_t count = run.end_offset - get_length();
      if (count == 0 || count > kMaxRunLength) {
        throw DecodeError("shard snapshot has a run of offers or returns with an invalid length");
      }
      for (SeatCount offset = 0; offset < count; ++offset) {
        append(advance_event(run.first, offset));
      }
    });
  }

 private:
  [[nodiscard]] static NumberEvent advance_event(const NumberEvent& event, SeatCount count) {
    return {event.number + count, event.index + count, event.time};
  }
  // Returns the partition point of the runs. Consecutive calls mostly have adjacent results.
  template <class Predicate>
  [[nodiscard]] std::size_t find_run(Predicate is_before) const;

  ChunkedArray<Run> runs_;
  mutable std::size_t found_index_ = 0;
};

}  // namespace tallytree
