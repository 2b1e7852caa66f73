#include "protocol/shard/state/hold_queries.h"

#include <algorithm>

namespace tallytree {
namespace {

std::optional<NumberEvent> find_offer(const Ledger& ledger, LedgerIndex index) {
  return ledger.holds ? ledger.holds->find_offer(index) : std::nullopt;
}

}  // namespace

HoldStatus get_initial_status(SeatNumber number, bool has_expiry) {
  if (is_position_number(number)) {
    return HoldStatus::kWaiting;
  }
  return has_expiry ? HoldStatus::kHeld : HoldStatus::kConfirmed;
}

HoldStatus get_hold_status(const Ledger& ledger, LedgerIndex index) {
  return ledger.holds && index < ledger.holds->get_length()
             ? ledger.holds->get_data().statuses[index.get_value()]
             : get_initial_status(ledger.get_number(index), ledger.has_expiry);
}

std::optional<WallTime> find_expiry_time(const Ledger& ledger, LedgerIndex index) {
  if (const auto offer = find_offer(ledger, index)) {
    return compute_expiry_time(offer->time, ledger.get_hold_seconds(index));
  }
  const Block block = ledger.find_block(index);
  return is_position_number(block.first_seat)
             ? std::nullopt
             : compute_expiry_time(block.granted_at, ledger.get_hold_seconds(index));
}

ClaimState describe_claim(const Ledger& ledger, const KeyRecord& record) {
  const LedgerIndex index = record.first_index;
  const Grant grant = ledger.create_grant(0, record);
  ClaimState state{
      .status = ledger.is_voided(record.key) ? HoldStatus::kVoided : get_hold_status(ledger, index),
      .quantity = grant.quantity,
      .position = is_position_number(grant.first_seat) ? grant.first_seat - kPositionBase : 0,
      .granted_at = grant.granted_at,
      .expires_at = find_expiry_time(ledger, index),
      .returned_at = ledger.holds ? ledger.holds->get_returns().find_time(index) : std::nullopt};
  state.seats.reserve(state.position == 0 ? grant.quantity : 0);
  for (SeatCount offset = 0; offset < grant.quantity; ++offset) {
    if (state.position == 0) {
      state.seats.push_back(grant.first_seat + offset);
    } else if (const auto offer = find_offer(ledger, index + offset)) {
      state.seats.push_back(offer->number);
      state.offered_at = offer->time;
    }
  }
  state.quantity = state.seats.empty() ? state.quantity : static_cast<Quantity>(state.seats.size());
  return state;
}

HoldDetails describe_row(const Ledger& ledger, LedgerIndex index) {
  const SeatNumber number = ledger.get_number(index);
  const auto offer = find_offer(ledger, index);
  return {.status = get_hold_status(ledger, index),
          .position = is_position_number(number) ? number - kPositionBase : 0,
          .offered_seat = offer ? offer->number : 0,
          .returned_at = ledger.holds->get_returns().find_time(index),
          .expires_at = find_expiry_time(ledger, index)};
}

void add_offer_rows(const Ledger& ledger, const PageRequest& request, PagePart& part) {
  std::vector<SeatRow>& rows = part.rows;
  const std::size_t row_limit = request.get_row_limit();
  const LedgerIndex first_index = ledger.find_index_after(
      kPositionBase + std::min(request.after_position, kMaxWaitlistCapacity));
  std::vector<LedgerIndex> indexes;
  std::size_t scan_count = 0;
  for (auto offer = ledger.holds->get_data().offers.seek_holder({request.after, first_index});
       !offer.is_at_end() && offer.get_element().seat <= part.end.seat; offer.advance()) {
    const LedgerIndex index = offer.get_element().index;
    const SeatCount position = ledger.get_number(index) - kPositionBase;
    if (position <= request.last_offered_position &&
        has_status(request.statuses, get_hold_status(ledger, index))) {
      indexes.push_back(index);
    }
    if (++scan_count >= request.max_scan_count || indexes.size() >= row_limit) {
      part.end = {offer.get_element().seat, position};
      break;
    }
  }
  std::sort(indexes.begin(), indexes.end());
  KeyStore::Cursor cursor(ledger.keys);
  for (const LedgerIndex index : indexes) {
    const NumberEvent offer = ledger.holds->find_offer(index).value();
    const ByteView key = cursor.seek_index(index).key;
    rows.push_back({.seat = offer.number,
                    .key = key,
                    .granted_at = offer.time,
                    .is_voided = ledger.is_voided(key),
                    .hold = describe_row(ledger, index),
                    .voided_at = ledger.voids.find_time(key)});
  }
  std::sort(rows.begin(), rows.end(), is_earlier_row);
  std::size_t row_count = 0;
  for (std::size_t size = 0; row_count < rows.size() && get_row_cursor(rows[row_count]) <= part.end;
       ++row_count) {
    size += get_encoded_size(rows[row_count]);
    if (row_count + 1 < rows.size() && (row_count + 1 >= row_limit || size >= request.max_size)) {
      part.end = get_row_cursor(rows[row_count]);
    }
  }
  rows.resize(row_count);
}

}  // namespace tallytree
