#include "protocol/root/settlements.h"

#include <algorithm>
#include <utility>

namespace tallytree {
namespace {

void replace_counts(PrefixCounts& totals, PrefixCounts& part, const PrefixCounts& new_part) {
  totals.granted += new_part.granted - part.granted;
  totals.gaps += new_part.gaps - part.gaps;
  totals.unconfirmed += new_part.unconfirmed - part.unconfirmed;
  totals.voided += new_part.voided - part.voided;
  totals.recent += new_part.recent - part.recent;
  part = new_part;
}

// The prefixes of a paused sale still grow.
bool can_end_by_receipts(const SaleReading& reading) {
  return reading.state != SaleState::kPaused && !reading.paused_at;
}

}  // namespace

void Settlements::start_read(SaleId sale_id, std::vector<Origin> readers, TimePoint now) {
  if (const auto refusal = find_refusal(sale_id)) {
    send_answers(readers, {*refusal});
  } else {
    start_settlement(*state_.get_directory().find_by_id(sale_id), std::move(readers), now);
  }
}

void Settlements::start_alarm(SaleId sale_id, TimePoint now) {
  const SaleRecord& record = *state_.get_directory().find_by_id(sale_id);
  if (is_alarm_pending(record)) {
    start_settlement(record, {}, now);
    sales_.at(sale_id)->alarm_time = now + kDeliveryTimeout;
  }
}

void Settlements::handle_reply(std::uint8_t shard, const SettleReply& reply) {
  const auto sale = sales_.find(reply.sale_id);
  if (sale == sales_.end()) {
    return;
  }
  std::deque<Settlement>& settlements = sale->second->settlements;
  const auto settlement =
      std::ranges::lower_bound(settlements, reply.settle_id, {}, &Settlement::id);
  const GroupMask shard_bit = get_group_bit(shard);
  if (settlement == settlements.end() || settlement->id != reply.settle_id ||
      (settlement->unsettled_shards & shard_bit) == 0) {
    return;
  }
  replace_counts(settlement->totals, settlement->shards[shard], reply.counts);
  if (reply.holds && !settlement->holds.empty()) {
    settlement->holds[shard].counts = *reply.holds;
  }
  settlement->shards_without_reply &= ~shard_bit;
  settlement->unsettled_shards &= reply.is_settled ? ~shard_bit : ~GroupMask{0};
}

void Settlements::handle_receipt_count(std::uint8_t shard, const ReceiptCount& receipts) {
  const auto entry = sales_.find(receipts.sale_id);
  if (entry == sales_.end() || shard >= entry->second->receipt_counts.size()) {
    return;
  }
  // A new shard leader lacks the uncommitted receipts, but their seats were written all the same.
  Sale& sale = *entry->second;
  if (SeatCount& count = sale.receipt_counts[shard]; receipts.count > count) {
    sale.receipt_count += receipts.count - std::exchange(count, receipts.count);
  }
}

void Settlements::resend_requests(std::uint8_t shard) {
  for (const auto& [sale_id, sale] : sales_) {
    for (const Settlement& settlement : sale->settlements) {
      if ((settlement.unsettled_shards & get_group_bit(shard)) != 0) {
        send_request(shard, *sale, settlement);
      }
    }
  }
}

void Settlements::declare_lost_commits() {
  has_lost_commits_ = true;
  checked_version_.reset();
}

void Settlements::refuse_obsolete_reads() {
  const std::uint64_t version = state_.get_directory().get_version();
  if (std::exchange(checked_version_, version) == version) {
    return;
  }
  for (const auto& [sale_id, sale] : sales_) {
    if (const auto refusal = find_refusal(sale_id)) {
      for (const Settlement& settlement : std::exchange(sale->settlements, {})) {
        send_answers(settlement.readers, {*refusal});
      }
    }
  }
}

std::vector<SaleId> Settlements::flush(TimePoint now) {
  std::vector<SaleId> due_alarms;
  deadline_ = kNever;
  for (auto entry = sales_.begin(); entry != sales_.end();) {
    Sale& sale = *entry->second;
    flush_sale(sale, now);
    if (sale.alarm_time <= now) {
      sale.alarm_time = kNever;
      due_alarms.push_back(entry->first);
    }
    deadline_ = std::min(deadline_, sale.alarm_time);
    entry = sale.settlements.empty() ? sales_.erase(entry) : std::next(entry);
  }
  return due_alarms;
}

void Settlements::start_settlement(const SaleRecord& record, std::vector<Origin> readers,
                                   TimePoint now) {
  std::unique_ptr<Sale>& sale = sales_[record.id];
  if (!sale) {
    sale = std::make_unique<Sale>();
    sale->receipt_counts.resize(record.shard_count);
  }
  const GroupMask shards = get_group_bit(record.shard_count) - 1;
  Settlement& settlement =
      sale->settlements.emplace_back(Settlement{.id = ++last_settle_id_,
                                                .start_time = now,
                                                .reading = {.sale_id = record.id,
                                                            .state = get_seat_state(record),
                                                            .settings = record.settings,
                                                            .paused_at = record.paused_at,
                                                            .added_count = record.added_count},
                                                .shards_without_reply = shards,
                                                .unsettled_shards = shards,
                                                .readers = std::move(readers)});
  for (const Allocation::ShardPrefix& prefix : state_.get_allocations().at(record.id).shards) {
    replace_counts(settlement.totals, settlement.shards.emplace_back(),
                   {.granted = prefix.served_length.get_value()});
  }
  if (has_holds(record.settings)) {
    add_hold_prefixes(settlement);
  }
  for (std::uint8_t shard = 0; shard < record.shard_count; ++shard) {
    send_request(shard, *sale, settlement);
  }
}

void Settlements::add_hold_prefixes(Settlement& settlement) const {
  const SeatTransfers* transfers = state_.find_transfers(settlement.reading.sale_id);
  for (std::size_t shard = 0; shard < settlement.shards.size(); ++shard) {
    HoldPrefix& prefix =
        settlement.holds.emplace_back(HoldPrefix{LedgerIndex(settlement.shards[shard].granted)});
    if (transfers != nullptr) {
      prefix.offers = {transfers->passed_position, transfers->shards[shard].assignments.length};
      settlement.reading.offered_position = transfers->passed_position;
    }
  }
}

void Settlements::send_request(std::uint8_t shard, const Sale& sale, const Settlement& settlement) {
  const SaleReading& reading = settlement.reading;
  SettleRequest request{.settle_id = settlement.id,
                        .first_open_id = sale.settlements.front().id,
                        .prefix = {reading.sale_id, LedgerIndex(settlement.shards[shard].granted)},
                        .is_draining = reading.state == SaleState::kPaused || reading.paused_at};
  if (!settlement.holds.empty()) {
    request.prefix.length = std::max(request.prefix.length, settlement.holds[shard].served_length);
    request.offers = settlement.holds[shard].offers;
  }
  sessions_.send_message(shard, request);
}

TimePoint Settlements::get_end_time(const Sale& sale, const Settlement& settlement) const {
  if (settlement.shards_without_reply != 0) {
    return kNever;
  }
  const SeatCount count = settlement.totals.granted - settlement.totals.gaps;
  const bool uses_receipts = !settlement.readers.empty() && can_end_by_receipts(settlement.reading);
  if (uses_receipts && sale.receipt_count >= count) {
    return settlement.start_time;
  }
  if (settlement.unsettled_shards != 0) {
    return kNever;
  }
  // Later seats make up for the unconfirmed ones, unless the sale is too slow for that.
  const bool awaits_later_seats =
      uses_receipts && settlement.totals.unconfirmed > 0 &&
      sale.receipt_count + settlement.totals.recent >= count &&
      get_seat_state(*state_.get_directory().find_by_id(settlement.reading.sale_id)) ==
          SaleState::kOpen;
  return settlement.start_time + (awaits_later_seats ? kDeliveryTimeout : 0ms);
}

// A later settlement has longer prefixes, so it has no reason to end before an earlier one.
void Settlements::flush_sale(Sale& sale, TimePoint now) {
  for (; !sale.settlements.empty(); sale.settlements.pop_front()) {
    const Settlement& settlement = sale.settlements.front();
    const TimePoint end_time = get_end_time(sale, settlement);
    const TimePoint deadline = std::min(end_time, settlement.start_time + kRequestTimeout);
    if (now < deadline) {
      deadline_ = std::min(deadline_, deadline);
      return;
    }
    if (settlement.readers.empty() && sale.alarm_time != kNever) {
      sale.alarm_time = now;
    } else if (end_time <= now) {
      answer_readers(settlement);
    }
  }
}

void Settlements::answer_readers(const Settlement& settlement) {
  SaleReading reading = settlement.reading;
  reading.granted = settlement.totals.granted;
  reading.gaps = settlement.totals.gaps;
  reading.unconfirmed = settlement.totals.unconfirmed;
  reading.holds[HoldStatus::kVoided] = settlement.totals.voided;
  for (const HoldPrefix& prefix : settlement.holds) {
    reading.holds.add_counts(prefix.counts);
  }
  if (reading.granted > reading.settings.capacity) {
    // The settlement of a paused sale also counts later seats, which may follow an edit.
    const SaleRecord& record = *state_.get_directory().find_by_id(reading.sale_id);
    reading.settings.capacity = record.settings.capacity - record.added_count;
  }
  if (reading.holds.position_count > reading.settings.waitlist_capacity) {
    reading.settings.waitlist_capacity =
        state_.get_directory().find_by_id(reading.sale_id)->settings.waitlist_capacity;
  }
  const Bytes body = encode(reading);
  send_answers(settlement.readers, {.status = Status::kOk, .body = body});
}

std::optional<Status> Settlements::find_refusal(SaleId sale_id) const {
  const SaleRecord* record = state_.get_directory().find_by_id(sale_id);
  // A gateway has seen this id committed, and a deleted sale keeps its record.
  if (record == nullptr || record->state == SaleState::kFailed ||
      (has_lost_commits_ && is_unfinished(*record))) {
    return Status::kDataLoss;
  }
  return record->state == SaleState::kDeleted ? std::optional(Status::kUnknownSale) : std::nullopt;
}

void Settlements::send_answers(const std::vector<Origin>& readers, const Answer& answer) {
  for (const Origin& reader : readers) {
    combiners_.send_answer(reader, answer);
  }
}

}  // namespace tallytree
