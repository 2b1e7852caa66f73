#include "server/auth/customer_rate_limiter.h"

#include <sodium.h>

#include <algorithm>

namespace tallytree {

Duration CustomerRateLimiter::admit_request(std::string_view tag, TimePoint now) {
  if (sets_.empty()) {
    sets_.resize(kSetCount);
    randombytes_buf(&hash_key_, sizeof(hash_key_));
  }
  const std::uint64_t tag_hash = hash_claim_key(hash_key_, tag);
  auto& entries = sets_[tag_hash % kSetCount];
  auto* entry = std::ranges::find(entries, tag_hash, &Entry::tag_hash);
  if (entry == entries.end()) {
    entry = std::ranges::min_element(entries, {}, &Entry::refill_time);
    *entry = {tag_hash};
  }
  const TimePoint refill_time = std::max(entry->refill_time, now) + kRequestInterval;
  const Duration delay = refill_time - now - kBurstCount * kRequestInterval;
  if (delay > Duration::zero()) {
    return delay;
  }
  entry->refill_time = refill_time;
  return Duration::zero();
}

}  // namespace tallytree
