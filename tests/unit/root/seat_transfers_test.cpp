#include "protocol/root/state/seat_transfers.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include <set>

namespace tallytree {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

constexpr SeatCount kPositionCount = 1000;

class SeatTransfersTest : public testing::Test {
 public:
  SeatTransfersTest() {
    transfers.shards.resize(2);
    transfers.add_positions(0, {10, kPositionCount - 1});
    transfers.add_positions(1, {20, 1});
  }

  void add_report(std::uint8_t shard, const ReturnReport& report) {
    transfers.add_returns({shard, report.sale_id, report.logged_assignment_count,
                           report.first_return, pack_list(report.returns)});
    transfers.assign_seats(kPositionCount, kStreamWindow);
  }

  SeatTransfers transfers;
};

TEST_F(SeatTransfersTest, SkipsAnyNumberOfVacatedPositionsAtOnce) {
  ReturnReport report{.returns = {7}};
  for (SeatCount position = kPositionCount - 1; position > 0; --position) {
    report.returns.push_back(kPositionBase + position);
  }
  add_report(0, report);
  EXPECT_THAT(transfers.shards[1].retained_assignments,
              ElementsAre(FieldsAre(20, kPositionCount, 7)));
  EXPECT_EQ(transfers.get_offered_position(), kPositionCount - 1);
  add_report(1, {.logged_assignment_count = 1, .returns = {8}});
  EXPECT_EQ(transfers.get_offered_position(), kPositionCount);
  EXPECT_TRUE(transfers.unassigned_seats.empty());
}

TEST_F(SeatTransfersTest, ContinuesAnAssignmentWhenTheShardHasLoggedItsWindow) {
  transfers.queue_seats(50, 5);
  transfers.assign_seats(kPositionCount, 2);
  EXPECT_THAT(transfers.shards[0].retained_assignments,
              ElementsAre(FieldsAre(10, 1, 50), FieldsAre(11, 2, 51)));
  EXPECT_EQ(transfers.count_unused_positions(kPositionCount), kPositionCount - 5);
  transfers.add_returns({.logged_assignment_count = 2, .returns = encode(kPositionBase + 3)});
  transfers.assign_seats(kPositionCount, 2);
  EXPECT_THAT(transfers.shards[0].retained_assignments,
              ElementsAre(FieldsAre(13, 4, 52), FieldsAre(14, 5, 53)));
}

TEST(PositionSetTest, RemovesTheSameRunsAsAnOrderedSet) {
  EXPECT_TRUE(rc::check([] {
    PositionSet positions;
    std::set<SeatCount> expected;
    for (SeatCount first = 1, step = 0; step < 50; ++step) {
      const SeatCount begin = first + *rc::gen::inRange<SeatCount>(0, 100);
      for (SeatCount count = *rc::gen::inRange<SeatCount>(0, 200); count > 0; --count) {
        positions.insert_position(begin + count - 1);
        expected.insert(begin + count - 1);
      }
      const SeatCount end = first + *rc::gen::inRange<SeatCount>(0, 300);
      const SeatCount run_end = positions.remove_run(first, end);
      for (; first < end && expected.erase(first) > 0; ++first) {
      }
      RC_ASSERT(run_end == first);
      RC_ASSERT(positions.size == expected.size());
      first += expected.contains(first) ? 0 : 1;
    }
  }));
}

TEST_F(SeatTransfersTest, QueuesEachReturnOnce) {
  add_report(1, {.returns = {5, 6}});
  add_report(1, {.first_return = 1, .returns = {6, 4}});
  add_report(1, {.first_return = 9, .returns = {3}});
  EXPECT_THAT(transfers.shards[0].retained_assignments,
              ElementsAre(FieldsAre(10, 1, 5), FieldsAre(11, 2, 6), FieldsAre(12, 3, 4)));
}

TEST_F(SeatTransfersTest, DetectsAssignmentsThatItHasLost) {
  add_report(1, {.returns = {5, 6}});
  const SeatTransfers::ShardStreams& streams = transfers.shards[0];
  StreamPrefix same;
  same.append_item(Assignment{10, 1, 5}.get_item());
  EXPECT_FALSE(streams.contradicts_assignments(same));
  StreamPrefix other;
  other.append_item(Assignment{10, 1, 6}.get_item());
  EXPECT_TRUE(streams.contradicts_assignments(other));
  StreamPrefix longer = streams.assignments;
  longer.append_item(Assignment{12, 3, 7}.get_item());
  EXPECT_TRUE(streams.contradicts_assignments(longer));
}

}  // namespace
}  // namespace tallytree
