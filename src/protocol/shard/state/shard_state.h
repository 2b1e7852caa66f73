#pragma once

#include <boost/container/static_vector.hpp>
#include <memory>
#include <vector>

#include "protocol/raft/state_machine.h"
#include "protocol/shard/state/ledger.h"
#include "protocol/shard/state/shard_operations.h"
#include "protocol/wire/key_hasher.h"

namespace tallytree {

// Told about each operation of the leader's own term, after it is applied and in the order in which
// it was proposed. Its methods must not call the Replica.
class ShardObserver {
 public:
  virtual ~ShardObserver() = default;

  [[nodiscard]] virtual raft::Term get_term() const = 0;
  // Announces an operation on this sale. Must have no effect.
  virtual void prefetch_sale(SaleId /*sale_id*/) const {}
  // Sets each key_hash of the claims that are applied next, which the leader has already hashed.
  virtual void take_key_hashes(std::span<HashedKey> keys) = 0;
  virtual void handle_added_keys(const KeyRun& keys) = 0;
  // The claim added no key. `record` is nullopt if the key is voided or the ledger is deleted.
  virtual void handle_applied_duplicate(const LoggedClaim& claim,
                                        const std::optional<KeyRecord>& record) = 0;
  virtual void handle_applied_receipts(std::size_t mask_count) = 0;
  // The operation has extended the sale's ChangeHistory. Precedes its handle_applied_operation.
  virtual void handle_ledger_change(SaleId /*sale_id*/) {}
  // For each operation that is neither a claim nor a ReceiptMask.
  virtual void handle_applied_operation(const ShardOperation& operation) = 0;
};

// A shard's replicated state. Deduplication by key happens here, when an entry is applied.
class ShardState final : public raft::StateMachine {
 public:
  void set_observer(ShardObserver* observer) { observer_ = observer; }

  [[nodiscard]] const LedgerMap& get_ledgers() const { return ledgers_; }
  [[nodiscard]] RootTick get_root_tick() const { return root_tick_; }
  [[nodiscard]] std::uint64_t get_directory_version() const { return directory_.version; }
  // An empty ledger is equivalent to none, so a leader may call this ahead of its CreateLedger.
  Ledger& create_ledger(SaleId sale_id, const HashKey& hash_key);

  void apply_entry(const raft::LogEntry& entry) override;
  [[nodiscard]] std::vector<SharedBytes> create_snapshot() const override;
  [[nodiscard]] std::uint64_t estimate_snapshot_size() const override;
  [[nodiscard]] std::uint64_t estimate_key_size() const override;
  [[nodiscard]] std::unique_ptr<raft::SnapshotLoader> create_loader() override;
  [[nodiscard]] std::uint64_t get_deletion_count() const override { return deletion_count_; }
  // Counts from the start of this process.
  [[nodiscard]] std::uint64_t get_applied_claim_count() const { return applied_claim_count_; }

 private:
  template <class Operation>
  struct Staged {
    Operation operation;
    Ledger* ledger = nullptr;
  };
  template <class Operation>
  using Batch = boost::container::static_vector<Staged<Operation>, kPrefetchCount>;

  [[nodiscard]] Ledger* find_ledger(SaleId sale_id) const;
  // Sets the ledger of each operation, and prefetches it and the observer's state of its sale.
  template <class Operation>
  void find_ledgers(Batch<Operation>& batch, const ShardObserver* observer) const;
  // Each of the next three applies one batch from `decoder`, which starts with an operation of its
  // kind. A NextClaim becomes a LoggedClaim by means of `last_claim`.
  void apply_claims(Decoder& decoder, LoggedClaim& last_claim, ShardObserver* observer);
  void apply_receipts(Decoder& decoder, ShardObserver* observer);
  void apply_operations(Decoder& decoder, const EntryId& entry, ShardObserver* observer);
  static void insert_keys(const Batch<LoggedClaim>& batch, std::span<const HashedKey> keys,
                          ShardObserver* observer);
  void apply_operation(const ShardOperation& operation, Ledger* ledger);

  LedgerMap ledgers_;
  std::uint64_t applied_claim_count_ = 0;
  // The highest that are logged.
  RootTick root_tick_;
  SeenDirectory directory_;
  // The ledgers that this process has deleted. Not replicated.
  std::uint64_t deletion_count_ = 0;

  ShardObserver* observer_ = nullptr;
};

}  // namespace tallytree
