#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "protocol/gateway/operations.h"
#include "protocol/tree/grant_table.h"

namespace tallytree {

// Records every call and completes nothing.
struct RecordingPort : ClientPort {
  struct Claim {
    RequestToken token;
    std::string sale;
    std::string key;
    Quantity quantity;
    Quantity min_quantity = 1;
    std::optional<bool> waitlist;
    TimePoint start_time;
  };
  struct SubmittedOperation {
    RequestToken token;
    Operation operation;
  };
  // Each is a delivery_id with is_written.
  using Reports = std::vector<std::pair<std::uint64_t, bool>>;

  // Records an element that is not a claim as its equivalent operation.
  void submit_batch(RequestToken token, const KeyBatch& batch, TimePoint start_time) override {
    batch_sizes.push_back(batch.elements.size());
    timeouts.push_back(batch.timeout);
    for (const BatchElement& element : batch.elements) {
      const std::string sale(element.sale);
      const std::string key(element.key);
      customer_element_count += element.has_customer_token ? 1 : 0;
      if (batch.action == KeyAction::kClaim) {
        claims.push_back({token++, sale, key, element.quantity, element.min_quantity,
                          element.waitlist, start_time});
      } else if (batch.action == KeyAction::kLookUp) {
        operations.push_back({token++, LookUpKey{sale, key}});
      } else {
        operations.push_back(
            {token++, ChangeHold{sale, key, get_hold_action(batch.action), element.expires_at}});
      }
    }
  }
  [[nodiscard]] bool try_refuse_claim(const KeyBatch& /*batch*/,
                                      std::uint32_t claim_count) override {
    refused_counts.push_back(claim_count);
    return is_overloaded;
  }
  void report_departure(Duration wait, std::size_t count) override {
    departures.emplace_back(wait, count);
  }
  [[nodiscard]] bool has_stalled_shard(Duration /*duration*/) const override { return is_stalled; }
  void submit_operation(RequestToken token, Operation operation, TimePoint /*now*/) override {
    operations.push_back({token, std::move(operation)});
  }
  void report_delivery(const Delivery& delivery, bool is_written) override {
    reports.emplace_back(delivery.delivery_id, is_written);
  }
  [[nodiscard]] const SaleRecord* find_sale(std::string_view name) const override {
    const auto entry = sales.find(name);
    return entry == sales.end() ? nullptr : &entry->second;
  }
  [[nodiscard]] const TourRecord* find_tour(std::string_view name) const override {
    const auto entry = tours.find(name);
    return entry == tours.end() ? nullptr : &entry->second;
  }
  [[nodiscard]] bool is_directory_synchronized() const override { return is_synchronized; }
  void visit_sales(const std::function<void(const SaleRecord&)>& visit) const override {
    ++visit_count;
    for (const auto& [name, record] : sales) {
      visit(record);
    }
  }
  [[nodiscard]] const GrantTable* find_grants() const override {
    return grants.is_synchronized() ? &grants : nullptr;
  }

  std::vector<std::size_t> batch_sizes;
  // Of each batch.
  std::vector<ClientTimeout> timeouts;
  std::vector<std::pair<Duration, std::size_t>> departures;
  std::vector<Claim> claims;
  std::vector<SubmittedOperation> operations;
  Reports reports;
  std::map<std::string, SaleRecord, std::less<>> sales;
  std::map<std::string, TourRecord, std::less<>> tours;
  bool is_synchronized = true;
  int customer_element_count = 0;
  mutable int visit_count = 0;
  GrantTable grants;
  bool is_overloaded = false;
  bool is_stalled = false;
  // The claim_count of each call of try_refuse_claim.
  std::vector<std::size_t> refused_counts;
};

}  // namespace tallytree
