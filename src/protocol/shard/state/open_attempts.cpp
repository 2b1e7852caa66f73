#include "protocol/shard/state/open_attempts.h"

#include <algorithm>
#include <utility>

#include "protocol/shard/state/ledger.h"

namespace tallytree {
namespace {

// Spreads the cache misses of a compaction over this many keys at least.
constexpr std::size_t kMinCapacity = 32;

}  // namespace

bool OpenAttempts::is_tracked(LedgerIndex index) const {
  const bool is_position =
      index < ledger_.get_allocated_length() && index >= ledger_.get_allocated_seat_length();
  return index >= first_index_ && !is_position &&
         ledger_.deliveries.get_state(index) != DeliveryState::kAcknowledged;
}

bool OpenAttempts::is_abandoned(LedgerIndex index) const {
  return is_tracked(index) && find_original(index) == originals_.size() &&
         !retries_.contains(index);
}

AttemptId OpenAttempts::get_original_id(LedgerIndex index) const {
  const std::size_t position = find_original(index);
  return position < originals_.size() ? originals_[position].id : kUnknownAttempt;
}

std::vector<OpenAttempts::Attempt> OpenAttempts::list_originals() const {
  std::vector<Attempt> attempts;
  std::ranges::copy_if(originals_, std::back_inserter(attempts), [this](const Attempt& attempt) {
    return attempt.id != kUnknownAttempt && is_tracked(attempt.index);
  });
  return attempts;
}

std::vector<OpenAttempts::Attempt> OpenAttempts::list_retries() const {
  std::vector<Attempt> attempts;
  for (const auto& [index, ids] : retries_) {
    for (const AttemptId id : ids) {
      if (is_tracked(index)) {
        attempts.push_back({index, id});
      }
    }
  }
  std::ranges::sort(attempts);
  return attempts;
}

[[gnu::noinline]] void OpenAttempts::add_retry(const Attempt& attempt) {
  if (!is_tracked(attempt.index)) {
    return;
  }
  if (retries_.size() >= 2 * compacted_retry_count_ + kMinCapacity) {
    erase_if(retries_, [this](const auto& entry) { return !is_tracked(entry.first); });
    retries_.rehash(0);
    compacted_retry_count_ = retries_.size();
  }
  auto& ids = retries_[attempt.index];
  if (std::ranges::find(ids, attempt.id) == ids.end()) {
    ids.push_back(attempt.id);
  }
  if (ids.size() > kMaxRetryCount) {
    ids = {kUnknownAttempt};
  }
}

void OpenAttempts::end_attempt(Attempt attempt) {
  if (const std::size_t position = find_original(attempt.index);
      position < originals_.size() &&
      (attempt.id == kUnknownAttempt || attempt.id == originals_[position].id)) {
    attempt.id = std::exchange(originals_[position].id, kUnknownAttempt);
  }
  // A resent claim is logged again.
  if (const auto entry = retries_.find(attempt.index);
      entry != retries_.end() && attempt.id != kUnknownAttempt) {
    auto& ids = entry->second;
    ids.erase(std::remove(ids.begin(), ids.end(), attempt.id), ids.end());
    if (ids.empty()) {
      retries_.erase(entry);
    }
  }
}

std::size_t OpenAttempts::find_original(LedgerIndex index) const {
  const auto attempt = std::ranges::lower_bound(originals_, index, {}, &Attempt::index);
  return attempt != originals_.end() && attempt->index == index && attempt->id != kUnknownAttempt
             ? attempt - originals_.begin()
             : originals_.size();
}

[[gnu::noinline]] void OpenAttempts::compact_originals() {
  // Receipts arrive nearly in order, so removing the acknowledged prefix mostly suffices.
  if (!originals_.empty()) {
    const LedgerIndex end = ledger_.deliveries.find_unacknowledged(originals_.front().index);
    originals_.erase(originals_.begin(),
                     std::ranges::lower_bound(originals_, end, {}, &Attempt::index));
  }
  if (2 * originals_.size() > originals_.capacity()) {
    std::erase_if(originals_, [this](const Attempt& attempt) {
      return attempt.id == kUnknownAttempt || !is_tracked(attempt.index);
    });
  }
  const std::size_t capacity = std::max(kMinCapacity, 2 * originals_.size());
  if (originals_.capacity() > 4 * capacity) {
    originals_.shrink_to_fit();
  }
  if (originals_.capacity() < capacity) {
    originals_.reserve(2 * capacity);
  }
}

}  // namespace tallytree
