#include "protocol/shard/leader/filter_server.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "protocol/wire/key_hasher.h"

namespace tallytree {
namespace {

// About 0.1 ms of work, which is the longest that a claim waits for the build on an idle leader.
constexpr std::size_t kSliceKeyCount = 4096;
// A busy leader flushes rarely, and hashes one more slice for each kMaxFilterSliceInterval since
// the last one, up to this total. Otherwise the build would be slowest on an overloaded leader,
// whose overload only the filter ends.
constexpr Duration::rep kMaxSlicesPerFlush = 16;
constexpr std::size_t kBatchKeyCount = 64;
// Bounds the memory of the hashes that wait for a background task, at 8 MiB.
constexpr std::size_t kMaxQueuedKeyCount = std::size_t{1} << 20U;
// Small chunks share a wakeup.
constexpr Duration kMinSendInterval = 250us;

}  // namespace

void FilterServer::handle_request(const SaleServer& sale, const Origin& origin,
                                  const FilterRequest& request) {
  if (request.shard != context_.shard || !has_final_length(sale, request.final_length) ||
      WinnerFilter::compute_sale_size(sale.get_record()) > kFilterBudgetSize) {
    context_.combiners.send_answer(origin, {Status::kUnavailable});
    return;
  }
  // The seal replaces the filter of the first grants.
  if (const auto known = entries_.find(request.sale_id);
      known != entries_.end() && known->second.blocks && !is_built(request)) {
    entries_.erase(known);
  }
  const auto [position, is_new] =
      entries_.try_emplace(request.sale_id, request.final_length, sale.get_ledger().keys);
  Entry& entry = position->second;
  if (is_new) {
    slice_time_ = hash_queue_.empty() ? context_.now : slice_time_;
    hash_queue_.push_back(request.sale_id);
  }
  entry.is_requested = true;
  if (entry.blocks) {
    send_queue_.push_back({origin, request, context_.now});
  } else {
    entry.waiters.push_back({origin, request, context_.now});
  }
}

TimePoint FilterServer::flush() {
  if (can_hash_keys() && context_.now >= slice_time_) {
    const Duration::rep missed_count = (context_.now - slice_time_) / kMaxFilterSliceInterval;
    slice_time_ = context_.now + kMinFilterSliceInterval;
    hash_slice(kSliceKeyCount * std::min(missed_count + 1, kMaxSlicesPerFlush));
  }
  for (; !solve_queue_.empty() && entries_.at(solve_queue_.front()).build->is_complete;
       solve_queue_.pop_front()) {
    finish_build(solve_queue_.front());
  }
  send_chunks();
  if (context_.now >= period_end_time_) {
    period_end_time_ = context_.now + kFilterRetentionPeriod;
    std::erase_if(entries_,
                  [](const auto& item) { return item.second.blocks && !item.second.is_requested; });
    for (auto& [sale_id, entry] : entries_) {
      entry.is_requested = false;
    }
  }
  return std::min({can_hash_keys() ? std::max(slice_time_, context_.now + 1ns) : kNever,
                   send_queue_.empty() ? kNever : budget_.get_send_time() + kMinSendInterval,
                   entries_.empty() ? kNever : period_end_time_});
}

std::size_t FilterServer::get_memory_size() const {
  std::size_t size = *queued_key_count_ * sizeof(std::uint64_t);
  for (const auto& [sale_id, entry] : entries_) {
    size += entry.build ? entry.build->builder.get_memory_size() : 0;
    size += entry.blocks ? entry.blocks->size() : 0;
  }
  return size;
}

bool FilterServer::has_final_length(const SaleServer& sale, LedgerIndex final_length) const {
  const SaleRecord& record = sale.get_record();
  const std::vector<LedgerIndex>& lengths = get_filter_lengths(record);
  const Ledger& ledger = sale.get_ledger();
  return !lengths.empty() && lengths[context_.shard] == final_length && !sale.is_suspect() &&
         ledger.keys.get_length() >= final_length &&
         (is_sealed(record.state) ? sale.get_proposed_length()
                                  : ledger.get_allocated_seat_length()) <= final_length;
}

const Ledger* FilterServer::find_final_ledger(SaleId sale_id) const {
  const SaleServer* sale = sales_.find_used_sale(sale_id);
  return sale != nullptr && has_final_length(*sale, entries_.at(sale_id).final_length)
             ? &sale->get_ledger()
             : nullptr;
}

bool FilterServer::can_hash_keys() const {
  return !hash_queue_.empty() && *queued_key_count_ < kMaxQueuedKeyCount;
}

void FilterServer::hash_slice(std::size_t max_key_count) {
  for (std::size_t key_count = 0; !hash_queue_.empty() && key_count < max_key_count;
       hash_queue_.pop_front()) {
    const SaleId sale_id = hash_queue_.front();
    const Ledger* ledger = find_final_ledger(sale_id);
    if (ledger == nullptr) {
      finish_build(sale_id);
      continue;
    }
    Entry& entry = entries_.at(sale_id);
    std::vector<std::uint64_t> key_hashes = hash_keys(*ledger, entry, max_key_count - key_count);
    key_count += key_hashes.size();
    *queued_key_count_ += key_hashes.size();
    environment_.run_in_background(
        [build = entry.build, hashes = std::move(key_hashes), queued_count = queued_key_count_] {
          build->builder.insert_keys(hashes);
          *queued_count -= hashes.size();
        });
    if (entry.next_index < entry.final_length) {
      return;
    }
    environment_.run_in_background([build = entry.build] {
      build->blocks = build->builder.solve_equations();
      build->is_complete = true;
    });
    solve_queue_.push_back(sale_id);
  }
}

std::vector<std::uint64_t> FilterServer::hash_keys(const Ledger& ledger, Entry& entry,
                                                   std::size_t max_key_count) {
  std::vector<std::uint64_t> key_hashes;
  key_hashes.reserve(std::min<std::size_t>(max_key_count, entry.final_length - entry.next_index));
  while (entry.next_index < entry.final_length && key_hashes.size() < max_key_count) {
    boost::container::static_vector<HashedKey, kBatchKeyCount> keys;
    // The last winner's record can end after the final length.
    while (entry.next_index < entry.final_length && keys.size() < kBatchKeyCount) {
      const KeyRecord& record = entry.cursor.seek_index(entry.next_index);
      keys.push_back({&ledger.hash_key, record.key});
      entry.next_index += record.quantity;
    }
    hash_claim_keys({keys.data(), keys.size()});
    for (const HashedKey& key : keys) {
      key_hashes.push_back(key.key_hash);
    }
  }
  return key_hashes;
}

void FilterServer::finish_build(SaleId sale_id) {
  Entry& entry = entries_.at(sale_id);
  const Ledger* ledger = find_final_ledger(sale_id);
  // A leader that has lost commits can have another key at a winner's index. It then logs no block
  // for that index. Only the result waits for the last block, whose commit overlaps the build.
  if (const auto build = std::exchange(entry.build, nullptr);
      build->is_complete && ledger != nullptr &&
      ledger->get_allocated_length() >= entry.final_length) {
    entry.blocks = std::move(build->blocks);
  }
  const std::vector<Waiter> waiters = std::exchange(entry.waiters, {});
  send_queue_.insert(send_queue_.end(), waiters.begin(), waiters.end());
  if (!entry.blocks) {
    entries_.erase(sale_id);
  }
}

void FilterServer::send_chunks() {
  for (; !send_queue_.empty() && budget_.get_send_time() <= context_.now; send_queue_.pop_front()) {
    const Waiter& waiter = send_queue_.front();
    if (const std::optional<Bytes> body = encode_chunk(waiter)) {
      budget_.record_chunk(body->size(), context_.now);
      context_.combiners.send_answer(waiter.origin, {.status = Status::kOk, .body = *body});
    } else {
      context_.combiners.send_answer(waiter.origin, {Status::kUnavailable});
    }
  }
}

std::optional<Bytes> FilterServer::encode_chunk(const Waiter& waiter) const {
  const auto position = entries_.find(waiter.request.sale_id);
  // The child has dropped an expired request, which must not use the budget.
  if (position == entries_.end() || context_.now >= waiter.start_time + kRequestTimeout) {
    return std::nullopt;
  }
  const Entry& entry = position->second;
  return entry.blocks && entry.final_length == waiter.request.final_length
             ? WinnerFilter(entry.final_length, *entry.blocks).encode_chunk(waiter.request)
             : std::nullopt;
}

}  // namespace tallytree
