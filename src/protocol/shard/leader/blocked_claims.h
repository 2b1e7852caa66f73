#pragma once

#include <utility>
#include <vector>

#include "protocol/tree/origin.h"

namespace tallytree {

// The claims of all sales that wait for their customers' reservations; see Allowance::kReserved.
// Those end one cut later, so the list is short, and is scanned instead of indexed.
class BlockedClaims {
 public:
  struct Claim {
    Origin origin;
    SaleId sale_id = 0;
    Quantity quantity = 0;
    std::uint64_t tag_hash = 0;
    TimePoint start_time;
    // An encoded Request.
    Bytes request;
  };

  void add_claim(Claim claim) { claims_.push_back(std::move(claim)); }
  // Must be called whenever a reservation may have ended.
  void schedule_check() { needs_check_ = true; }
  // Removes and returns the claims that satisfy `is_ready`, if a check is scheduled.
  template <class Predicate>
  [[nodiscard]] std::vector<Claim> take_ready_claims(Predicate&& is_ready) {
    std::vector<Claim> ready_claims;
    if (std::exchange(needs_check_, false)) {
      for (Claim& claim : std::exchange(claims_, {})) {
        (is_ready(claim) ? ready_claims : claims_).push_back(std::move(claim));
      }
    }
    return ready_claims;
  }

 private:
  std::vector<Claim> claims_;
  bool needs_check_ = false;
};

}  // namespace tallytree
