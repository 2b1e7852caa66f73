#include "protocol/filter/filter_store.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/invariant.h"

namespace tallytree {
namespace {

constexpr std::uint32_t kFree = 0;
constexpr std::uint32_t kStored = 1;
constexpr std::uint32_t kReservationStep = 2;
constexpr std::size_t kBlockSize = WinnerFilter::kBlockSize;

static_assert(std::atomic_ref<std::uint32_t>::is_always_lock_free, "processes share the states");

std::size_t compute_header_size(std::uint32_t chunk_count) {
  return (chunk_count * sizeof(std::uint32_t) + kBlockSize - 1) / kBlockSize * kBlockSize;
}

}  // namespace

FilterStore::FilterStore(LedgerIndex final_length, std::uint32_t chunk_block_count, char* memory)
    : final_length_(final_length),
      chunk_block_count_(chunk_block_count),
      chunk_count_(count_chunks(final_length, chunk_block_count)),
      states_(reinterpret_cast<ChunkState*>(memory)),
      blocks_(memory + compute_header_size(chunk_count_)),
      filter_(final_length) {}

std::size_t FilterStore::compute_memory_size(LedgerIndex final_length,
                                             std::uint32_t chunk_block_count) {
  return compute_header_size(count_chunks(final_length, chunk_block_count)) +
         WinnerFilter::compute_block_count(final_length) * kBlockSize;
}

bool FilterStore::update_filter() {
  const std::uint32_t previous_chunk = first_missing_chunk_;
  while (first_missing_chunk_ < chunk_count_ && get_state(first_missing_chunk_) == kStored) {
    ++first_missing_chunk_;
  }
  if (first_missing_chunk_ == previous_chunk) {
    return false;
  }
  observed_state_.reset();
  filter_ =
      WinnerFilter(final_length_, {blocks_, get_first_block(first_missing_chunk_) * kBlockSize});
  return true;
}

std::optional<FilterStore::BlockRange> FilterStore::reserve_chunk(TimePoint now) {
  // The first chunk waits for the leader's build. Requests that waited with it would be answered in
  // one burst.
  const std::uint32_t end_chunk = first_missing_chunk_ == 0 ? 1 : chunk_count_;
  for (std::uint32_t chunk = first_missing_chunk_; chunk < end_chunk; ++chunk) {
    ChunkState state = get_state(chunk);
    bool is_available = state == kFree;
    if (chunk == first_missing_chunk_ && state != kStored) {
      if (std::exchange(observed_state_, state) != state) {
        observation_time_ = now;
      }
      is_available = is_available || now - observation_time_ >= kChunkRetryInterval;
    }
    if (is_available && get_state(chunk).compare_exchange_strong(state, state + kReservationStep)) {
      return BlockRange{get_first_block(chunk),
                        get_first_block(chunk + 1) - get_first_block(chunk)};
    }
  }
  return std::nullopt;
}

void FilterStore::release_chunk(std::uint32_t first_block) {
  const auto state = get_state(get_chunk_index(first_block));
  if (ChunkState value = state; value != kStored) {
    state.compare_exchange_strong(value, kFree);
  }
}

void FilterStore::store_chunk(std::uint32_t first_block, ByteView blocks) {
  const std::uint32_t chunk = get_chunk_index(first_block);
  TALLYTREE_ASSERT(first_block == get_first_block(chunk) &&
                   blocks.size() == (get_first_block(chunk + 1) - first_block) * kBlockSize);
  if (get_state(chunk) != kStored) {
    std::memcpy(blocks_ + first_block * kBlockSize, blocks.data(), blocks.size());
    get_state(chunk) = kStored;
  }
}

// A filter that fits is one chunk. In any other, chunk 0 is one block, and each later one but the
// last has chunk_block_count.
std::uint32_t FilterStore::count_chunks(LedgerIndex final_length, std::uint32_t chunk_block_count) {
  const std::uint32_t block_count = WinnerFilter::compute_block_count(final_length);
  return block_count <= chunk_block_count
             ? 1
             : 1 + (block_count + chunk_block_count - 2) / chunk_block_count;
}

std::uint32_t FilterStore::get_chunk_index(std::uint32_t first_block) const {
  return (first_block + chunk_block_count_ - 1) / chunk_block_count_;
}

std::uint32_t FilterStore::get_first_block(std::uint32_t chunk) const {
  if (chunk == chunk_count_) {
    return WinnerFilter::compute_block_count(final_length_);
  }
  return chunk == 0 ? 0 : 1 + (chunk - 1) * chunk_block_count_;
}

std::atomic_ref<FilterStore::ChunkState> FilterStore::get_state(std::uint32_t chunk) const {
  TALLYTREE_ASSERT(chunk < chunk_count_);
  return std::atomic_ref(states_[chunk]);
}

}  // namespace tallytree
