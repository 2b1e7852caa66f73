#pragma once

#include <variant>

#include "protocol/raft/state_machine.h"

#include "protocol/storage/shard_snapshot.h"
#include "protocol/tree/sale_directory.h"

namespace tallytree::experiments {

// `count` claims without keys, each for `quantity` seats. Applying it twice takes seats twice.
struct CountedClaims {
  SaleId sale_id = 0;
  Quantity quantity = 0;
  std::uint32_t count = 0;
};

// A log entry is the leader's WallTime followed by OwnerOperations.
struct CreateCommand {
  std::string name;
  SaleSettings settings;
  HashKey hash_key{};
};

using OwnerOperation = std::variant<ClaimRequest, CountedClaims, WrittenReceipt, CreateCommand>;

// Receives the answers to the entries of the leader's own term, in order: `count` for a
// CountedClaims, and one for any other operation.
class OwnerObserver {
 public:
  virtual ~OwnerObserver() = default;

  [[nodiscard]] virtual bool is_own_term(raft::Term term) const = 0;
  virtual void handle_applied_answer(const Answer& answer) = 0;
};

// The replicated state of a group that assigns seats in the commit that stores their claims. A
// ledger index is its seat minus 1.
class OwnerState final : public raft::StateMachine {
 public:
  OwnerState() { directory_.advance_version(0); }

  void set_observer(OwnerObserver& observer) { observer_ = &observer; }

  [[nodiscard]] const SaleDirectory& get_directory() const { return directory_; }
  // Precondition of the next three: the directory has the sale.
  [[nodiscard]] const Ledger& get_ledger(SaleId sale_id) const {
    return *data_.ledgers.at(sale_id);
  }
  [[nodiscard]] SaleReading read_sale(SaleId sale_id) const;
  // Returns the key's grant, or kSoldOut if it has none.
  [[nodiscard]] Answer find_answer(const ClaimRequest& claim) const;

  void apply_entry(const raft::LogEntry& entry) override;
  [[nodiscard]] std::vector<SharedBytes> create_snapshot() const override;
  [[nodiscard]] std::uint64_t estimate_snapshot_size() const override;
  [[nodiscard]] std::unique_ptr<raft::SnapshotLoader> create_loader() override;

 private:
  class Loader;

  void apply_operation(const ClaimRequest& claim);
  void apply_operation(const CountedClaims& claims);
  void apply_operation(const WrittenReceipt& receipt);
  void apply_operation(const CreateCommand& command);
  // Takes up to `quantity` seats of an open sale, and marks it sold out with the last one.
  [[nodiscard]] Grant allocate_seats(const SaleRecord& record, Quantity quantity);
  void store_record(SaleRecord record);
  void report_answer(const Answer& answer);

  SaleDirectory directory_;
  ShardData data_;
  boost::unordered_flat_map<SaleId, SeatCount> granted_counts_;
  OwnerObserver* observer_ = nullptr;
  // Describe the entry that is being applied.
  WallTime entry_time_ = 0;
  bool is_own_entry_ = false;
};

}  // namespace tallytree::experiments
