#include "protocol/shard/state/ledger.h"

#include <algorithm>

#include "protocol/shard/state/hold_queries.h"

namespace tallytree {
namespace {

// A scan of this many hold statuses takes about as long as one step of any other scan.
constexpr SeatCount kStatusScanCount = 32;

// Returns the first index from `index` on that has one of `statuses`, or the one at which the scan
// has ended.
LedgerIndex find_status_index(const Ledger& ledger, HoldStatusMask statuses, LedgerIndex index) {
  if (has_status(statuses, get_hold_status(ledger, index))) {
    return index;
  }
  const auto& stored_statuses = ledger.holds->get_data().statuses;
  const LedgerIndex end = std::min(index + kStatusScanCount, ledger.holds->get_length());
  ++index;
  while (index < end && !has_status(statuses, stored_statuses[index.get_value()])) {
    ++index;
  }
  return index;
}

// Returns `index` if it has a row for `request`. Otherwise returns a later index, before which
// none has.
LedgerIndex skip_unlisted_indexes(const Ledger& ledger, const PageRequest& request,
                                  LedgerIndex index) {
  if (request.is_gaps_only) {
    if (const LedgerIndex next =
            ledger.deliveries.find_unacknowledged(index, request.max_scan_count);
        next != index) {
      return next;
    }
  }
  if (request.statuses == kEveryHoldStatus) {
    return index;
  }
  if (ledger.holds) {
    return find_status_index(ledger, request.statuses, index);
  }
  // Without holds, the only filter is that for voided seats.
  return has_status(request.statuses, HoldStatus::kVoided)
             ? ledger.voids.find_index(index, ledger.get_allocated_length())
             : ledger.get_allocated_length();
}

}  // namespace

void Ledger::set_hold_seconds(LedgerIndex first_index, std::uint32_t hold_seconds) {
  hold_durations[first_index] = hold_seconds;
  std::tie(last_hold_index, last_hold_seconds) = *hold_durations.rbegin();
  has_expiry = hold_seconds != 0;
}

[[gnu::flatten]] bool Ledger::add_block(const Block& block) {
  if (block.range.first_index != get_allocated_length() ||
      block.range.get_end() > keys.get_length()) {
    return false;
  }
  blocks.append_block(block);
  last_block = block;
  return true;
}

void Ledger::record_grants(const Block& block) const {
  journal.append_change(ChangeType::kGranted, block.range, block.granted_at);
  const LedgerIndex end = block.range.get_end();
  for (LedgerIndex index = find_voided_index(block.range); index < end;
       index = find_voided_index({index + 1, end - index - 1})) {
    journal.append_change(ChangeType::kVoided, {index, 1});
  }
}

void Ledger::void_key(ByteView key, std::optional<WallTime> time) {
  const auto record = find_record(key);
  has_new_change = has_new_change || !is_voided(key);
  if (record && record->first_index < get_allocated_length() && !is_voided(key)) {
    journal.append_change(ChangeType::kVoided, {record->first_index, 1}, time.value_or(0));
  }
  if (holds && record && !is_voided(key)) {
    holds->count_voided_key(*record);
  } else if (is_in_tour && record && !is_voided(key) &&
             record->first_index < get_allocated_length()) {
    customers->return_seats({record->first_index, create_grant(0, *record).quantity});
  }
  voids.add_key(key, hash_claim_key(hash_key, key), time,
                record ? IndexRange{record->first_index, record->quantity} : IndexRange());
}

void Ledger::void_unconfirmed_key(const ClientVoid& operation) {
  const auto record = find_record(operation.key);
  if (!record) {
    if (voids.get_unknown_count() >= operation.max_unknown_count) {
      return;
    }
  } else if (record->first_index < get_allocated_length()
                 ? get_hold_status(*this, record->first_index) == HoldStatus::kConfirmed
                 : !operation.can_precede_block) {
    return;
  }
  if (holds) {
    holds->void_claim(operation.key, operation.time);
  }
  void_key(operation.key, operation.time);
}

SeatNumber Ledger::get_number(LedgerIndex index) const {
  const Block block = find_block(index);
  return block.first_seat + (index - block.range.first_index);
}

LedgerIndex Ledger::find_index_after(SeatNumber number) const {
  const ChunkedArray<Block>& elements = blocks.get_elements();
  const std::size_t block_index = elements.find_partition_point(
      [number](const Block& other) { return other.first_seat + other.range.count - 1 <= number; });
  if (block_index == elements.size()) {
    return get_allocated_length();
  }
  const Block block = elements[block_index];
  return block.range.first_index + (number < block.first_seat ? 0 : number + 1 - block.first_seat);
}

Bytes Ledger::encode_page(const PageRequest& request) const {
  PagePart part{.end = {request.last}};
  KeyStore::Cursor cursor(keys);
  std::size_t size = 0;
  std::size_t scan_count = 0;
  for (LedgerIndex index = find_index_after(request.after); index < get_allocated_length();) {
    const Block block = find_block(index);
    const SeatNumber seat = block.first_seat + (index - block.range.first_index);
    if (seat > request.last) {
      break;
    }
    if (scan_count > 0 && (part.rows.size() >= request.get_row_limit() ||
                           size >= request.max_size || scan_count >= request.max_scan_count)) {
      part.end = {seat - 1};
      break;
    }
    if (const LedgerIndex next = skip_unlisted_indexes(*this, request, index); next != index) {
      scan_count += request.is_gaps_only ? 1 + (next - index) / DeliveryMap::kWordBits : 1;
      index = next;
      continue;
    }
    const ByteView key = cursor.seek_index(index).key;
    part.rows.push_back({seat, key, block.granted_at, deliveries.get_state(index), is_voided(key),
                         holds ? std::optional(describe_row(*this, index)) : std::nullopt,
                         voids.find_time(key)});
    size += get_encoded_size(part.rows.back());
    ++scan_count;
    ++index;
  }
  if (holds && !request.is_gaps_only) {
    add_offer_rows(*this, request, part);
  }
  return encode(part);
}

}  // namespace tallytree
