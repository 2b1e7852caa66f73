#include "protocol/root/leader/transfer_relay.h"

#include <algorithm>
#include <utility>

namespace tallytree {
namespace {

template <class StreamMap>
void erase_sale(StreamMap& streams, SaleId sale_id) {
  streams.erase(streams.lower_bound({sale_id, 0}), streams.lower_bound({sale_id + 1, 0}));
}

}  // namespace

void TransferRelay::restart_streams(std::uint8_t shard, JoinReply& reply) {
  windows_.at(shard).restart_session();
  for (const auto& [sale_id, allocation] : state_.get_allocations()) {
    if (allocation.transfers && shard < allocation.shards.size()) {
      const SeatTransfers::ShardStreams& streams = allocation.transfers->shards[shard];
      reply.streams.push_back({sale_id, streams.returns, streams.get_logged_assignment_count()});
      sent_lengths_.erase({sale_id, shard});
      handle_change(sale_id);
    }
  }
  for (const auto& [stream, prefix] : reported_returns_) {
    if (stream.second == shard) {
      reply.reported_returns.push_back({stream.first, prefix});
    }
  }
}

void TransferRelay::handle_report(std::uint8_t shard, const ReturnReport& report) {
  if (!state_.get_allocations().contains(report.sale_id)) {
    return;
  }
  const SeatTransfers* transfers = state_.find_transfers(report.sale_id);
  const bool has_stream = transfers != nullptr && shard < transfers->shards.size();
  StreamPrefix& prefix =
      reported_returns_
          .try_emplace({report.sale_id, shard},
                       has_stream ? transfers->shards[shard].returns : StreamPrefix())
          .first->second;
  for (const SeatNumber number : report.list_returns_after(prefix.length)) {
    prefix.append_item(number.get_value());
  }
  queue_report(shard, report);
}

void TransferRelay::queue_report(std::uint8_t shard, const ReturnReport& report) {
  const auto [entry, is_new] = report_indexes_.try_emplace({report.sale_id, shard});
  if (!is_new) {
    ReturnReport& queued = reports_[entry->second].second;
    if (const std::uint64_t end = queued.first_return + queued.returns.size();
        report.first_return <= end) {
      const auto returns = report.list_returns_after(end);
      queued.returns.insert(queued.returns.end(), returns.begin(), returns.end());
      queued.logged_assignment_count =
          std::max(queued.logged_assignment_count, report.logged_assignment_count);
      return;
    }
  }
  entry->second = reports_.size();
  reports_.emplace_back(shard, report);
}

const SeatTransfers* TransferRelay::find_active_transfers(SaleId sale_id) const {
  const SeatTransfers* transfers = state_.find_transfers(sale_id);
  return transfers != nullptr &&
                 state_.get_directory().find_by_id(sale_id)->state != SaleState::kFailed
             ? transfers
             : nullptr;
}

TimePoint TransferRelay::flush(TimePoint now) {
  if (reports_.empty() && changed_sales_.empty() && unpublished_sales_.get_deadline() == kNever) {
    return kNever;
  }
  time_ = context_.replica.get_clock().estimate_time(now);
  if (!reports_.empty()) {
    Bytes runs;
    for (const auto& [shard, report] : std::exchange(reports_, {})) {
      append_encoded(runs,
                     root_format::ReturnRun{shard, report.sale_id, report.logged_assignment_count,
                                            report.first_return, pack_list(report.returns)});
    }
    context_.propose_command(root_format::TransferCommand{time_, runs});
    report_indexes_.clear();
  }
  for (const SaleId sale_id : std::exchange(changed_sales_, {})) {
    const SeatTransfers* transfers = find_active_transfers(sale_id);
    if (transfers == nullptr) {
      for (SessionWindow& window : windows_) {
        window.remove_stream(sale_id);
      }
      erase_sale(sent_lengths_, sale_id);
      erase_sale(reported_returns_, sale_id);
      continue;
    }
    for (std::size_t shard = 0; shard < transfers->shards.size(); ++shard) {
      send_run(sale_id, static_cast<std::uint8_t>(shard), transfers->shards[shard]);
    }
    if (transfers->get_offered_position() >
        state_.get_directory().find_by_id(sale_id)->offered_position) {
      unpublished_sales_.add_sale(sale_id);
    }
  }
  for (std::uint8_t shard = 0; shard < kMaxShardCount; ++shard) {
    while (const auto sale_id = windows_[shard].find_ready_stream()) {
      send_run(*sale_id, shard, state_.find_transfers(*sale_id)->shards[shard]);
    }
  }
  return publish_offers(now);
}

void TransferRelay::send_run(SaleId sale_id, std::uint8_t shard,
                             const SeatTransfers::ShardStreams& streams) {
  SentLengths& sent = sent_lengths_[{sale_id, shard}];
  const std::uint64_t logged_count = streams.get_logged_assignment_count();
  const std::uint64_t begin = std::max(sent.assignment_count, logged_count);
  const std::uint64_t end = windows_[shard].update_stream(
      sale_id,
      {logged_count, begin, std::min(streams.assignments.length, logged_count + kStreamWindow)});
  if (begin == end && sent.return_count == streams.returns.length) {
    return;
  }
  const auto find_assignment = [&](std::uint64_t index) {
    return streams.retained_assignments.begin() + static_cast<std::ptrdiff_t>(index - logged_count);
  };
  sessions_.send_message(
      shard, AssignmentRun{sale_id, streams.returns.length, begin,
                           std::vector(find_assignment(begin), find_assignment(end)), time_});
  sent = {streams.returns.length, end};
}

TimePoint TransferRelay::publish_offers(TimePoint now) {
  for (const SaleId sale_id : unpublished_sales_.take_due_sales(now)) {
    context_.propose_command(root_format::PublishOffersCommand{{sale_id}});
  }
  return unpublished_sales_.get_deadline();
}

}  // namespace tallytree
