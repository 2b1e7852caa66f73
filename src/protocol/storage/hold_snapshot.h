// The snapshot pieces of a HoldLedger.
#pragma once

#include <array>
#include <vector>

#include "protocol/shard/state/ledger.h"
#include "protocol/wire/snapshot_value.h"

namespace tallytree {

// The sections of the pieces, in order. Each piece is a sequence of elements, without a tag.
enum class HoldSection : std::uint8_t {
  kStatuses,
  kOfferRuns,
  kReturnRuns,
  kNewRanges,
  kUnannouncedRanges,
  kRunningRanges,
};
inline constexpr std::size_t kHoldSectionCount = 6;

// Precedes the pieces of the sections, and then those of one value.
struct HoldHeader {
  std::array<std::uint32_t, kHoldSectionCount> section_piece_counts{};
  std::uint32_t value_piece_count = 0;
};

struct HoldSnapshot {
  HoldHeader header;
  std::vector<SharedBytes> pieces;
};

[[nodiscard]] HoldSnapshot create_hold_snapshot(const HoldLedger& holds);
[[nodiscard]] std::uint64_t estimate_hold_size(const HoldLedger& holds);

// Builds the HoldLedger of one ledger from the pieces that follow a header.
class HoldLoader {
 public:
  virtual ~HoldLoader() = default;

  // Returns true with the last piece, which creates ledger.holds.
  [[nodiscard]] virtual bool add_piece(ByteView piece, Ledger& ledger) = 0;

 protected:
  // Copies the fields that the value of every disk format has.
  template <class Value>
  void restore_data(Value& value) {
    data.hold_seconds = value.hold_seconds;
    data.assignments = value.assignments;
    data.assigned_length = value.assigned_length;
    data.pending_voids = std::move(value.pending_voids);
  }
  template <class Value>
  void restore_timers(const Value& value) {
    timers.service_time_us = value.service_time_us;
    timers.incomplete_index = value.incomplete_index;
    timers.partial_offer_time_us = value.partial_offer_time_us;
  }
  void add_return(const ReturnLog::Return& item, const Ledger& ledger);
  void create_holds(Ledger& ledger, const std::optional<HoldCounts>& counts);

  HoldLedger::Data data;
  HoldLedger::Timers timers;
  ReturnLog returns;
  PieceJoiner value_pieces;
};

[[nodiscard]] std::unique_ptr<HoldLoader> create_hold_loader(const HoldHeader& header);

}  // namespace tallytree
