#pragma once

#include <array>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "protocol/raft/state_machine.h"
#include "protocol/shard/state/customer_batch.h"
#include "protocol/storage/shard_snapshot.h"
#include "protocol/wire/key_hasher.h"

namespace tallytree {

// An operation and the ledger of its sale, which is nullptr if there is none.
template <class Operation>
struct AppliedOperation {
  Operation operation;
  const Ledger* ledger = nullptr;
};

// The effect of a LoggedClaim.
struct AppliedClaim {
  SaleId sale_id = 0;
  Quantity quantity = 0;
  // Whether the claim has added its key to the ledger.
  bool is_new = false;
  // Whether a limit of its customer has kept its key out of the ledger.
  bool exceeds_limit = false;
  AttemptId attempt = kUnknownAttempt;
  SetClaimOptions request;
  // Its key is empty if that is voided, or the ledger is deleted. With exceeds_limit it has only
  // the key, which is valid while the claim is applied.
  KeyRecord record;
  // nullptr if it is deleted.
  const Ledger* ledger = nullptr;
};

// Told about the operations of the leader's own term, after they are applied and in the order in
// which they were proposed. Its methods must not call the Replica.
class ShardObserver {
 public:
  virtual ~ShardObserver() = default;

  [[nodiscard]] virtual raft::Term get_term() const = 0;
  // Sets each key_hash of the claims that are applied next, and in a tour the hash of the tag. The
  // leader has already computed both.
  virtual void take_key_hashes(std::span<HashedKey> keys, std::span<std::uint64_t> tag_hashes) = 0;
  // Called when an entry first extends the sale's ChangeHistory, ahead of that operation's own
  // call.
  virtual void handle_ledger_change(SaleId sale_id) = 0;

  // Each of these gets up to kPrefetchCount consecutive operations.
  virtual void handle_applied(std::span<const AppliedClaim> claims) = 0;
  virtual void handle_applied(std::span<const AppliedOperation<AddBlock>> blocks) = 0;
  virtual void handle_applied(std::span<const AppliedOperation<AcknowledgeSeats>> receipts) = 0;
  virtual void handle_applied(std::span<const AppliedOperation<ConfirmRecord>> confirmations) = 0;
  // For each other operation.
  virtual void handle_applied(const AppliedOperation<ShardOperation>& applied) = 0;
};

// A shard's replicated state, which only apply_entry and a loader change. Deduplication by key
// happens here.
class ShardState final : public raft::StateMachine {
 public:
  // Replacing an observer resets each Ledger::server.
  void set_observer(ShardObserver* observer);

  [[nodiscard]] const LedgerMap& get_ledgers() const { return data_.ledgers; }
  [[nodiscard]] const Ledger* find_ledger(SaleId sale_id) const {
    return find_mutable_ledger(sale_id);
  }
  [[nodiscard]] const CustomerTableMap& get_tours() const { return data_.tours; }
  [[nodiscard]] const ChangeJournal& get_journal() const { return *data_.journal; }
  [[nodiscard]] RootTick get_root_tick() const { return {data_.tick.count}; }
  [[nodiscard]] std::uint64_t get_directory_version() const { return data_.directory.version; }
  // Returns the totals of all ledgers. Takes time in proportion to those that have changed since
  // the last call.
  const LedgerMemory& measure_memory();

  // Returns the ledgers that a deletion or a snapshot has removed since the last call. Destroying
  // one takes time in proportion to its keys.
  [[nodiscard]] std::vector<std::unique_ptr<Ledger>> take_discarded_ledgers() {
    return std::exchange(discarded_ledgers_, {});
  }

  // Counts from the start of this process.
  [[nodiscard]] std::uint64_t get_applied_claim_count() const { return applied_claim_count_; }

  void apply_entry(const raft::LogEntry& entry) override;
  [[nodiscard]] std::vector<SharedBytes> create_snapshot() const override {
    return create_shard_snapshot(data_);
  }
  // These two are as of the last measure_memory.
  [[nodiscard]] std::uint64_t estimate_snapshot_size() const override {
    return memory_.stored_size;
  }
  [[nodiscard]] std::uint64_t estimate_key_size() const override { return memory_.key_size; }
  [[nodiscard]] std::unique_ptr<raft::SnapshotLoader> create_loader() override;
  [[nodiscard]] std::uint64_t get_deletion_count() const override { return deletion_count_; }

 private:
  struct ClaimBatch {
    std::array<AppliedClaim, kPrefetchCount> claims;
    std::array<HashedKey, kPrefetchCount> keys;
    std::array<Ledger*, kPrefetchCount> ledgers{};
    CustomerBatch customers;
  };

  [[nodiscard, gnu::always_inline]] Ledger* find_mutable_ledger(SaleId sale_id) const {
    const auto entry = data_.ledgers.find(sale_id);
    return entry == data_.ledgers.end() ? nullptr : entry->second.get();
  }

  void apply_operations(ByteView operations);
  // Each of the next three applies one batch from `decoder`, which starts with an operation of its
  // kind. A NextClaim becomes a LoggedClaim by means of `last_claim`, and a NextReceipt an
  // AcknowledgeSeats by means of `receipt_sale_id`.
  void apply_claims(Decoder& decoder, LoggedClaim& last_claim, SetClaimOptions& last_options);
  template <class Operation>
  void apply_batch(Decoder& decoder, SaleId& receipt_sale_id);
  void apply_single_operation(Decoder& decoder);
  // Must follow each operation on `ledger`.
  void record_operation(SaleId sale_id, Ledger& ledger);

  ShardData data_;
  ShardObserver* observer_ = nullptr;
  // These two describe the entry that is being applied.
  EntryId entry_id_;
  ShardObserver* entry_observer_ = nullptr;

  // Temporary storage for apply_claims.
  ClaimBatch claim_batch_;

  // The sum of each Ledger::measured_memory, and the sales for which that is outdated.
  LedgerMemory memory_;
  std::vector<SaleId> unmeasured_sales_;
  // The part of memory_.stored_size that the journal takes.
  std::uint64_t measured_journal_size_ = 0;
  std::uint64_t applied_claim_count_ = 0;
  std::vector<std::unique_ptr<Ledger>> discarded_ledgers_;
  // The ledgers that this process has deleted.
  std::uint64_t deletion_count_ = 0;
};

}  // namespace tallytree
