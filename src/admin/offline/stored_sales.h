#pragma once

#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "admin/offline/stored_group.h"
#include "protocol/root/state/root_state.h"
#include "protocol/shard/state/shard_state.h"

namespace tallytree {

// The sales of a cluster as its stopped replicas' directories have them. The const methods are
// thread-safe.
class StoredSales {
 public:
  struct Sale {
    const SaleRecord* record = nullptr;
    // By shard; nullptr if a shard has none.
    std::vector<const Ledger*> ledgers;
    // Guards those, because reading a ledger updates its caches.
    mutable std::mutex mutex;
    // Has the settings and the counts that bound the rows. nullopt if the sale has stopped with
    // data_loss, or the directories provably lack one of its seats or changes.
    std::optional<SaleReading> reading;
  };

  // Loads the root, and the shards of the sales that `is_selected` accepts. Throws
  // std::runtime_error.
  StoredSales(const ClusterConfig& cluster, const ReplicaDirectories& directories,
              const std::function<bool(const SaleRecord&)>& is_selected);

  [[nodiscard]] const SaleDirectory& get_directory() const { return root_.get_directory(); }
  // By name. Has the selected sales that are not deleted.
  [[nodiscard]] const auto& get_sales() const { return sales_; }
  // Returns one sentence for each part of those sales that may be missing or uncommitted.
  [[nodiscard]] const std::vector<std::string>& get_warnings() const { return warnings_; }

 private:
  void load_shard(const ReplicaDirectories& directories, std::uint8_t shard,
                  std::size_t replica_count, bool is_root_committed);
  // Logs in `state` the blocks that the root has assigned to its keys, as a shard's leader would.
  void add_retained_blocks(const SaleRecord& record, std::uint8_t shard, ShardState& state,
                           raft::LogPosition last_entry) const;
  // Compares the ledgers with what the root has recorded of them.
  [[nodiscard]] std::optional<SaleReading> create_reading(const Sale& sale);

  RootState root_;
  std::deque<ShardState> shards_;
  std::map<std::string, Sale, std::less<>> sales_;
  // By sale name: the seats and position numbers whose rows may be uncommitted.
  std::map<std::string, std::vector<SeatNumber>> uncommitted_numbers_;
  std::vector<std::string> warnings_;
};

}  // namespace tallytree
