#pragma once

#include <functional>

#include "protocol/root/leader/admin_server.h"
#include "protocol/root/leader/block_sender.h"
#include "protocol/root/leader/cut_builder.h"
#include "protocol/root/leader/delivery_barriers.h"
#include "protocol/root/leader/loss_detector.h"
#include "protocol/root/leader/schedule_server.h"
#include "protocol/root/leader/tick_publisher.h"
#include "protocol/root/leader/transfer_relay.h"

namespace tallytree {

// The volatile state of the root leader for one term. It passes each message, request and applied
// command to the part that handles it, and orders the parts' proposals.
class RootLeader final : private RootObserver {
 public:
  RootLeader(const RootLeaderContext& context, raft::Term term);
  ~RootLeader() override { context_.state.set_observer(nullptr); }
  RootLeader(const RootLeader&) = delete;
  RootLeader& operator=(const RootLeader&) = delete;

  [[nodiscard]] raft::Term get_term() const override { return term_; }
  void handle_request(const Origin& origin, ByteView request, TimePoint deadline, TimePoint now);
  void handle_shard_messages(std::uint8_t shard, LinkKey link, ByteView messages, TimePoint now);
  // While this is set, or a shard reports the same, new sales are refused.
  void set_memory_full(bool is_full) { admin_.set_memory_full(kRootGroup, is_full); }
  // Returns the shards that sales use, or else those that a new sale would.
  [[nodiscard]] GroupMask get_used_shards() const {
    const std::uint8_t count = context_.state.get_directory().get_used_shard_count();
    return get_shard_groups(count != 0 ? count
                                       : context_.shard_counts.select_new_count(context_.state));
  }
  // See ReplicaNode::request_shard_count.
  [[nodiscard]] std::optional<std::string> request_shard_count(std::uint8_t shard_count,
                                                               std::string_view actor);
  [[nodiscard]] TimePoint flush(TimePoint now);

 private:
  void handle_blocks(std::uint8_t shard, std::span<const SaleBlock> blocks) override {
    blocks_.queue_blocks(shard, blocks);
    context_.grants.record_blocks(blocks);
  }
  void handle_seal(SaleId sale_id) override { sealed_sales_.push_back(sale_id); }
  void handle_transfer_change(SaleId sale_id, std::uint64_t shards) override {
    transfers_.handle_change(sale_id, shards);
    context_.grants.record_change(sale_id);
  }
  void handle_sale_end(SaleId sale_id) override { transfers_.remove_sale(sale_id); }
  void handle_command_result(const CommandResult& result) override {
    admin_.handle_command_result(result);
  }

  void prefetch_state(std::uint8_t shard, const ShardMessage& message) const;
  void handle_session_message(std::uint8_t shard, LinkKey link, const ShardMessage& message,
                              TimePoint now);
  void complete_join(std::uint8_t shard, LinkKey link, const Join& join, WallTime time);
  void propose_detected_loss();
  // Precondition: the LossDetector is not checking.
  void release_withheld_blocks();
  // A FailDirectoryCommand stops no finished sale without holds.
  void stop_finished_sale(SaleId sale_id);
  void start_reads(TimePoint now);
  void start_alarms(TimePoint now);

  RootLeaderContext context_;
  raft::Term term_;
  ShardSessions sessions_;
  DeliveryBarriers barriers_;
  LossDetector loss_detector_;
  CutBuilder cuts_{context_, sessions_};
  BlockSender blocks_{context_, sessions_};
  TransferRelay transfers_{context_, sessions_};
  TickPublisher ticks_{context_, sessions_};
  ScheduleServer schedule_{context_};
  AdminServer admin_{context_};
  std::vector<SaleId> sealed_sales_;
  // The sales whose alarm was pending at the start of this term.
  std::vector<SaleId> inherited_alarms_;
  ReadQueue<std::pair<SaleId, DeliveryBarriers::Reader>> reads_;
  ReadQueue<std::function<void()>> confirmed_actions_;
};

}  // namespace tallytree
