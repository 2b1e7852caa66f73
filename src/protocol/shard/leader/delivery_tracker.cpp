#include "protocol/shard/leader/delivery_tracker.h"

#include <algorithm>

#include "base/invariant.h"

namespace tallytree {
namespace {

constexpr std::size_t kMinTimeoutCapacity = 8;
// A delivery id is a counter, followed by an AttemptId.
constexpr std::uint64_t kDeliveryIdStep = std::uint64_t{1} << 32U;

// The odd factor gives each term its own start, far from those of the adjacent terms. The counter
// has no room for the high bits of `term`, which alone change when a group of five recovers. Each
// such recovery therefore counts as 4,096 terms.
std::uint64_t compute_first_delivery_id(raft::Term term) {
  return (term.get_value() + (term.get_value() >> 32U) * 4096) * 0x9E37'79B1 * kDeliveryIdStep;
}

}  // namespace

DeliveryTracker::DeliveryTracker(SaleId sale_id, const Ledger& ledger, EntryBuilder& entries,
                                 const ReceiptLog& receipts, raft::Term term,
                                 TimePoint term_start_time)
    : ledger_(&ledger),
      receipts_(receipts),
      original_delivery_id_(compute_first_delivery_id(term)),
      term_start_length_(ledger.get_deliverable_length()),
      inherited_length_(ledger.keys.get_length()),
      sale_id_(sale_id),
      entries_(entries),
      last_delivery_id_(original_delivery_id_) {
  // Gateways resend the receipts that the previous leader did not commit.
  record_allocated_length(term_start_time);
}

void DeliveryTracker::record_allocated_length(TimePoint now) {
  // Only reads need the expired elements to be removed at once.
  if (timeouts_.full()) {
    expire_originals(receipts_.get_applied_time(now));
    if (4 * timeouts_.size() >= 3 * timeouts_.capacity()) {
      timeouts_.set_capacity(std::max(kMinTimeoutCapacity, 2 * timeouts_.capacity()));
    }
  }
  timeouts_.push_back({now + kDeliveryTimeout, ledger_->get_allocated_length()});
}

std::optional<std::uint64_t> DeliveryTracker::begin_redelivery(IndexRange range, TimePoint now,
                                                               AttemptId attempt) {
  const DeliveryState state = ledger_->deliveries.get_state(range.first_index);
  if (state == DeliveryState::kAcknowledged) {
    return kNoReceiptNeeded;
  }
  Tracking* entry = trackings_.find_value(range.first_index);
  if (entry == nullptr && state == DeliveryState::kGap) {
    entry = &trackings_.set_value(range.first_index, {range.count});
  } else if (entry == nullptr && has_only_original_delivery(range.first_index)) {
    // Retries of seats that have timed out must not delay every later read.
    const TimePoint expiry_time =
        range.first_index < settled_length_ ? now : now + kDeliveryTimeout;
    entry = &trackings_.set_value(range.first_index,
                                  {range.count, {original_delivery_id_}, expiry_time});
  } else if (entry == nullptr) {
    return create_delivery_id(attempt);
  }
  Tracking& tracking = *entry;
  if (state == DeliveryState::kGap || tracking.is_gap_proposed) {
    if (!std::exchange(tracking.is_revocation_proposed, true)) {
      ++proposed_revocation_count_;
      // A shard that lost the revocation unnoticed would lower the sale's count.
      entries_.append_urgent(MarkChange{sale_id_});
      entries_.append_range(RevokeGap{sale_id_, {range.first_index, tracking.count}});
    }
    return std::nullopt;
  }
  const std::uint64_t delivery_id = create_delivery_id(attempt);
  if (now < tracking.expiry_time) {
    tracking.outstanding_deliveries.push_back(delivery_id);
  } else {
    // No receipt matches this id, so the seats never become a gap and the list stops growing.
    tracking.outstanding_deliveries = {kNoReceiptNeeded};
  }
  return delivery_id;
}

std::uint64_t DeliveryTracker::create_delivery_id(AttemptId attempt) {
  last_delivery_id_ += kDeliveryIdStep;
  return last_delivery_id_ + attempt;
}

void DeliveryTracker::erase_trackings(IndexRange range) {
  trackings_.erase_values(range.first_index, range.get_end(),
                          [](LedgerIndex, const Tracking& tracking) {
                            return !tracking.is_gap_proposed && !tracking.is_revocation_proposed;
                          });
}

[[gnu::noinline]] void DeliveryTracker::record_undelivered(IndexRange range,
                                                           std::uint64_t delivery_id) {
  if (ledger_->deliveries.get_state(range.first_index) != DeliveryState::kUnconfirmed ||
      delivery_id == kNoReceiptNeeded) {
    return;
  }
  Tracking* entry = trackings_.find_value(range.first_index);
  if (entry == nullptr) {
    if (delivery_id != original_delivery_id_ || !has_only_original_delivery(range.first_index)) {
      return;
    }
    entry = &trackings_.set_value(range.first_index, {range.count, {delivery_id}});
  }
  auto& deliveries = entry->outstanding_deliveries;
  const auto delivery = std::find(deliveries.begin(), deliveries.end(), delivery_id);
  if (delivery == deliveries.end()) {
    return;
  }
  deliveries.erase(delivery);
  if (deliveries.empty()) {
    propose_gap(range.first_index, *entry);
  }
}

bool DeliveryTracker::declare_gap(IndexRange range) {
  Tracking* entry = trackings_.find_value(range.first_index);
  if (entry != nullptr && (entry->is_gap_proposed || entry->is_revocation_proposed)) {
    return false;
  }
  if (range.first_index < counted_length_ ||
      ledger_->deliveries.get_state(range.first_index) != DeliveryState::kUnconfirmed) {
    return true;
  }
  propose_gap(range.first_index,
              entry != nullptr ? *entry : trackings_.set_value(range.first_index, {range.count}));
  return false;
}

void DeliveryTracker::propose_gap(LedgerIndex index, Tracking& tracking) {
  tracking.outstanding_deliveries.clear();
  tracking.is_gap_proposed = true;
  entries_.append_range(DeclareGap{sale_id_, {index, tracking.count}});
}

void DeliveryTracker::abandon_inherited_keys(IndexRange block_range) {
  const LedgerIndex end = std::min(block_range.get_end(), inherited_length_);
  if (end <= block_range.first_index) {
    return;
  }
  KeyStore::Cursor cursor(ledger_->keys);
  for (LedgerIndex index = std::max(block_range.first_index, term_start_length_); index < end;) {
    const KeyRecord& record = cursor.seek_index(index);
    // The previous block can end inside a record.
    if (record.first_index == index) {
      record_undelivered({index, ledger_->create_grant(sale_id_, record).quantity},
                         original_delivery_id_);
    }
    index = record.first_index + record.quantity;
  }
}

void DeliveryTracker::handle_applied_gap(IndexRange range) {
  SeatCount tracked_count = 0;
  trackings_.erase_values(range.first_index, range.get_end(),
                          [&](LedgerIndex index, Tracking& tracking) {
                            // An invalid receipt can have added a tracking among another key's
                            // seats.
                            if (index != range.first_index + tracked_count) {
                              return false;
                            }
                            TALLYTREE_ASSERT(tracking.is_gap_proposed);
                            tracked_count += tracking.count;
                            tracking.is_gap_proposed = false;
                            return !tracking.is_revocation_proposed;
                          });
  TALLYTREE_ASSERT(tracked_count >= range.count);
}

IndexRange DeliveryTracker::handle_applied_revocation(LedgerIndex first_index, TimePoint now) {
  Tracking* tracking = trackings_.find_value(first_index);
  TALLYTREE_ASSERT(tracking != nullptr);
  *tracking = {tracking->count, {}, now + kDeliveryTimeout, ++revocation_count_};
  return {first_index, tracking->count};
}

bool DeliveryTracker::is_prefix_in_transit(LedgerIndex length, std::uint64_t start_revocation_count,
                                           TimePoint now) {
  if (settled_length_ < length) {
    settled_length_ = std::min(
        length, ledger_->deliveries.find_unconfirmed(std::max(settled_length_, timed_out_length_)));
    if (settled_length_ < length) {
      return true;
    }
  }
  const auto is_blocking = [&](LedgerIndex index, const Tracking& tracking) {
    return index < length && tracking.revocation_number <= start_revocation_count &&
           is_in_transit(index, tracking, now);
  };
  if (const Tracking* tracking = trackings_.find_value(last_blocking_index_);
      tracking != nullptr && is_blocking(last_blocking_index_, *tracking)) {
    return true;
  }
  // The highest index tends to block for longest.
  const auto index = trackings_.find_last(length, is_blocking);
  last_blocking_index_ = index.value_or(last_blocking_index_);
  return index.has_value();
}

std::optional<PrefixCounts> DeliveryTracker::settle_prefix(LedgerIndex length,
                                                           std::uint64_t start_revocation_count,
                                                           TimePoint now) {
  now = receipts_.get_applied_time(now);
  expire_originals(now);
  if (is_prefix_in_transit(length, start_revocation_count, now)) {
    return std::nullopt;
  }
  SeatCount revoked_count = 0;
  if (revocation_count_ > start_revocation_count) {
    trackings_.find_last(length, [&](LedgerIndex index, const Tracking& tracking) {
      const bool is_revoked = tracking.revocation_number > start_revocation_count &&
                              ledger_->deliveries.get_state(index) == DeliveryState::kUnconfirmed;
      revoked_count += is_revoked ? tracking.count : 0;
      return false;
    });
  }
  const DeliveryMap::Counts counts = ledger_->deliveries.count_prefix(length);
  const SeatCount gaps = counts.gaps + revoked_count;
  const SeatCount granted = length.get_value();
  return PrefixCounts{granted, gaps, granted - counts.acknowledged - gaps,
                      count_seats_from(timed_out_length_), count_seats_from(old_length_)};
}

void DeliveryTracker::record_counted_prefix(LedgerIndex length,
                                            std::uint64_t start_revocation_count) {
  if (length > std::max(counted_length_, ledger_->attempts.get_first_index())) {
    entries_.append_urgent(CountSeats{sale_id_, length});
  }
  counted_length_ = std::max(counted_length_, length);
  trackings_.erase_values(0, length, [&](LedgerIndex index, const Tracking& tracking) {
    return ledger_->deliveries.get_state(index) == DeliveryState::kUnconfirmed &&
           tracking.revocation_number <= start_revocation_count;
  });
}

PrefixCounts DeliveryTracker::count_prefix(LedgerIndex length, TimePoint now) {
  now = receipts_.get_applied_time(now);
  expire_originals(now);
  if (now >= next_count_time_) {
    next_count_time_ = now + kUnconfirmedCountLifetime;
    unconfirmed_count_ = count_unconfirmed(now);
  }
  const SeatCount gaps = ledger_->deliveries.count_prefix(length).gaps;
  const SeatCount granted = length.get_value();
  return {granted, gaps, std::min(unconfirmed_count_, granted - gaps),
          count_seats_from(timed_out_length_), count_seats_from(old_length_)};
}

SeatCount DeliveryTracker::count_unconfirmed(TimePoint now) const {
  const DeliveryMap::Counts counts = ledger_->deliveries.count_prefix(timed_out_length_);
  SeatCount count = timed_out_length_.get_value() - counts.acknowledged - counts.gaps;
  trackings_.find_last(timed_out_length_, [&](LedgerIndex index, const Tracking& tracking) {
    count -= is_in_transit(index, tracking, now) ? std::min(count, tracking.count) : 0;
    return count == 0;
  });
  return count;
}

bool DeliveryTracker::is_in_transit(LedgerIndex index, const Tracking& tracking,
                                    TimePoint now) const {
  return (tracking.is_gap_proposed || now < tracking.expiry_time) &&
         ledger_->deliveries.get_state(index) == DeliveryState::kUnconfirmed;
}

bool DeliveryTracker::has_only_original_delivery(LedgerIndex index) const {
  return index >= term_start_length_ && index >= counted_length_;
}

void DeliveryTracker::expire_originals(TimePoint now) {
  for (; timed_out_count_ < timeouts_.size() && timeouts_[timed_out_count_].first <= now;
       ++timed_out_count_) {
    timed_out_length_ = timeouts_[timed_out_count_].second;
  }
  for (; timed_out_count_ > 0 && timeouts_.front().first - kDeliveryTimeout + kMaxReadWait <= now;
       --timed_out_count_) {
    old_length_ = timeouts_.front().second;
    timeouts_.pop_front();
  }
}

}  // namespace tallytree
