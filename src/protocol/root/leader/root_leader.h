#pragma once

#include <bitset>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <set>

#include "protocol/root/leader/delivery_barriers.h"
#include "protocol/root/leader/loss_detector.h"
#include "protocol/root/leader/transfer_relay.h"

namespace tallytree {

// The volatile state of the root leader for one term: it turns shard reports into cuts, returns the
// blocks, and serves reads and admin requests.
class RootLeader final : private RootObserver {
 public:
  struct Context {
    Environment& environment;
    raft::Replica& replica;
    RootState& state;
    Downlink& combiners;
    Downlink& shards;
    // The number of shards that a new sale uses.
    std::uint8_t shard_count;
    TimePoint process_start_time;
  };

  RootLeader(const Context& context, raft::Term term);
  ~RootLeader() override { context_.state.set_observer(nullptr); }
  RootLeader(const RootLeader&) = delete;
  RootLeader& operator=(const RootLeader&) = delete;

  [[nodiscard]] raft::Term get_term() const override { return term_; }
  void handle_request(const Origin& origin, ByteView request, TimePoint deadline, TimePoint now);
  void handle_shard_messages(std::uint8_t shard, LinkKey link, ByteView messages, TimePoint now);
  // While this is set, or a shard reports the same, new sales are refused.
  void set_memory_full(bool is_full) { full_groups_[kRootGroup] = is_full; }
  // Returns the shards that sales have used in this term, or else those that a new sale would.
  [[nodiscard]] GroupMask get_used_shards() const {
    const int count = used_shard_count_ != 0 ? used_shard_count_ : context_.shard_count;
    return (get_group_bit(count) - 1) << get_shard_group(0);
  }
  [[nodiscard]] TimePoint flush(TimePoint now);

 private:
  struct AdminCommand {
    Origin origin;
    RootCommand command;
    // Describes the command in the audit log.
    std::string description;
    TimePoint deadline;
    // Its confirmation brings a clock reading of a follower from after the request.
    raft::ReadNumber read_number = 0;
  };

  // A Report or ReturnReport that arrived when a sale may have been due to close.
  struct DeferredReport {
    std::uint8_t shard = 0;
    LinkKey link;
    // The encoded ShardMessage.
    Bytes message;
    // Its confirmation brings a majority's clock readings from after the arrival.
    raft::ReadNumber read_number = 0;
    // Ends the wait for the other clocks, whose replicas may be down.
    TimePoint deadline;
  };

  // A ChangeReport of a shard's current session, whose command is not applied yet.
  struct ProposedChanges {
    raft::LogIndex index = 0;
    std::uint8_t shard = 0;
    std::uint64_t report_number = 0;
  };

  void handle_block(std::uint8_t shard, const SaleBlock& block) override;
  void handle_seal(SaleId sale_id) override { sealed_sales_.push_back(sale_id); }
  void handle_transfer_change(SaleId sale_id) override { transfers_.handle_change(sale_id); }
  void handle_command_result(const CommandResult& result) override;

  void queue_creation(const Origin& origin, const CreateRequest& request, TimePoint now);
  void queue_control(const Origin& origin, const ControlRequest& request, TimePoint now);
  void queue_edit(const Origin& origin, const EditRequest& request, TimePoint now);
  // `details` are the audit log's fields between the action and the token.
  void queue_command(const Origin& origin, RootCommand command, std::string_view action,
                     std::string_view details, ByteView actor, TimePoint now);
  [[nodiscard]] std::string_view get_sale_name(SaleId sale_id) const;
  void answer_closes();
  void answer_with_version(const Origin& origin, const CommandResult& result);
  void handle_session_message(std::uint8_t shard, LinkKey link, const ShardMessage& message);
  [[nodiscard]] bool can_schedule_be_due(TimePoint now) const;
  // Returns true if a majority's clocks can have reached the next scheduled time, but the readings
  // received so far do not confirm it.
  [[nodiscard]] bool is_schedule_undecided(TimePoint now) const;
  // Returns the time of the next call. propose_schedule must follow before any proposal of their
  // seats.
  [[nodiscard]] TimePoint release_deferred_reports(TimePoint now);
  void record_report(const ShardReport& report);
  void complete_join(std::uint8_t shard, LinkKey link, const Join& join);
  void send_blocks();
  void acknowledge_changes();
  void propose_detected_loss();
  // Precondition: the LossDetector is not checking.
  void release_withheld_blocks();
  // Raises the Watermark after a ChangeReport, which reveals a loss of that change by both groups.
  void propose_empty_cut();
  // A FailDirectoryCommand stops only the unfinished sales.
  void stop_finished_sale(SaleId sale_id);
  void start_reads(TimePoint now);
  void start_alarms(TimePoint now);
  void propose_cut(TimePoint now);
  [[nodiscard]] bool exceeds_memory_budget(const RootCommand& command) const;
  void propose_admin_commands(TimePoint now);
  // Pauses each sale with holds again whose pause, of disk format 2, has set no paused_at and would
  // therefore end with the last seat or the close. Must precede this term's cuts, schedule and
  // admin commands.
  void repeat_format2_pauses(TimePoint now);
  [[nodiscard]] TimePoint propose_schedule(TimePoint now);
  [[nodiscard]] TimePoint propose_tick(TimePoint now);
  void publish_tick();
  void propose_command(const RootCommand& command) {
    context_.replica.propose_command(encode(command));
  }

  Context context_;
  raft::Term term_;
  ShardSessions sessions_;
  DeliveryBarriers barriers_;
  LossDetector loss_detector_;
  TransferRelay transfers_{context_.state, context_.replica, sessions_,
                           context_.environment.get_size_limits().session_item_count};
  // The next cut's reports in order of arrival, and the index of each by sale and shard.
  std::vector<ShardReport> reports_;
  boost::unordered_flat_map<std::pair<SaleId, std::uint8_t>, std::size_t> report_indexes_;
  // By shard: the packed SaleBlocks of the next BlockSet.
  std::array<Bytes, kMaxShardCount> unsent_blocks_;
  std::deque<DeferredReport> deferred_reports_;
  std::deque<ProposedChanges> proposed_changes_;
  // The blocks that shards lack while the log is not verified, each with its shard. A restored disk
  // can hold a cut that was never committed, and whose seats a lost cut gave to another shard.
  std::vector<std::pair<std::uint8_t, SaleBlock>> withheld_blocks_;
  // Those of this term's LossReports. A shard also reports a block that differs from its own.
  std::set<SaleId> lost_sales_;
  bool needs_empty_cut_ = false;
  std::uint32_t cut_count_ = 0;
  std::uint8_t used_shard_count_ = 0;
  std::vector<SaleId> sealed_sales_;
  // The sales whose alarm was pending at the start of this term.
  std::vector<SaleId> inherited_alarms_;
  ReadQueue<std::pair<SaleId, DeliveryBarriers::Reader>> reads_;
  ReadQueue<Origin> sync_requests_;
  ReadQueue<std::function<void()>> confirmed_actions_;
  std::deque<AdminCommand> queued_commands_;
  std::deque<AdminCommand> proposed_commands_;
  // The unapplied commands of repeat_format2_pauses, which precede proposed_commands_ in the log.
  // Reads wait for them, so that they report paused_at.
  std::size_t repeated_pause_count_ = 0;
  // The sales for which that function has yet to propose its command.
  std::vector<SaleId> format2_paused_sales_;
  // The applied closes of sales whose alarm is pending. Until then, such a sale reads as open and
  // cannot be deleted.
  std::vector<std::pair<SaleId, Origin>> unanswered_closes_;
  TimePoint next_clock_poll_time_;
  TimePoint next_schedule_proposal_time_;
  TimePoint next_tick_time_;
  RootTick published_tick_;
  // By GroupIndex: the groups with a replica at its memory budget.
  std::bitset<kMaxShardCount + 1> full_groups_;
};

}  // namespace tallytree
