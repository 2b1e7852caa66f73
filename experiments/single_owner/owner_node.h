#pragma once

#include <boost/utility/base_from_member.hpp>
#include <deque>
#include <functional>

#include "protocol/replica/read_queue.h"
#include "protocol/replica/replica_node.h"
#include "single_owner/owner_design.h"
#include "single_owner/owner_state.h"

namespace tallytree::experiments {

// One replica of the only group that serves requests: it answers those of both the root and
// shard 0. A claim with an empty key is counted and not deduplicated.
class OwnerNode final : private boost::base_from_member<OwnerState, 0>,
                        private boost::base_from_member<FilteredEnvironment, 1>,
                        public ReplicaNode,
                        private OwnerObserver {
 public:
  OwnerNode(const OwnerDesign& design, const raft::ReplicaConfig& config, Environment& environment,
            raft::LogStore& store, TimePoint now);

  void handle_frame(NodeId peer, ByteView frame, TimePoint now) override;

 private:
  using StateBase = boost::base_from_member<OwnerState, 0>;
  using EnvironmentBase = boost::base_from_member<FilteredEnvironment, 1>;

  // The volatile state of one term.
  struct Leader {
    raft::Term term = 0;
    ReadQueue<std::function<void()>> reads;
    // The operations of the next entry, and the counted claims that follow them.
    Bytes operations;
    CountedClaims counted_claims;
    bool has_urgent_operation = false;
    TimePoint proposal_deadline = kNever;
    // One for each answer that the proposed operations will give.
    // Of a ReceiptBatch, only the last receipt has an origin.
    std::deque<std::optional<Origin>> origins;
  };

  void change_leadership(std::optional<raft::Term> term, TimePoint now) override;
  [[nodiscard]] TimePoint flush_role(TimePoint now) override;
  void describe_neighbors(NeighborStatus& /*status*/, TimePoint /*now*/) override {}
  void handle_run(const ReceivedRun& run, TimePoint now) override;
  [[nodiscard]] bool is_own_term(raft::Term term) const override;
  void handle_applied_answer(const Answer& answer) override;

  void serve_request(const Origin& origin, const ClaimRequest& claim);
  void serve_request(const Origin& origin, const ReceiptBatch& batch);
  void serve_request(const Origin& origin, const UndeliveredReceipt& receipt);
  void serve_request(const Origin& origin, const CreateRequest& request);
  void serve_request(const Origin& origin, const SyncRequest& request);
  void serve_request(const Origin& origin, const ReadRequest& request);
  void serve_request(const Origin& origin, const PageRequest& request);
  // Lookup, void and sale control are not implemented.
  template <class Unsupported>
  void serve_request(const Origin& origin, const Unsupported& /*request*/) {
    get_combiners().send_answer(origin, {Status::kUnavailable});
  }

  // Answers kUnavailable and returns nullptr if this replica does not know the sale.
  [[nodiscard]] const SaleRecord* find_sale(const Origin& origin, SaleId sale_id);
  void answer_after_read(const Origin& origin, std::function<Bytes()> create_body);
  template <class Operation>
  void append_operation(const std::optional<Origin>& origin, const Operation& operation);
  void append_counted_claims();
  [[nodiscard]] TimePoint propose_entry(TimePoint now);

  OwnerState& state_ = StateBase::member;
  FilteredEnvironment& environment_ = EnvironmentBase::member;
  double child_message_rate_;
  std::optional<Leader> leader_;
};

}  // namespace tallytree::experiments
