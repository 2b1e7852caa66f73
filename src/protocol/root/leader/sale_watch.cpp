#include "protocol/root/leader/sale_watch.h"

#include <algorithm>
#include <array>
#include <bit>
#include <functional>
#include <utility>

#include "base/bit_mask.h"

namespace tallytree {
namespace {

// Replaces the term `previous` of `sum` by `current`. Counts must consist of SeatCounts.
template <class Counts>
void replace_term(Counts& sum, const Counts& previous, const Counts& current) {
  using Fields = std::array<SeatCount, sizeof(Counts) / sizeof(SeatCount)>;
  auto fields = std::bit_cast<Fields>(sum);
  std::ranges::transform(fields, std::bit_cast<Fields>(current), fields.begin(), std::plus());
  std::ranges::transform(fields, std::bit_cast<Fields>(previous), fields.begin(), std::minus());
  sum = std::bit_cast<Counts>(fields);
}

bool is_draining(const SaleRecord& record) {
  return get_seat_state(record) == SaleState::kPaused || record.paused_at;
}

}  // namespace

void SaleWatch::add_reader(const Reader& reader, BarrierNumber barrier, TimePoint now) {
  queued_reads_.push_back({reader, barrier, now + kRequestTimeout});
  snapshot_time_ = now;
}

void SaleWatch::start_alarm(Duration max_wait, BarrierNumber barrier, TimePoint now) {
  alarm_ = {barrier, now + max_wait, now + kDeliveryTimeout, now};
  snapshot_time_ = now;
}

void SaleWatch::handle_report(std::uint8_t shard, const PrefixReport& report) {
  Shard& part = shards_[shard];
  for (std::size_t end = snapshots_.size();
       end > complete_count_ && snapshots_[end - 1].barrier >= report.first_barrier; --end) {
    replace_term(snapshots_[end - 1].totals, part.totals, report.totals);
  }
  replace_term(totals_, part.totals, report.totals);
  part.totals = report.totals;
  part.pending_barrier = report.pending_barrier;
  pending_shards_ &= ~get_group_bit(shard);
  pending_shards_ |= report.pending_barrier != kNoBarrier ? get_group_bit(shard) : 0;
}

void SaleWatch::handle_report(std::uint8_t /*shard*/, const LateGapReport& report) {
  const auto begin =
      std::ranges::lower_bound(snapshots_, report.first_barrier, {}, &Snapshot::barrier);
  for (auto snapshot = begin;
       snapshot != snapshots_.end() && snapshot->barrier < report.end_barrier; ++snapshot) {
    snapshot->totals.gaps += report.count;
  }
  if (const std::size_t position = begin - snapshots_.begin(); position < complete_count_) {
    discard_higher_snapshots(position);
  }
}

void SaleWatch::handle_report(std::uint8_t shard, const DeliveryReport& report) {
  DeliveryCounts& previous = shards_[shard].deliveries;
  DeliveryCounts counts = report.counts;
  // What an earlier leader of the shard has reported stays true.
  counts.acknowledged = std::max(counts.acknowledged, previous.acknowledged);
  counts.permanent = std::max(counts.permanent, previous.permanent);
  replace_term(deliveries_, previous, counts);
  previous = counts;
}

void SaleWatch::restart_session(std::uint8_t shard) {
  unsent_shards_ |= get_group_bit(shard);
  snapshots_.resize(complete_count_);
  snapshot_time_ = {};
}

void SaleWatch::update_shard_count() {
  shards_.resize(record_.shard_count);
  unsent_shards_ = get_group_bit(record_.shard_count) - 1;
  pending_shards_ &= unsent_shards_;
  restart_session(0);
}

void SaleWatch::refuse_readers(Status status) {
  for (const PendingRead& read : queued_reads_) {
    context_.combiners.send_answer(read.reader.origin, {status});
  }
  for (const auto& [answer_time, read] : waiting_reads_) {
    context_.combiners.send_answer(read.reader.origin, {status});
  }
}

SaleWatch::Demand SaleWatch::flush(BarrierNumber replied_barrier, TimePoint now) {
  Demand demand;
  complete_snapshots(replied_barrier, now);
  flush_queued_reads(now);
  flush_waiting_reads(now, demand);
  flush_alarm(now, demand);
  demand.is_active = !queued_reads_.empty() || !waiting_reads_.empty() || alarm_;
  if (demand.is_active) {
    demand.deadline =
        std::min(demand.deadline, snapshot_time_ > now ? snapshot_time_ : now + kReadPollInterval);
  } else {
    snapshots_.clear();
    complete_count_ = 0;
  }
  return demand;
}

bool SaleWatch::take_snapshot(BarrierNumber barrier, TimePoint now) {
  if (now < snapshot_time_) {
    return false;
  }
  // A further one finds the unconfirmed seats that have become gaps.
  snapshot_time_ = now + kReadPollInterval;
  const SeatTransfers* transfers =
      has_holds(record_.settings) ? context_.state.find_transfers(sale_id_) : nullptr;
  send_prefixes(transfers);
  snapshots_.push_back({barrier,
                        now,
                        totals_,
                        {.sale_id = sale_id_,
                         .state = get_seat_state(record_),
                         .settings = record_.settings,
                         .offered_position = sent_progress_.passed_position,
                         .paused_at = record_.paused_at,
                         .added_count = record_.added_count,
                         .shard_count = record_.shard_count}});
  return true;
}

void SaleWatch::send_prefixes(const SeatTransfers* transfers) {
  const Allocation& allocation = context_.state.get_allocations().at(sale_id_);
  Progress progress{allocation.granted};
  if (transfers != nullptr) {
    progress.position_count = transfers->position_count;
    progress.passed_position = transfers->passed_position;
  }
  // In these states a shard first completes its proposed keys or offers.
  const std::uint64_t version =
      is_draining(record_) || record_.state == SaleState::kClosed ? record_.version : 0;
  if (std::exchange(sent_version_, version) != version) {
    unsent_shards_ = get_group_bit(record_.shard_count) - 1;
  }
  if (std::exchange(sent_progress_, progress) == progress && unsent_shards_ == 0) {
    return;
  }
  prefetch_members(shards_.front(), shards_.back());
  prefetch_members(allocation.shards.front(), allocation.shards.back());
  if (transfers != nullptr) {
    prefetch_members(transfers->shards.front(), transfers->shards.back());
  }
  for (std::uint8_t shard = 0; shard < record_.shard_count; ++shard) {
    const LedgerPrefix prefix{
        allocation.shards[shard].allocated_length,
        {progress.passed_position,
         transfers != nullptr ? transfers->shards[shard].assignments.length : 0},
        is_draining(record_)};
    Shard& part = shards_[shard];
    if (part.length != prefix.length || part.assignment_count != prefix.offers.assignment_count ||
        (unsent_shards_ & get_group_bit(shard)) != 0) {
      part.length = prefix.length;
      part.assignment_count = prefix.offers.assignment_count;
      context_.sessions.send_message(shard, PrefixRequest{sale_id_, index_, prefix});
    }
  }
  unsent_shards_ = 0;
}

void SaleWatch::complete_snapshots(BarrierNumber replied_barrier, TimePoint now) {
  BarrierNumber end_barrier = replied_barrier + 1;
  visit_bits(pending_shards_, [&](unsigned shard) {
    end_barrier = std::min(end_barrier, shards_[shard].pending_barrier);
  });
  while (get_awaited_barrier() < end_barrier) {
    discard_higher_snapshots(complete_count_++);
  }
  // The next snapshot serves the same reads.
  while (!snapshots_.empty() && (snapshots_.front().start_time + kRequestTimeout <= now ||
                                 (complete_count_ > 1 && is_exact(snapshots_[1])))) {
    snapshots_.pop_front();
    complete_count_ -= complete_count_ > 0 ? 1 : 0;
  }
}

void SaleWatch::discard_higher_snapshots(std::size_t position) {
  const auto end = snapshots_.begin() + static_cast<std::ptrdiff_t>(position);
  const auto begin =
      std::ranges::upper_bound(snapshots_.begin(), end, end->get_count(), {}, &Snapshot::get_count);
  complete_count_ -= end - begin;
  snapshots_.erase(begin, end);
}

const SaleWatch::Snapshot* SaleWatch::find_snapshot(BarrierNumber barrier) const {
  const std::span complete(snapshots_.data(), complete_count_);
  const auto snapshot = std::ranges::lower_bound(complete, barrier, {}, &Snapshot::barrier);
  return snapshot == complete.end() ? nullptr : &*snapshot;
}

bool SaleWatch::is_settled(const Snapshot& snapshot) const {
  return std::max(deliveries_.acknowledged + deliveries_.unconfirmed, deliveries_.permanent) >=
         snapshot.get_count();
}

bool SaleWatch::expects_receipts(const Reader& reader, const Snapshot& snapshot) const {
  const SeatCount recent = reader.is_urgent ? deliveries_.recent : deliveries_.recent_in_read_wait;
  return deliveries_.acknowledged + recent >= snapshot.get_count() &&
         (!reader.is_urgent || get_seat_state(record_) == SaleState::kOpen);
}

void SaleWatch::flush_queued_reads(TimePoint now) {
  for (; !queued_reads_.empty(); queued_reads_.pop_front()) {
    const PendingRead& read = queued_reads_.front();
    const Snapshot* snapshot = find_snapshot(read.barrier);
    if (snapshot != nullptr && is_exact(*snapshot)) {
      answer_reader(read.reader, *snapshot);
    } else if (snapshot != nullptr && is_settled(*snapshot)) {
      waiting_reads_.emplace(
          expects_receipts(read.reader, *snapshot) ? read.reader.answer_time : now, read);
    } else if (now < read.deadline) {
      return;
    }
  }
}

void SaleWatch::flush_waiting_reads(TimePoint now, Demand& demand) {
  for (; !waiting_reads_.empty(); waiting_reads_.erase(waiting_reads_.begin())) {
    const auto& [answer_time, read] = *waiting_reads_.begin();
    const Snapshot* snapshot = find_snapshot(read.barrier);
    const bool is_permanent = snapshot != nullptr && deliveries_.permanent >= snapshot->get_count();
    if (is_permanent && (answer_time <= now || is_exact(*snapshot))) {
      answer_reader(read.reader, *snapshot);
    } else if (now < read.deadline) {
      const TimePoint final_time = answer_time - kFinalCountTime;
      demand.is_final = !is_permanent && final_time <= now;
      for (const TimePoint time : {answer_time, final_time}) {
        demand.deadline = time > now ? time : demand.deadline;
      }
      return;
    }
  }
}

void SaleWatch::flush_alarm(TimePoint now, Demand& demand) {
  if (!alarm_) {
    return;
  }
  if (std::exchange(alarm_->receipt_count, deliveries_.acknowledged) != deliveries_.acknowledged) {
    alarm_->last_receipt_time = now;
  }
  // An exact count is not enough: the receipt of one winner does not show that another has its
  // reply.
  if (find_snapshot(alarm_->barrier) != nullptr && deliveries_.in_transit == 0) {
    (deliveries_.unconfirmed == 0 ? alarm_->deadline : alarm_->transit_end_time) = now;
  }
  const TimePoint due_time =
      std::min(alarm_->deadline,
               std::max(alarm_->transit_end_time, alarm_->last_receipt_time + kAlarmIdleTimeout));
  demand.is_alarm_due = due_time <= now;
  if (demand.is_alarm_due) {
    alarm_.reset();
  } else {
    demand.deadline = std::min(demand.deadline, due_time);
  }
}

void SaleWatch::answer_reader(const Reader& reader, const Snapshot& snapshot) {
  const SeatCount count = snapshot.get_count();
  SaleReading reading = snapshot.reading;
  reading.granted = snapshot.totals.granted;
  reading.gaps = snapshot.totals.gaps;
  reading.unconfirmed =
      std::clamp(deliveries_.unconfirmed, count - std::min(count, deliveries_.acknowledged), count);
  reading.holds = snapshot.totals.holds;
  // The snapshot of a paused sale also counts later seats and positions, which may follow an edit.
  if (reading.granted > reading.settings.capacity) {
    reading.settings.capacity = record_.settings.capacity - record_.added_count;
  }
  if (reading.holds.position_count > reading.settings.waitlist_capacity) {
    reading.settings.waitlist_capacity = record_.settings.waitlist_capacity;
  }
  reading.tour = record_.tour;
  const Bytes body = encode(reading);
  context_.combiners.send_answer(reader.origin, {.status = Status::kOk, .body = body});
}

}  // namespace tallytree
