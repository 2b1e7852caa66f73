#pragma once

#include <cstdint>
#include <deque>

#include "protocol/raft/replica.h"
#include "protocol/wire/sale.h"

namespace tallytree {

// Limits the seats of the releases and voids that a shard leader has logged and not applied. Each
// takes a few bytes of the log, but every replica applies it seat by seat.
class ReturnBudget {
 public:
  // Admits the largest batch whole. Applying it takes about 40 ms.
  static constexpr std::uint64_t kMaxSeatCount = std::uint64_t{1} << 20U;

  // `replica` must outlive this object.
  explicit ReturnBudget(const raft::Replica& replica) : replica_(replica) {}

  // Counts `seat_count` until the next proposed entry is applied. Returns false, with no effect,
  // if the budget is used up.
  [[nodiscard]] bool reserve_seats(SeatCount seat_count) {
    for (; !reservations_.empty() && reservations_.front().index <= replica_.get_applied_index();
         reservations_.pop_front()) {
      seat_count_ -= reservations_.front().seat_count;
    }
    if (seat_count_ >= kMaxSeatCount) {
      return false;
    }
    const raft::LogIndex index = replica_.get_last_index() + 1;
    if (reservations_.empty() || reservations_.back().index != index) {
      reservations_.push_back({index});
    }
    reservations_.back().seat_count += seat_count;
    seat_count_ += seat_count;
    return true;
  }

 private:
  struct Reservation {
    raft::LogIndex index = 0;
    std::uint64_t seat_count = 0;
  };

  const raft::Replica& replica_;
  std::deque<Reservation> reservations_;
  std::uint64_t seat_count_ = 0;
};

}  // namespace tallytree
