#include "protocol/shard/state/hold_ledger.h"

#include <algorithm>
#include <utility>

#include "base/invariant.h"
#include "protocol/shard/state/hold_queries.h"

namespace tallytree {

HoldLedger::HoldLedger(Ledger& ledger, Data data, Timers timers, ReturnLog returns,
                       const std::optional<HoldCounts>& counts)
    : counts_(counts.value_or(HoldCounts())),
      ledger_(ledger),
      data_(std::move(data)),
      timers_(std::move(timers)),
      returns_(std::move(returns)),
      assignment_cursor_(ledger.keys) {
  if (get_length() != ledger.get_allocated_length() ||
      data_.position_count > get_length().get_value() || data_.assigned_length > get_length()) {
    throw DecodeError("the holds of a ledger do not match its blocks");
  }
  if (ledger.hold_durations.empty()) {
    ledger.set_hold_seconds(0, data_.hold_seconds);
  }
  for (LedgerIndex index = 0; !counts && index < get_length(); ++index) {
    counts_[data_.statuses[index.get_value()]] += is_counted(index) ? 1 : 0;
    counts_[HoldStatus::kVoided] += is_voided_after_return(index) ? 1 : 0;
  }
}

[[gnu::flatten]] void HoldLedger::add_block(const Block& block, bool can_share_timer) {
  const bool is_waitlist = is_position_number(block.first_seat);
  TALLYTREE_ASSERT(block.range.first_index == get_length() &&
                   (is_waitlist || data_.position_count == 0));
  const HoldStatus status = get_initial_status(block.first_seat, ledger_.has_expiry);
  data_.statuses.append_copies(status, block.range.count);
  counts_[status] += block.range.count;
  if (is_waitlist) {
    add_positions(block);
  } else if (!can_share_timer || !try_extend_timer(block.range)) {
    add_timer(block.range, block.granted_at);
  }
  std::erase_if(data_.pending_voids, [this](const TimedRange& pending) {
    const bool has_block = pending.range.first_index < get_length();
    if (has_block) {
      return_range(get_allocated_range(pending.range), HoldStatus::kVoided, pending.time);
    }
    return has_block;
  });
  if (ledger_.has_options) {
    return_declined_keys(block);
  }
}

[[gnu::noinline]] void HoldLedger::return_declined_keys(const Block& block) {
  if (is_position_number(block.first_seat)) {
    for (LedgerIndex index = block.range.first_index; index < block.range.get_end(); ++index) {
      if (!ledger_.options.find_options(index).waitlist) {
        return_range({index, 1}, HoldStatus::kReleased, block.granted_at);
      }
    }
  } else if (const IndexRange seats = ledger_.options.find_declined_seats(block); seats.count > 0) {
    return_range(seats, HoldStatus::kReleased, block.granted_at);
    ledger_.deliveries.set_state(seats, DeliveryState::kGap);
  }
}

// The order of a heap with more items can differ between replicas that have loaded old snapshots.
bool HoldLedger::try_extend_timer(IndexRange range) {
  ChunkedArray<RangeQueue::Item>& items = data_.new_ranges.items;
  if (items.size() != 1) {
    return false;
  }
  const auto [key, last] = items[0];
  if (last.get_end() != range.first_index || last.first_index < ledger_.last_hold_index) {
    return false;
  }
  items.set_element(0, {key, {last.first_index, last.count + range.count}});
  return true;
}

void HoldLedger::count_voided_key(const KeyRecord& record) {
  const LedgerIndex end = std::min(record.first_index + record.quantity, get_length());
  for (LedgerIndex index = record.first_index; index < end; ++index) {
    counts_[HoldStatus::kVoided] += is_released_or_expired_seat(index) ? 1 : 0;
  }
}

std::optional<Status> HoldLedger::find_refusal(LedgerIndex index) const {
  return index < get_length() ? find_hold_refusal(data_.statuses[index.get_value()]) : std::nullopt;
}

HoldCounts HoldLedger::count_prefix(LedgerIndex length, SeatCount last_position) const {
  HoldCounts counts = counts_;
  for (LedgerIndex index = length; index < get_length(); ++index) {
    counts[data_.statuses[index.get_value()]] -= is_counted(index) ? 1 : 0;
    counts[HoldStatus::kVoided] -= is_voided_after_return(index) ? 1 : 0;
  }
  for (LedgerIndex end = std::min(length, data_.assigned_length);
       end > get_seat_length() && ledger_.get_number(end - 1) > kPositionBase + last_position;
       --end) {
    if (find_offer(end - 1)) {
      --counts[data_.statuses[end.get_value() - 1]];
      counts[HoldStatus::kVoided] -= is_voided_after_return(end - 1) ? 1 : 0;
      ++counts[HoldStatus::kWaiting];
    }
  }
  counts.position_count = length - std::min(length, get_seat_length());
  return counts;
}

void HoldLedger::apply_operation(const SetBlockHold& operation) {
  ledger_.set_hold_seconds(operation.first_index, operation.hold_seconds);
}

[[gnu::flatten]] void HoldLedger::apply_operation(const ConfirmRecord& operation) {
  const LedgerIndex first_index = operation.range.first_index;
  if (first_index >= get_length() || !is_expirable(data_.statuses[first_index.get_value()])) {
    return;
  }
  SeatCount held_count = 0;
  SeatCount offered_count = 0;
  data_.statuses.update_elements(
      first_index.get_value(), get_allocated_range(operation.range).count, [&](HoldStatus status) {
        held_count += status == HoldStatus::kHeld ? 1 : 0;
        offered_count += status == HoldStatus::kOffered ? 1 : 0;
        return is_expirable(status) ? HoldStatus::kConfirmed : status;
      });
  counts_[HoldStatus::kHeld] -= held_count;
  counts_[HoldStatus::kOffered] -= offered_count;
  counts_[HoldStatus::kConfirmed] += held_count + offered_count;
  ledger_.journal.append_change(ChangeType::kConfirmed, {first_index, held_count + offered_count});
  ledger_.has_new_change = true;
}

void HoldLedger::apply_operation(const ReleaseRecord& operation) {
  const LedgerIndex first_index = operation.range.first_index;
  if (first_index < get_length() &&
      data_.statuses[first_index.get_value()] != HoldStatus::kConfirmed) {
    return_range(get_allocated_range(operation.range), HoldStatus::kReleased, operation.time);
  }
}

void HoldLedger::apply_operation(const ConfirmKey& operation) {
  const auto record = ledger_.find_record(operation.key);
  if (record && record->first_index < get_length() &&
      find_expiry_time(ledger_, record->first_index) == operation.expires_at) {
    apply_operation(ConfirmRecord{operation.sale_id, record->get_range()});
  }
}

void HoldLedger::apply_operation(const ReleaseKey& operation) {
  if (const auto record = ledger_.find_record(operation.key)) {
    apply_operation(ReleaseRecord{operation.sale_id, record->get_range(), operation.time});
  }
}

void HoldLedger::void_claim(ByteView key, WallTime time) {
  const auto record = ledger_.find_record(key);
  if (record && record->first_index < get_length()) {
    return_range(get_allocated_range(*record), HoldStatus::kVoided, time);
  } else if (record && !ledger_.is_voided(key)) {
    data_.pending_voids.push_back({time, record->get_range()});
  }
}

void HoldLedger::apply_operation(const AssignSeats& operation) {
  TALLYTREE_ASSERT(operation.first_assignment == data_.assignments.length);

  for (const Assignment& assignment : operation.assignments) {
    const LedgerIndex index = assignment.index;
    TALLYTREE_ASSERT(index >= std::max(data_.assigned_length, get_seat_length()) &&
                     index < get_length());
    data_.assignments.append_item(assignment.get_item());
    data_.assigned_length = index + 1;
    if (data_.statuses[index.get_value()] != HoldStatus::kWaiting) {
      // The entry left while the seat was in transit.
      returns_.append_return({assignment.seat, index, operation.time});
      continue;
    }
    data_.pending_seats.emplace(index, assignment.seat);
    if (const IndexRange entry = get_allocated_range(assignment_cursor_.seek_index(index));
        entry.get_end() == index + 1) {
      offer_entry(entry, operation.time);
    }
  }
}

// Only the blocks that take the last seat and the last position end inside a record.
IndexRange HoldLedger::get_allocated_range(IndexRange range) const {
  return {range.first_index, std::min(range.count, get_length() - range.first_index)};
}

[[gnu::noinline]] void HoldLedger::add_positions(const Block& block) {
  const IndexRange range = block.range;
  data_.position_count += range.count;
  if (block.first_seat == kPositionBase + 1) {
    // The claim that took the last seat gives up the positions that it straddles.
    const IndexRange claim =
        get_allocated_range(KeyStore::Cursor(ledger_.keys).seek_index(range.first_index));
    if (claim.first_index < range.first_index) {
      return_range({range.first_index, claim.get_end() - range.first_index}, HoldStatus::kReleased,
                   block.granted_at);
    }
  }
}

void HoldLedger::offer_entry(IndexRange range, WallTime time) {
  if (ledger_.get_hold_seconds(range.first_index) != data_.hold_seconds) {
    ledger_.set_hold_seconds(range.first_index, data_.hold_seconds);
  }
  const LedgerIndex end = data_.assigned_length;
  return_range({end, range.get_end() - end}, HoldStatus::kReleased, time);
  for (LedgerIndex index = range.first_index; index < end; ++index) {
    const auto pending = data_.pending_seats.extract(index);
    TALLYTREE_ASSERT(!pending.empty() && data_.statuses[index.get_value()] == HoldStatus::kWaiting);
    data_.offers.append_offer({pending.mapped(), index, std::max<WallTime>(time, 1)});
    set_status(index, data_.hold_seconds == 0 ? HoldStatus::kConfirmed : HoldStatus::kOffered);
  }
  ledger_.journal.append_change(ChangeType::kOffered, range, std::max<WallTime>(time, 1));
  add_timer(range, std::max<WallTime>(time, 1));
}

[[gnu::noinline, gnu::flatten]] void HoldLedger::return_range(IndexRange range, HoldStatus status,
                                                              WallTime time) {
  for (LedgerIndex index = range.first_index; index < range.get_end();) {
    if (is_returned(data_.statuses[index.get_value()])) {
      ++index;
      continue;
    }
    // The first grants of one block have consecutive seats.
    const LedgerIndex limit =
        index < get_seat_length()
            ? std::min(range.get_end(), ledger_.find_block(index).range.get_end())
            : index + 1;
    const LedgerIndex first_index = index;
    for (; index < limit && !is_returned(data_.statuses[index.get_value()]); ++index) {
      set_status(index, status);
    }
    returns_.append_return({take_number(first_index), first_index, time}, index - first_index);
    // The Ledger records a void, which can also follow a return.
    if (status != HoldStatus::kVoided) {
      ledger_.journal.append_change(
          status == HoldStatus::kExpired ? ChangeType::kExpired : ChangeType::kReleased,
          {first_index, index - first_index}, time);
    }
    if (ledger_.is_in_tour) {
      ledger_.customers->return_seats({first_index, index - first_index});
    }
  }
}

SeatNumber HoldLedger::take_number(LedgerIndex index) {
  if (const auto offer = find_offer(index)) {
    return offer->number;
  }
  const auto pending = data_.pending_seats.extract(index);
  return pending.empty() ? ledger_.get_number(index) : pending.mapped();
}

void HoldLedger::set_status(LedgerIndex index, HoldStatus status) {
  TALLYTREE_ASSERT(!is_returned(data_.statuses[index.get_value()]));
  --counts_[data_.statuses[index.get_value()]];
  data_.statuses.set_element(index.get_value(), status);
  ledger_.has_new_change = true;
  counts_[status] += is_counted(index) ? 1 : 0;
}

bool HoldLedger::is_counted(LedgerIndex index) const {
  return index < get_seat_length() || !is_returned(data_.statuses[index.get_value()]) ||
         find_offer(index);
}

bool HoldLedger::is_released_or_expired_seat(LedgerIndex index) const {
  const HoldStatus status = data_.statuses[index.get_value()];
  return is_returned(status) && status != HoldStatus::kVoided && is_counted(index);
}

bool HoldLedger::is_voided_after_return(LedgerIndex index) const {
  return is_released_or_expired_seat(index) && ledger_.voids.find_index(index, index + 1) == index;
}

}  // namespace tallytree
