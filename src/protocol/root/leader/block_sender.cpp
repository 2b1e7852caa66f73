#include "protocol/root/leader/block_sender.h"

#include <algorithm>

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

void BlockSender::queue_block(std::uint8_t shard, const SaleBlock& block) {
  if (withheld_blocks_.empty()) {
    append_encoded(unsent_blocks_.at(shard), block);
  } else {
    withheld_blocks_.emplace_back(shard, block);
  }
}

void BlockSender::send_blocks() {
  for (std::uint8_t shard = 0; shard < kMaxShardCount; ++shard) {
    if (Bytes& blocks = unsent_blocks_.at(shard); !blocks.empty()) {
      sessions_.send_message(shard, BlockSet{blocks});
      blocks.clear();
    }
  }
}

void BlockSender::release_withheld_blocks() {
  for (const auto& [shard, block] : std::exchange(withheld_blocks_, {})) {
    if (!lost_sales_.contains(block.sale_id)) {
      queue_block(shard, block);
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
