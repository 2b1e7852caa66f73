// Merges the shards' journals into one page of the change feed.
//
// The root first confirms its tick, and only then are the shards asked. The root has logged the
// return of a seat before the tick of that seat's offer, so a shard's answer either has each return
// that precedes an offer up to that tick, or names a next_stamp below that of the offer. No shard
// has to log anything for a consumer, and only offers wait for other shards' changes.
#pragma once

#include "protocol/gateway/task_runner.h"

namespace tallytree {

// For each shard that a sale uses, the age of those sales. Follows the directory.
class OldestSales {
 public:
  struct Entry {
    SaleId id{UINT64_MAX};
    // The lowest version at which one of them was created or last moved, and so had no change yet.
    std::uint64_t version = UINT64_MAX;
  };

  // Must be called when a sale's record changes.
  void invalidate_entries() { entries_.clear(); }
  // Has at least shard 0, whose journal has the deletions.
  [[nodiscard]] const std::vector<Entry>& get_entries(const SaleDirectory& directory);

 private:
  std::vector<Entry> entries_;
};

// Finishes `task` with a ChangePage, without waiting for changes. `oldest_sales` outlives the task.
void collect_change_page(TaskRunner& runner, const TaskPointer& task, OldestSales& oldest_sales,
                         const ReadChanges& operation);

}  // namespace tallytree
