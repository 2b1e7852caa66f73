#pragma once

#include <array>
#include <set>
#include <utility>
#include <vector>

#include "protocol/root/leader/leader_context.h"
#include "protocol/root/leader/shard_sessions.h"

namespace tallytree {

// Sends each shard its committed blocks: the retained ones when it joins, and then the new ones.
//
// While the log is not verified, it withholds the blocks that a shard lacks. A restored disk can
// hold a cut that was never committed, and whose seats a lost cut gave to another shard.
class BlockSender {
 public:
  // The references must outlive this object.
  BlockSender(const RootLeaderContext& context, ShardSessions& sessions)
      : context_(context), sessions_(sessions) {}

  // Sets the blocks, lengths and reported keys of `reply`, which answers `join`.
  void restart_session(std::uint8_t shard, const Join& join, JoinReply& reply);
  void queue_blocks(std::uint8_t shard, std::span<const SaleBlock> blocks);
  // Must precede any other message that follows an applied cut.
  void send_blocks();

  [[nodiscard]] bool has_withheld_blocks() const { return !withheld_blocks_.empty(); }
  // A shard has reported a loss, which it also does for a block that differs from its own.
  void record_lost_sale(SaleId sale_id) { lost_sales_.insert(sale_id); }
  // Sends the withheld blocks, except those of lost sales.
  void release_withheld_blocks();
  // Returns the sale of each discarded block.
  [[nodiscard]] std::vector<SaleId> discard_withheld_blocks();

 private:
  const RootLeaderContext& context_;
  ShardSessions& sessions_;
  // By shard: the next BlockSet.
  std::array<Bytes, kMaxShardCount> unsent_blocks_;
  // Bit N is set if shard N has such blocks.
  GroupMask waiting_shards_ = 0;
  // Each with its shard.
  std::vector<std::pair<std::uint8_t, SaleBlock>> withheld_blocks_;
  std::set<SaleId> lost_sales_;
};

}  // namespace tallytree
