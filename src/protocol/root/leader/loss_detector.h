#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "protocol/replica/read_queue.h"
#include "protocol/root/state/root_state.h"

namespace tallytree {

// Compares a root leader's state with what other nodes have seen. Unless Raft has detected a
// majority loss, only they can know that the root has lost commits. A leader whose log is already
// verified (raft::Replica::is_log_verified) compares too, but waits for no shard.
class LossDetector {
 public:
  // `shard_count` is that of the configuration.
  LossDetector(const RootState& state, raft::Replica& replica, std::uint8_t shard_count,
               TimePoint process_start_time);

  // Precondition: a ReadIndex that started after `join` arrived is confirmed.
  void check_join(std::uint8_t shard, const Join& join);
  // The sender of the last checked Join still led `shard` afterwards. A deposed leader's Join can
  // reveal a loss, but lacks its successor's blocks and so cannot rule one out.
  void confirm_join(std::uint8_t shard) { unchecked_shards_ &= ~get_group_bit(shard); }
  // The shards from `shard_count` on are retired, and never join. If an unfinished sale has one,
  // the root has lost that sale's deletion, which the remaining shards or a watermark reveal.
  void ignore_retired_shards(std::uint8_t shard_count) {
    unchecked_shards_ &=
        (get_group_bit(shard_count) - 1) | (has_lost_commits_ ? 0 : unfinished_shards_);
  }
  // `watermark` is that of the combiners.
  void check_watermark(const Watermark& watermark, TimePoint now);
  // Returns the command that records a newly detected loss, once.
  [[nodiscard]] std::optional<root_format::FailDirectoryCommand> take_command();
  // Returns the sales of which a shard has more seats or offers than this root, once. Even a
  // finished one must stop, since it has ended with commits that differ from the lost ones.
  [[nodiscard]] std::vector<SaleId> take_contradicted_sales() {
    return std::exchange(contradicted_sales_, {});
  }

  // While this is true, the leader must grant no seat, propose no tick, and neither change a sale
  // nor call one unknown. After a loss, it stays true until the sales have stopped.
  [[nodiscard]] bool is_checking() const {
    return unchecked_shards_ != 0 || is_confirming_watermark_ || watermark_deadline_ != kNever ||
           has_lost_commits_ != state_.has_lost_commits();
  }
  [[nodiscard]] bool has_lost_commits() const { return has_lost_commits_; }
  // Returns when check_watermark must be called again.
  [[nodiscard]] TimePoint get_deadline() const { return watermark_deadline_; }

 private:
  [[nodiscard]] std::vector<SaleId> list_contradicted_sales(std::uint8_t shard,
                                                            const Join& join) const;
  [[nodiscard]] bool may_lack_block(std::uint8_t shard, const AllocatedLength& inherited) const;
  void record_loss(std::string_view evidence, std::uint64_t seen_version);

  const RootState& state_;
  raft::Replica& replica_;
  TimePoint process_start_time_;
  // Those of the sales that were unfinished at the start of the term.
  GroupMask unfinished_shards_ = 0;
  // The shards whose confirmed Join the verification of the log still needs.
  GroupMask unchecked_shards_;
  TimePoint watermark_deadline_ = kNever;
  ReadQueue<Watermark> suspect_watermarks_;
  bool is_confirming_watermark_ = false;
  bool has_lost_commits_;
  std::optional<root_format::FailDirectoryCommand> command_;
  std::vector<SaleId> contradicted_sales_;
};

}  // namespace tallytree
