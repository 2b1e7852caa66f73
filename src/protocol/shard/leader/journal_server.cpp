#include "protocol/shard/leader/journal_server.h"

namespace tallytree {
namespace {

constexpr std::size_t kMaxPendingRequestCount = 16'384;
// A reduced capacity is at least this fraction of the full one.
constexpr std::uint32_t kMinCapacityDivisor = 64;
// The pause after an answer, for each record and key that it has examined. That is about
// 2.5 times what those take in a tour.
constexpr Duration kScanPause = 500ns;
// The answers of one flush may overdraw their rate by this much, so small ones share a wakeup.
constexpr Duration kMaxBurstTime = 250us;

}  // namespace

JournalServer::JournalServer(LeaderContext& context, const ShardState& state,
                             const SaleDirectory& directory, raft::Replica& replica,
                             const SizeLimits& limits)
    : context_(context),
      replica_(replica),
      source_{state, directory, 0, limits.journal_scan_count},
      limits_(limits) {}

void JournalServer::start_epoch(std::uint64_t epoch_id) {
  context_.entries.append_deferrable(StartJournalEpoch{epoch_id});
  context_.entries.append_deferrable(LimitJournal{limits_.journal_capacity});
}

void JournalServer::handle_request(const Origin& origin, const JournalRequest& request) {
  if (requests_.size() >= kMaxPendingRequestCount) {
    return context_.combiners.send_answer(origin, {Status::kOverloaded});
  }
  requests_.push_back({origin, encode(request), context_.now + kRequestTimeout,
                       can_reach_end(source_, request) ? replica_.request_read() : 0});
}

TimePoint JournalServer::flush() {
  update_capacity();
  next_answer_time_ = std::max(next_answer_time_, context_.now);
  // A confirmed ReadIndex and a commit each cause a flush.
  for (; !requests_.empty() && requests_.front().read_number <= replica_.get_confirmed_read() &&
         source_.state.get_journal().is_enabled();
       requests_.pop_front()) {
    PendingRequest& pending = requests_.front();
    if (next_answer_time_ > context_.now + kMaxBurstTime) {
      return next_answer_time_;
    }
    if (pending.deadline <= context_.now) {
      continue;
    }
    auto request = decode<JournalRequest>(pending.request);
    // A deletion can have removed the records between its start and the end.
    if (pending.read_number == 0 && can_reach_end(source_, request)) {
      pending.read_number = replica_.request_read();
      return kNever;
    }
    request.max_size = std::min(request.max_size, limits_.page_step_size);
    if (const auto reading = read_journal(source_, request, buffer_)) {
      context_.changes.send_answer(pending.origin, {.status = Status::kOk, .body = reading->part});
      next_answer_time_ += reading->scan_count * kScanPause;
    } else {
      context_.combiners.send_answer(pending.origin, {Status::kCursorExpired});
    }
  }
  return kNever;
}

void JournalServer::update_capacity() {
  if (std::exchange(is_capacity_reduced_, context_.is_memory_full) == context_.is_memory_full) {
    return;
  }
  const std::uint32_t capacity = limits_.journal_capacity;
  const std::uint64_t reduced_capacity = std::clamp<std::uint64_t>(
      source_.state.get_journal().get_record_count(), capacity / kMinCapacityDivisor, capacity);
  context_.entries.append_deferrable(
      LimitJournal{is_capacity_reduced_ ? static_cast<std::uint32_t>(reduced_capacity) : capacity});
}

}  // namespace tallytree
