#include "protocol/shard/leader/delivery_barrier_server.h"

#include <algorithm>
#include <utility>

#include "base/bit_mask.h"

namespace tallytree {

void DeliveryBarrierServer::handle_request(const PrefixRequest& request) {
  const WatchIndex index = request.watch_index;
  if (index >= kMaxSaleNameCount) {
    throw DecodeError("the watch_index of a PrefixRequest exceeds the number of sale names");
  }
  if (index >= watches_.size()) {
    watches_.resize(index + 1);
    stale_words_.resize(index / kWatchesPerWord + 1);
  }
  Watch& watch = watches_[index];
  if (watch.sale_id != request.sale_id) {
    watch_indexes_.erase(watch.sale_id);
    watch_indexes_[request.sale_id] = index;
    watch = {.sale_id = request.sale_id};
  }
  watch.prefix = request.prefix;
  mark_stale(index, true);
}

void DeliveryBarrierServer::handle_barrier(const DeliveryBarrier& barrier) {
  collect_changes();
  last_barrier_ = barrier;
  if (std::ranges::any_of(barrier.words, &WatchWord::started_mask)) {
    open_barriers_.emplace_back(replica_.request_read(), barrier.number);
  }
  // The other words have only sales that do not use this shard.
  std::erase_if(last_barrier_.words,
                [this](const WatchWord& word) { return word.word_index >= stale_words_.size(); });
  for (const WatchWord& word : last_barrier_.words) {
    StaleWord& stale = stale_words_[word.word_index];
    const std::uint64_t mask = stale.prefix_mask & word.started_mask;
    visit_bits(mask, [&](unsigned bit) {
      add_checkpoint(watches_[word.word_index * kWatchesPerWord + bit]);
    });
    stale.prefix_mask &= ~mask;
    stale.report_mask |= mask | (word.final_mask & stale.unconfirmed_mask);
  }
}

void DeliveryBarrierServer::restart_session() {
  watches_.clear();
  watch_indexes_.clear();
  stale_words_.clear();
  last_barrier_ = {};
  open_barriers_.clear();
  recounts_.clear();
}

TimePoint DeliveryBarrierServer::flush(bool has_reports) {
  if (last_barrier_.words.empty() && open_barriers_.empty()) {
    return kNever;
  }
  context_.receipts.request_commit();
  const raft::ReadNumber confirmed_read = replica_.get_confirmed_read();
  // Unless a frame leaves anyway, the reports share that of the next reply.
  if (!has_reports && !open_barriers_.empty() && open_barriers_.front().first > confirmed_read) {
    return kNever;
  }
  if (!has_reports && context_.now < next_check_time_) {
    return next_check_time_;
  }
  // A busy shard has its next reports by then. A frame in between would delay them.
  next_check_time_ = context_.now + (has_reports ? 2 * kRaftInterval : kDeliveryReportInterval);
  collect_changes();
  for (const WatchWord& word : last_barrier_.words) {
    std::uint64_t& report_mask = stale_words_[word.word_index].report_mask;
    const std::uint64_t mask = report_mask & word.active_mask;
    report_mask &= ~mask;
    prefetch_watches(word.word_index * kWatchesPerWord, mask);
    visit_bits(mask, [&](unsigned bit) {
      send_reports(word.word_index * kWatchesPerWord + bit, (word.final_mask >> bit & 1U) != 0);
    });
  }
  std::optional<BarrierNumber> confirmed_barrier;
  for (; !open_barriers_.empty() && open_barriers_.front().first <= confirmed_read;
       open_barriers_.pop_front()) {
    confirmed_barrier = open_barriers_.front().second;
  }
  if (confirmed_barrier) {
    root_.send_message(DeliveryBarrierReply{*confirmed_barrier});
  }
  return recounts_.empty() ? kNever : std::max(recounts_.front().first, next_check_time_);
}

void DeliveryBarrierServer::prefetch_watches(WatchIndex first_index, std::uint64_t mask) const {
  visit_bits(mask, [&](unsigned bit) { prefetch_object(watches_[first_index + bit]); });
  visit_bits(mask, [&](unsigned bit) {
    if (const SaleTable::Entry* entry = sales_.find_entry(watches_[first_index + bit].sale_id)) {
      prefetch_address(entry->server.get());
      prefetch_object(entry->server->get_deliveries());
      entry->ledger->prefetch_deliveries();
    }
  });
}

void DeliveryBarrierServer::collect_changes() {
  for (const SaleId sale_id : context_.changed_sale_ids) {
    if (const auto entry = watch_indexes_.find(sale_id); entry != watch_indexes_.end()) {
      mark_stale(entry->second, true);
    }
  }
  context_.changed_sale_ids.clear();
  for (; !recounts_.empty() && recounts_.front().first <= context_.now; recounts_.pop_front()) {
    watches_[recounts_.front().second].is_recount_scheduled = false;
    mark_stale(recounts_.front().second, false);
  }
}

void DeliveryBarrierServer::mark_stale(WatchIndex index, bool needs_checkpoint) {
  StaleWord& stale = stale_words_[index / kWatchesPerWord];
  stale.report_mask |= get_watch_bit(index);
  stale.prefix_mask |= needs_checkpoint ? get_watch_bit(index) : 0;
}

void DeliveryBarrierServer::add_checkpoint(Watch& watch) {
  Checkpoint& checkpoint =
      watch.checkpoints.emplace_back(Checkpoint{last_barrier_.number, watch.prefix});
  if (SaleServer* sale = sales_.find_sale(watch.sale_id)) {
    sale->watch_counts();
    checkpoint.revocation_count = sale->get_deliveries().get_revocation_count();
  }
}

void DeliveryBarrierServer::send_reports(WatchIndex index, bool is_final) {
  Watch& watch = watches_[index];
  SaleServer* sale = sales_.find_sale(watch.sale_id);
  count_checkpoints(sale, watch);
  if (watch.pending_barrier != kNoBarrier) {
    mark_stale(index, false);
  }
  if (sale != nullptr) {
    sale->watch_counts();
    settle_checkpoints(*sale, watch);
    report_deliveries(*sale, index, is_final);
  } else if (sales_.is_deleted(watch.sale_id)) {
    // The root reads a deleted sale for good only if it has lost the deletion.
    root_.send_message(LossReport{watch.sale_id});
  }
}

void DeliveryBarrierServer::count_checkpoints(SaleServer* sale, Watch& watch) {
  const auto get_pending_barrier = [&] {
    return watch.counted_count < watch.checkpoints.size()
               ? watch.checkpoints[watch.counted_count].barrier
               : kNoBarrier;
  };
  const auto send_report = [&](BarrierNumber first_barrier) {
    watch.pending_barrier = get_pending_barrier();
    root_.send_message(PrefixReport{watch.sale_id, first_barrier,
                                    watch.totals.value_or(PrefixTotals()), watch.pending_barrier});
  };
  while (sale != nullptr && watch.counted_count < watch.checkpoints.size()) {
    Checkpoint& checkpoint = watch.checkpoints[watch.counted_count];
    const std::optional<PrefixTotals> totals = count_checkpoint(*sale, checkpoint);
    if (!totals) {
      break;
    }
    ++watch.counted_count;
    if (std::exchange(watch.totals, totals) != totals) {
      send_report(checkpoint.barrier);
    }
  }
  if (watch.pending_barrier != get_pending_barrier()) {
    send_report(get_pending_barrier());
  }
}

std::optional<PrefixTotals> DeliveryBarrierServer::count_checkpoint(SaleServer& sale,
                                                                    Checkpoint& checkpoint) const {
  const Ledger& ledger = sale.get_ledger();
  LedgerPrefix& prefix = checkpoint.prefix;
  if (sale.is_suspect() || holds_.has_late_offer(sale.get_record()) ||
      (prefix.is_draining && !sale.is_drained())) {
    return std::nullopt;
  }
  // After a resume, a prefix that kept growing would never be counted. The proposed length is the
  // shorter one while an unverified root withholds a block.
  if (std::exchange(prefix.is_draining, false)) {
    prefix.length = std::max(prefix.length, sale.get_proposed_length());
  }
  // What a read, a seat page or the alarm has shown is then durable at both levels, so a root that
  // loses it is detected.
  if (ledger.get_allocated_length() < prefix.length ||
      (ledger.holds &&
       ledger.holds->get_data().assignments.length < prefix.offers.assignment_count)) {
    return std::nullopt;
  }
  PrefixTotals totals;
  LedgerIndex seat_length = prefix.length;
  if (ledger.holds) {
    seat_length = std::min(seat_length, ledger.holds->get_seat_length());
    totals.holds = ledger.holds->count_prefix(prefix.length, prefix.offers.last_position);
  } else {
    totals.holds[HoldStatus::kVoided] = ledger.voids.count_prefix(prefix.length);
  }
  checkpoint.granted = totals.granted = seat_length.get_value();
  checkpoint.gaps = totals.gaps = ledger.deliveries.count_prefix(seat_length).gaps;
  return totals;
}

void DeliveryBarrierServer::settle_checkpoints(SaleServer& sale, Watch& watch) {
  for (; watch.counted_count > 0; --watch.counted_count) {
    const Checkpoint checkpoint = watch.checkpoints.front();
    const auto counts = sale.get_deliveries().settle_prefix(
        LedgerIndex(checkpoint.granted), checkpoint.revocation_count, context_.now);
    if (!counts) {
      return;
    }
    watch.checkpoints.pop_front();
    watch.settled_checkpoint = checkpoint;
    if (counts->gaps > checkpoint.gaps) {
      const BarrierNumber end_barrier =
          watch.checkpoints.empty() ? last_barrier_.number + 1 : watch.checkpoints.front().barrier;
      root_.send_message(LateGapReport{watch.sale_id, checkpoint.barrier, end_barrier,
                                       counts->gaps - checkpoint.gaps});
    }
  }
}

SeatCount DeliveryBarrierServer::count_permanent_seats(SaleServer& sale, Watch& watch,
                                                       SeatCount acknowledged,
                                                       bool is_final) const {
  const auto is_applied = [&] {
    return sale.get_ledger().attempts.get_first_index() >= watch.counted_length;
  };
  SeatCount count = std::max(acknowledged, watch.deliveries.value_or(DeliveryCounts()).permanent);
  if (!is_applied()) {
    return count;
  }
  count = std::max(count, watch.proposed_permanent);
  DeliveryTracker& tracker = sale.get_deliveries();
  const LedgerIndex length(watch.settled_checkpoint.granted);
  const std::uint64_t revocation_count = watch.settled_checkpoint.revocation_count;
  const auto settled =
      is_final ? tracker.settle_prefix(length, revocation_count, context_.now) : std::nullopt;
  if (settled && acknowledged + settled->unconfirmed > count) {
    tracker.record_counted_prefix(length, revocation_count);
    watch.counted_length = length;
    watch.proposed_permanent = acknowledged + settled->unconfirmed;
  }
  return is_applied() ? std::max(count, watch.proposed_permanent) : count;
}

void DeliveryBarrierServer::report_deliveries(SaleServer& sale, WatchIndex index, bool is_final) {
  Watch& watch = watches_[index];
  const LedgerIndex length = sale.get_ledger().get_allocated_seat_length();
  const PrefixCounts ledger_counts = sale.get_deliveries().count_prefix(length, context_.now);
  const SeatCount acknowledged = sale.get_ledger().deliveries.count_prefix(length).acknowledged;
  const SeatCount open_count = ledger_counts.granted - ledger_counts.gaps - acknowledged;
  const SeatCount unconfirmed = std::min(ledger_counts.unconfirmed, open_count);
  const DeliveryCounts counts{
      .acknowledged = acknowledged,
      .in_transit = open_count - unconfirmed,
      .unconfirmed = unconfirmed,
      .permanent = count_permanent_seats(sale, watch, acknowledged, is_final),
      .recent = ledger_counts.recent,
      .recent_in_read_wait = ledger_counts.recent_in_read_wait};
  if (std::exchange(watch.deliveries, counts) != counts) {
    root_.send_message(DeliveryReport{watch.sale_id, counts});
  }
  std::uint64_t& unconfirmed_mask = stale_words_[index / kWatchesPerWord].unconfirmed_mask;
  unconfirmed_mask &= ~get_watch_bit(index);
  unconfirmed_mask |= acknowledged + open_count > counts.permanent ? get_watch_bit(index) : 0;
  const bool changes_with_time =
      counts.in_transit > 0 || counts.recent_in_read_wait > 0 || !watch.checkpoints.empty();
  if (changes_with_time && !std::exchange(watch.is_recount_scheduled, true)) {
    recounts_.emplace_back(context_.now + kUnconfirmedCountLifetime, index);
  }
}

}  // namespace tallytree
