#include "protocol/root/leader/transfer_relay.h"

#include <algorithm>
#include <utility>

#include "base/bit_mask.h"

namespace tallytree {

void TransferRelay::restart_streams(std::uint8_t shard, JoinReply& reply) {
  windows_.at(shard).restart_session();
  for (const auto& [sale_id, allocation] : context_.state.get_allocations()) {
    if (allocation.transfers && shard < allocation.shards.size()) {
      const SeatTransfers::ShardStreams& streams = allocation.transfers->shards[shard];
      reply.streams.push_back({sale_id, streams.returns, streams.get_logged_assignment_count()});
      handle_change(sale_id, get_group_bit(shard));
    }
  }
  for (auto& [sale_id, sale] : sales_) {
    if (shard < sale.streams.size()) {
      Stream& stream = sale.streams[shard];
      stream.sent_return_count = stream.sent_assignment_count = 0;
      if (stream.reported_returns.length > 0) {
        reply.reported_returns.push_back({sale_id, stream.reported_returns});
      }
    }
  }
}

void TransferRelay::handle_report(std::uint8_t shard, const ReturnReport& report) {
  Sale* sale = find_or_create_sale(report.sale_id);
  if (sale == nullptr || shard >= sale->streams.size()) {
    return;
  }
  Stream& stream = sale->streams[shard];
  const auto returns = report.list_returns_after(stream.reported_returns.length);
  if (returns.empty() && report.logged_assignment_count <= stream.reported_assignment_count) {
    return;
  }
  returns_.clear();
  extend_packed_list(returns_, returns);
  append_encoded(runs_,
                 root_format::ReturnRun{shard, report.sale_id, report.logged_assignment_count,
                                        stream.reported_returns.length, returns_});
  stream.reported_assignment_count =
      std::max(stream.reported_assignment_count, report.logged_assignment_count);
  for (const SeatNumber number : returns) {
    stream.reported_returns.append_item(number.get_value());
  }
}

void TransferRelay::handle_change(SaleId sale_id, std::uint64_t shards) {
  if (Sale* sale = find_or_create_sale(sale_id)) {
    sale->changed_shards |= shards;
    if (!std::exchange(sale->is_changed, true)) {
      changed_sales_.push_back(sale_id);
    }
  }
}

void TransferRelay::remove_sale(SaleId sale_id) {
  if (const auto entry = sales_.find(sale_id); entry != sales_.end()) {
    for (std::size_t shard = 0; shard < entry->second.streams.size(); ++shard) {
      windows_[shard].remove_stream(sale_id);
      changed_windows_ |= get_group_bit(shard);
    }
    sales_.erase(entry);
  }
}

TimePoint TransferRelay::flush(TimePoint now) {
  if (!runs_.empty()) {
    // The offers of these seats get a higher stamp than their returns; see wire/change_feed.h.
    context_.propose_command(root_format::TickCommand{});
    context_.propose_command(root_format::TransferCommand{runs_});
    runs_.clear();
  }
  if (changed_sales_.empty() && changed_windows_ == 0) {
    return publish_offers(now);
  }
  const AllocationMap& allocations = context_.state.get_allocations();
  time_ = context_.replica.get_clock().estimate_time(now);
  send_changed_runs();
  visit_bits(std::exchange(changed_windows_, 0), [&](std::uint8_t shard) {
    while (const auto sale_id = windows_[shard].find_ready_stream()) {
      send_run(*sale_id, allocations.at(*sale_id), shard, sales_.at(*sale_id).streams[shard]);
    }
  });
  return publish_offers(now);
}

TransferRelay::Sale* TransferRelay::find_or_create_sale(SaleId sale_id) {
  if (const auto entry = sales_.find(sale_id); entry != sales_.end()) {
    return &entry->second;
  }
  const auto entry = context_.state.get_allocations().find(sale_id);
  if (entry == context_.state.get_allocations().end() || entry->second.limits.is_failed) {
    return nullptr;
  }
  const Allocation& allocation = entry->second;
  Sale& sale = sales_[sale_id];
  sale.streams.resize(allocation.shards.size());
  for (std::size_t shard = 0; allocation.transfers && shard < sale.streams.size(); ++shard) {
    const SeatTransfers::ShardStreams& streams = allocation.transfers->shards[shard];
    sale.streams[shard] = {streams.returns, streams.get_logged_assignment_count()};
  }
  return &sale;
}

void TransferRelay::send_changed_runs() {
  const AllocationMap& allocations = context_.state.get_allocations();
  const auto find_sale = [this](SaleId sale_id) {
    const auto entry = sales_.find(sale_id);
    return entry == sales_.end() ? nullptr : &*entry;
  };
  const auto prefetch_streams = [&](const auto* entry) {
    const SeatTransfers& transfers = *allocations.at(entry->first).transfers;
    visit_bits(entry->second.changed_shards, [&](std::uint8_t shard) {
      prefetch_object(entry->second.streams[shard]);
      prefetch_object(transfers.shards[shard]);
    });
  };
  const auto send_runs = [&](auto* entry) {
    const SaleId sale_id = entry->first;
    Sale& sale = entry->second;
    const Allocation& allocation = allocations.at(sale_id);
    sale.is_changed = false;
    changed_windows_ |= sale.changed_shards;
    visit_bits(std::exchange(sale.changed_shards, 0), [&](std::uint8_t shard) {
      send_run(sale_id, allocation, shard, sale.streams[shard]);
    });
    if (allocation.transfers->passed_position != 0) {
      unpublished_sales_.add_sale(sale_id);
    }
  };
  visit_in_passes(changed_sales_, find_sale, prefetch_streams, send_runs);
  changed_sales_.clear();
}

void TransferRelay::send_run(SaleId sale_id, const Allocation& allocation, std::uint8_t shard,
                             Stream& stream) {
  const SeatTransfers::ShardStreams& streams = allocation.transfers->shards[shard];
  const std::uint64_t logged_count = streams.get_logged_assignment_count();
  const std::uint64_t begin = std::max(stream.sent_assignment_count, logged_count);
  const std::uint64_t end = windows_[shard].update_stream(
      sale_id,
      {logged_count, begin, std::min(streams.assignments.length, logged_count + kStreamWindow)});
  if (begin == end && stream.sent_return_count == streams.returns.length) {
    return;
  }
  const auto find_assignment = [&](std::uint64_t index) {
    return streams.retained_assignments.begin() + static_cast<std::ptrdiff_t>(index - logged_count);
  };
  sessions_.send_message(shard,
                         AssignmentRun{sale_id, streams.returns.length, begin,
                                       std::vector(find_assignment(begin), find_assignment(end)),
                                       allocation.closed_at.value_or(time_)});
  stream.sent_return_count = streams.returns.length;
  stream.sent_assignment_count = end;
}

TimePoint TransferRelay::publish_offers(TimePoint now) {
  // This reads the streams of all shards, which would cost too much at each change.
  const auto has_new_offer = [this](SaleId sale_id) {
    const SeatTransfers* transfers = context_.state.find_transfers(sale_id);
    return transfers != nullptr &&
           transfers->get_offered_position() >
               context_.state.get_directory().find_by_id(sale_id)->offered_position;
  };
  if (std::vector<SaleId> sale_ids = unpublished_sales_.take_due_sales(now, has_new_offer);
      !sale_ids.empty()) {
    context_.propose_command(root_format::PublishOffersCommand{std::move(sale_ids)});
  }
  return unpublished_sales_.get_deadline();
}

}  // namespace tallytree
