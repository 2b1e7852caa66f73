#include "admin/supervisor/core_placement.h"

#include <gmock/gmock.h>

#include <numeric>

namespace tallytree {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId kShardReplica{Role::kShard, 5, 0};
constexpr NodeId kCombiner{Role::kCombiner, 0, 0};
constexpr NodeId kGateway{Role::kGateway, 0, 0};

// Places `id` among `gateway_count` gateways and `nodes`, on cores that are numbered from 10.
CorePlacement place_node(NodeId id, std::uint16_t gateway_count, std::size_t core_count,
                         std::vector<NodeId> nodes = {
                             {Role::kShard, 0, 0}, kShardReplica, kCombiner}) {
  for (std::uint16_t index = 0; index < gateway_count; ++index) {
    nodes.push_back({Role::kGateway, 0, index});
  }
  std::vector<int> cores(core_count);
  std::iota(cores.begin(), cores.end(), 10);
  return select_core_placement(nodes, id, cores);
}

TEST(CorePlacementTest, SeparatesShardsOtherNodesAndGatewaysOnACrowdedHost) {
  EXPECT_THAT(place_node(kShardReplica, 64, 16).cores, ElementsAre(10, 11, 12, 13));
  EXPECT_THAT(place_node(kCombiner, 64, 16).cores, ElementsAre(14, 15, 16, 17));
  EXPECT_THAT(place_node(kGateway, 64, 16).cores, ElementsAre(18, 19, 20, 21, 22, 23, 24, 25));
  EXPECT_TRUE(place_node(kGateway, 64, 16).has_separate_cores);
}

TEST(CorePlacementTest, ShardsShareTheLowerHalfIfTheyWouldTakeOverAQuarter) {
  EXPECT_THAT(place_node(kShardReplica, 48, 12).cores, ElementsAre(10, 11, 12, 13, 14, 15));
  EXPECT_THAT(place_node(kCombiner, 48, 12).cores, ElementsAre(10, 11, 12, 13, 14, 15));
  EXPECT_FALSE(place_node(kCombiner, 48, 12).has_separate_cores);
}

TEST(CorePlacementTest, LeavesEveryOtherHostToTheScheduler) {
  EXPECT_THAT(place_node(kGateway, 47, 12).cores, IsEmpty());
  EXPECT_THAT(place_node(kGateway, 800, 11).cores, IsEmpty());
  EXPECT_THAT(place_node(kGateway, 800, 12, {kCombiner}).cores, IsEmpty());
  EXPECT_THAT(place_node(kShardReplica, 0, 32).cores, IsEmpty());
}

TEST(CorePlacementTest, LowersThePriorityOnlyOfGatewaysThatCanTakeEveryCoreFromAnotherRole) {
  EXPECT_TRUE(place_node(kGateway, 5, 4).has_low_priority);
  EXPECT_FALSE(place_node(kShardReplica, 5, 4).has_low_priority);
  EXPECT_FALSE(place_node(kGateway, 64, 16).has_low_priority);
  EXPECT_FALSE(place_node(kGateway, 4, 4).has_low_priority);
  EXPECT_FALSE(place_node(kGateway, 5, 4, {}).has_low_priority);
}

}  // namespace
}  // namespace tallytree
