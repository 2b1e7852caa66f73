#include "protocol/shard/run_backlog.h"

#include <gmock/gmock.h>

namespace tallytree {
namespace {

using testing::ElementsAre;

// Returns the sizes of the first slices of a leader with the largest window and a long backlog.
std::vector<std::size_t> list_slice_sizes(Duration claim_cost) {
  RunBacklog backlog;
  for (int index = 0; index < 1000; ++index) {
    EXPECT_TRUE(backlog.defer_run({.count = 64}));
  }
  std::vector<std::size_t> sizes;
  for (TimePoint now; sizes.size() < 6; now += claim_cost * sizes.back()) {
    sizes.push_back(0);
    backlog.set_window(kMaxWindow, now);
    backlog.end_slice([&sizes](const ReceivedRun& run) {
      sizes.back() += run.count;
      return true;
    });
  }
  return sizes;
}

TEST(RunBacklogTest, SlicesGrowOnlyWhileTheyAreShort) {
  EXPECT_EQ(list_slice_sizes(1us), (std::vector<std::size_t>{256, 512, 1024, 2048, 4096, 4096}));
  EXPECT_EQ(list_slice_sizes(50us), (std::vector<std::size_t>{256, 384, 384, 384, 384, 384}));
}

TEST(RunBacklogTest, RefusesItsNewestRuns) {
  RunBacklog backlog;
  for (SequenceNumber sequence = 0; sequence < 40; sequence += 10) {
    EXPECT_TRUE(backlog.defer_run({.origin = {.sequence = sequence}, .count = 10}));
  }
  std::vector<SequenceNumber> sequences;
  backlog.trim_runs(25, [&sequences](const Origin& origin, std::uint32_t /*count*/) {
    sequences.push_back(origin.sequence);
  });
  EXPECT_EQ(sequences, (std::vector<SequenceNumber>{30, 20}));
}

// Each run has one request and is identified by its sequence number. The first slice is empty.
class RunOrderTest : public testing::Test {
 public:
  void defer_run(SequenceNumber sequence, LinkKey link, Duration deadline,
                 LaneIndex lane = get_request_lane(1)) {
    EXPECT_TRUE(backlog.defer_run({.origin = {.link = link, .lane = lane, .sequence = sequence},
                                   .count = 1,
                                   .deadline = TimePoint(deadline)}));
  }
  std::vector<SequenceNumber> start_runs(std::size_t count) {
    std::vector<SequenceNumber> sequences;
    backlog.set_window(8 * count, TimePoint());
    backlog.end_slice([&sequences](const ReceivedRun& run) {
      sequences.push_back(run.origin.sequence);
      return true;
    });
    return sequences;
  }

  RunBacklog backlog;
};

TEST_F(RunOrderTest, StartsTheOldestRunsOfAllChildrenFirst) {
  defer_run(1, 0, 10ms);
  defer_run(2, 0, 200ms);
  defer_run(3, 1, 11ms);
  defer_run(4, 1, 100ms);
  EXPECT_THAT(start_runs(2), ElementsAre(1, 3));
  EXPECT_THAT(start_runs(2), ElementsAre(4, 2));
  EXPECT_TRUE(backlog.is_empty());
}

TEST_F(RunOrderTest, StartsThreeConfirmationsForEachOlderClaim) {
  for (SequenceNumber sequence = 1; sequence <= 5; ++sequence) {
    defer_run(sequence, 0, 10ms);
    defer_run(10 + sequence, 0, 200ms, get_confirmation_lane(1));
  }
  EXPECT_THAT(start_runs(1), ElementsAre(11));
  EXPECT_THAT(start_runs(1), ElementsAre(1));
  EXPECT_THAT(start_runs(5), ElementsAre(12, 13, 14, 2, 15));
}

TEST_F(RunOrderTest, RefusesNoConfirmationForABacklogOfClaims) {
  for (SequenceNumber sequence = 1; sequence <= 3; ++sequence) {
    defer_run(sequence, 0, 10ms);
  }
  defer_run(11, 0, 200ms, get_confirmation_lane(1));
  backlog.trim_runs(1, [](const Origin& /*origin*/, std::uint32_t /*count*/) {});
  EXPECT_THAT(start_runs(4), ElementsAre(11, 1));
}

TEST_F(RunOrderTest, KeepsTheOrderOfOneChildWhateverTheDeadlines) {
  defer_run(1, 0, 200ms);
  defer_run(2, 0, 10ms);
  defer_run(3, 0, 200ms);
  defer_run(4, 1, 100ms);
  EXPECT_THAT(start_runs(4), ElementsAre(4, 1, 2, 3));
}

}  // namespace
}  // namespace tallytree
