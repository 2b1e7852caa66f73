#include "protocol/shard/state/customer_ledger.h"

#include <algorithm>

#include "protocol/shard/state/ledger.h"

namespace tallytree {
namespace {

// In keys.
constexpr std::size_t kPrefetchDistance = 16;
// In ledger indexes.
constexpr SeatCount kMaxNeighborDistance = 256;

}  // namespace

void CustomerLedger::load_keys(ByteView piece) {
  visit_elements<Key>(piece, [this](const Key& key) {
    if (key.customer >= table_.get_customers().size()) {
      throw DecodeError("shard snapshot has a key whose customer is not in its tour");
    }
    data_.keys.push_back(key);
    settled_length_ = data_.keys.size() <= data_.settled_count ? key.get_end() : settled_length_;
  });
}

void CustomerLedger::add_block(const Block& block) {
  const LedgerIndex end = block.range.get_end();
  for (; has_reservations(); ++data_.settled_count) {
    const Key key = data_.keys[data_.settled_count];
    if (key.first_index >= end) {
      return;
    }
    prefetch_customer(data_.settled_count + kReservationPrefetchCount);
    // Only the blocks that take the last seat and the last position end inside a key.
    const IndexRange range{key.first_index, std::min(key.get_end(), end) - key.first_index};
    // With holds, the HoldLedger returns the seats of a key that is voided before its block.
    const bool is_voided = !ledger_.holds && ledger_.find_voided_index(range) < range.get_end();
    const bool is_declined = ledger_.is_declined(block, {key.first_index, key.quantity});
    table_.end_reservation(key.customer, key.quantity, is_voided ? 0 : range.count, !is_declined);
    settled_length_ = key.get_end();
  }
}

void CustomerLedger::return_seats(IndexRange range) {
  const LedgerIndex index = range.first_index;
  // Only a root that has lost commits sends a block after the seal.
  if (index >= settled_length_) {
    return;
  }
  // Keys that expire together are neighbors. For the others, the quantities are roughly even.
  const std::size_t guess =
      index - found_index_ < kMaxNeighborDistance
          ? found_rank_
          : std::uint64_t{index.get_value()} * data_.settled_count / settled_length_.get_value();
  found_index_ = index;
  found_rank_ = static_cast<std::uint32_t>(data_.keys.find_partition_point(
      guess, [index](const Key& key) { return key.get_end() <= index; }));
  const LedgerIndex seat_length = ledger_.get_allocated_seat_length();
  const LedgerIndex end = std::min(range.get_end(), settled_length_);
  for (std::size_t rank = found_rank_; range.first_index < end; ++rank) {
    const Key key = data_.keys[rank];
    const LedgerIndex key_end = std::min(key.get_end(), end);
    // The positions that the key with the last seat straddles have never counted.
    if (key.first_index >= seat_length || range.first_index < seat_length) {
      table_.return_seats(key.customer, key_end - range.first_index);
    }
    range.first_index = key_end;
  }
}

void CustomerLedger::seal_ledger() {
  data_.is_sealed = true;
  for (; has_reservations(); data_.keys.pop_back()) {
    const Key key = data_.keys.back();
    table_.end_reservation(key.customer, key.quantity, 0, false);
  }
}

void CustomerLedger::free_unconfirmed_seats() {
  seal_ledger();
  if (!ledger_.holds) {
    return;
  }
  const HoldCounts& counts = ledger_.holds->get_counts();
  const auto& statuses = ledger_.holds->get_data().statuses;
  SeatCount remaining_count =
      counts[HoldStatus::kHeld] + counts[HoldStatus::kOffered] + counts[HoldStatus::kWaiting];
  for (std::size_t rank = 0; rank < data_.keys.size() && remaining_count > 0; ++rank) {
    prefetch_customer(rank + kPrefetchDistance);
    const Key key = data_.keys[rank];
    const LedgerIndex end = std::min(key.get_end(), ledger_.holds->get_length());
    SeatCount count = 0;
    for (LedgerIndex index = key.first_index; index < end; ++index) {
      const HoldStatus status = statuses[index.get_value()];
      count += status == HoldStatus::kConfirmed || is_returned(status) ? 0 : 1;
    }
    if (count > 0) {
      table_.return_seats(key.customer, count);
      remaining_count -= count;
    }
  }
}

}  // namespace tallytree
