#include "protocol/root/leader/delivery_barriers.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace tallytree {
namespace {

// Returns true if that changes `mask`.
bool assign_bit(std::uint64_t& mask, WatchIndex index, bool value) {
  const std::uint64_t new_mask = value ? mask | get_watch_bit(index) : mask & ~get_watch_bit(index);
  return std::exchange(mask, new_mask) != new_mask;
}

}  // namespace

void DeliveryBarriers::start_read(SaleId sale_id, const Reader& reader, TimePoint now) {
  if (const auto refusal = find_refusal(sale_id)) {
    context_.combiners.send_answer(reader.origin, {*refusal});
  } else {
    schedule_flush(get_or_create_watch(sale_id)).add_reader(reader, next_barrier_, now);
  }
}

void DeliveryBarriers::start_alarm(SaleId sale_id, Duration max_wait, TimePoint now) {
  if (!find_refusal(sale_id) &&
      is_alarm_pending(*context_.state.get_directory().find_by_id(sale_id))) {
    schedule_flush(get_or_create_watch(sale_id)).start_alarm(max_wait, next_barrier_, now);
  }
}

void DeliveryBarriers::handle_reply(std::uint8_t shard, const DeliveryBarrierReply& reply) {
  if (reply.number >= next_barrier_) {
    throw DecodeError("a DeliveryBarrierReply has a number that the root has not sent");
  }
  replied_barriers_.at(shard) = reply.number;
}

void DeliveryBarriers::restart_session(std::uint8_t shard) {
  for (WatchIndex index = 0; index < slots_.size(); ++index) {
    if (slots_[index].watch && shard < slots_[index].watch->get_shard_count()) {
      schedule_flush(index).restart_session(shard);
    }
  }
}

void DeliveryBarriers::declare_lost_commits() {
  has_lost_commits_ = true;
  checked_version_.reset();
}

std::vector<SaleId> DeliveryBarriers::flush(TimePoint now) {
  check_watches();
  schedule_completed_watches();
  for (; !timers_.empty() && timers_.top().first <= now; timers_.pop()) {
    if (const auto [time, index] = timers_.top(); slots_[index].timer_time == time) {
      slots_[index].timer_time = kNever;
      if (slots_[index].watch) {
        schedule_flush(index);
      }
    }
  }
  std::vector<SaleId> due_alarms;
  for (const WatchIndex index : scheduled_indexes_) {
    if (flush_watch(index, now)) {
      due_alarms.push_back(slots_[index].watch->get_sale_id());
    }
  }
  scheduled_indexes_.clear();
  send_barrier(now);
  return due_alarms;
}

WatchIndex DeliveryBarriers::get_or_create_watch(SaleId sale_id) {
  const auto [entry, is_new] = watch_indexes_.try_emplace(sale_id);
  if (is_new) {
    if (free_indexes_.empty()) {
      const auto index = static_cast<WatchIndex>(slots_.size());
      free_indexes_.push_back(index);
      slots_.emplace_back();
      words_.resize(index / kWatchesPerWord + 1, {.word_index = index / kWatchesPerWord});
    }
    entry->second = free_indexes_.back();
    free_indexes_.pop_back();
    const SaleRecord& record = *context_.state.get_directory().find_by_id(sale_id);
    slots_[entry->second].watch = std::make_unique<SaleWatch>(context_, record, entry->second);
    last_shards_ |= get_group_bit(record.shard_count - 1);
  }
  return entry->second;
}

SaleWatch& DeliveryBarriers::schedule_flush(WatchIndex index) {
  if (!std::exchange(slots_[index].is_scheduled, true)) {
    scheduled_indexes_.push_back(index);
  }
  return *slots_[index].watch;
}

std::optional<Status> DeliveryBarriers::find_refusal(SaleId sale_id) const {
  const SaleRecord* record = context_.state.get_directory().find_by_id(sale_id);
  // A gateway has seen this id committed, and a deleted sale keeps its record.
  if (record == nullptr || record->state == SaleState::kFailed ||
      (has_lost_commits_ && is_unfinished(*record))) {
    return Status::kDataLoss;
  }
  return record->state == SaleState::kDeleted ? std::optional(Status::kUnknownSale) : std::nullopt;
}

void DeliveryBarriers::check_watch(SaleId sale_id) {
  const auto entry = watch_indexes_.find(sale_id);
  if (entry == watch_indexes_.end()) {
    return;
  }
  const WatchIndex index = entry->second;
  if (const auto refusal = find_refusal(sale_id)) {
    schedule_flush(index).refuse_readers(*refusal);
    slots_[index].watch.reset();
    free_indexes_.push_back(index);
    watch_indexes_.erase(entry);
  } else if (const auto count = context_.state.get_directory().find_by_id(sale_id)->shard_count;
             count != slots_[index].watch->get_shard_count()) {
    schedule_flush(index).update_shard_count();
    last_shards_ |= get_group_bit(count - 1);
  }
}

void DeliveryBarriers::check_watches() {
  const SaleDirectory& directory = context_.state.get_directory();
  const auto version = std::exchange(checked_version_, directory.get_version());
  if (version == directory.get_version()) {
    return;
  }
  // After more changes, the directory can lack the record of a deleted sale.
  if (version && directory.get_version() - *version <= SaleDirectory::kRetainedDeletionCount) {
    const auto& records = directory.get_records();
    for (auto entry = records.upper_bound(*version); entry != records.end(); ++entry) {
      check_watch(entry->second->id);
    }
    return;
  }
  for (const Slot& slot : slots_) {
    if (slot.watch) {
      check_watch(slot.watch->get_sale_id());
    }
  }
}

void DeliveryBarriers::schedule_completed_watches() {
  bool has_new_reply = false;
  BarrierNumber barrier = kNoBarrier;
  for (unsigned shard = 0; last_shards_ >> shard != 0; ++shard) {
    barrier = std::min(barrier, replied_barriers_[shard]);
    has_new_reply |= std::exchange(common_barriers_[shard], barrier) != barrier &&
                     (last_shards_ & get_group_bit(shard)) != 0;
  }
  if (!has_new_reply) {
    return;
  }
  std::erase_if(awaiting_indexes_, [this](WatchIndex index) {
    Slot& slot = slots_[index];
    const BarrierNumber awaited = slot.watch ? slot.watch->get_awaited_barrier() : kNoBarrier;
    if (awaited != kNoBarrier && awaited > get_replied_barrier(*slot.watch)) {
      return false;
    }
    if (awaited != kNoBarrier) {
      schedule_flush(index);
    }
    slot.is_awaiting = false;
    return true;
  });
}

bool DeliveryBarriers::flush_watch(WatchIndex index, TimePoint now) {
  Slot& slot = slots_[index];
  slot.is_scheduled = false;
  const SaleWatch::Demand demand =
      slot.watch ? slot.watch->flush(get_replied_barrier(*slot.watch), now) : SaleWatch::Demand();
  WatchWord& word = words_[index / kWatchesPerWord];
  if (assign_bit(word.active_mask, index, demand.is_active)) {
    // Until then, the shards only send needless reports.
    barrier_time_ = std::min(barrier_time_, now + kReadPollInterval);
  }
  if (assign_bit(word.final_mask, index, demand.is_final)) {
    barrier_time_ = now;
  }
  if (!demand.is_active) {
    return demand.is_alarm_due;
  }
  if (slot.watch->take_snapshot(next_barrier_, now)) {
    word.started_mask |= get_watch_bit(index);
    barrier_time_ = now;
  }
  const BarrierNumber awaited = slot.watch->get_awaited_barrier();
  if (awaited != kNoBarrier && awaited > get_replied_barrier(*slot.watch) &&
      !std::exchange(slot.is_awaiting, true)) {
    awaiting_indexes_.push_back(index);
  }
  if (demand.deadline < slot.timer_time) {
    slot.timer_time = demand.deadline;
    timers_.emplace(demand.deadline, index);
  }
  return demand.is_alarm_due;
}

void DeliveryBarriers::send_barrier(TimePoint now) {
  if (now < barrier_time_) {
    return;
  }
  barrier_time_ = kNever;
  DeliveryBarrier barrier{next_barrier_++};
  for (WatchWord& word : words_) {
    if (word.active_mask != 0) {
      barrier.words.push_back(word);
      word.started_mask = 0;
    }
  }
  for (std::uint8_t shard = 0; last_shards_ >> shard != 0; ++shard) {
    context_.sessions.send_message(shard, barrier);
  }
}

}  // namespace tallytree
