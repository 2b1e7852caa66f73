// The alarm's bound of 2 s when the root's leader fails just after the last grant.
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

TEST(LateAlarm, FailoverMeetsTheBoundWithASlowDisk) {
  for (Duration latency = 0ms; latency <= 600ms; latency += 50ms) {
    EXPECT_LE(measure_alarm_delay_ms(latency), 2000) << "syncs of " << latency / 1ms << " ms";
  }
}

}  // namespace
}  // namespace tallytree
