// The granted, returned and awaited seats of each sale, as state that flows from the root to the
// gateways with a live feed. journal/live-feed.md has the design.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <optional>

#include "protocol/tree/sale_directory.h"
#include "protocol/wire/timing.h"

namespace tallytree {

// One node's copy of the counts. It is empty unless the node is subscribed. A count is committed
// and names its index in the root's log, so updates from several parents merge in any order.
class GrantTable {
 public:
  // Unsubscribing discards the counts.
  void set_subscribed(bool is_subscribed) {
    if (is_subscribed != is_subscribed_) {
      toggle_subscription();
    }
  }
  // Returns the value for UpHeader::grant_subscription.
  [[nodiscard]] std::uint32_t get_subscription() const {
    return is_subscribed_ ? subscription_count_ : 0;
  }
  // Returns true once the current subscription has received a complete update.
  [[nodiscard]] bool is_synchronized() const { return is_synchronized_; }
  // Changes whenever the counts do.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  [[nodiscard]] TimePoint get_change_time() const { return change_time_; }
  // Returns zeros for a sale without a count.
  [[nodiscard]] GrantCount get_count(SaleId sale_id) const;
  [[nodiscard]] SeatCount get_granted(SaleId sale_id) const { return get_count(sale_id).granted; }
  [[nodiscard]] std::size_t get_sale_count() const { return counts_.size(); }

  // Ignores the sales that are deleted or not in `directory`. Throws DecodeError.
  void merge_update(const GrantUpdate& update, const SaleDirectory& directory, TimePoint now);
  // Returns the update for a copy that has `version`, or 0 for none. It is valid until this table
  // changes. Precondition: is_synchronized().
  [[nodiscard]] GrantUpdate create_update(std::uint64_t version) const;

 private:
  void toggle_subscription();

  boost::unordered_flat_map<SaleId, GrantCount> counts_;
  bool is_subscribed_ = false;
  bool is_synchronized_ = false;
  std::uint32_t subscription_count_ = 0;
  std::uint64_t version_ = 0;
  TimePoint change_time_;
  // The GrantCounts that differ between version_ - 1 and version_.
  Bytes last_changes_;
  // Caches the encoding of counts_; empty after each change.
  mutable Bytes encoded_counts_;
};

// Returns the granted seats that the record itself proves, which can be ahead of a GrantTable.
[[nodiscard]] SeatCount get_min_granted_count(const SaleRecord& record);

// What a parent has sent of its GrantTable on one link. `table` is nullptr if it offers none.
class GrantCursor {
 public:
  // Takes each UpHeader::grant_subscription.
  void record_subscription(std::uint32_t subscription) {
    version_ = subscription == subscription_ ? version_ : 0;
    subscription_ = subscription;
  }
  [[nodiscard]] bool is_subscribed() const { return subscription_ != 0; }
  // Returns when an update needs a frame of its own, or kNever.
  [[nodiscard]] TimePoint get_send_time(const GrantTable* table) const {
    if (!needs_update(table)) {
      return kNever;
    }
    return table->get_change_time() + (version_ == 0 ? 0s : kMaxGrantUpdateDelay);
  }
  [[nodiscard]] std::optional<GrantUpdate> take_update(const GrantTable* table);

 private:
  [[nodiscard]] bool needs_update(const GrantTable* table) const {
    return is_subscribed() && table != nullptr && table->is_synchronized() &&
           table->get_version() != version_;
  }

  std::uint32_t subscription_ = 0;
  std::uint64_t version_ = 0;
};

}  // namespace tallytree
