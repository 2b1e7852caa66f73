#include "protocol/shard/delivery_tracker.h"

#include <algorithm>

#include "base/invariant.h"

namespace tallytree {
namespace {

// A delivery id is the term followed by a counter of this many bits.
constexpr unsigned kDeliveryCounterBits = 40;
// A larger table of trackings is shrunk once it is mostly empty, since settle_prefix scans it.
constexpr std::size_t kMaxSparseBucketCount = 4096;

}  // namespace

DeliveryTracker::DeliveryTracker(SaleId sale_id, Ledger& ledger, EntryBuilder& entries,
                                 raft::Term term, TimePoint term_start_time)
    : sale_id_(sale_id),
      ledger_(ledger),
      entries_(entries),
      original_delivery_id_((term.get_value() << kDeliveryCounterBits) + 1),
      last_delivery_id_(original_delivery_id_),
      term_start_length_(ledger.keys.get_length()) {
  // Gateways resend the receipts that the previous leader did not commit.
  record_served_length(term_start_time);
}

void DeliveryTracker::record_served_length(TimePoint now) {
  expire_originals(now);
  shrink_trackings();
  timeouts_.emplace_back(now + kDeliveryTimeout, ledger_.get_served_length());
}

std::optional<std::uint64_t> DeliveryTracker::begin_redelivery(IndexRange range, TimePoint now) {
  const DeliveryState state = ledger_.deliveries.get_state(range.first_index);
  if (state == DeliveryState::kAcknowledged) {
    // An uncommitted receipt is lost if both this leader and its gateway fail.
    return ledger_.deliveries.has_committed_acknowledgement(range.first_index)
               ? kNoReceiptNeeded
               : ++last_delivery_id_;
  }
  auto entry = trackings_.find(range.first_index);
  if (entry == trackings_.end() && state == DeliveryState::kGap) {
    entry = trackings_.emplace(range.first_index, Tracking{range.count}).first;
  } else if (entry == trackings_.end() && has_only_original_delivery(range.first_index)) {
    const Tracking tracking{range.count, {original_delivery_id_}, now + kDeliveryTimeout};
    entry = trackings_.emplace(range.first_index, tracking).first;
  } else if (entry == trackings_.end()) {
    return ++last_delivery_id_;
  }
  Tracking& tracking = entry->second;
  if (state == DeliveryState::kGap || tracking.is_gap_proposed) {
    if (!std::exchange(tracking.is_revocation_proposed, true)) {
      ++proposed_revocation_count_;
      entries_.append_range(RevokeGap{sale_id_, {range.first_index, tracking.count}});
    }
    return std::nullopt;
  }
  ++last_delivery_id_;
  if (now < tracking.expiry_time) {
    tracking.outstanding_deliveries.push_back(last_delivery_id_);
  } else {
    // No receipt matches this id, so the seats never become a gap and the list stops growing.
    tracking.outstanding_deliveries = {kNoReceiptNeeded};
  }
  return last_delivery_id_;
}

void DeliveryTracker::record_written(IndexRange range) {
  ledger_.deliveries.set_state(range, DeliveryState::kAcknowledged);
  for (LedgerIndex index = range.first_index; index < range.get_end() && !trackings_.empty();
       ++index) {
    const auto entry = trackings_.find(index);
    if (entry != trackings_.end() && !entry->second.is_gap_proposed &&
        !entry->second.is_revocation_proposed) {
      trackings_.erase(entry);
    }
  }
}

void DeliveryTracker::record_undelivered(IndexRange range, std::uint64_t delivery_id) {
  if (ledger_.deliveries.get_state(range.first_index) != DeliveryState::kUnconfirmed ||
      delivery_id == kNoReceiptNeeded) {
    return;
  }
  auto entry = trackings_.find(range.first_index);
  if (entry == trackings_.end()) {
    if (delivery_id != original_delivery_id_ || !has_only_original_delivery(range.first_index)) {
      return;
    }
    entry = trackings_.emplace(range.first_index, Tracking{range.count, {delivery_id}}).first;
  }
  auto& deliveries = entry->second.outstanding_deliveries;
  const auto delivery = std::find(deliveries.begin(), deliveries.end(), delivery_id);
  if (delivery == deliveries.end()) {
    return;
  }
  deliveries.erase(delivery);
  if (deliveries.empty()) {
    entry->second.is_gap_proposed = true;
    entries_.append_range(DeclareGap{sale_id_, {range.first_index, entry->second.count}});
  }
}

void DeliveryTracker::handle_applied_gap(IndexRange range) {
  for (LedgerIndex index = range.first_index; index < range.get_end();) {
    const auto entry = trackings_.find(index);
    TALLYTREE_ASSERT(entry != trackings_.end() && entry->second.is_gap_proposed);
    index += entry->second.count;
    entry->second.is_gap_proposed = false;
    if (!entry->second.is_revocation_proposed) {
      trackings_.erase(entry);
    }
  }
}

IndexRange DeliveryTracker::handle_applied_revocation(LedgerIndex first_index, TimePoint now) {
  Tracking& tracking = trackings_.at(first_index);
  tracking = {tracking.count, {}, now + kDeliveryTimeout, ++revocation_count_};
  return {first_index, tracking.count};
}

std::optional<PrefixCounts> DeliveryTracker::settle_prefix(LedgerIndex length,
                                                           std::uint64_t start_revocation_count,
                                                           TimePoint now) {
  expire_originals(now);
  shrink_trackings();
  if (counted_length_ < length) {
    const LedgerIndex settled_length =
        ledger_.deliveries.find_unconfirmed(std::max(counted_length_, timed_out_length_));
    counted_length_ = std::min(length, settled_length);
    if (counted_length_ < length) {
      return std::nullopt;
    }
  }
  const auto is_blocking = [&](const auto& entry) {
    const Tracking& tracking = entry.second;
    return entry.first < length && tracking.revocation_number <= start_revocation_count &&
           is_in_transit(entry.first, tracking, now);
  };
  if (const auto entry = trackings_.find(last_blocking_index_);
      entry != trackings_.end() && is_blocking(*entry)) {
    return std::nullopt;
  }
  SeatCount revoked_count = 0;
  for (auto entry = trackings_.begin(); entry != trackings_.end();) {
    const Tracking& tracking = entry->second;
    if (entry->first >= length ||
        ledger_.deliveries.get_state(entry->first) != DeliveryState::kUnconfirmed) {
      ++entry;
    } else if (tracking.revocation_number > start_revocation_count) {
      revoked_count += tracking.count;
      ++entry;
    } else if (is_blocking(*entry)) {
      last_blocking_index_ = entry->first;
      return std::nullopt;
    } else {
      trackings_.erase(entry++);
    }
  }
  const DeliveryMap::Counts counts = ledger_.deliveries.count_prefix(length);
  const SeatCount gaps = counts.gaps + revoked_count;
  const SeatCount granted = length.get_value();
  return PrefixCounts{granted, gaps, granted - counts.acknowledged - gaps, count_recent()};
}

PrefixCounts DeliveryTracker::count_prefix(LedgerIndex length, TimePoint now) {
  expire_originals(now);
  if (now >= next_count_time_) {
    next_count_time_ = now + kUnconfirmedCountLifetime;
    unconfirmed_count_ = count_unconfirmed(now);
  }
  const SeatCount gaps = ledger_.deliveries.count_prefix(length).gaps;
  const SeatCount granted = length.get_value();
  return {granted, gaps, std::min(unconfirmed_count_, granted - gaps), count_recent()};
}

SeatCount DeliveryTracker::count_unconfirmed(TimePoint now) const {
  const DeliveryMap::Counts counts = ledger_.deliveries.count_prefix(timed_out_length_);
  SeatCount count = timed_out_length_.get_value() - counts.acknowledged - counts.gaps;
  for (auto entry = trackings_.begin(); count > 0 && entry != trackings_.end(); ++entry) {
    if (entry->first < timed_out_length_ && is_in_transit(entry->first, entry->second, now)) {
      count -= std::min(count, entry->second.count);
    }
  }
  return count;
}

bool DeliveryTracker::is_in_transit(LedgerIndex index, const Tracking& tracking,
                                    TimePoint now) const {
  return (tracking.is_gap_proposed || now < tracking.expiry_time) &&
         ledger_.deliveries.get_state(index) == DeliveryState::kUnconfirmed;
}

bool DeliveryTracker::has_only_original_delivery(LedgerIndex index) const {
  return index >= term_start_length_ && index >= counted_length_;
}

void DeliveryTracker::shrink_trackings() {
  if (trackings_.bucket_count() > std::max(kMaxSparseBucketCount, 64 * trackings_.size())) {
    trackings_.rehash(kMaxSparseBucketCount / 2);
  }
}

void DeliveryTracker::expire_originals(TimePoint now) {
  for (; !timeouts_.empty() && timeouts_.front().first <= now; timeouts_.pop_front()) {
    timed_out_length_ = timeouts_.front().second;
  }
}

}  // namespace tallytree
