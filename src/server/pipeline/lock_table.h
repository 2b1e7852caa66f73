#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "base/text_hash.h"
#include "server/pipeline/queues.h"

namespace tallytree {

// The hash of a sale's name, or of a key with its sale. A collision only orders two more requests.
using LockId = std::uint64_t;

// Requests with the same mode share a lock, except with kExclusive.
enum class LockMode : std::uint8_t { kClaim, kConfirm, kRelease, kRead, kExclusive };

[[nodiscard]] LockId generate_lock_seed();
[[nodiscard]] inline LockId hash_sale_lock(std::string_view sale) {
  // Keeps a client from choosing keys whose locks share a bucket.
  static const LockId kSeed = generate_lock_seed();
  return hash_text(sale, kSeed);
}
// A key of a tour has one lock for all sales, because a request with a sale list can reach any.
[[nodiscard]] inline LockId hash_key_lock(LockId sale_lock, std::string_view key) {
  return key.starts_with('{') ? hash_sale_lock(key) : hash_text(key, sale_lock);
}

// Locks that are granted in the order of their requests. If each owner requests all of its locks
// before the next owner does, there is no deadlock. Not thread-safe.
class LockTable {
 public:
  using Owner = std::uint32_t;

  // Returns false if `owner` must wait.
  [[nodiscard]] bool acquire_lock(LockId id, LockMode mode, Owner owner);
  // Ends one granted acquisition, and appends the owners that get the lock to `next_owners`.
  void release_lock(LockId id, std::vector<Owner>& next_owners);
  void release_memory();

 private:
  struct Waiter {
    Owner owner;
    LockMode mode;
  };
  struct Lock {
    LockMode mode = LockMode::kExclusive;
    std::uint32_t owner_count = 0;
    // Null or not empty.
    std::unique_ptr<RingQueue<Waiter>> waiters;

    [[nodiscard]] bool try_add_owner(LockMode new_mode);
  };

  boost::unordered_flat_map<LockId, Lock> locks_;
};

}  // namespace tallytree
