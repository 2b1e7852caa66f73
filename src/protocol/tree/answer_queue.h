#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "protocol/tree/origin.h"

namespace tallytree {

// Returns true if `run` can also answer `count` requests from `origin` on with `answer`.
[[nodiscard]] bool can_extend_run(const AnswerRun& run, const Origin& origin, std::uint32_t count,
                                  const Answer& answer);

// The unsent answers for one child, merged into AnswerRuns and divided into frames. The grants of
// one block share one Grant, and those of consecutive short blocks share one list.
class AnswerQueue {
 public:
  // Answers `count` consecutive requests from `origin` on, like an AnswerRun.
  void add_answers(const Origin& origin, std::uint32_t count, const Answer& answer);
  // Adds the answer to one request if it is a grant that continues the open list, which does not
  // change get_size. Otherwise returns false.
  [[nodiscard]] bool try_list_grant(const Origin& origin, const Answer& answer) {
    if (open_run_ || !answer.grant || !answer.body.empty() ||
        !can_extend_list(origin.lane, origin.sequence, answer.status)) {
      return false;
    }
    // A grant that follows the previous one, with its quantity, may start a long block.
    const Grant& grant = *answer.grant;
    const bool is_next = grant.first_index == next_index_ && grant.sale_id == last_sale_id_ &&
                         grant.quantity == last_quantity_;
    last_sale_id_ = grant.sale_id;
    next_index_ = grant.first_index + grant.quantity;
    last_quantity_ = grant.quantity;
    if (is_next) {
      return false;
    }
    listed_grants_.emplace_back(grant);
    return true;
  }
  // Appends the answers of one frame to `frame`, and removes them.
  void take_frame(Bytes& frame);

  [[nodiscard]] bool is_empty() const {
    return !open_run_ && listed_grants_.empty() && runs_.empty() && !has_full_frame();
  }
  [[nodiscard]] bool has_full_frame() const { return !full_frames_.empty(); }
  // In bytes, without the run and the list that can still grow.
  [[nodiscard]] std::size_t get_size() const { return full_frame_size_ + runs_.size(); }

 private:
  struct EncodedGrant {
    explicit EncodedGrant(const Grant& grant) { write_encoded(bytes.data(), grant); }

    // Zeroing it first would take longer than encoding it.
    std::array<char, kEncodedGrantSize> bytes;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  };

  // Returns true if the next element of listed_grants_ can be for `sequence`.
  [[nodiscard]] bool can_extend_list(LaneIndex lane, SequenceNumber sequence, Status status) const;
  // Closes the open list, and starts another, unless can_extend_list.
  void prepare_list(LaneIndex lane, SequenceNumber sequence, Status status);
  // `is_continued` says that the next answer is for the next request, and has grants.
  // Precondition: open_run_ is set.
  void close_run(bool is_continued);
  void close_list();
  void append_run(const AnswerRun& run);

  // In this order: encoded runs that fill a frame each, other encoded runs, and the list and the
  // run that can still grow.
  std::deque<Bytes> full_frames_;
  std::size_t full_frame_size_ = 0;
  Bytes runs_;
  // The lane, first sequence number and status of listed_grants_.
  AnswerRun open_list_;
  std::vector<EncodedGrant> listed_grants_;
  // The sale, end and quantity of the last grant that try_list_grant has seen.
  SaleId last_sale_id_ = 0;
  LedgerIndex next_index_ = 0;
  Quantity last_quantity_ = 0;
  std::optional<AnswerRun> open_run_;
};

}  // namespace tallytree
