#include "protocol/filter/winner_filter.h"

#include <isa-l/crc64.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/invariant.h"
#include "base/prefetch.h"

namespace tallytree {
namespace {

// With fewer spare rows, crowded ranges of the matrix have only zeros and pass every key.
constexpr std::uint64_t kSeatsPerWord = 58;
// Odd multipliers (2^64 divided by the golden ratio, and one of SplitMix64). They spread the hash
// bits that select_shard has left undetermined over the upper bits of the product.
constexpr std::uint64_t kRowMultiplier = 0x9E3779B97F4A7C15;
constexpr std::uint64_t kMaskMultiplier = 0xBF58476D1CE4E5B9;
// This many columns are prefetched and tested together. 15 of 16 new keys need no further one.
constexpr std::size_t kPrefetchColumnCount = 4;

using Checksum = std::uint64_t;

// Covers the request too, so that a chunk of another sale, shard or range is invalid.
Checksum compute_chunk_checksum(const FilterRequest& request, ByteView blocks) {
  const Bytes encoded_request = encode(request);
  Checksum checksum = 0;
  for (const ByteView part : {ByteView(encoded_request), blocks}) {
    checksum =
        crc64_ecma_refl(checksum, reinterpret_cast<const unsigned char*>(part.data()), part.size());
  }
  return checksum;
}

std::size_t compute_column_word_count(LedgerIndex final_length) {
  return final_length.get_value() / kSeatsPerWord + 2;
}

}  // namespace

WinnerFilter::WinnerFilter(LedgerIndex final_length, ByteView blocks)
    : column_word_count_(compute_column_word_count(final_length)),
      block_count_(compute_block_count(final_length)),
      blocks_(blocks) {
  TALLYTREE_ASSERT(blocks.size() % kBlockSize == 0 && blocks.size() <= block_count_ * kBlockSize);
}

std::uint32_t WinnerFilter::compute_block_count(LedgerIndex final_length) {
  const std::size_t size = kColumnCount * compute_column_word_count(final_length) * sizeof(Word);
  return static_cast<std::uint32_t>((size + kBlockSize - 1) / kBlockSize);
}

std::size_t WinnerFilter::compute_sale_size(const SaleRecord& record) {
  std::size_t size = 0;
  for (const LedgerIndex final_length : get_filter_lengths(record)) {
    size += compute_block_count(final_length) * kBlockSize;
  }
  return size;
}

std::optional<ByteView> WinnerFilter::verify_chunk(const FilterRequest& request,
                                                   const Answer& answer) {
  if (answer.status != Status::kOk ||
      answer.body.size() != sizeof(Checksum) + request.block_count * kBlockSize) {
    return std::nullopt;
  }
  Decoder decoder(answer.body);
  const auto checksum = decoder.read<Checksum>();
  const ByteView blocks = decoder.get_remainder();
  return checksum == compute_chunk_checksum(request, blocks) ? std::optional(blocks) : std::nullopt;
}

void WinnerFilter::prefetch_key(std::uint64_t key_hash) const {
  const std::size_t word_index = select_rows(key_hash).first_row / kWordBitCount;
  for (std::size_t column = 0; column < kPrefetchColumnCount; ++column) {
    const std::size_t offset = (word_index + column * column_word_count_) * sizeof(Word);
    prefetch_address(blocks_.data() + std::min(offset, blocks_.size()));
  }
}

bool WinnerFilter::excludes_key(std::uint64_t key_hash) const {
  const auto [first_row, mask] = select_rows(key_hash);
  const std::size_t shift = first_row % kWordBitCount;
  const std::array<Word, 2> masks{mask << shift, mask >> 1U >> (kWordBitCount - 1 - shift)};
  const std::size_t column_size = column_word_count_ * sizeof(Word);
  const std::size_t end_offset = std::min(blocks_.size(), kColumnCount * column_size);
  std::size_t offset = first_row / kWordBitCount * sizeof(Word);
  const auto get_parity = [&](std::size_t column) {
    std::array<Word, 2> words{};
    std::memcpy(words.data(), blocks_.data() + offset + column * column_size, sizeof(words));
    return std::popcount((words[0] & masks[0]) ^ (words[1] & masks[1])) & 1;
  };
  // A branch on one column's parity would be mispredicted for half of the keys.
  if (offset + (kPrefetchColumnCount - 1) * column_size + sizeof(masks) <= end_offset) {
    int parities = 0;
    for (std::size_t column = 0; column < kPrefetchColumnCount; ++column) {
      parities |= get_parity(column);
    }
    if (parities != 0) {
      return true;
    }
    offset += kPrefetchColumnCount * column_size;
  }
  for (; offset + sizeof(masks) <= end_offset; offset += column_size) {
    if (get_parity(0) != 0) {
      return true;
    }
  }
  return false;
}

std::optional<Bytes> WinnerFilter::encode_chunk(const FilterRequest& request) const {
  if (request.block_count > kMaxChunkBlockCount ||
      std::size_t{request.first_block} + request.block_count > get_loaded_block_count()) {
    return std::nullopt;
  }
  const ByteView blocks =
      blocks_.substr(request.first_block * kBlockSize, request.block_count * kBlockSize);
  return encode(compute_chunk_checksum(request, blocks)).append(blocks);
}

WinnerFilter::RowSelection WinnerFilter::select_rows(std::uint64_t key_hash) const {
  const std::uint64_t first_row_count = get_row_count() - kWordBitCount;
  return {.first_row = (((key_hash * kRowMultiplier) >> 32U) * first_row_count) >> 32U,
          .mask = (key_hash * kMaskMultiplier) | 1U};
}

}  // namespace tallytree
