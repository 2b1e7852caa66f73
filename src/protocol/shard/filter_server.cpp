#include "protocol/shard/filter_server.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "protocol/wire/key_hasher.h"

namespace tallytree {
namespace {

// About 0.2 ms of work, which is the longest that a claim waits for the build on an idle leader.
constexpr std::size_t kSliceKeyCount = 4096;
// A busy leader flushes rarely, and builds one more slice for each kMaxFilterSliceInterval since
// the last one, up to this total. Otherwise the build would be slowest on an overloaded leader,
// whose overload only the filter ends.
constexpr Duration::rep kMaxSlicesPerFlush = 16;
constexpr std::size_t kBatchKeyCount = 64;
// Inserting a key takes as long as allocating this many rows, or solving this many.
constexpr std::size_t kAllocatedRowsPerKey = 8;
constexpr std::size_t kSolvedRowsPerKey = 2;

}  // namespace

void FilterServer::handle_request(const SaleServer& sale, const Origin& origin,
                                  const FilterRequest& request) {
  if (request.shard != context_.shard || !has_final_keys(sale, request.final_length) ||
      WinnerFilter::compute_sale_size(sale.get_record()) > kFilterBudgetSize) {
    context_.combiners.send_answer(origin, {Status::kUnavailable});
    return;
  }
  const auto [position, is_new] =
      entries_.try_emplace(request.sale_id, request.final_length, sale.get_ledger().keys);
  Entry& entry = position->second;
  if (is_new) {
    slice_time_ = build_queue_.empty() ? context_.now : slice_time_;
    build_queue_.push_back(request.sale_id);
  }
  entry.is_requested = true;
  if (entry.blocks) {
    answer_request(entry, origin, request);
  } else {
    entry.waiters.emplace_back(origin, request);
  }
}

TimePoint FilterServer::flush() {
  if (!build_queue_.empty() && context_.now >= slice_time_) {
    const Duration::rep missed_count = (context_.now - slice_time_) / kMaxFilterSliceInterval;
    slice_time_ = context_.now + kMinFilterSliceInterval;
    build_filters(kSliceKeyCount * std::min(missed_count + 1, kMaxSlicesPerFlush));
  }
  if (context_.now >= period_end_time_) {
    period_end_time_ = context_.now + kFilterRetentionPeriod;
    std::erase_if(entries_,
                  [](const auto& item) { return item.second.blocks && !item.second.is_requested; });
    for (auto& [sale_id, entry] : entries_) {
      entry.is_requested = false;
    }
  }
  return std::min(build_queue_.empty() ? kNever : slice_time_,
                  entries_.empty() ? kNever : period_end_time_);
}

std::size_t FilterServer::get_memory_size() const {
  std::size_t size = 0;
  for (const auto& [sale_id, entry] : entries_) {
    size += entry.builder ? entry.builder->get_memory_size() : 0;
    size += entry.blocks ? entry.blocks->size() : 0;
  }
  return size;
}

// A leader that has lost commits can lack a winner's key, or have another key at its index. It
// then logs no block for that index.
bool FilterServer::has_final_keys(const SaleServer& sale, LedgerIndex final_length) const {
  const SaleRecord& record = sale.get_record();
  return is_sealed(record.state) && record.final_lengths[context_.shard] == final_length &&
         !sale.is_suspect() && sale.get_ledger().logged_block_length >= final_length;
}

void FilterServer::build_filters(std::size_t max_key_count) {
  for (std::size_t key_count = 0; !build_queue_.empty() && key_count < max_key_count;) {
    const auto position = entries_.find(build_queue_.front());
    Entry& entry = position->second;
    const SaleServer* sale = sales_.find_used_sale(position->first);
    if (sale != nullptr && has_final_keys(*sale, entry.final_length)) {
      if (!continue_build(sale->get_ledger(), entry, max_key_count - key_count)) {
        return;
      }
      key_count += entry.final_length.get_value();
    }
    for (const auto& [origin, request] : std::exchange(entry.waiters, {})) {
      answer_request(entry, origin, request);
    }
    if (!entry.blocks) {
      entries_.erase(position);
    }
    build_queue_.pop_front();
  }
}

bool FilterServer::continue_build(const Ledger& ledger, Entry& entry, std::size_t max_key_count) {
  FilterBuilder& builder = entry.builder.value();
  if (!builder.allocate_rows(kAllocatedRowsPerKey * max_key_count)) {
    return false;
  }
  std::size_t key_count = 0;
  while (entry.next_index < entry.final_length && key_count < max_key_count) {
    boost::container::static_vector<HashedKey, kBatchKeyCount> keys;
    // The last winner's record can end after the final length.
    while (entry.next_index < entry.final_length && keys.size() < kBatchKeyCount) {
      const KeyRecord& record = entry.cursor.seek_index(entry.next_index);
      keys.push_back({&ledger.hash_key, record.key});
      entry.next_index += record.quantity;
    }
    hash_claim_keys({keys.data(), keys.size()});
    boost::container::static_vector<std::uint64_t, kBatchKeyCount> key_hashes;
    for (const HashedKey& key : keys) {
      key_hashes.push_back(key.key_hash);
    }
    builder.insert_keys({key_hashes.data(), key_hashes.size()});
    key_count += keys.size();
  }
  if (key_count >= max_key_count ||
      !builder.solve_rows(kSolvedRowsPerKey * (max_key_count - key_count))) {
    return false;
  }
  entry.blocks = builder.take_blocks();
  entry.builder.reset();
  return true;
}

void FilterServer::answer_request(const Entry& entry, const Origin& origin,
                                  const FilterRequest& request) {
  const std::optional<Bytes> body =
      entry.blocks && entry.final_length == request.final_length
          ? WinnerFilter(entry.final_length, *entry.blocks).encode_chunk(request)
          : std::nullopt;
  context_.combiners.send_answer(
      origin, body ? Answer{.status = Status::kOk, .body = *body} : Answer{Status::kUnavailable});
}

}  // namespace tallytree
