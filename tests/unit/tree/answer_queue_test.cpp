#include "protocol/tree/answer_queue.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "protocol/wire/packed_list.h"
#include "support/answer_runs.h"

namespace tallytree {
namespace {

using testing::ElementsAre;

Grant create_grant(std::uint64_t sale_id, SeatCount seat = 1) {
  return {.sale_id = SaleId(sale_id),
          .first_seat = SeatNumber(seat),
          .first_index = LedgerIndex(seat),
          .quantity = 1};
}

// Returns the count of each run in the next frame.
std::vector<std::uint32_t> take_run_counts(AnswerQueue& queue) {
  Bytes frame;
  queue.take_frame(frame);
  std::vector<std::uint32_t> counts;
  visit_packed_list<AnswerRun>(frame, [&](const AnswerRun& run) { counts.push_back(run.count); });
  return counts;
}

TEST(AnswerQueueTest, GrantsOfDifferentSalesShareOneRun) {
  ASSERT_EQ(get_encoded_size(Grant()), kEncodedGrantSize);
  AnswerQueue queue;
  for (SequenceNumber sequence = 0; sequence < 100; ++sequence) {
    queue.add_answers({.sequence = sequence}, 1, {Status::kGranted, create_grant(sequence)});
  }
  EXPECT_THAT(take_run_counts(queue), ElementsAre(100));
  EXPECT_TRUE(queue.is_empty());
}

TEST(AnswerQueueTest, LongBlockAfterAListKeepsItsSingleGrant) {
  AnswerQueue queue;
  for (SeatCount sequence = 0; sequence < 100; ++sequence) {
    const Grant grant = create_grant(std::min<SeatCount>(sequence, 2), sequence);
    queue.add_answers({.sequence = sequence}, 1, {Status::kGranted, grant});
  }
  EXPECT_THAT(take_run_counts(queue), ElementsAre(2, 98));
}

TEST(AnswerQueueTest, AnyMixOfBlocksListsAndRefusalsDecodesToTheSameAnswers) {
  using Answers = std::map<std::pair<LaneIndex, SequenceNumber>, Bytes>;
  const auto add_run = [](Answers& answers, const AnswerRun& run) {
    for (std::uint32_t offset = 0; offset < run.count; ++offset) {
      const Bytes answer = encode(run.answer.select_request(offset));
      EXPECT_TRUE(answers.try_emplace({run.lane, run.first_sequence + offset}, answer).second);
    }
  };
  std::minstd_rand random(1);
  AnswerQueue queue;
  Answers expected;
  Origin origin;
  for (int step = 0; step < 20'000; ++step) {
    const auto count = static_cast<std::uint32_t>(1 + random() % 6);
    const auto kind = random() % 40;
    Answer answer{kind == 0 ? Status::kOk : Status::kGranted};
    // A combiner's slice is followed by the grants of other children.
    Bytes grants;
    for (std::uint32_t offset = 0; offset <= count; ++offset) {
      append_encoded(grants, create_grant(random()));
    }
    if (kind == 1) {
      answer = {Status::kSoldOut};
    } else if (kind == 2) {
      answer.body = "body";
    } else if (kind < 20) {
      answer.grants = grants;
    } else {
      answer.grant = create_grant(random() % 2, origin.sequence);
    }
    origin.lane = random() % 30 == 0 ? 1 - origin.lane : origin.lane;
    queue.add_answers(origin, count, answer);
    add_run(expected, {origin.lane, origin.sequence, count, answer});
    origin.sequence += count + (random() % 30 == 0 ? 1 : 0);
  }
  Answers received;
  while (!queue.is_empty()) {
    Bytes frame;
    queue.take_frame(frame);
    for (const AnswerRun& run : decode_answer_runs(frame)) {
      add_run(received, run);
    }
  }
  EXPECT_TRUE(received == expected);
}

}  // namespace
}  // namespace tallytree
