#include "loadtest/load/time_report.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/json/parse.hpp>

#include "loadtest/load/trace_fetch.h"

namespace tallytree {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

ClaimRecord create_grant(SeatCount seat, RunTime scheduled_at, RunTime sent_at,
                         RunTime completed_at, GatewayIndex gateway = 0) {
  return {.scheduled_at = scheduled_at,
          .sent_at = sent_at,
          .completed_at = completed_at,
          .seat = seat,
          .first_gateway = gateway,
          .granted_quantity = 1,
          .outcome = Outcome::kGranted};
}

TEST(TraceFetchTest, DividesEachMatchedClaimsLatencyIntoStages) {
  History history;
  history.sales = {{"other", 10}, {"sale", 10}};
  history.claims = {{create_grant(1, 0, 100, 1220), create_grant(2, 1000, 1500, 9000),
                     create_grant(3, 0, 0, 9000), create_grant(3, 0, 0, 9000),
                     create_grant(4, 0, 0, 9000, 1)}};
  for (ClaimRecord& claim : history.claims[0]) {
    claim.sale = 1;
  }
  // The gateway's clock is 7 s ahead. Seat 103 has two claims, and seat 104 another gateway.
  const auto format_trace = [](SeatCount seat, WallTime started_at) {
    return fmt::format(R"({{"sale":"sale","seat":{},"started_at_us":{},"durations_us":[1000],)"
                       R"("reply_order_us":20}})",
                       seat, 7'000'000 + started_at);
  };
  const std::vector<TraceDocument> documents = {
      {0, "host",
       boost::json::parse(fmt::format(R"({{"stages":["nodes"],"traces":[{},{},{},{}]}})",
                                      format_trace(101, 150), format_trace(102, 5500),
                                      format_trace(103, 60), format_trace(104, 60)))}};
  add_traces(history, documents, 100);
  EXPECT_THAT(history.stage_names,
              ElementsAre("earlier_attempts", "generator_wait", "request_socket", "nodes",
                          "reply_order", "reply_socket"));
  const auto has_durations = [](auto... durations) {
    return testing::Field(&TraceRecord::durations, ElementsAre(durations...));
  };
  EXPECT_THAT(history.traces, UnorderedElementsAre(has_durations(0, 100, 50, 1000, 20, 50),
                                                   has_durations(0, 500, 4000, 1000, 20, 2480)));
}

// Three gateway machines, of which the last loses 40% to steal time, and a load from 1 to 3 s.
class TimeReportTest : public testing::Test {
 protected:
  TimeReportTest() {
    history_.sales = {{"sale", 100}};
    history_.duration = 3'000'000;
    history_.flush_interval = 2000;
    history_.generators.emplace_back();
    history_.claims.emplace_back();
    add_node({Role::kRoot}, "root", 2000, 0);
    add_node({Role::kShard}, "shard", 3000, 0);
    for (GatewayIndex index = 0; index < 3; ++index) {
      add_node({Role::kGateway, 0, index}, fmt::format("host{}", index), 100, index == 2 ? 40 : 0);
      const RunTime latency = index == 2 ? 90'000 : 30'000;
      for (const RunTime time : {1'000'000U, 3'000'000 - latency}) {
        history_.claims[0].push_back(create_grant(1, time, time, time + latency, index));
      }
    }
    add_to_json(create_time_report(history_, cluster_, {.p50_ms = 30, .p99_ms = 90}),
                report_.emplace_object());
  }

  // Under load, the round trip is ten times longer and the event loop runs half of the time.
  void add_node(NodeId id, const std::string& host, std::int64_t round_trip, std::uint64_t steal) {
    cluster_.nodes.push_back({.id = id, .host = host});
    NodeUsage& usage = history_.generators[0].usage.emplace_back(NodeUsage{format_node_id(id)});
    for (const std::int64_t second : {0, 1, 2, 3}) {
      const std::int64_t time = second * kRunTimePerSecond;
      const auto count = static_cast<std::uint64_t>(second);
      usage.records.push_back(
          {time - round_trip * (second == 0 ? 1 : 10),
           time,
           {.clock_us = time,
            .loop_running_us = std::max<std::int64_t>(time - 1'000'000, 0) / 2,
            .sync_us = 400,
            .machine_ticks = {
                .user = 25 * count, .steal = steal * count, .idle = (75 - steal) * count}}});
    }
  }

  [[nodiscard]] double get_value(std::string_view pointer) const {
    return report_.at_pointer(pointer).to_number<double>();
  }
  [[nodiscard]] std::string get_text(std::string_view pointer) const {
    return std::string(report_.at_pointer(pointer).as_string());
  }

 private:
  History history_;
  ClusterConfig cluster_;
  boost::json::value report_;
};

TEST_F(TimeReportTest, CountsLimitFromMeasurementsWithoutLoad) {
  EXPECT_NEAR(get_value("/limit/total/total_ms"), 1 + 0.1 + 0.15 + 2 * 3 + 2 * 2 + 2 * 0.4, 1e-9);
}

TEST_F(TimeReportTest, MeasuresUsageOnlyDuringGrants) {
  EXPECT_DOUBLE_EQ(get_value("/event_loops/shard/busiest"), 50);
  EXPECT_DOUBLE_EQ(get_value("/event_loops/gateway/cores"), 1.5);
  EXPECT_NEAR(get_value("/machines/gateway/user"), 25, 1e-9);
  EXPECT_NEAR(get_value("/machines/gateway/max_steal"), 40, 1e-9);
}

TEST_F(TimeReportTest, FindsSlowestMachineAndItsCause) {
  EXPECT_EQ(get_value("/phases/granted_p99_ms/half"), 30);
  EXPECT_EQ(get_value("/phases/granted_p99_ms/last"), 90);
  EXPECT_EQ(get_value("/phases/last_grant_ms/ninety"), 2000);
  EXPECT_THAT(get_text("/slowest/host2/note"), testing::StartsWith("a slower machine"));
  EXPECT_THAT(get_text("/slowest/host0/note"), testing::StartsWith("no tail"));
}

}  // namespace
}  // namespace tallytree
