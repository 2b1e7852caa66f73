#pragma once

#include "protocol/shard/holds/hold_server.h"
#include "protocol/shard/leader/sale_table.h"

namespace tallytree {

// Continues a shard leader's requests once their operations are committed and applied.
class CommitHandler final : public ShardObserver {
 public:
  // The references must outlive this object.
  CommitHandler(LeaderContext& context, SaleTable& sales, HoldServer& holds)
      : context_(context), sales_(sales), holds_(holds) {}

  [[nodiscard]] raft::Term get_term() const override { return context_.term; }
  void prefetch_sale(SaleId sale_id) const override {
    if (const SaleTable::Entry* entry = sales_.find_entry(sale_id)) {
      entry->prefetch_for_applied_claim();
    }
  }
  void take_key_hashes(std::span<HashedKey> keys) override {
    context_.entries.pop_key_hashes(keys);
  }
  void handle_added_keys(const KeyRun& keys) override;
  void handle_applied_duplicate(const LoggedClaim& claim,
                                const std::optional<KeyRecord>& record) override;
  void handle_applied_receipts(std::size_t mask_count) override;
  void handle_ledger_change(SaleId sale_id) override { context_.changes.record_change(sale_id); }
  void handle_applied_operation(const ShardOperation& operation) override;

 private:
  // `sale` is nullptr if it is deleted.
  void answer_void(SaleServer* sale, ByteView key, WallTime time);

  LeaderContext& context_;
  SaleTable& sales_;
  HoldServer& holds_;
};

}  // namespace tallytree
