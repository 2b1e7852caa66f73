#include "admin/plan/planner.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <array>
#include <map>
#include <set>

#include "admin/plan/placement.h"
#include "admin/plan/rate_prediction.h"
#include "admin/plan/shape.h"
#include "protocol/tree/message_budget.h"
#include "protocol/wire/protocol_node.h"

namespace tallytree {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::Ge;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Le;
using testing::Pair;
using testing::SizeIs;

std::vector<std::string> create_hosts(int host_count, int zone_count) {
  std::vector<std::string> hosts;
  hosts.reserve(host_count);
  for (int index = 0; index < host_count; ++index) {
    hosts.push_back(fmt::format("host{}@zone{}", index, index * zone_count / host_count));
  }
  return hosts;
}

std::map<NodeId, int> count_gateway_parents(const ClusterConfig& cluster, std::size_t index) {
  std::map<NodeId, int> counts;
  for (const NodeId id : list_nodes(cluster, Role::kGateway)) {
    ++counts[get_node_config(cluster, id).parents.at(index)];
  }
  return counts;
}

TEST(ShapeTest, DerivesCountsFromGatewaysAndRate) {
  const Shape full =
      derive_shape({.gateway_count = 800, .peak_rate = 3e6, .hosts = create_hosts(3, 1)});
  EXPECT_EQ(full.shard_count, 6);
  EXPECT_THAT(full.combiner_counts, ElementsAre(40));
  const Shape local = derive_shape({.gateway_count = 800, .peak_rate = 3e6});
  EXPECT_EQ(local.shard_count, 4);
  EXPECT_THAT(local.combiner_counts, ElementsAre(16));
  const Shape smallest = derive_shape({.gateway_count = 1, .peak_rate = 1});
  EXPECT_EQ(smallest.shard_count, 1);
  EXPECT_THAT(smallest.combiner_counts, IsEmpty());
  EXPECT_THAT(derive_shape({.routing = Routing::kPyramid}).combiner_counts, ElementsAre(2));
  EXPECT_THAT(derive_shape({.gateway_count = 51}).combiner_counts, ElementsAre(3));
  EXPECT_THAT(derive_shape({.gateway_count = 2000, .hosts = create_hosts(3, 1)}).combiner_counts,
              ElementsAre(100, 13));
}

TEST(ShapeTest, CountsTheHostsOfPinnedRoles) {
  PlanOptions options{.gateway_count = 800, .peak_rate = 3e6};
  const auto derive_with_pinned_hosts = [&options](int host_count) {
    for (const Role role : {Role::kRoot, Role::kShard, Role::kCombiner, Role::kGateway}) {
      options.pinned_hosts[role] = create_hosts(host_count, 1);
    }
    return derive_shape(options);
  };
  EXPECT_EQ(derive_with_pinned_hosts(100).shard_count, 6);
  EXPECT_THAT(derive_with_pinned_hosts(100).combiner_counts, ElementsAre(40));
  options.hosts = {};
  EXPECT_EQ(derive_with_pinned_hosts(1).shard_count, 4);
  EXPECT_THAT(derive_with_pinned_hosts(1).combiner_counts, ElementsAre(16));
}

TEST(ShapeTest, LimitsTheGatewaysWithoutCombiners) {
  EXPECT_THAT(derive_shape({.gateway_count = 50, .combiner_counts = {0}}).combiner_counts,
              IsEmpty());
  EXPECT_THROW(std::ignore = derive_shape({.gateway_count = 51, .combiner_counts = {0}}),
               ConfigError);
  EXPECT_THROW(std::ignore = derive_shape({.combiner_counts = {2, 0}}), ConfigError);
  EXPECT_THROW(
      std::ignore = derive_shape({.combiner_counts = {0}}, derive_shape({.combiner_counts = {2}})),
      ConfigError);
}

TEST(PlannerTest, ExtensionAddsCombinersOnlyForTheMessageLimit) {
  ClusterConfig cluster = create_plan({.combiner_counts = {0}});
  extend_plan(cluster, {.gateway_count = 50});
  EXPECT_THAT(list_nodes(cluster, Role::kCombiner), IsEmpty());
  for (const RatePrediction& prediction : predict_message_rates(cluster, 1e7)) {
    EXPECT_LT(prediction.message_rate, kMessageLimit) << prediction.role_name;
  }
  extend_plan(cluster, {.gateway_count = 60});
  EXPECT_THAT(count_gateway_parents(cluster, 0), AllOf(SizeIs(3), Each(Pair(testing::_, 20))));
}

TEST(PlannerTest, PrefersAPrimaryOnTheHostOfTheGateway) {
  for (const int host_count : {4, 40, 56}) {
    const ClusterConfig cluster =
        create_plan({.gateway_count = 800, .peak_rate = 3e6, .hosts = create_hosts(host_count, 3)});
    std::set<std::string> combiner_hosts;
    for (const NodeId id : list_nodes(cluster, Role::kCombiner)) {
      combiner_hosts.insert(get_node_config(cluster, id).host);
    }
    for (const NodeId id : list_nodes(cluster, Role::kGateway)) {
      const NodeConfig& gateway = get_node_config(cluster, id);
      const std::string& primary_host = get_node_config(cluster, gateway.parents[0]).host;
      EXPECT_EQ(primary_host == gateway.host, combiner_hosts.contains(gateway.host));
      EXPECT_NE(get_node_config(cluster, gateway.parents[1]).host, primary_host);
    }
    EXPECT_THAT(count_gateway_parents(cluster, 0), Each(Pair(testing::_, 20))) << host_count;
  }
}

TEST(PlannerTest, SpreadsBackupsOverCombinersInOtherZones) {
  const ClusterConfig cluster =
      create_plan({.gateway_count = 800, .peak_rate = 3e6, .hosts = create_hosts(60, 3)});
  std::set<std::vector<NodeId>> parent_pairs;
  for (const NodeId id : list_nodes(cluster, Role::kGateway)) {
    const std::vector<NodeId>& parents = get_node_config(cluster, id).parents;
    ASSERT_THAT(parents, SizeIs(2));
    EXPECT_NE(get_node_config(cluster, parents[0]).zone, get_node_config(cluster, parents[1]).zone);
    EXPECT_TRUE(parent_pairs.insert(parents).second) << "a failure moves two children together";
  }
  EXPECT_THAT(count_gateway_parents(cluster, 0), AllOf(SizeIs(40), Each(Pair(testing::_, 20))));
  EXPECT_THAT(count_gateway_parents(cluster, 1),
              AllOf(SizeIs(40), Each(Pair(testing::_, AllOf(Ge(17), Le(23))))));
}

TEST(PlannerTest, SeparatesReplicasByHostAndZone) {
  for (const int host_count : {3, 4, 7, 30}) {
    const ClusterConfig cluster =
        create_plan({.shard_count = 8, .hosts = create_hosts(host_count, 3)});
    std::set<std::string> group_zones;
    for (const NodeConfig& node : cluster.nodes) {
      if (is_replica(node.id)) {
        EXPECT_TRUE(group_zones.insert(format_group(node.id) + node.zone).second);
      }
    }
    EXPECT_THAT(list_placement_warnings(cluster), IsEmpty());
  }
}

TEST(PlannerTest, WarnsIfReplicasShareAHostOrZone) {
  EXPECT_THAT(list_placement_warnings(create_plan({.hosts = {"a", "b"}})),
              AllOf(SizeIs(2), Each(HasSubstr("share a host"))));
  EXPECT_THAT(list_placement_warnings(create_plan({.hosts = create_hosts(6, 2)})),
              AllOf(SizeIs(2), Each(HasSubstr("share a zone"))));
}

TEST(PlannerTest, GivesEachNodeItsOwnHostIfThereAreEnough) {
  const ClusterConfig cluster = create_plan({.combiner_counts = {2}, .hosts = create_hosts(12, 3)});
  std::set<std::string> hosts;
  for (const NodeConfig& node : cluster.nodes) {
    EXPECT_TRUE(hosts.insert(node.host).second) << node.host;
  }
}

TEST(PlannerTest, PinsRolesToHosts) {
  const ClusterConfig cluster =
      create_plan({.hosts = {"a", "b", "c"}, .pinned_hosts = {{Role::kGateway, {"edge"}}}});
  for (const NodeConfig& node : cluster.nodes) {
    EXPECT_EQ(node.host == "edge", node.id.role == Role::kGateway);
  }
}

TEST(PlannerTest, ExtensionRebalancesParentsAndMovesNoNode) {
  PlanOptions options{.gateway_count = 40, .combiner_counts = {2, 2}, .hosts = create_hosts(5, 1)};
  const ClusterConfig previous = create_plan(options);
  ClusterConfig cluster = previous;
  options.gateway_count = 48;
  options.combiner_counts = {4, 3};
  options.shard_count = 2;
  extend_plan(cluster, options);

  EXPECT_THAT(get_shape(cluster).combiner_counts, ElementsAre(4, 3));
  EXPECT_THAT(count_gateway_parents(cluster, 0), AllOf(SizeIs(4), Each(Pair(testing::_, 12))));
  int changed_gateway_count = 0;
  for (const NodeConfig& node : previous.nodes) {
    const NodeConfig& extended = get_node_config(cluster, node.id);
    EXPECT_EQ(std::tie(extended.host, extended.http_port, extended.peer_port, extended.resp_port),
              std::tie(node.host, node.http_port, node.peer_port, node.resp_port));
    changed_gateway_count += node.id.role == Role::kGateway && extended.parents != node.parents;
  }
  EXPECT_EQ(changed_gateway_count, 2 * (20 - 12));
}

auto get_ports(const ClusterConfig& cluster, NodeId id) {
  return list_ports(get_node_config(cluster, id));
}

TEST(PlannerTest, MovedNodesKeepTheirPorts) {
  const ClusterConfig previous = create_plan({.gateway_count = 6, .hosts = {"a", "b", "c"}});
  std::vector<NodeMove> moves;
  for (const NodeConfig& node : previous.nodes) {
    if (node.host == "c") {
      moves.push_back({node.id, "d"});
    }
  }
  ClusterConfig cluster = previous;
  for (const NodeMove& move : moves) {
    move_nodes(cluster, std::array{move});
    EXPECT_EQ(get_node_config(cluster, move.id).host, "d");
    EXPECT_EQ(get_ports(cluster, move.id), get_ports(previous, move.id));
  }
}

TEST(PlannerTest, ReplicaWithAPortConflictTakesNoPortOfAGateway) {
  ClusterConfig cluster = create_plan(
      {.gateway_count = 4, .hosts = {"a", "b", "c"}, .pinned_hosts = {{Role::kGateway, {"edge"}}}});
  const NodeId root{Role::kRoot, 0, 0};
  move_nodes(cluster, std::array{NodeMove{root, "b"}});
  EXPECT_FALSE(has_port_conflict(cluster.nodes, get_node_config(cluster, root)));
  EXPECT_EQ(get_node_config(cluster, root).http_port, kDefaultBasePort + 2 * 4);

  move_nodes(cluster, std::array{NodeMove{root, "d"}}, 9000);
  EXPECT_EQ(get_node_config(cluster, root).http_port, 9000);
}

TEST(RatePredictionTest, EveryShardCountLeavesTheRootABudgetForItsChildren) {
  constexpr GroupSizes kSizes{kMaxReplicaCount, kMaxReplicaCount};
  for (std::size_t shard_count = 1; shard_count <= kMaxShardCount; ++shard_count) {
    EXPECT_GT(get_root_child_rate(shard_count, kSizes), kMessageBudget / 10) << shard_count;
  }
}

TEST(RatePredictionTest, StaysBelowTheLimitAndGrowsWithLoad) {
  for (const Routing routing : {Routing::kTree, Routing::kPyramid}) {
    for (const std::uint32_t gateway_count : {1, 100, 800, 2000}) {
      const ClusterConfig cluster =
          create_plan({.gateway_count = gateway_count, .peak_rate = 1e7, .routing = routing});
      const std::vector<RatePrediction> idle = predict_message_rates(cluster, 1);
      const std::vector<RatePrediction> peak = predict_message_rates(cluster, 1e7);
      std::size_t node_count = 0;
      for (std::size_t index = 0; index < peak.size(); ++index) {
        EXPECT_LT(idle[index].message_rate, peak[index].message_rate) << peak[index].role_name;
        EXPECT_LT(peak[index].message_rate, kMessageLimit) << peak[index].role_name;
        node_count += peak[index].node_count;
      }
      EXPECT_EQ(node_count, cluster.nodes.size());
    }
  }
}

}  // namespace
}  // namespace tallytree
