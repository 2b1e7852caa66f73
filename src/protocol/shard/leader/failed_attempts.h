#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <utility>

#include "protocol/wire/requests.h"
#include "protocol/wire/timing.h"

namespace tallytree {

// The attempts that gateways have recently reported as failed to a shard leader. A cut can delay a
// copy of a claim until it heals, and the report can overtake that copy on another route. The copy
// would then open its attempt again, and nothing would end it.
class FailedAttempts {
 public:
  void add_attempt(std::uint64_t key_hash, AttemptId attempt) { newer_.emplace(key_hash, attempt); }
  [[nodiscard]] bool contains(std::uint64_t key_hash, AttemptId attempt) const {
    return (!newer_.empty() && newer_.contains({key_hash, attempt})) ||
           (!older_.empty() && older_.contains({key_hash, attempt}));
  }
  // Forgets an attempt no earlier than kRequestTimeout after it was added.
  void expire_attempts(TimePoint now) {
    if (now >= next_expiry_time_) {
      next_expiry_time_ = now + kRequestTimeout;
      older_ = std::exchange(newer_, Set());
    }
  }

 private:
  using Set = boost::unordered_flat_set<std::pair<std::uint64_t, AttemptId>>;

  Set newer_;
  Set older_;
  TimePoint next_expiry_time_;
};

}  // namespace tallytree
