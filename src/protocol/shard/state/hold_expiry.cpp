// The part of HoldLedger that times holds and offers.
#include <algorithm>

#include "protocol/shard/state/hold_ledger.h"
#include "protocol/shard/state/hold_queries.h"

namespace tallytree {
namespace {

// Stored log entries depend on these three values.
// The longest service time before a range whose expires_at has not passed is checked again.
constexpr std::int64_t kMaxRecheckDelayUs = 250'000;
// An ExpireByWallTime starts no further range after this many indexes.
constexpr SeatCount kMaxWallTimeExpiryCount = 8192;
// An AdvanceTimers exceeds its max_count by up to this many indexes to reach the end of a block.
constexpr SeatCount kMaxBlockRemainder = 64;

// Returns the service_time_us at which a timer that `operation` starts has run for `hold_seconds`.
std::int64_t compute_end_time(const HoldLedger::Timers& timers, const AdvanceTimers& operation,
                              std::uint32_t hold_seconds) {
  return timers.service_time_us + operation.pending_time_us +
         std::chrono::seconds(hold_seconds) / 1us;
}

}  // namespace

bool HoldLedger::has_unstarted_timers(SeatCount offered_position, bool can_offer) const {
  const auto entry = can_offer ? find_incomplete_entry() : std::nullopt;
  return !data_.new_ranges.is_empty() || timers_.unannounced.has_key_up_to(offered_position) ||
         (entry && entry->first_index != timers_.incomplete_index);
}

std::optional<Duration> HoldLedger::find_remaining_time(bool can_offer) const {
  std::optional<std::int64_t> end_us;
  if (const auto entry = can_offer ? find_incomplete_entry() : std::nullopt;
      entry && entry->first_index == timers_.incomplete_index) {
    end_us = timers_.partial_offer_time_us;
  }
  if (!timers_.running.is_empty()) {
    end_us = std::min(timers_.running.items[0].key, end_us.value_or(INT64_MAX));
  }
  return end_us ? std::optional<Duration>((*end_us - timers_.service_time_us) * 1us) : std::nullopt;
}

// Seats arrive in the order of the positions, so no other entry is incomplete.
std::optional<IndexRange> HoldLedger::find_incomplete_entry() const {
  const LedgerIndex end = data_.assigned_length;
  if (!ledger_.has_expiry || end == 0 ||
      data_.statuses[end.get_value() - 1] != HoldStatus::kWaiting) {
    return std::nullopt;
  }
  return get_allocated_range(assignment_cursor_.seek_index(end - 1));
}

void HoldLedger::advance_incomplete_entry(const AdvanceTimers& operation) {
  const auto entry = operation.can_offer ? find_incomplete_entry() : std::nullopt;
  if (entry && entry->first_index != timers_.incomplete_index) {
    timers_.incomplete_index = entry->first_index;
    timers_.partial_offer_time_us = compute_end_time(timers_, operation, data_.hold_seconds);
  } else if (entry && timers_.partial_offer_time_us <= timers_.service_time_us) {
    offer_entry(*entry, operation.offer_time);
  }
}

void HoldLedger::add_timer(IndexRange range, WallTime start_time) {
  if (const auto expires_at =
          compute_expiry_time(start_time, ledger_.get_hold_seconds(range.first_index))) {
    data_.new_ranges.push_range(*expires_at, range);
  }
}

void HoldLedger::apply_operation(const AdvanceTimers& operation) {
  const WallTime time = operation.confirmed_time;
  timers_.service_time_us += operation.service_time_us;
  advance_incomplete_entry(operation);
  start_timers(operation);
  for (SeatCount count = 0;
       count < operation.max_count && timers_.running.has_key_up_to(timers_.service_time_us);) {
    const auto [deadline_us, range] = timers_.running.pop_item();
    if (const WallTime expires_at = find_expiry_time(ledger_, range.first_index).value_or(0);
        expires_at > time) {
      timers_.running.push_range(
          timers_.service_time_us + std::min(expires_at - time, kMaxRecheckDelayUs), range);
      ++count;
      continue;
    }
    LedgerIndex end = range.first_index + std::min(range.count, operation.max_count - count);
    if (const LedgerIndex expired_end =
            find_expired_end({range.first_index, end - range.first_index}, time);
        expired_end < end) {
      end = expired_end;
    } else if (end < range.get_end()) {
      end = find_key_boundary(end, range.get_end());
    }
    expire_range({range.first_index, end - range.first_index}, time);
    count += end - range.first_index;
    if (end < range.get_end()) {
      timers_.running.push_range(deadline_us, {end, range.get_end() - end});
    }
  }
}

LedgerIndex HoldLedger::find_expired_end(IndexRange range, WallTime time) const {
  // The seats of an offer have one expires_at.
  if (range.first_index >= get_seat_length()) {
    return range.get_end();
  }
  LedgerIndex end = range.first_index;
  while (end < range.get_end() && find_expiry_time(ledger_, end) <= time) {
    end = ledger_.find_block(end).range.get_end();
  }
  return std::min(end, range.get_end());
}

LedgerIndex HoldLedger::find_key_boundary(LedgerIndex index, LedgerIndex limit) const {
  // The end of a block needs no scan of the records. A timer of an AddTimedBlock has none inside.
  if (const LedgerIndex end = ledger_.find_block(index - 1).range.get_end();
      index <= get_seat_length() && end < limit && end - index <= kMaxBlockRemainder) {
    return end;
  }
  const KeyRecord record = KeyStore::Cursor(ledger_.keys).seek_index(index - 1);
  return std::min(limit, record.first_index + record.quantity);
}

void HoldLedger::prefetch_expiry(const AdvanceTimers& operation, bool is_anchor_prefetched) const {
  if (!timers_.running.has_key_up_to(timers_.service_time_us + operation.service_time_us)) {
    return;
  }
  const LedgerIndex index = timers_.running.items[0].range.first_index;
  if (is_anchor_prefetched) {
    ledger_.blocks.prefetch_block(index);
    returns_.prefetch_return(index);
  } else {
    ledger_.blocks.prefetch_anchor(index);
    data_.statuses.prefetch_element(index.get_value());
  }
}

void HoldLedger::start_timers(const AdvanceTimers& operation) {
  const auto start_timer = [this, &operation](IndexRange range) {
    timers_.running.push_range(
        compute_end_time(timers_, operation, ledger_.get_hold_seconds(range.first_index)), range);
  };
  data_.new_ranges.pop_ranges(operation.max_count, [&](IndexRange range) {
    if (range.first_index < get_seat_length()) {
      start_timer(range);
    } else {
      timers_.unannounced.push_range(ledger_.get_number(range.get_end() - 1) - kPositionBase,
                                     range);
    }
  });
  for (SeatCount count = 0;
       count < operation.max_count && timers_.unannounced.has_key_up_to(operation.offered_position);
       ++count) {
    start_timer(timers_.unannounced.pop_item().range);
  }
  has_timer_backlog_ = has_unstarted_timers(operation.offered_position, false);
}

void HoldLedger::apply_operation(const ExpireByWallTime& operation) {
  const WallTime time = operation.time;
  for (SeatCount count = 0;
       count < kMaxWallTimeExpiryCount && data_.new_ranges.has_key_up_to(time);) {
    const IndexRange range = data_.new_ranges.pop_item().range;
    expire_range(range, time);
    count += range.count;
  }
}

void HoldLedger::expire_range(IndexRange range, WallTime time) {
  for (LedgerIndex index = range.first_index; index < range.get_end(); ++index) {
    const LedgerIndex first_index = index;
    while (index < range.get_end() && is_expirable(data_.statuses[index.get_value()])) {
      ++index;
    }
    if (index > first_index) {
      return_range({first_index, index - first_index}, HoldStatus::kExpired, time);
    }
  }
}

}  // namespace tallytree
