#pragma once

#include <string>
#include <vector>

#include "protocol/filter/filter_builder.h"

namespace tallytree {

// A sold-out sale with the winners "winner0", "winner1" and so on, and its shards' filters.
struct FinishedSale {
  FinishedSale(SaleId id, int winner_count, std::uint8_t shard_count)
      : record{.id = id,
               .state = SaleState::kSoldOut,
               .shard_count = shard_count,
               .final_lengths = std::vector<LedgerIndex>(shard_count),
               .has_alarm_fired = true} {
    for (int index = 0; index < winner_count; ++index) {
      ++record.final_lengths[get_shard(winner_hashes.emplace_back(hash_key("winner", index)))];
    }
    for (std::uint8_t shard = 0; shard < shard_count; ++shard) {
      blocks.push_back(build_blocks(shard, winner_hashes));
    }
  }

  [[nodiscard]] Bytes build_blocks(std::uint8_t shard, std::vector<std::uint64_t> key_hashes,
                                   std::size_t slice_size = 1000) const {
    std::erase_if(key_hashes, [&](std::uint64_t key_hash) { return get_shard(key_hash) != shard; });
    FilterBuilder builder(record.final_lengths[shard]);
    for (std::size_t offset = 0; offset < key_hashes.size(); offset += slice_size) {
      builder.insert_keys({&key_hashes[offset], std::min(slice_size, key_hashes.size() - offset)});
    }
    return builder.solve_equations();
  }
  [[nodiscard]] WinnerFilter get_filter(std::uint8_t shard) const {
    return WinnerFilter(record.final_lengths.at(shard), blocks.at(shard));
  }
  [[nodiscard]] std::uint64_t hash_key(const std::string& prefix, int index) const {
    return hash_claim_key(record.hash_key, prefix + std::to_string(index));
  }
  [[nodiscard]] std::uint8_t get_shard(std::uint64_t key_hash) const {
    return select_shard(key_hash, record.shard_count);
  }
  [[nodiscard]] Bytes encode_chunk(const FilterRequest& request) const {
    return get_filter(request.shard).encode_chunk(request).value_or(Bytes());
  }

  SaleRecord record;
  std::vector<std::uint64_t> winner_hashes;
  // By shard.
  std::vector<Bytes> blocks;
};

}  // namespace tallytree
