#pragma once

#include "protocol/root/state/root_data.h"
#include "protocol/root/state/root_observer.h"

namespace tallytree {

// The root's replicated state: the only place where seat numbers are created.
class RootState final : public raft::StateMachine {
 public:
  void set_observer(RootObserver* observer) { observer_ = observer; }

  [[nodiscard]] const SaleDirectory& get_directory() const { return data_.catalog.get_directory(); }
  // Has every sale that is not deleted.
  [[nodiscard]] const AllocationMap& get_allocations() const { return data_.allocations; }
  // Returns nullptr unless the sale is not deleted and has had a return or a position.
  [[nodiscard]] const SeatTransfers* find_transfers(SaleId sale_id) const;
  // Returns the latest change that `shard` has reported for each sale that is not deleted.
  [[nodiscard]] std::vector<LedgerChange> list_changes(std::uint8_t shard) const;
  [[nodiscard]] bool has_lost_commits() const { return data_.has_lost_commits; }
  // Returns 0 until the log has a SetShardCountCommand.
  [[nodiscard]] std::uint8_t get_shard_count() const { return data_.shard_count; }
  [[nodiscard]] bool has_open_sale() const { return data_.catalog.has_open_sale(); }
  [[nodiscard]] std::size_t get_failed_sale_count() const {
    return data_.catalog.get_failed_sale_count();
  }
  [[nodiscard]] RootTick get_tick() const { return data_.tick; }
  // No node has a Watermark that is ahead of this one, unless commits are lost or not yet applied.
  [[nodiscard]] Watermark get_watermark() const {
    return {get_directory().get_version(), data_.cut_count, data_.change_count};
  }
  [[nodiscard]] std::optional<WallTime> get_next_scheduled_time() const {
    return data_.catalog.get_next_scheduled_time();
  }

  void apply_entry(const raft::LogEntry& entry) override;
  [[nodiscard]] std::vector<SharedBytes> create_snapshot() const override {
    return data_.create_snapshot();
  }
  [[nodiscard]] std::uint64_t estimate_snapshot_size() const override {
    return data_.estimate_snapshot_size();
  }
  [[nodiscard]] std::unique_ptr<raft::SnapshotLoader> create_loader() override {
    return data_.create_loader();
  }

 private:
  RootData data_;
  RootObserver* observer_ = nullptr;
};

}  // namespace tallytree
