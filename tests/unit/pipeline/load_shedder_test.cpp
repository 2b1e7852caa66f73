#include "server/pipeline/load_shedder.h"

#include <gmock/gmock.h>

#include <set>

namespace tallytree {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

constexpr TimePoint kStartTime(1h);

// Returns how long a saturated gateway reads a socket that stays full and whose timestamps are new,
// or nullopt if it does so for a minute.
std::optional<Duration> measure_backlog_limit(const LoadShedder::Client& client) {
  LoadShedder shedder;
  net::InputTimer input;
  for (Duration duration = 0ms; duration < 1min; duration += 1ms) {
    const TimePoint now = kStartTime + duration;
    input.record_read(now, true, now);
    if (shedder.try_shed_input(client, input, {now, 1s})) {
      return duration;
    }
  }
  return std::nullopt;
}

TEST(LoadShedderTest, ClosesConnectionsWithABacklogAtDifferentTimesBeforeTheirTimeout) {
  std::set<Duration> limits;
  for (std::uint32_t connection_id = 1; connection_id <= 8; ++connection_id) {
    limits.insert(measure_backlog_limit({connection_id, 250ms}).value());
  }
  EXPECT_THAT(limits, AllOf(testing::SizeIs(8), testing::Each(AllOf(Ge(35ms), Le(180ms)))));
  EXPECT_GT(*limits.rbegin() - *limits.begin(), 100ms);
}

TEST(LoadShedderTest, KeepsABulkJobThatStatesNoTimeout) {
  EXPECT_EQ(measure_backlog_limit({1}), std::nullopt);
}

TEST(LoadShedderTest, AllowsForASynRetransmissionOfAConnectionFromAnOverload) {
  EXPECT_GT(measure_backlog_limit({1, 2500ms}).value(), 1s);
  EXPECT_LT(measure_backlog_limit({1, 2500ms, true}).value(), 400ms);
}

TEST(LoadShedderTest, ClosesAConnectionWithOneOldRequestOnlyWhileSaturated) {
  LoadShedder shedder;
  net::InputTimer input;
  const TimePoint now = kStartTime + 1500ms;
  input.record_read(kStartTime, false, now);
  EXPECT_FALSE(shedder.try_shed_input({1}, input, {now, 1ms}));
  EXPECT_FALSE(shedder.is_overloaded({now, 1ms}));
  EXPECT_TRUE(shedder.try_shed_input({1}, input, {now, 100ms}));
  EXPECT_TRUE(shedder.is_overloaded({now + 100ms}));
  EXPECT_FALSE(shedder.is_overloaded({now + 1s}));
}

TEST(LoadShedderTest, QueuesABurstOfConnectionsButNotAnOverload) {
  LoadShedder shedder;
  EXPECT_EQ(shedder.get_max_accept_wait({kStartTime, 100ms}), 400ms);
  EXPECT_EQ(shedder.get_max_accept_wait({kStartTime, 2s}), 100ms);
  shedder.record_timeout(250ms);
  EXPECT_EQ(shedder.get_max_accept_wait({kStartTime, 100ms}), 50ms);
}

TEST(InputTimerTest, CountsTheHandshakeForTheFirstRequestOnly) {
  net::InputTimer input;
  input.record_read(kStartTime, false, kStartTime + 50ms);
  input.record_handshake_step(kStartTime + 80ms);
  input.record_read(kStartTime + 90ms, false, kStartTime + 95ms);
  EXPECT_EQ(input.get_arrival_time(), kStartTime + 10ms);
  input.record_delivery();
  input.record_read(kStartTime + 200ms, false, kStartTime + 205ms);
  EXPECT_EQ(input.get_arrival_time(), kStartTime + 200ms);
}

TEST(InputTimerTest, ExcludesAPauseFromTheBacklog) {
  net::InputTimer input;
  input.record_read(kStartTime, true, kStartTime);
  input.record_pause(kStartTime + 10ms);
  input.record_resume(kStartTime + 510ms);
  input.record_read(kStartTime + 5ms, true, kStartTime + 511ms);
  EXPECT_EQ(input.get_backlog_start_time(), kStartTime + 500ms);
  EXPECT_EQ(input.get_arrival_time(), kStartTime + 510ms);
}

}  // namespace
}  // namespace tallytree
