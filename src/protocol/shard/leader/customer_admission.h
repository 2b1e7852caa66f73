// A shard leader's side of the limit per customer. Applying a claim decides it, so these checks
// only keep the claims that it would refuse out of the log.
#pragma once

#include <algorithm>

#include <boost/unordered/unordered_flat_set.hpp>
#include "base/time.h"

#include "protocol/shard/leader/entry_builder.h"
#include "protocol/shard/state/shard_state.h"
#include "protocol/tree/sale_directory.h"

namespace tallytree {

[[nodiscard]] inline std::uint64_t hash_customer_tag(const TourRecord& tour, ByteView key) {
  return hash_claim_key(tour.hash_key, find_customer_tag(key));
}

// Returns the allowance of a new key as of the applied operations, under the latest limits.
[[nodiscard]] inline Allowance check_customer(const TourRecord& tour, const Ledger& ledger,
                                              std::uint64_t tag_hash, Quantity quantity) {
  if (!ledger.is_in_tour) {
    return Allowance::kAvailable;
  }
  const CustomerTable& table = ledger.customers->get_table();
  const SetTourLimits& logged = table.get_limits();
  return table.check_allowance(
      table.find_customer(tag_hash), quantity,
      logged.version > tour.version ? logged.limits : get_customer_limits(tour));
}

// Decides whether the claims of a batch get check_customer before they are logged. Its cache misses
// cost more than logging and then refusing one claim in kChecksPerRefusal. Beyond one claim per
// kCheckInterval, it therefore runs only while refusals are more frequent than that.
class AllowanceCheckBudget {
 public:
  // Returns whether the next `claim_count` claims are checked.
  [[nodiscard]] bool take_checks(int claim_count, TimePoint now) {
    if (start_time_ > now) {
      return false;
    }
    start_time_ =
        std::max(start_time_, now - kMaxBurstCount * kCheckInterval) + claim_count * kCheckInterval;
    return true;
  }
  // The next take_checks returns true, unless `refusal_count` is 0.
  void record_refusals(int refusal_count, TimePoint now) {
    if (refusal_count > 0) {
      start_time_ = std::min(start_time_, now) - refusal_count * kChecksPerRefusal * kCheckInterval;
    }
  }

 private:
  static constexpr Duration kCheckInterval = 100us;
  static constexpr int kChecksPerRefusal = 32;
  static constexpr int kMaxBurstCount = 4096;

  // Each kCheckInterval from this time on allows one check.
  TimePoint start_time_;
};

// Keeps the tours in a shard's log in step with the directory.
class TourLogger {
 public:
  // The references must outlive this object.
  TourLogger(const SaleDirectory& directory, const ShardState& state, EntryBuilder& entries);

  // Must precede the first claim of the sale in each term.
  void log_sale(SaleId sale_id, const TourRecord& tour);
  void handle_tour_change(const TourRecord& tour);
  // Deletes the tours that the root deleted before this term.
  void log_deletions();
  // Returns true if `record` belongs to an active tour, and the root has deleted more of its sales
  // than this log knows of. The log may then lack the counts that those sales have left.
  [[nodiscard]] bool has_lost_counts(const SaleRecord& record) const;
  // Must be called for each PrepareDeletion.
  void record_preparation(SaleId sale_id) { prepared_sales_.insert(sale_id); }
  // Returns true if the state can still count the holds of a sale of the tour that the root has
  // deleted. `is_directory_confirmed` means that the directory has every deletion that matters.
  [[nodiscard]] bool may_count_deleted_sale(TourId tour_id, bool is_directory_confirmed);

 private:
  void log_limits(const TourRecord& tour);

  const SaleDirectory& directory_;
  const ShardState& state_;
  EntryBuilder& entries_;
  // The last that this leader has proposed for each tour.
  boost::unordered_flat_map<TourId, CustomerLimits> proposed_limits_;
  // Has each sale whose ledger exists and whose deletion is prepared.
  boost::unordered_flat_set<SaleId> prepared_sales_;
};

}  // namespace tallytree
