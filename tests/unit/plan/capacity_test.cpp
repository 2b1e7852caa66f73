#include "admin/plan/capacity.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "admin/plan/planner.h"

namespace tallytree {
namespace {

PlanOptions create_options(int host_count, double peak_rate) {
  PlanOptions options{.peak_rate = peak_rate, .hosts = {}};
  for (int index = 0; index < host_count; ++index) {
    options.hosts.push_back(fmt::format("host{}", index));
  }
  options.gateway_count = derive_gateway_count(options);
  return options;
}

TEST(CapacityTest, DerivedShapesSaturateNoThread) {
  for (const int host_count : {1, 3, 4, 12, 60}) {
    for (const double rate : {1.0, 7e5, 3e6, 2e7}) {
      const PlanOptions options = create_options(host_count, rate);
      EXPECT_EQ(options.gateway_count % host_count, 0);
      EXPECT_GE(estimate_thread_rate(create_plan(options)), rate) << host_count << " hosts";
    }
  }
}

TEST(CapacityTest, RateAndCoreEstimatesAreInverse) {
  const ClusterConfig cluster = create_plan(create_options(3, 3e6));
  EXPECT_NEAR(estimate_host_rate(cluster, estimate_core_count(cluster, 2e6)), 2e6, 1);
  EXPECT_EQ(estimate_host_rate(cluster, estimate_core_count(cluster, 0) / 2), 0);
}

TEST(CapacityTest, LeavesRoomForTheLossOfOneHost) {
  PlanOptions options{.gateway_count = 2, .shard_count = 20, .hosts = {"a", "b", "c"}};
  options.pinned_hosts[Role::kGateway] = {"d"};
  const double shared_host_rate = estimate_thread_rate(create_plan(options));
  // One gateway must then serve every attempt.
  options.pinned_hosts[Role::kGateway] = {"d", "e"};
  EXPECT_DOUBLE_EQ(estimate_thread_rate(create_plan(options)), shared_host_rate / 2);
}

TEST(CapacityTest, LimitsALeaderToThePlannedLoad) {
  const PlanOptions options{.gateway_count = 30, .shard_count = 2, .hosts = {"a", "b", "c"}};
  EXPECT_DOUBLE_EQ(estimate_thread_rate(create_plan(options)), 2 * estimate_shard_rate());
}

TEST(CapacityTest, CountsVoidsHoldsAndPositionsAsDocumented) {
  const ClusterConfig cluster = create_plan(create_options(3, 1e6));
  const auto compute_key_size = [&cluster](const SaleSettings& settings) {
    constexpr double kMemorySize = 1e15;
    return 0.4 * kMemorySize / estimate_key_count(cluster, kMemorySize, settings);
  };
  EXPECT_NEAR(compute_key_size({}), 78, 0.1);
  EXPECT_NEAR(compute_key_size({.hold_seconds = 1}), 120, 0.1);
  EXPECT_NEAR(compute_key_size({.waitlist_capacity = 1}), 168, 0.1);
}

TEST(CapacityTest, EachOfThreeHostsStoresEveryKey) {
  constexpr double kMemorySize = 32e9;
  PlanOptions options = create_options(3, 3e6);
  options.shard_count = 2;
  const double key_count = estimate_key_count(create_plan(options), kMemorySize);
  EXPECT_LT(key_count * 36, kMemorySize / 2);
  options.hosts = create_options(6, 3e6).hosts;
  EXPECT_NEAR(estimate_key_count(create_plan(options), kMemorySize) / key_count, 2, 0.05);
  EXPECT_EQ(estimate_key_count(create_plan(options), 1e6), 0);
}

}  // namespace
}  // namespace tallytree
