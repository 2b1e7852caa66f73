#include "loadtest/load/scenario.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "server/config/config_error.h"

namespace tallytree {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kMinimalText = "[sales]\ncapacity = 10\n[[phase]]\nseconds = 2\nrate = 50\n";

std::string get_error(const std::string& text, const std::vector<std::string>& overrides = {}) {
  try {
    (void)parse_scenario(text, "s.toml", overrides);
  } catch (const ConfigError& error) {
    return error.what();
  }
  return "no error";
}

TEST(ScenarioTest, DerivesDefaultsFromPhases) {
  const Scenario scenario = parse_scenario(kMinimalText, "s.toml");
  EXPECT_EQ(scenario.cluster.peak_rate, 50);
  EXPECT_EQ(count_requests(scenario.phases), 100);
  EXPECT_EQ(scenario.generator.flush_interval, 2ms);
}

TEST(ScenarioTest, AcceptsByteOrderMarkCrlfAndComments) {
  const Scenario scenario = parse_scenario(
      "\xEF\xBB\xBF# comment\r\n\r\n[sales]\r\ncapacity = 7 # seats\r\n[[phase]]\r\nseconds = 1\r\n"
      "rate = 1\r\n",
      "s.toml", {"sales.count=2"});
  EXPECT_EQ(scenario.sales.capacity, 7);
}

TEST(ScenarioTest, ErrorsNameFileLineAndCause) {
  const std::string text = kMinimalText;
  EXPECT_THAT(get_error(text + "rte = 1\n"), HasSubstr("s.toml:6: unknown key 'rte'"));
  EXPECT_THAT(get_error(text + "[traffic]\nread_fraction = 2\n"),
              HasSubstr("s.toml:7: 'read_fraction' must be from 0 to 1"));
  EXPECT_THAT(get_error("[sales]\ncapacity = 1\n"), HasSubstr("at least one [[phase]]"));
  EXPECT_THAT(get_error(text + "[[phase]]\nseconds = 3600\nrate = 1\n"),
              HasSubstr("exceed 3600 seconds"));
  EXPECT_THAT(get_error(text + "[[fault]]\nat_seconds = 1\naction = 'kill'\ntarget = 'leader'\n"),
              HasSubstr("s.toml:9: 'target' must be one of"));
  EXPECT_THAT(get_error(text + "[[fault]]\nat_seconds = 3\naction = 'kill'\ntarget = 'gateway'\n"),
              HasSubstr("s.toml:7: 'at_seconds' must be from 0 to 2"));
}

TEST(ScenarioTest, OverridesReplaceAndAddValues) {
  const Scenario scenario =
      parse_scenario(kMinimalText, "s.toml",
                     {"phase.0.rate=1e3", "generator.protocol=http", "cluster.combiners=9",
                      "cluster.upper_combiners=2", "fault.0.at_seconds=1.5", "fault.0.action=pause",
                      "fault.0.target=shard-1-2"});
  EXPECT_EQ(scenario.phases.at(0).end_rate, 1000);
  EXPECT_EQ(scenario.generator.protocol, ClientProtocol::kHttp);
  EXPECT_THAT(scenario.cluster.combiner_counts, ElementsAre(9, 2));
  EXPECT_EQ(scenario.faults.at(0).start, 1500ms);
  EXPECT_EQ(scenario.faults.at(0).action, FaultAction::kPause);
}

TEST(ScenarioTest, RoleCoresReplaceThoseOfAllNodes) {
  const Scenario scenario =
      parse_scenario(kMinimalText, "s.toml", {"cores.nodes=0-2,5", "cores.gateway='7'"});
  EXPECT_THAT(scenario.cores.roles.at(Role::kShard), ElementsAre(0, 1, 2, 5));
  EXPECT_THAT(scenario.cores.roles.at(Role::kGateway), ElementsAre(7));
  EXPECT_TRUE(scenario.cores.generator.empty());
  for (const std::string list : {"''", "3-1", "1-", "'-1'", "0-1-2", "0,,1", "0-99999"}) {
    EXPECT_THAT(get_error(kMinimalText, {"cores.root=" + list}), HasSubstr("list of cores"))
        << list;
  }
}

TEST(ScenarioTest, RejectsKeysOfAnotherFaultAction) {
  const std::string text = std::string(kMinimalText) + "[[fault]]\nat_seconds = 1\nthreads = 2\n";
  EXPECT_EQ(get_error(text + "action = 'starve'\n"), "no error");
  EXPECT_THAT(get_error(text + "action = 'pause'\ntarget = 'roots'\n"),
              HasSubstr("unknown key 'threads'"));
}

TEST(ScenarioTest, RejectsOpeningAfterLastPhase) {
  EXPECT_EQ(get_error(kMinimalText, {"sales.count=10000", "sales.openings=3"}), "no error");
  EXPECT_THAT(get_error(kMinimalText, {"sales.count=10000", "sales.openings=4"}),
              HasSubstr("after the end of the last phase"));
}

TEST(ScenarioTest, RejectsInvalidOverrides) {
  for (const char* assignment : {"rate=1", "sales.count", "phase.rate=1", "phase.2.rate=1"}) {
    EXPECT_THAT(get_error(kMinimalText, {assignment}), HasSubstr("expected table.key=value"));
  }
  EXPECT_THAT(get_error(kMinimalText, {"sales.size=1"}), HasSubstr("unknown key 'size'"));
}

}  // namespace
}  // namespace tallytree
