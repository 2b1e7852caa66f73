#include "protocol/tree/grant_table.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/invariant.h"

namespace tallytree {
namespace {

bool is_live(const SaleDirectory& directory, SaleId sale_id) {
  const SaleRecord* record = directory.find_by_id(sale_id);
  return record != nullptr && record->state != SaleState::kDeleted;
}

}  // namespace

void GrantTable::toggle_subscription() {
  GrantTable table;
  table.is_subscribed_ = !is_subscribed_;
  table.subscription_count_ = std::max(subscription_count_ + 1, 1U);
  // No copy can have the version before the next one, so each gets a complete update.
  table.version_ = version_ + 1;
  std::swap(*this, table);
}

GrantCount GrantTable::get_count(SaleId sale_id) const {
  const auto entry = counts_.find(sale_id);
  return entry == counts_.end() ? GrantCount{sale_id} : entry->second;
}

void GrantTable::merge_update(const GrantUpdate& update, const SaleDirectory& directory,
                              TimePoint now) {
  // Such an update belongs to an earlier subscription.
  if (!is_subscribed_ || (!is_synchronized_ && !update.is_complete)) {
    return;
  }
  const std::size_t count_size = get_encoded_size(GrantCount());
  if (update.counts.size() % count_size != 0) {
    throw DecodeError("grant update ends within a GrantCount");
  }
  Bytes changes;
  for (Decoder decoder(update.counts); !decoder.is_empty();) {
    const auto count = decoder.read<GrantCount>();
    const GrantCount known = get_count(count.sale_id);
    if (std::pair(count.granted, count.root_index) > std::pair(known.granted, known.root_index) &&
        is_live(directory, count.sale_id)) {
      counts_[count.sale_id] = count;
      append_encoded(changes, count);
    }
  }
  if (counts_.size() > 2 * directory.get_live_count()) {
    erase_if(counts_, [&](const auto& entry) { return !is_live(directory, entry.first); });
  }
  if (!std::exchange(is_synchronized_, true) || !changes.empty()) {
    ++version_;
    change_time_ = now;
    last_changes_ = std::move(changes);
    encoded_counts_.clear();
  }
}

GrantUpdate GrantTable::create_update(std::uint64_t version) const {
  TALLYTREE_ASSERT(is_synchronized_ && version < version_);
  if (version + 1 == version_) {
    return {.counts = last_changes_};
  }
  if (encoded_counts_.empty()) {
    for (const auto& [sale_id, count] : counts_) {
      append_encoded(encoded_counts_, count);
    }
  }
  return {.is_complete = true, .counts = encoded_counts_};
}

SeatCount get_min_granted_count(const SaleRecord& record) {
  if (record.has_alarm_fired || record.has_granted_last_seat) {
    return record.settings.capacity;
  }
  return std::accumulate(
      record.final_lengths.begin(), record.final_lengths.end(), SeatCount{0},
      [](SeatCount sum, LedgerIndex length) { return sum + length.get_value(); });
}

std::optional<GrantUpdate> GrantCursor::take_update(const GrantTable* table) {
  if (!needs_update(table)) {
    return std::nullopt;
  }
  return table->create_update(std::exchange(version_, table->get_version()));
}

}  // namespace tallytree
