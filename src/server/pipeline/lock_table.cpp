#include "server/pipeline/lock_table.h"

#include <random>

#include "base/invariant.h"

namespace tallytree {

LockId generate_lock_seed() {
  std::random_device device;
  return std::uniform_int_distribution<LockId>()(device);
}

bool LockTable::Lock::try_add_owner(LockMode new_mode) {
  if (owner_count != 0 && (new_mode != mode || mode == LockMode::kExclusive)) {
    return false;
  }
  mode = new_mode;
  ++owner_count;
  return true;
}

bool LockTable::acquire_lock(LockId id, LockMode mode, Owner owner) {
  Lock& lock = locks_[id];
  if (lock.waiters == nullptr) {
    if (lock.try_add_owner(mode)) {
      return true;
    }
    lock.waiters = std::make_unique<RingQueue<Waiter>>();
  }
  lock.waiters->append({owner, mode});
  return false;
}

void LockTable::release_lock(LockId id, std::vector<Owner>& next_owners) {
  const auto entry = locks_.find(id);
  TALLYTREE_ASSERT(entry != locks_.end());
  Lock& lock = entry->second;
  --lock.owner_count;
  while (lock.waiters != nullptr && lock.try_add_owner(lock.waiters->front().mode)) {
    next_owners.push_back(lock.waiters->front().owner);
    lock.waiters->pop_front();
    if (lock.waiters->empty()) {
      lock.waiters.reset();
    }
  }
  if (lock.owner_count == 0) {
    locks_.erase(entry);
  }
}

void LockTable::release_memory() {
  if (locks_.size() < locks_.bucket_count() / 8) {
    locks_.rehash(0);
  }
}

}  // namespace tallytree
