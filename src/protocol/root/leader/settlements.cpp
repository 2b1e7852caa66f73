#include "protocol/root/leader/settlements.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace tallytree {
namespace {

void replace_counts(PrefixCounts& totals, PrefixCounts& part, const PrefixCounts& new_part) {
  totals.granted += new_part.granted - part.granted;
  totals.gaps += new_part.gaps - part.gaps;
  totals.unconfirmed += new_part.unconfirmed - part.unconfirmed;
  totals.voided += new_part.voided - part.voided;
  totals.recent += new_part.recent - part.recent;
  totals.recent_in_read_wait += new_part.recent_in_read_wait - part.recent_in_read_wait;
  part = new_part;
}

}  // namespace

TimePoint Settlements::PendingAlarm::get_due_time() const {
  return std::min(deadline, std::max(transit_end_time, last_receipt_time + kAlarmIdleTimeout));
}

void Settlements::start_read(const ReadRequest& request, std::vector<Reader> readers,
                             TimePoint now) {
  if (const auto refusal = find_refusal(request.sale_id)) {
    send_answers(readers, {*refusal});
  } else {
    start_settlement(*state_.get_directory().find_by_id(request.sale_id), std::move(readers),
                     request.is_urgent, now);
  }
}

void Settlements::start_alarm(SaleId sale_id, Duration max_wait, TimePoint now) {
  const SaleRecord& record = *state_.get_directory().find_by_id(sale_id);
  if (is_alarm_pending(record)) {
    Sale& sale = get_or_create_sale(record);
    sale.alarm = PendingAlarm{now + max_wait, now + kDeliveryTimeout, now};
    sale.poll_time = now;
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
      for (const auto& [time, settlement] : std::exchange(sale->waiting_settlements, {})) {
        send_answers(settlement.readers, {*refusal});
      }
      sale->alarm.reset();
    }
  }
}

std::vector<SaleId> Settlements::flush(TimePoint now) {
  std::vector<SaleId> due_alarms;
  deadline_ = kNever;
  for (auto entry = sales_.begin(); entry != sales_.end();) {
    Sale& sale = *entry->second;
    flush_queue(sale, now);
    flush_waiting_settlements(sale, now);
    if (std::exchange(sale.flushed_receipt_count, sale.receipt_count) != sale.receipt_count &&
        sale.alarm) {
      sale.alarm->last_receipt_time = now;
    }
    const TimePoint alarm_time = sale.alarm ? sale.alarm->get_due_time() : kNever;
    if (alarm_time <= now) {
      sale.alarm.reset();
      due_alarms.push_back(entry->first);
    } else {
      deadline_ = std::min(deadline_, alarm_time);
    }
    poll_sale(entry->first, sale, now);
    if (!sale.settlements.empty()) {
      deadline_ = std::min(deadline_, sale.settlements.front().start_time + kRequestTimeout);
    }
    const bool is_idle = sale.settlements.empty() && sale.poll_time == kNever;
    entry = is_idle ? sales_.erase(entry) : std::next(entry);
  }
  return due_alarms;
}

Settlements::Sale& Settlements::get_or_create_sale(const SaleRecord& record) {
  std::unique_ptr<Sale>& sale = sales_[record.id];
  if (!sale) {
    sale = std::make_unique<Sale>();
    sale->receipt_counts.resize(record.shard_count);
  }
  return *sale;
}

void Settlements::start_settlement(const SaleRecord& record, std::vector<Reader> readers,
                                   bool is_urgent, TimePoint now) {
  Sale& sale = get_or_create_sale(record);
  std::ranges::sort(readers, std::greater(), &Reader::answer_time);
  Settlement settlement{
      .start_time = now,
      .reading = {.sale_id = record.id,
                  .state = get_seat_state(record),
                  .settings = record.settings,
                  .paused_at = record.paused_at,
                  .added_count = record.added_count},
      .shards_without_reply = get_group_bit(record.shard_count) - 1,
      .readers = std::move(readers),
      .is_urgent = is_urgent,
      .is_draining = get_seat_state(record) == SaleState::kPaused || record.paused_at};
  settlement.is_final =
      is_urgent || (!settlement.readers.empty() && get_step_time(settlement) <= now);
  settlement.is_for_alarm = settlement.readers.empty() && sale.alarm;
  for (const Allocation::ShardPrefix& prefix : state_.get_allocations().at(record.id).shards) {
    replace_counts(settlement.totals, settlement.shards.emplace_back(),
                   {.granted = prefix.allocated_length.get_value()});
  }
  if (has_holds(record.settings)) {
    add_hold_prefixes(settlement);
  }
  queue_settlement(sale, std::move(settlement));
}

void Settlements::queue_settlement(Sale& sale, Settlement settlement) {
  const auto shard_count = static_cast<std::uint8_t>(sale.receipt_counts.size());
  settlement.id = ++last_settle_id_;
  settlement.unsettled_shards = get_group_bit(shard_count) - 1;
  sale.settlements.push_back(std::move(settlement));
  for (std::uint8_t shard = 0; shard < shard_count; ++shard) {
    send_request(shard, sale, sale.settlements.back());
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
                        .is_draining = settlement.is_draining,
                        .is_final = settlement.is_final};
  if (!settlement.holds.empty()) {
    request.prefix.length =
        std::max(request.prefix.length, settlement.holds[shard].allocated_length);
    request.offers = settlement.holds[shard].offers;
  }
  sessions_.send_message(shard, request);
}

bool Settlements::is_exact(const Sale& sale, const Settlement& settlement) {
  if (settlement.unsettled_shards == 0 && settlement.totals.unconfirmed == 0) {
    return true;
  }
  // The receipt of one winner does not show that another has its reply.
  return settlement.shards_without_reply == 0 && !settlement.is_for_alarm &&
         !settlement.is_draining &&
         sale.receipt_count >= settlement.totals.granted - settlement.totals.gaps;
}

bool Settlements::expects_receipts(const Sale& sale, const Settlement& settlement) const {
  const PrefixCounts& totals = settlement.totals;
  const SaleRecord& record = *state_.get_directory().find_by_id(settlement.reading.sale_id);
  const SeatCount recent = settlement.is_urgent ? totals.recent : totals.recent_in_read_wait;
  return sale.receipt_count + recent >= totals.granted - totals.gaps &&
         (!settlement.is_urgent || get_seat_state(record) == SaleState::kOpen);
}

TimePoint Settlements::get_step_time(const Settlement& settlement) {
  return settlement.readers.back().answer_time - (settlement.is_final ? 0ms : kFinalSettleTime);
}

// The shards settle the requests in this order too.
void Settlements::flush_queue(Sale& sale, TimePoint now) {
  for (; !sale.settlements.empty(); sale.settlements.pop_front()) {
    Settlement& settlement = sale.settlements.front();
    if (settlement.unsettled_shards == 0 || is_exact(sale, settlement)) {
      finish_settlement(sale, std::move(settlement), now);
    } else if (now < settlement.start_time + kRequestTimeout) {
      return;
    }
  }
}

void Settlements::finish_settlement(Sale& sale, Settlement settlement, TimePoint now) {
  settlement.is_draining = false;
  const bool has_exact_count = is_exact(sale, settlement);
  if (settlement.is_for_alarm && sale.alarm) {
    (has_exact_count ? sale.alarm->deadline : sale.alarm->transit_end_time) = now;
  }
  // A settlement that is queued again is final, so any other is newer than every waiting one.
  if (has_exact_count && !settlement.is_final) {
    for (const auto& [time, waiting] : std::exchange(sale.waiting_settlements, {})) {
      answer_readers(settlement, waiting.readers);
    }
  }
  if (settlement.readers.empty()) {
    return;
  }
  if (has_exact_count) {
    return answer_readers(settlement, settlement.readers);
  }
  if (!std::exchange(settlement.was_settled, true) && !expects_receipts(sale, settlement)) {
    for (Reader& reader : settlement.readers) {
      reader.answer_time = now;
    }
  }
  const TimePoint step_time = get_step_time(settlement);
  sale.waiting_settlements.emplace(step_time, std::move(settlement));
}

void Settlements::flush_waiting_settlements(Sale& sale, TimePoint now) {
  auto& waiting = sale.waiting_settlements;
  while (!waiting.empty()) {
    const bool has_exact_count = is_exact(sale, waiting.begin()->second);
    if (!has_exact_count && now < waiting.begin()->first) {
      deadline_ = std::min(deadline_, waiting.begin()->first);
      return;
    }
    Settlement settlement = std::move(waiting.extract(waiting.begin()).mapped());
    if (!has_exact_count && !std::exchange(settlement.is_final, true)) {
      queue_settlement(sale, std::move(settlement));
      continue;
    }
    std::vector<Reader>& readers = settlement.readers;
    const auto first_due = std::ranges::partition_point(readers, [&](const Reader& reader) {
      return !has_exact_count && reader.answer_time > now;
    });
    answer_readers(settlement, {first_due, readers.end()});
    readers.erase(first_due, readers.end());
    if (!readers.empty()) {
      finish_settlement(sale, std::move(settlement), now);
    }
  }
}

// Each poll also makes the shards report their receipts for another kDeliveryTimeout.
void Settlements::poll_sale(SaleId sale_id, Sale& sale, TimePoint now) {
  if (sale.waiting_settlements.empty() && !sale.alarm) {
    sale.poll_time = kNever;
    return;
  }
  if (sale.poll_time <= now) {
    start_settlement(*state_.get_directory().find_by_id(sale_id), {}, false, now);
    sale.poll_time = kNever;
  }
  sale.poll_time = std::min(sale.poll_time, now + kSettlePollInterval);
  deadline_ = std::min(deadline_, sale.poll_time);
}

void Settlements::answer_readers(const Settlement& settlement, std::span<const Reader> readers) {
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
  send_answers(readers, {.status = Status::kOk, .body = body});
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

void Settlements::send_answers(std::span<const Reader> readers, const Answer& answer) {
  for (const Reader& reader : readers) {
    combiners_.send_answer(reader.origin, answer);
  }
}

}  // namespace tallytree
