#pragma once

#include "base/block_queue.h"
#include "protocol/shard/holds/return_budget.h"
#include "protocol/shard/leader/sale_table.h"

namespace tallytree {

// Logs and answers the confirmations, releases, voids and lookups of all sales at a shard leader.
class HoldRequestServer {
 public:
  // The references must outlive this object.
  HoldRequestServer(LeaderContext& context, const SaleTable& sales, raft::Replica& replica)
      : context_(context), sales_(sales), replica_(replica) {}

  // Logs a void, or refuses it with kOverloaded. An admin's has an `actor`, and a client's is
  // conditional.
  void append_void(SaleServer& sale, const Origin& origin, ByteView key,
                   std::optional<ByteView> actor);
  // Logs those of `requests` whose keys have an applied block, and for a confirmation that
  // expires_at, by ledger index; a probe among them is only answered. Returns a mask of the others,
  // which need handle_request. Precondition: at most kMaxRequestRunCount requests, each of them
  // valid.
  [[nodiscard]] std::uint64_t handle_requests(const Origin& origin,
                                              std::span<const HoldRequest> requests);
  [[nodiscard]] static bool is_valid_request(const HoldRequest& request) {
    return request.action <= HoldAction::kRelease && is_valid_key(request.key);
  }
  // Returns true if the answer to `request` may depend on a block that has not arrived.
  [[nodiscard]] static bool needs_barrier(const SaleServer& sale, const HoldRequest& request);
  // Returns false if `request` is not logged and needs answer_probe, after a quorum check. It is
  // then a probe, or a confirmation of a key without a block.
  [[nodiscard]] bool handle_request(SaleServer& sale, const Origin& origin,
                                    const HoldRequest& request);
  void answer_probe(const SaleServer& sale, const Origin& origin, ByteView key, HoldAction action);
  // Also for a sale without holds. Precondition: !sale.has_unlogged_block(key).
  void answer_lookup(const SaleServer& sale, const Origin& origin, ByteView key);

  // Each of these answers the request of an applied operation. A pointer is null if the sale is
  // deleted.
  void answer_confirmation(const ConfirmRecord& operation, const Ledger* ledger);
  void answer_change(const ReleaseRecord& operation, const SaleServer* sale);
  void answer_change(const ConfirmKey& operation, const SaleServer* sale) {
    answer_key(sale, operation.key, HoldAction::kConfirm);
  }
  void answer_change(const ReleaseKey& operation, const SaleServer* sale) {
    answer_key(sale, operation.key, HoldAction::kRelease);
  }

 private:
  // A confirmation or release that is not applied yet.
  struct PendingChange {
    Origin origin;
    // That of a confirmation.
    WallTime expires_at = 0;
    // Only a ConfirmRecord and a ReleaseRecord have these. The key is the ledger's copy.
    ByteView key;
    Grant grant;
  };

  // One request of handle_requests.
  struct RecordLookup {
    unsigned index = 0;
    const SaleServer* sale = nullptr;
    const Ledger* ledger = nullptr;
    KeyStore::Lookup steps;
    KeyRecord record;
  };

  // Returns false if `request` needs handle_request. Precondition: `record` starts in the applied
  // `block`.
  bool log_record_change(const Origin& origin, const HoldRequest& request, const Ledger& ledger,
                         const KeyRecord& record, const Block& block);
  // Returns false, after answering kOverloaded, if the seats of `record` cannot return now.
  [[nodiscard]] bool admit_return(const Origin& origin, const std::optional<KeyRecord>& record);
  [[nodiscard]] WallTime estimate_time() const {
    return replica_.get_clock().estimate_time(context_.now);
  }
  [[nodiscard]] PendingChange take_pending_change();
  void answer_key(const SaleServer* sale, ByteView key, HoldAction action);
  void answer_record(const PendingChange& change, const Ledger& ledger, const KeyRecord& record,
                     HoldAction action);

  LeaderContext& context_;
  const SaleTable& sales_;
  raft::Replica& replica_;
  // In log order.
  BlockQueue<PendingChange> pending_changes_;
  ReturnBudget return_budget_{replica_};
  // Temporary storage for encoding one answer.
  Bytes body_;
  // Temporary storage for handle_requests.
  std::array<HashedKey, kMaxRequestRunCount> keys_;
  std::array<RecordLookup, kMaxRequestRunCount> lookups_;
};

}  // namespace tallytree
