// The part of FinalAudit that compares the change feed with the ledgers.
#include "simulation/final_audit.h"

namespace tallytree::simulation {

void FinalAudit::check_feed(FeedConsumer& consumer) {
  consumer.catch_up();
  if (!consumer.is_complete()) {
    return;
  }
  for (const auto& [name, sale] : cluster_.get_checker().get_sales()) {
    if (!consumer.matches_sale(name)) {
      continue;
    }
    if (sale.deleted.is_known()) {
      require(consumer.get_sale(name).is_deleted, "the feed lacks the deletion of {}", name);
      continue;
    }
    // The rows are comparable only if no hold expires while they are listed.
    const std::uint64_t change_count = consumer.get_change_count();
    const std::vector<Row> seat_rows = list_rows({sale.name, 0, kMaxPageRowCount});
    const std::vector<Row> position_rows =
        sale.settings.waitlist_capacity > 0 && !consumer.get_sale(name).keys.empty() &&
                has_holds(read_sale(sale).settings)
            ? list_rows({.sale = sale.name, .limit = kMaxPageRowCount, .is_waitlist = true})
            : std::vector<Row>();
    consumer.catch_up();
    if (consumer.is_complete() && consumer.get_change_count() == change_count) {
      compare_feed_rows(name, consumer.get_sale(name), seat_rows, position_rows);
      context_.statistics.record_event("changes.equal_ledger");
    }
  }
}

void FinalAudit::compare_feed_rows(const std::string& name, const FeedSale& sale,
                                   const std::vector<Row>& seat_rows,
                                   const std::vector<Row>& position_rows) {
  std::set<std::string_view> listed_keys;
  const auto find_key = [&](const Row& row) -> const FeedKey& {
    const auto entry = sale.keys.find(row.key);
    require(entry != sale.keys.end(), "the feed lacks {}/{}", name, row.key);
    listed_keys.insert(row.key);
    return entry->second;
  };
  const auto check_status = [&](const Row& row, const FeedKey& key) {
    require(row.is_voided == key.has_type(ChangeType::kVoided) &&
                (!row.hold || row.hold->status == key.get_status()),
            "{}/{} is {} in the feed, and not in the ledger", name, row.key,
            format_hold_status(key.get_status()));
  };
  for (const Row& row : seat_rows) {
    const FeedKey& key = find_key(row);
    check_status(row, key);
    require(std::ranges::count(key.seats, row.seat) == 1 && key.granted_at == row.granted_at &&
                (!row.hold || row.hold->expires_at == key.expires_at),
            "seat {} of {}/{} is missing in the feed, or has other times", row.seat, name, row.key);
  }
  for (const Row& row : position_rows) {
    if (const FeedKey& key = find_key(row); key.position == row.hold.value().position) {
      check_status(row, key);
    }
  }
  std::size_t seat_count = 0;
  for (const auto& [text, key] : sale.keys) {
    require(listed_keys.contains(text), "the ledger lacks {}/{} of the feed", name, text);
    seat_count += key.seats.size();
  }
  require(seat_count == seat_rows.size(), "{} has {} seats in the feed, and {} in the ledger", name,
          seat_count, seat_rows.size());
}

}  // namespace tallytree::simulation
