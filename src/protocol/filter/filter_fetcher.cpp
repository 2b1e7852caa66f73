#include "protocol/filter/filter_fetcher.h"

#include <algorithm>
#include <array>
#include <bit>
#include <boost/container/small_vector.hpp>
#include <utility>

#include "base/bit_mask.h"
#include "base/invariant.h"
#include "base/mapped_memory.h"
#include "base/prefetch.h"

namespace tallytree {
namespace {

// The bound on rounds per round trip, so that a slow link or combiner builds no queue.
constexpr int kRoundsPerRoundTrip = 4;
// An attempt to map a pending segment makes five system calls, which this many claims amortize.
constexpr int kClaimsPerMapAttempt = 32;
constexpr std::int64_t kBlockSize = WinnerFilter::kBlockSize;

std::int8_t compute_rank(std::int64_t credit) {
  const auto block_count = static_cast<std::uint64_t>(credit) / WinnerFilter::kBlockSize;
  return static_cast<std::int8_t>(credit < 0 ? 0 : 1 + std::bit_width(block_count) / 2);
}

}  // namespace

FilterFetcher::FilterFetcher(RequestSubmitter submit_request, const FilterLimits& limits,
                             SharedMemoryMapper map_shared_memory)
    : submit_request_(std::move(submit_request)),
      limits_(limits),
      map_shared_memory_(std::move(map_shared_memory)) {
  TALLYTREE_ASSERT(limits.chunk_block_count >= 1 &&
                   limits.chunk_block_count <= WinnerFilter::kMaxChunkBlockCount);
}

std::uint64_t FilterFetcher::find_excluded_claims(std::span<const FilteredClaim> claims,
                                                  std::uint64_t candidates) {
  std::uint64_t sealed_claims = 0;
  visit_bits(candidates, [&](unsigned index) {
    sealed_claims |= std::uint64_t{claims[index].has_filter} << index;
  });
  const std::uint64_t excluded_claims =
      sealed_claims == 0 ? 0 : filter_sealed_claims(claims, sealed_claims);
  const int excluded_count = std::popcount(excluded_claims);
  refusal_count_ += excluded_count;
  refusal_balance_ = std::clamp(refusal_balance_ + 2 * excluded_count - std::popcount(candidates),
                                -kMaxBalance, kMaxBalance);
  return excluded_claims;
}

std::optional<Status> FilterFetcher::find_refusal(const SaleRecord& record, std::uint64_t key_hash,
                                                  std::optional<std::uint8_t> shard,
                                                  ClaimOptions options) {
  const FilteredClaim claim{&record, key_hash,
                            shard.value_or(select_shard(key_hash, record.shard_count)),
                            has_filter(record, options)};
  return find_excluded_claims({&claim, 1}, 1) != 0 ? std::optional(get_filter_refusal(record))
                                                   : std::nullopt;
}

std::uint64_t FilterFetcher::filter_sealed_claims(std::span<const FilteredClaim> claims,
                                                  std::uint64_t candidates) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): only those of filtered_claims are used.
  std::array<const WinnerFilter*, kMaxRequestRunCount> filters;
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): only those of candidates are used.
  std::array<Sale*, kMaxRequestRunCount> sales;
  visit_bits(candidates, [&](unsigned index) {
    const auto entry = sales_.find(claims[index].record->id);
    sales[index] = entry == sales_.end() ? nullptr : &entry->second;
  });
  std::uint64_t counted_claims = 0;
  std::uint64_t filtered_claims = 0;
  visit_bits(candidates, [&](unsigned index) {
    if (sales[index] == nullptr || !sales[index]->has_started) {
      return;
    }
    Sale& sale = *sales[index];
    ++sale.claim_count;
    counted_claims |= create_mask(index, 1);
    if (sale.transfer_index != kNoTransfer) {
      set_credit(sale, sale.credit + limits_.size_per_claim);
    }
    if (!sale.stores.empty()) {
      filters[index] = &sale.stores[claims[index].shard].get_filter();
      prefetch_object(*filters[index]);
      filtered_claims |= create_mask(index, 1);
    }
  });
  visit_bits(filtered_claims,
             [&](unsigned index) { filters[index]->prefetch_key(claims[index].key_hash); });
  std::uint64_t excluded_claims = 0;
  visit_bits(filtered_claims, [&](unsigned index) {
    excluded_claims |= std::uint64_t{filters[index]->excludes_key(claims[index].key_hash)} << index;
  });
  visit_bits(candidates ^ counted_claims,
             [&](unsigned index) { record_unfiltered_claim(*claims[index].record); });
  return excluded_claims;
}

void FilterFetcher::record_unfiltered_claim(const SaleRecord& record) {
  const auto [entry, is_new] = sales_.try_emplace(record.id);
  Sale& sale = entry->second;
  if (is_new) {
    sale.final_lengths = get_filter_lengths(record);
    sale.size = WinnerFilter::compute_sale_size(record);
    for (const LedgerIndex final_length : sale.final_lengths) {
      sale.chunk_count +=
          (WinnerFilter::compute_block_count(final_length) - 1) / limits_.chunk_block_count + 1;
    }
  }
  if (++sale.claim_count >= sale.chunk_count && !sale.has_started &&
      reserved_size_ + sale.size <= limits_.budget_size) {
    start_transfer(record, sale);
  }
}

void FilterFetcher::handle_sale_change(const SaleRecord& record) {
  // The seal can extend the filters of the first grants, and a deleted or failed sale has none.
  if (const auto entry = sales_.find(record.id);
      entry != sales_.end() && entry->second.final_lengths != get_filter_lengths(record)) {
    remove_sale(record.id);
  }
}

void FilterFetcher::handle_answer(ByteView encoded_request, const Answer& answer) {
  const auto request = std::get<FilterRequest>(decode<Request>(encoded_request));
  ShardQueue& queue = queues_.at(request.shard);
  --queue.pending_count;
  const std::optional<ByteView> blocks = WinnerFilter::verify_chunk(request, answer);
  if (!blocks) {
    queue.retry_time = queue.send_time + kChunkRetryInterval;
  } else if (queue.pending_count == 0) {
    answered_send_time_ = queue.send_time;
  }
  // The sale may have been removed, or even added again, since the request.
  const auto entry = sales_.find(request.sale_id);
  if (entry == sales_.end() || entry->second.stores.empty() ||
      request.final_length != entry->second.final_lengths.at(request.shard)) {
    return;
  }
  FilterStore& store = entry->second.stores[request.shard];
  if (blocks) {
    store.store_chunk(request.first_block, *blocks);
    update_filter(request.sale_id, request.shard);
  } else {
    store.release_chunk(request.first_block);
  }
}

void FilterFetcher::flush(TimePoint now) {
  if (answered_send_time_) {
    round_trip_ = now - *answered_send_time_;
    answered_send_time_.reset();
  }
  if (now >= period_end_time_) {
    remove_idle_sales();
  }
  if (sales_.empty() || now >= period_end_time_) {
    period_end_time_ = now + kFilterRetentionPeriod;
  }
  const std::size_t first_shard = next_shard_;
  for (std::size_t offset = 0; offset < queues_.size(); ++offset) {
    const auto shard = static_cast<std::uint8_t>((first_shard + offset) % queues_.size());
    if (const SaleId sale_id = queues_[shard].polled_sale_id; sale_id != 0) {
      update_filter(sale_id, shard);
    }
    if (get_due_time(shard) <= now) {
      submit_round(shard, now);
    }
  }
}

TimePoint FilterFetcher::get_deadline(TimePoint now) const {
  TimePoint deadline = sales_.empty() ? kNever : period_end_time_;
  for (std::size_t shard = 0; shard < queues_.size(); ++shard) {
    deadline = std::min(deadline, std::max(get_due_time(shard), queues_[shard].poll_time));
  }
  // A request that has completed since the flush can make its queue due at once.
  return deadline > now ? deadline : now + kMinChunkInterval;
}

void FilterFetcher::prefetch_filter(SaleId sale_id, std::uint8_t shard) const {
  if (const auto entry = sales_.find(sale_id);
      entry != sales_.end() && shard < entry->second.stores.size()) {
    prefetch_object(entry->second.stores[shard].get_filter());
  }
}

bool FilterFetcher::has_filter_blocks(SaleId sale_id, std::uint8_t shard) const {
  const auto entry = sales_.find(sale_id);
  return entry != sales_.end() && shard < entry->second.stores.size() &&
         entry->second.stores[shard].get_filter().get_loaded_block_count() != 0;
}

bool FilterFetcher::has_whole_filter(SaleId sale_id, std::uint8_t shard) const {
  const auto entry = sales_.find(sale_id);
  return entry != sales_.end() && shard < entry->second.stores.size() &&
         entry->second.stores[shard].is_complete();
}

void FilterFetcher::start_transfer(const SaleRecord& record, Sale& sale) {
  if (sale.claims_until_retry > 0 && --sale.claims_until_retry > 0) {
    return;
  }
  if (is_large(sale)) {
    SharedSegment segment = map_memory(record, list_offsets(sale).back());
    if (segment.is_pending) {
      sale.claims_until_retry = kClaimsPerMapAttempt;
      return;
    }
    sale.memory = std::move(segment.memory);
    create_stores(sale);
  }
  const std::size_t shard_count = sale.final_lengths.size();
  queues_.resize(std::max(queues_.size(), shard_count));
  for (ShardQueue& queue : std::span(queues_).first(shard_count)) {
    ++queue.transfer_count;
  }
  const std::uint32_t block_count =
      std::min(WinnerFilter::compute_block_count(std::ranges::min(sale.final_lengths)),
               limits_.chunk_block_count);
  sale.has_started = true;
  sale.transfer_index = static_cast<std::uint32_t>(transfers_.size());
  transfers_.push_back({.sale_id = record.id,
                        .missing_shards = create_mask(0, shard_count),
                        .chunk_rank = compute_rank(block_count * kBlockSize)});
  reserved_size_ += sale.size;
  set_credit(sale, 0);
}

std::vector<std::size_t> FilterFetcher::list_offsets(const Sale& sale) const {
  std::vector<std::size_t> offsets{0};
  for (const LedgerIndex final_length : sale.final_lengths) {
    offsets.push_back(offsets.back() +
                      FilterStore::compute_memory_size(final_length, limits_.chunk_block_count));
  }
  return offsets;
}

SharedSegment FilterFetcher::map_memory(const SaleRecord& record, std::size_t size) const {
  if (map_shared_memory_) {
    // The hash key is random and secret, so no other sale or user has this id. The seal's time
    // distinguishes two clusters that were restored from one backup.
    const Bytes identity = encode(kWireVersion) + encode(limits_.chunk_block_count) +
                           encode(record.id) + encode(record.sealed_at) +
                           encode(get_filter_lengths(record));
    if (auto segment = map_shared_memory_(hash_claim_key(record.hash_key, identity), size);
        segment.memory || segment.is_pending) {
      return segment;
    }
  }
  const auto memory = std::make_shared<MappedMemory>(size);
  // Otherwise every gateway would zero a whole filter at the seal, however little it fetches.
  disable_huge_pages(memory->get_bytes());
  return {.memory = {memory, memory->get_bytes().data()}};
}

void FilterFetcher::create_stores(Sale& sale) const {
  const std::vector<std::size_t> offsets = list_offsets(sale);
  if (!sale.memory) {
    const auto bytes = std::make_shared<std::vector<char>>(offsets.back());
    sale.memory = {bytes, bytes->data()};
  }
  sale.stores.reserve(sale.final_lengths.size());
  for (std::size_t shard = 0; shard < sale.final_lengths.size(); ++shard) {
    sale.stores.emplace_back(sale.final_lengths[shard], limits_.chunk_block_count,
                             sale.memory.get() + offsets[shard]);
  }
}

void FilterFetcher::set_credit(Sale& sale, std::int64_t credit) {
  sale.credit = credit;
  if (const std::int8_t rank = compute_rank(credit); rank != std::exchange(sale.rank, rank)) {
    Transfer& transfer = transfers_[sale.transfer_index];
    transfer.rank = rank;
    credited_shards_ |= rank > 0 ? transfer.missing_shards : 0;
    visit_bits(is_large(sale) ? transfer.missing_shards : 0, [&](unsigned shard) {
      if (SaleId& polled_id = queues_[shard].polled_sale_id;
          polled_id == 0 || sales_.at(polled_id).rank < rank) {
        polled_id = transfer.sale_id;
      }
    });
  }
}

void FilterFetcher::update_filter(SaleId sale_id, std::uint8_t shard) {
  Sale& sale = sales_.at(sale_id);
  FilterStore& store = sale.stores[shard];
  if (store.update_filter()) {
    updates_.groups |= get_group_bit(get_shard_group(shard));
    updates_.sale_ids.insert(sale_id);
    if (store.is_complete()) {
      finish_transfer(sale, create_mask(shard, 1));
    }
  }
}

void FilterFetcher::finish_transfer(Sale& sale, std::uint64_t shards) {
  Transfer& transfer = transfers_[sale.transfer_index];
  visit_bits(transfer.missing_shards & shards, [&](unsigned shard) {
    ShardQueue& queue = queues_[shard];
    --queue.transfer_count;
    queue.polled_sale_id = queue.polled_sale_id == transfer.sale_id ? 0 : queue.polled_sale_id;
  });
  transfer.missing_shards &= ~shards;
  if (transfer.missing_shards == 0) {
    transfer = transfers_.back();
    sales_.at(transfer.sale_id).transfer_index = sale.transfer_index;
    transfers_.pop_back();
    sale.transfer_index = kNoTransfer;
  }
}

void FilterFetcher::remove_sale(SaleId sale_id) {
  Sale& sale = sales_.at(sale_id);
  if (sale.has_started) {
    TALLYTREE_ASSERT(reserved_size_ >= sale.size);
    reserved_size_ -= sale.size;
  }
  if (sale.transfer_index != kNoTransfer) {
    finish_transfer(sale, UINT64_MAX);
  }
  sales_.erase(sale_id);
}

void FilterFetcher::remove_idle_sales() {
  std::vector<SaleId> idle_ids;
  for (auto& [sale_id, sale] : sales_) {
    if (std::exchange(sale.claim_count, 0) < sale.chunk_count) {
      idle_ids.push_back(sale_id);
    }
  }
  for (const SaleId sale_id : idle_ids) {
    remove_sale(sale_id);
  }
}

TimePoint FilterFetcher::get_due_time(std::size_t shard) const {
  const ShardQueue& queue = queues_[shard];
  if (queue.pending_count != 0 || queue.transfer_count == 0) {
    return kNever;
  }
  const bool has_credit = (credited_shards_ & create_mask(shard, 1)) != 0;
  return std::max(
      {queue.retry_time, next_send_time_, has_credit ? TimePoint::min() : free_send_time_});
}

std::vector<SaleId> FilterFetcher::select_sales(std::uint8_t shard, TimePoint now) {
  const std::uint64_t shard_bit = create_mask(shard, 1);
  ShardQueue& queue = queues_[shard];
  const Transfer* first = nullptr;
  boost::container::small_vector<const Transfer*, kMaxRequestRunCount> selection;
  const auto split = transfers_.begin() +
                     static_cast<std::ptrdiff_t>(std::min(queue.next_index, transfers_.size()));
  for (const auto part :
       {std::span(split, transfers_.end()), std::span(transfers_.begin(), split)}) {
    for (const Transfer& transfer : part) {
      if ((transfer.missing_shards & shard_bit) != 0) {
        first = first == nullptr || transfer.rank > first->rank ? &transfer : first;
        if (transfer.rank >= transfer.chunk_rank) {
          selection.push_back(&transfer);
        }
      }
    }
  }
  if (first == nullptr || first->rank == 0) {
    credited_shards_ &= ~shard_bit;
    if (first == nullptr || now < free_send_time_) {
      return {};
    }
  }
  queue.next_index = static_cast<std::size_t>(first - transfers_.data()) + 1;
  std::ranges::stable_sort(selection, std::greater(), &Transfer::rank);
  std::vector<SaleId> sale_ids;
  sale_ids.reserve(std::min(selection.size() + 1, kMaxRequestRunCount));
  sale_ids.push_back(first->sale_id);
  for (const Transfer* transfer : selection) {
    if (transfer != first && sale_ids.size() < kMaxRequestRunCount) {
      sale_ids.push_back(transfer->sale_id);
    }
  }
  return sale_ids;
}

std::vector<FilterRequest> FilterFetcher::select_requests(std::uint8_t shard,
                                                          std::span<const SaleId> sale_ids,
                                                          TimePoint now) {
  std::vector<FilterRequest> requests;
  requests.reserve(sale_ids.size());
  for (const SaleId sale_id : sale_ids) {
    prefetch_filter(sale_id, shard);
  }
  std::uint32_t round_block_count = 0;
  for (const SaleId sale_id : sale_ids) {
    Sale& sale = sales_.at(sale_id);
    const std::uint32_t max_block_count =
        std::min(sale.stores.empty() ? WinnerFilter::compute_block_count(sale.final_lengths[shard])
                                     : sale.stores[shard].get_filter().get_missing_block_count(),
                 limits_.chunk_block_count);
    if (sale_id != sale_ids.front() &&
        (sale.credit < max_block_count * kBlockSize ||
         round_block_count + max_block_count > limits_.chunk_block_count)) {
      continue;
    }
    if (sale.stores.empty()) {
      create_stores(sale);
    }
    if (sale_id == sale_ids.front() && is_large(sale)) {
      queues_[shard].polled_sale_id = sale_id;
    }
    update_filter(sale_id, shard);
    if (const auto chunk = sale.stores[shard].reserve_chunk(now)) {
      requests.push_back(
          {sale_id, shard, sale.final_lengths[shard], chunk->first_block, chunk->block_count});
      round_block_count += chunk->block_count;
      set_credit(sale, std::max<std::int64_t>(sale.credit, 0) - chunk->block_count * kBlockSize);
    } else if (sale.transfer_index != kNoTransfer) {
      // Other gateways are fetching the rest, so the next turn goes to another sale.
      set_credit(sale, std::min<std::int64_t>(sale.credit, 0));
    }
  }
  return requests;
}

void FilterFetcher::submit_round(std::uint8_t shard, TimePoint now) {
  const std::vector<SaleId> sale_ids = select_sales(shard, now);
  if (sale_ids.empty()) {
    return;
  }
  const std::vector<FilterRequest> requests = select_requests(shard, sale_ids, now);
  ShardQueue& queue = queues_[shard];
  queue.poll_time = requests.empty() ? now + kChunkRetryInterval : TimePoint::min();
  if (requests.empty()) {
    return;
  }
  free_send_time_ =
      now + kMaxChunkInterval * requests.front().block_count / limits_.min_rate_block_count;
  queue.pending_count = requests.size();
  queue.send_time = now;
  next_shard_ = shard + std::size_t{1};
  // Unlike a Pacer, this allows no burst, which all gateways would send at the same time.
  const Duration interval = std::max(kMinChunkInterval, round_trip_ / kRoundsPerRoundTrip);
  next_send_time_ = std::max(next_send_time_, now - interval / 2) + interval;
  for (const FilterRequest& request : requests) {
    // No request of a receipt lane waits behind claims.
    submit_request_(get_receipt_lane(get_shard_group(shard)), encode(Request(request)), now);
  }
}

}  // namespace tallytree
