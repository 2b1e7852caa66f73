#include "protocol/shard/hold_queries.h"

#include <algorithm>

namespace tallytree {
namespace {

const HoldLedger::Position* find_offer(const Ledger& ledger, LedgerIndex index) {
  const HoldLedger::Position* position =
      ledger.holds ? ledger.holds->find_position(index) : nullptr;
  return position != nullptr && position->offered_at != 0 ? position : nullptr;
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
  if (const HoldLedger::Position* offer = find_offer(ledger, index)) {
    return compute_expiry_time(offer->offered_at, ledger.get_hold_seconds(index));
  }
  const Block& block = ledger.find_block(index);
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
  for (SeatCount offset = 0; offset < grant.quantity; ++offset) {
    if (state.position == 0) {
      state.seats.push_back(grant.first_seat + offset);
    } else if (const HoldLedger::Position* offer = find_offer(ledger, index + offset)) {
      state.seats.push_back(offer->seat);
      state.offered_at = offer->offered_at;
    }
  }
  state.quantity = state.seats.empty() ? state.quantity : static_cast<Quantity>(state.seats.size());
  return state;
}

HoldDetails describe_row(const Ledger& ledger, LedgerIndex index) {
  const SeatNumber number = ledger.get_number(index);
  const HoldLedger::Position* offer = find_offer(ledger, index);
  return {.status = get_hold_status(ledger, index),
          .position = is_position_number(number) ? number - kPositionBase : 0,
          .offered_seat = offer == nullptr ? 0 : offer->seat,
          .returned_at = ledger.holds->get_returns().find_time(index),
          .expires_at = find_expiry_time(ledger, index)};
}

void add_offer_rows(const Ledger& ledger, const PageRequest& request, std::vector<SeatRow>& rows) {
  const std::size_t row_limit = request.get_row_limit();
  const SeatNumber last_seat = rows.size() >= row_limit ? rows.back().seat : request.last;
  const LedgerIndex first_index = ledger.find_index_after(
      kPositionBase + std::min(request.after_position, kMaxWaitlistCapacity));
  std::vector<LedgerIndex> indexes;
  const auto& offers = ledger.holds->get_offers();
  for (auto offer = offers.lower_bound({request.after, first_index});
       offer != offers.end() && offer->first <= last_seat && indexes.size() < row_limit; ++offer) {
    const LedgerIndex index = offer->second;
    if (ledger.get_number(index) - kPositionBase <= request.last_offered_position &&
        has_status(request.statuses, get_hold_status(ledger, index))) {
      indexes.push_back(index);
    }
  }
  std::sort(indexes.begin(), indexes.end());
  KeyStore::Cursor cursor(ledger.keys);
  for (const LedgerIndex index : indexes) {
    const HoldLedger::Position& offer = *ledger.holds->find_position(index);
    const ByteView key = cursor.seek_index(index).key;
    rows.push_back({.seat = offer.seat,
                    .key = key,
                    .granted_at = offer.offered_at,
                    .is_voided = ledger.is_voided(key),
                    .hold = describe_row(ledger, index),
                    .voided_at = ledger.voids.find_time(key)});
  }
  std::sort(rows.begin(), rows.end(), is_earlier_row);
  rows.resize(std::min(rows.size(), row_limit));
}

}  // namespace tallytree
