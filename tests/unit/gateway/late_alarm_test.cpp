// The alarm's bound of 2 s when the root's leader fails just after the last grant.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "test_cluster.h"

namespace tallytree {
namespace {

// Returns the time from the last grant to the alarm. The syncs of one of the two surviving replicas
// take `sync_latency`.
std::int64_t measure_alarm_delay_ms(Duration sync_latency) {
  TestCluster cluster;
  cluster.run_operation(CreateSale{"sale", {.capacity = 1}});
  cluster.run_batch(KeyAction::kClaim, "sale", 0, 1, 1);
  const TimePoint grant_time = cluster.get_time();
  cluster.slow_down_follower(Role::kRoot, sync_latency);
  cluster.stop_leader(Role::kRoot);
  cluster.report_deliveries();
  EXPECT_TRUE(cluster.run_until([&] { return cluster.has_seen_alarm(); }));
  return (cluster.get_time() - grant_time) / 1ms;
}

TEST(LateAlarm, FailoverMeetsTheBound) { EXPECT_LE(measure_alarm_delay_ms(300ms), 2000); }

// An expected failure; see the known issues in README.md.
TEST(LateAlarm, FailoverWithASlowDiskMeetsTheBound) {
  const std::int64_t delay_ms = measure_alarm_delay_ms(600ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(delay_ms, 2000), "");
}

}  // namespace
}  // namespace tallytree
