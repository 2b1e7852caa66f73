#pragma once

#include "protocol/shard/leader/commit_handler.h"
#include "protocol/shard/leader/delivery_barrier_server.h"
#include "protocol/shard/leader/request_server.h"
#include "protocol/shard/state/ledger_memory.h"

namespace tallytree {

// The volatile state of a shard leader for one term. It reports ledger lengths to the root, and
// dispatches the root's messages to the SaleServer of each sale.
class ShardLeader {
 public:
  struct Dependencies {
    Environment& environment;
    raft::Replica& replica;
    ShardState& state;
    Downlink& combiners;
    Uplink& root;
  };

  ShardLeader(const Dependencies& dependencies, std::uint8_t shard, raft::Term term, TimePoint now);
  ~ShardLeader() { state_.set_observer(nullptr); }
  ShardLeader(const ShardLeader&) = delete;
  ShardLeader& operator=(const ShardLeader&) = delete;

  [[nodiscard]] raft::Term get_term() const { return context_.term; }
  // Returns true once the leader has compared its ledgers with the root's allocated lengths.
  [[nodiscard]] bool is_serving() const { return is_serving_ && !is_replaced_; }
  // Returns true once the root has reported a leader of a later term.
  [[nodiscard]] bool is_replaced() const { return is_replaced_; }
  [[nodiscard]] std::size_t get_waiting_claim_count() const { return context_.waiting_claim_count; }
  [[nodiscard]] Duration get_root_latency() const { return context_.root_latency.get_minimum(); }
  [[nodiscard]] std::size_t get_filter_memory_size() const { return filters_.get_memory_size(); }
  [[nodiscard]] Duration get_degraded_time() const { return holds_.get_degraded_time(); }
  [[nodiscard]] std::uint64_t get_root_timeout_count() const {
    return context_.changes.get_timeout_count();
  }

  // Sets the time of the calls that follow.
  void set_time(TimePoint now) { context_.now = now; }
  // Combiners that keep to their windows exceed this limit only by replacing expired claims,
  // which would turn a long outage of the root into ever more gaps.
  void set_window(std::size_t window) { context_.max_waiting_claim_count = window + window / 4; }
  [[nodiscard]] bool has_running_timers() const { return holds_.has_running_timers(); }
  // Must be called while confirmations queue at the gateways or are refused.
  void record_confirmation_overload() { holds_.record_confirmation_overload(); }
  // While set, new keys are refused, and the root refuses new sales.
  void set_memory_full(bool is_full);
  // `headroom` is the memory that claims may reserve beyond `memory` until the next call.
  void record_memory(const LedgerMemory& memory, std::uint64_t headroom);
  [[nodiscard]] RequestServer& get_request_server() { return requests_; }
  void handle_sale_change(const SaleRecord& record);
  void handle_tour_change(const TourRecord& tour) { sales_.get_tours().handle_tour_change(tour); }
  void handle_root_messages(ByteView messages);
  [[nodiscard]] TimePoint flush();

 private:
  void handle_root_message(const JoinReply& reply);
  void handle_root_message(const SessionEnd& end) { is_replaced_ |= end.shard_term > get_term(); }
  void handle_root_message(const BlockSet& set);
  void handle_root_message(const SaleBlock& block);
  void handle_root_message(const Barrier& barrier);
  void handle_root_message(const PrefixRequest& request) { barriers_.handle_request(request); }
  void handle_root_message(const DeliveryBarrier& barrier) { barriers_.handle_barrier(barrier); }
  void handle_root_message(const RootTick& tick) { context_.entries.set_root_tick(tick); }
  void handle_root_message(const AssignmentRun& run);
  void handle_root_message(const ChangeAcknowledgement& acknowledgement) {
    context_.changes.handle_acknowledgement(acknowledgement);
  }
  void suspect_loss(SaleServer& sale);
  // Suspects the sale if its tour has lost the customers' counts of a deleted sale.
  void check_tour_counts(const SaleRecord& record);
  // After a majority loss, even a finished sale may lack a commit that the root has not seen.
  void suspect_all_sales();
  void resolve_majority_loss();
  [[nodiscard]] TimePoint report_changes();

  raft::Replica& replica_;
  ShardState& state_;
  const SaleDirectory& directory_;
  LeaderContext context_;
  RootSession root_;
  bool is_serving_ = false;
  bool is_replaced_ = false;
  JournalServer journal_;
  SaleTable sales_;
  FilterServer filters_;
  HoldServer holds_{context_, sales_, state_, root_, replica_};
  HoldRequestServer hold_requests_{context_, sales_, replica_};
  RequestServer requests_{
      {context_, sales_, directory_, replica_, root_, filters_, hold_requests_, journal_}};
  ClaimQueue claims_{context_, sales_};
  CommitHandler commits_{context_, sales_, claims_, holds_, hold_requests_};
  ReadQueue<SaleId> suspect_sales_;
  // The sales that must stop before the majority loss is resolved.
  std::optional<std::vector<SaleId>> stopping_sales_;
  // Sent once this replica is known to have led after the JoinReply.
  ReadQueue<JoinConfirmation> join_confirmations_{replica_};
  DeliveryBarrierServer barriers_{context_, sales_, replica_, root_, holds_};
  // Temporary storage for the LedgerReports of one flush.
  Bytes reports_;
  TimePoint next_expiry_time_;
  std::uint64_t logged_directory_version_ = state_.get_directory_version();
};

}  // namespace tallytree
