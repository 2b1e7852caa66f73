#pragma once

#include <memory>
#include <vector>

#include "protocol/shard/leader/sale_server.h"
#include "protocol/shard/state/shard_state.h"

namespace tallytree {

// A shard leader's SaleServers, each created on its first use. Not thread-safe.
class SaleTable {
 public:
  // With the SaleServer's own pointers, a prefetch would have to wait for that object first.
  struct Entry {
    std::unique_ptr<SaleServer> server;
    const Ledger* ledger = nullptr;
    const SaleRecord* record = nullptr;

    void prefetch_for_claim() const {
      server->prefetch_for_claim();
      prefetch_address(ledger);
      prefetch_members(record->settings, record->added_count);
    }
    void prefetch_for_block() const {
      server->prefetch_for_block();
      prefetch_address(ledger);
      prefetch_members(record->settings, record->state);
      prefetch_address(&record->former_holds);
    }
  };

  // The references must outlive this object.
  SaleTable(LeaderContext& context, const SaleDirectory& directory, const ShardState& state)
      : context_(context), directory_(directory), state_(state) {}

  // Returns nullptr if the directory has no such sale in this shard, or it is deleted.
  [[nodiscard]] SaleServer* find_sale(SaleId sale_id) {
    SaleServer* sale = find_used_sale(sale_id);
    return sale != nullptr ? sale : create_server(sale_id);
  }
  // Like find_sale, but creates no SaleServer.
  [[nodiscard]] SaleServer* find_used_sale(SaleId sale_id) const {
    const Entry* entry = find_entry(sale_id);
    return entry == nullptr ? nullptr : entry->server.get();
  }
  // Like find_used_sale. The entry is valid until a sale is added or removed.
  [[nodiscard, gnu::always_inline]] const Entry* find_entry(SaleId sale_id) const {
    const auto entry = entries_.find(sale_id);
    return entry == entries_.end() ? nullptr : &entry->second;
  }
  [[nodiscard]] bool is_deleted(SaleId sale_id) const {
    const SaleRecord* record = directory_.find_by_id(sale_id);
    return record != nullptr && record->state == SaleState::kDeleted;
  }
  // Must be called when the sale is deleted or leaves this shard.
  void remove_sale(SaleId sale_id);
  // A pointer to a SaleServer is valid while this value stays the same.
  [[nodiscard]] std::uint64_t get_removal_count() const { return removal_count_; }
  void handle_created_ledger(SaleId sale_id, const Ledger& ledger);

  [[nodiscard]] TourLogger& get_tours() { return tours_; }

  // Marks the tour's unfinished sales as suspect.
  void suspect_tour(TourId tour_id);

  // These two take time in proportion to the busy sales.
  void expire_claims();
  [[nodiscard]] std::uint64_t compute_pending_memory_size();

  // The next Report of `sale` differs from its last.
  void schedule_report(SaleServer& sale) {
    if (!sale.is_report_scheduled()) {
      sale.set_report_scheduled(true);
      unreported_sales_.push_back(sale.get_id());
    }
  }
  // Calls send_report(sale) for each scheduled report. Returns false if there was none.
  template <class Callback>
  bool drain_scheduled_reports(Callback&& send_report) {
    const auto prefetch_server = [this](SaleId sale_id) -> SaleServer* {
      const Entry* entry = find_entry(sale_id);
      if (entry == nullptr) {
        return nullptr;
      }
      entry->server->prefetch_for_claim();
      prefetch_address(entry->ledger);
      return entry->server.get();
    };
    visit_in_passes(unreported_sales_, prefetch_server, [&](SaleServer* sale) {
      sale->set_report_scheduled(false);
      send_report(*sale);
    });
    const bool has_reports = !unreported_sales_.empty();
    unreported_sales_.clear();
    return has_reports;
  }

 private:
  template <class Visitor>
  void visit_busy_sales(Visitor&& visit) const;
  [[nodiscard]] SaleServer* create_server(SaleId sale_id);

  LeaderContext& context_;
  const SaleDirectory& directory_;
  const ShardState& state_;
  TourLogger tours_{directory_, state_, context_.entries};
  boost::unordered_flat_map<SaleId, Entry> entries_;
  std::vector<SaleId> unreported_sales_;
  std::uint64_t removal_count_ = 0;
};

}  // namespace tallytree
