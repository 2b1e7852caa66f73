#pragma once

#include <gmock/gmock.h>

#include "test_cluster.h"

namespace tallytree {

// A cluster with the tour "tour", which allows 4 seats and 10 claims per customer.
class TourFixture : public testing::Test {
 protected:
  static constexpr SaleSettings kPlainSettings{.capacity = 100, .max_quantity = 4};

  TourFixture() { expect_status(CreateTour{"tour", {4, 10}}, Status::kCreated); }

  [[nodiscard]] static SaleSettings create_hold_settings(SeatCount capacity,
                                                         std::uint32_t hold_seconds = 600) {
    return {.capacity = capacity,
            .max_quantity = 4,
            .hold_seconds = hold_seconds,
            .waitlist_capacity = 1000};
  }
  void create_sale(const std::string& sale, const SaleSettings& settings,
                   const std::string& tour = "tour") {
    expect_status(CreateSale{.sale = sale, .settings = settings, .tour = tour}, Status::kCreated);
  }
  void expect_status(const Operation& operation, Status expected = Status::kOk) {
    EXPECT_EQ(cluster.run_operation(operation).status, expected);
  }
  [[nodiscard]] std::vector<Status> run_claims(const std::vector<BatchElement>& elements) {
    std::vector<Status> statuses;
    for (const ClaimResult& result : cluster.run_claims(elements)) {
      statuses.push_back(result.status);
    }
    cluster.report_deliveries();
    return statuses;
  }
  [[nodiscard]] Status run_claim(const BatchElement& element) {
    return run_claims({element}).at(0);
  }
  void start_claim(const BatchElement& element) { cluster.start_claims({&element, 1}); }
  [[nodiscard]] ClaimState look_up_claim(const std::string& sale, const std::string& key) {
    return std::get<ClaimState>(cluster.run_operation(LookUpKey{sale, key}).value);
  }
  [[nodiscard]] SaleReading read_sale(const std::string& sale) {
    return std::get<SaleReading>(cluster.run_operation(ReadSale{sale}).value);
  }
  void release_claim(const std::string& sale, const std::string& key) {
    expect_status(ChangeHold{sale, key, HoldAction::kRelease});
  }

  TestCluster cluster;
};

}  // namespace tallytree
