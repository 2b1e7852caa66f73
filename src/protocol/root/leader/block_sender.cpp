#include "protocol/root/leader/block_sender.h"

#include <algorithm>

#include "base/bit_mask.h"

namespace tallytree {

void BlockSender::restart_session(std::uint8_t shard, const Join& join, JoinReply& reply) {
  std::erase_if(withheld_blocks_, [shard](const auto& entry) { return entry.first == shard; });
  boost::unordered_flat_map<SaleId, LedgerIndex> joined_lengths;
  for (const AllocatedLength& allocated : join.allocated_lengths) {
    joined_lengths[allocated.sale_id] = allocated.length;
  }
  // A client may have those blocks, so the shard cannot answer for their keys without them.
  for (const AllocatedLength& deliverable : join.deliverable_lengths) {
    joined_lengths[deliverable.sale_id] = deliverable.length;
  }
  for (const auto& [sale_id, allocation] : context_.state.get_allocations()) {
    if (shard >= allocation.shards.size() || allocation.shards[shard].allocated_length == 0) {
      continue;
    }
    const Allocation::ShardPrefix& prefix = allocation.shards[shard];
    LedgerIndex allocated_length = prefix.allocated_length;
    for (const Block& block : prefix.retained_blocks) {
      if (context_.replica.is_log_verified() || block.range.first_index < joined_lengths[sale_id]) {
        reply.retained_blocks.push_back({sale_id, block});
      } else {
        withheld_blocks_.emplace_back(shard, SaleBlock{sale_id, block});
        allocated_length = std::min(allocated_length, block.range.first_index);
      }
    }
    reply.allocated_lengths.push_back({sale_id, allocated_length});
    if (!prefix.retained_blocks.empty()) {
      reply.reported_keys.push_back({sale_id, prefix.reported_length, prefix.key_checksum});
    }
  }
}

void BlockSender::queue_blocks(std::uint8_t shard, std::span<const SaleBlock> blocks) {
  if (has_withheld_blocks()) {
    for (const SaleBlock& block : blocks) {
      withheld_blocks_.emplace_back(shard, block);
    }
  } else if (!blocks.empty()) {
    extend_packed_list(unsent_blocks_.at(shard), blocks);
    waiting_shards_ |= get_group_bit(shard);
  }
}

void BlockSender::send_blocks() {
  visit_bits(std::exchange(waiting_shards_, 0), [this](std::uint8_t shard) {
    sessions_.send_message(shard, BlockSet{unsent_blocks_.at(shard)});
    unsent_blocks_.at(shard).clear();
  });
}

void BlockSender::release_withheld_blocks() {
  for (const auto& [shard, block] : std::exchange(withheld_blocks_, {})) {
    if (!lost_sales_.contains(block.sale_id)) {
      queue_blocks(shard, {&block, 1});
    }
  }
  send_blocks();
}

std::vector<SaleId> BlockSender::discard_withheld_blocks() {
  std::vector<SaleId> sale_ids;
  for (const auto& [shard, block] : std::exchange(withheld_blocks_, {})) {
    sale_ids.push_back(block.sale_id);
  }
  return sale_ids;
}

}  // namespace tallytree
