#pragma once

#include "protocol/shard/holds/hold_request_server.h"
#include "protocol/shard/holds/hold_server.h"
#include "protocol/shard/leader/claim_queue.h"

namespace tallytree {

// Continues a shard leader's requests once their operations are committed and applied.
class CommitHandler final : public ShardObserver {
 public:
  // The references must outlive this object.
  CommitHandler(LeaderContext& context, SaleTable& sales, ClaimQueue& claims, HoldServer& holds,
                HoldRequestServer& hold_requests)
      : context_(context),
        sales_(sales),
        claims_(claims),
        holds_(holds),
        hold_requests_(hold_requests) {}

  [[nodiscard]] raft::Term get_term() const override { return context_.term; }
  void take_key_hashes(std::span<HashedKey> keys, std::span<std::uint64_t> tag_hashes) override {
    context_.entries.pop_key_hashes(keys, tag_hashes);
  }
  void handle_ledger_change(SaleId sale_id) override { context_.changes.record_change(sale_id); }
  void handle_applied(std::span<const AppliedClaim> claims) override;
  void handle_applied(std::span<const AppliedOperation<AddBlock>> blocks) override;
  void handle_applied(std::span<const AppliedOperation<AcknowledgeSeats>> receipts) override;
  void handle_applied(std::span<const AppliedOperation<ConfirmRecord>> confirmations) override;
  void handle_applied(const AppliedOperation<ShardOperation>& applied) override;

 private:
  // In both, `sale` is nullptr if it is deleted.
  template <class Operation>
  void handle_operation(const Operation& operation, SaleServer* sale);
  void answer_void(SaleServer* sale, ByteView key, WallTime time);

  LeaderContext& context_;
  SaleTable& sales_;
  ClaimQueue& claims_;
  HoldServer& holds_;
  HoldRequestServer& hold_requests_;
};

}  // namespace tallytree
