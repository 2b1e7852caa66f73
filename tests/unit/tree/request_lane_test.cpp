#include "protocol/tree/request_lane.h"

#include <gmock/gmock.h>

namespace tallytree {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;
using testing::Pair;

class RequestLaneTest : public testing::Test, public AnswerHandler {
 public:
  void handle_answer(const Origin& origin, ByteView request, const Answer& answer) override {
    last_request = request;
    seats.emplace_back(origin.sequence, answer.grant ? answer.grant->first_seat : 0);
    last_status = answer.status;
    if (const auto follow_up = std::exchange(follow_up_request, std::nullopt)) {
      submit(origin.sequence + 1, *follow_up);
    }
  }
  void handle_answer_run(const Origin& origin, std::uint32_t count, const Answer& answer) override {
    run_answers.emplace_back(origin.sequence, count,
                             answer.has_grants() ? answer.get_grant(0).first_seat : 0);
  }
  [[nodiscard]] bool is_abandoned(const Origin& origin) const override {
    return origin.sequence == abandoned_origin;
  }
  void handle_unmatched_grant(GroupIndex /*group*/, const Grant& grant) override {
    unmatched_seats.push_back(grant.first_seat);
  }

  void submit(SequenceNumber origin, const Request& request, TimePoint now = {}) {
    lane.submit_request({.sequence = origin}, encode(request), now + kRequestTimeout, now);
  }
  void submit_run(SequenceNumber first_origin, std::uint8_t count, Duration remaining_time = 1s) {
    Bytes requests;
    for (int offset = 0; offset < count; ++offset) {
      append_encoded(requests, encode(Request(ClaimRequest{1, 1, "key"})));
    }
    lane.submit_run({.origin = {.sequence = first_origin},
                     .count = count,
                     .deadline = TimePoint(remaining_time),
                     .requests = requests},
                    {});
  }
  void submit_claims(SequenceNumber first_origin, SequenceNumber count) {
    for (SequenceNumber offset = 0; offset < count; ++offset) {
      submit(first_origin + offset, ClaimRequest{1, 1, "key"});
    }
  }
  void grant_block(SequenceNumber first_sequence, std::uint32_t count, SeatNumber first_seat) {
    const Grant grant{.first_seat = first_seat, .quantity = 1};
    lane.complete_run({2, first_sequence, count, {Status::kGranted, grant}}, 0);
  }

  // Returns the first sequence number and the request count of each run in the next frame.
  std::vector<std::pair<SequenceNumber, int>> send_frame(ParentIndex parent, TimePoint now = {}) {
    Bytes frame;
    lane.append_unsent(frame, parent, window, now);
    std::vector<std::pair<SequenceNumber, int>> runs;
    for (Decoder decoder(frame); !decoder.is_empty();) {
      const auto run = decoder.read<RequestRun>();
      remaining_ms = run.remaining_ms;
      runs.emplace_back(run.first_sequence, 0);
      for (Decoder requests(run.requests); !requests.is_empty(); ++runs.back().second) {
        (void)requests.read<ByteView>();
      }
    }
    return runs;
  }

  RequestLane lane{get_request_lane(1), *this, kMinRemainingTime};
  std::size_t window = SIZE_MAX;
  SequenceNumber abandoned_origin = 999;
  // Submitted from within the next answer.
  std::optional<Request> follow_up_request;
  int remaining_ms = 0;
  Bytes last_request;
  Status last_status = Status::kOk;
  std::vector<std::tuple<SequenceNumber, std::uint32_t, SeatNumber>> run_answers;
  std::vector<std::pair<SequenceNumber, SeatNumber>> seats;
  std::vector<SeatNumber> unmatched_seats;
};

TEST_F(RequestLaneTest, ReturnsTheRequestWithItsAnswerAtEitherSizeOfTheLengthPrefix) {
  for (SequenceNumber sequence = 0; sequence < 200; ++sequence) {
    const Bytes key(sequence, 'k');
    submit(sequence, ClaimRequest{1, 1, key});
    send_frame(0);
    grant_block(sequence, 1, 1);
    EXPECT_EQ(last_request, encode(Request(ClaimRequest{1, 1, key})));
  }
}

TEST_F(RequestLaneTest, MatchesSingleAnswersInAnyOrderToRunsOfAnySize) {
  constexpr SequenceNumber kCount = 55;
  for (std::uint8_t count = 1; count <= 10; ++count) {
    submit_run(lane.get_next_sequence(), count);
  }
  send_frame(0);
  for (SequenceNumber step = 1; step <= kCount; ++step) {
    const SequenceNumber sequence = step * 17 % kCount;
    grant_block(sequence, 1, 9);
    EXPECT_THAT(std::exchange(run_answers, {}), ElementsAre(FieldsAre(sequence, 1, 9)));
  }
  EXPECT_EQ(lane.get_pending_count(), 0);
}

TEST_F(RequestLaneTest, SplitsAListOfGrantsAmongRunsRequestsAndUnmatchedGrants) {
  submit_run(100, 3);
  submit_claims(200, 1);
  submit_run(300, 2);
  send_frame(0);
  Bytes grants;
  for (const SeatCount seat : {70, 20, 50, 10, 90, 30}) {
    append_encoded(grants, Grant{.first_seat = SeatNumber(seat), .quantity = 1});
  }
  lane.complete_run({2, 1, 6, {.status = Status::kGranted, .grants = grants}}, 0);
  EXPECT_THAT(run_answers, ElementsAre(FieldsAre(101, 2, 70), FieldsAre(300, 2, 10)));
  EXPECT_THAT(seats, ElementsAre(Pair(200, 50)));
  EXPECT_THAT(unmatched_seats, ElementsAre(30));
}

TEST_F(RequestLaneTest, MergesRequestsIntoOneRunAndSplitsTheBlock) {
  submit_claims(70, 2);
  submit_claims(5, 1);
  EXPECT_THAT(send_frame(0), ElementsAre(Pair(0, 3)));
  grant_block(0, 3, 100);
  EXPECT_THAT(seats, ElementsAre(Pair(70, 100), Pair(71, 101), Pair(5, 102)));
  EXPECT_EQ(lane.get_pending_count(), 0);
}

TEST_F(RequestLaneTest, ResendsOnlyTheUnansweredRequestsOfTheFailedParent) {
  submit_claims(0, 3);
  send_frame(0);
  submit_claims(3, 1);
  send_frame(1);
  grant_block(1, 1, 9);
  lane.rewind_requests(0);
  EXPECT_THAT(send_frame(1), ElementsAre(Pair(0, 1), Pair(2, 1)));
  EXPECT_THAT(send_frame(1), IsEmpty());
}

TEST_F(RequestLaneTest, ReportsARefusalAsIndeterminateIfAnotherCopyCanHaveAnEffect) {
  const auto get_reported_status = [this](GroupIndex group, Status status, bool is_resent) {
    lane = RequestLane(get_request_lane(group), *this);
    submit(0, ControlRequest{});
    send_frame(0);
    if (is_resent) {
      lane.rewind_requests(0);
      send_frame(1);
    }
    lane.complete_run({lane.get_index(), 0, 1, {status}}, is_resent ? 1 : 0);
    return last_status;
  };
  const GroupIndex shard_group = get_shard_group(0);
  for (const auto& [group, status] :
       {std::pair(kRootGroup, Status::kVersionConflict),
        std::pair(kRootGroup, Status::kInvalidState), std::pair(kRootGroup, Status::kSaleExists),
        std::pair(kRootGroup, Status::kTooManySales), std::pair(kRootGroup, Status::kMemoryFull),
        std::pair(shard_group, Status::kTooManyVoids)}) {
    EXPECT_EQ(get_reported_status(group, status, false), status);
    EXPECT_EQ(get_reported_status(group, status, true), Status::kIndeterminate);
  }
  EXPECT_EQ(get_reported_status(kRootGroup, Status::kOk, true), Status::kOk);
  EXPECT_EQ(get_reported_status(shard_group, Status::kVersionConflict, true),
            Status::kVersionConflict);
}

TEST_F(RequestLaneTest, ReportsVoidedAsIndeterminateOnlyForAResentHoldRequest) {
  const auto get_reported_status = [this](const auto& request, bool is_resent) {
    lane = RequestLane(get_request_lane(get_shard_group(0)), *this);
    submit(0, request);
    send_frame(0);
    if (is_resent) {
      lane.rewind_requests(0);
      send_frame(1);
    }
    lane.complete_run({lane.get_index(), 0, 1, {Status::kVoided}}, is_resent ? 1 : 0);
    return last_status;
  };
  EXPECT_EQ(get_reported_status(HoldRequest{}, true), Status::kIndeterminate);
  EXPECT_EQ(get_reported_status(HoldRequest{}, false), Status::kVoided);
  EXPECT_EQ(get_reported_status(LookupRequest{}, true), Status::kVoided);
}

TEST_F(RequestLaneTest, AnswersOnceAndReportsTheSecondGrant) {
  submit_claims(0, 1);
  send_frame(0);
  grant_block(0, 1, 9);
  grant_block(0, 1, 9);
  EXPECT_EQ(seats.size(), 1);
  EXPECT_THAT(unmatched_seats, ElementsAre(9));
}

TEST_F(RequestLaneTest, MergesAReadOnlyWithAnUnsentRead) {
  submit(10, ReadRequest{1});
  submit(11, ReadRequest{1});
  submit(12, ReadRequest{2});
  EXPECT_THAT(send_frame(0), ElementsAre(Pair(0, 2)));
  lane.rewind_requests(0);
  submit(13, ReadRequest{1});
  lane.complete_run({2, 0, 1, {Status::kOk}}, 0);
  EXPECT_THAT(seats, ElementsAre(Pair(10, 0), Pair(11, 0)));
  EXPECT_EQ(lane.get_pending_count(), 2);
}

TEST_F(RequestLaneTest, ReadDoesNotExpireWithAMuchOlderOne) {
  const TimePoint now(kRequestTimeout);
  submit(10, ReadRequest{1});
  submit(11, ReadRequest{1}, now);
  EXPECT_THAT(send_frame(0, now), ElementsAre(Pair(1, 1)));
  EXPECT_THAT(seats, ElementsAre(Pair(10, 0)));
  EXPECT_EQ(last_status, Status::kUnavailable);
}

TEST_F(RequestLaneTest, ReadDoesNotShareALaterDeadline) {
  const TimePoint now(kTargetDelay);
  submit(10, ReadRequest{1}, now);
  submit(11, ReadRequest{1});
  EXPECT_THAT(send_frame(0, now), ElementsAre(Pair(0, 1), Pair(1, 1)));
  EXPECT_EQ(remaining_ms * 1ms, kRequestTimeout - kTargetDelay);
}

TEST_F(RequestLaneTest, DoesNotMergeWithASentReadThatTheHandlerSubmitted) {
  follow_up_request = ReadRequest{1};
  submit_claims(abandoned_origin, 1);
  EXPECT_THAT(send_frame(0), ElementsAre(Pair(1, 1)));
  submit(10, ReadRequest{1});
  EXPECT_THAT(send_frame(0), ElementsAre(Pair(2, 1)));
}

TEST_F(RequestLaneTest, DoesNotMatchAGrantWithARequestThatWasNeverSent) {
  submit_claims(0, 1);
  grant_block(0, 1, 9);
  EXPECT_THAT(seats, IsEmpty());
  EXPECT_THAT(unmatched_seats, ElementsAre(9));
}

TEST_F(RequestLaneTest, LimitsAFrameTo256RunsOf64Requests) {
  submit_claims(1000, 16'385);
  const auto runs = send_frame(0);
  ASSERT_EQ(runs.size(), 256);
  EXPECT_THAT(runs.back(), Pair(16'320, 64));
  EXPECT_THAT(send_frame(0), ElementsAre(Pair(16'384, 1)));
}

TEST_F(RequestLaneTest, KeepsTheUnansweredRequestsWithinTheWindow) {
  window = 3;
  submit_claims(0, 6);
  EXPECT_THAT(send_frame(0), ElementsAre(Pair(0, 3)));
  EXPECT_EQ(lane.get_ready_time(window), kNever);
  grant_block(0, 2, 1);
  EXPECT_THAT(send_frame(0), ElementsAre(Pair(3, 2)));
  lane.rewind_requests(0);
  EXPECT_THAT(send_frame(1), ElementsAre(Pair(2, 3)));
}

TEST_F(RequestLaneTest, SplitsABlockAmongRunsWithOneCallEach) {
  submit_run(70, 3);
  submit_run(5, 2);
  EXPECT_THAT(send_frame(0), ElementsAre(Pair(0, 5)));
  grant_block(1, 3, 100);
  EXPECT_THAT(run_answers, ElementsAre(FieldsAre(71, 2, 100), FieldsAre(5, 1, 102)));
  lane.rewind_requests(0);
  EXPECT_THAT(send_frame(1), ElementsAre(Pair(0, 1), Pair(4, 1)));
  run_answers.clear();
  grant_block(0, 5, 200);
  EXPECT_THAT(run_answers, ElementsAre(FieldsAre(70, 1, 200), FieldsAre(6, 1, 204)));
  EXPECT_THAT(unmatched_seats, ElementsAre(201, 202, 203));
  EXPECT_EQ(lane.get_pending_count(), 0);
}

TEST_F(RequestLaneTest, AnOlderRequestDoesNotGetTheDeadlineOfItsRun) {
  submit(0, ClaimRequest{1, 1, "new"}, TimePoint(1s));
  submit(1, ClaimRequest{1, 1, "old"});
  EXPECT_THAT(send_frame(0, TimePoint(1s)), ElementsAre(Pair(0, 1), Pair(1, 1)));
  EXPECT_EQ(remaining_ms, (kRequestTimeout - 1s) / 1ms);
}

TEST_F(RequestLaneTest, SendsTheRemainingTimeAndNoRunThatHasTooLittle) {
  submit_run(0, 2, 600ms);
  submit_run(10, 1, 900ms);
  EXPECT_THAT(send_frame(0, TimePoint(350ms)), ElementsAre(Pair(2, 1)));
  EXPECT_EQ(remaining_ms, 550);
  EXPECT_THAT(run_answers, ElementsAre(FieldsAre(0, 2, 0)));
}

TEST_F(RequestLaneTest, DropsAnAbandonedRequestOnlyIfItWasNeverSent) {
  abandoned_origin = 1;
  submit_claims(0, 3);
  EXPECT_THAT(send_frame(0), ElementsAre(Pair(0, 1), Pair(2, 1)));
  EXPECT_THAT(seats, ElementsAre(Pair(1, 0)));
  abandoned_origin = 2;
  lane.rewind_requests(0);
  EXPECT_THAT(send_frame(1), ElementsAre(Pair(0, 1), Pair(2, 1)));
}

TEST_F(RequestLaneTest, IgnoresTheRefusalOfAReplacedParent) {
  submit_claims(0, 1);
  send_frame(0);
  lane.rewind_requests(0);
  send_frame(1);
  lane.complete_run({2, 0, 1, {Status::kOverloaded}}, 0);
  EXPECT_THAT(seats, IsEmpty());
  grant_block(0, 1, 7);
  EXPECT_THAT(seats, ElementsAre(Pair(0, 7)));
}

TEST_F(RequestLaneTest, RefusesAnUnsentRequestBeforeASentOneExpires) {
  window = 1;
  submit_claims(0, 2);
  send_frame(0);
  const TimePoint refusal_time(kRequestTimeout - kMinRemainingTime);
  EXPECT_EQ(lane.get_expiry_time(), refusal_time);
  lane.expire_requests(window, refusal_time);
  EXPECT_THAT(seats, ElementsAre(Pair(1, 0)));
  EXPECT_EQ(last_status, Status::kOverloaded);
  EXPECT_EQ(lane.get_expiry_time(), TimePoint(kRequestTimeout));
  lane.expire_requests(window, TimePoint(kRequestTimeout));
  EXPECT_THAT(seats, ElementsAre(Pair(1, 0), Pair(0, 0)));
  EXPECT_EQ(last_status, Status::kUnavailable);
}

TEST_F(RequestLaneTest, ReportsOverloadOnlyWhileTheWindowIsFull) {
  window = 1;
  submit_claims(0, 1);
  const TimePoint refusal_time(kRequestTimeout - kMinRemainingTime);
  lane.expire_requests(window, refusal_time - 1ns);
  EXPECT_THAT(seats, IsEmpty());
  lane.expire_requests(window, refusal_time);
  EXPECT_THAT(seats, ElementsAre(Pair(0, 0)));
  EXPECT_EQ(last_status, Status::kUnavailable);
}

TEST_F(RequestLaneTest, TrimsTheNewestUnsentRequestsOnly) {
  window = 2;
  submit_claims(0, 4);
  send_frame(0);
  lane.trim_queue(3);
  EXPECT_THAT(seats, ElementsAre(Pair(3, 0)));
  lane.trim_queue(0);
  EXPECT_EQ(lane.get_pending_count(), 2);
  window = 3;
  submit_claims(4, 1);
  EXPECT_THAT(send_frame(0), ElementsAre(Pair(2, 1)));
}

TEST_F(RequestLaneTest, AnswersLocallyBothSentAndUnsentRequests) {
  window = 2;
  submit_claims(0, 5);
  send_frame(0);
  lane.answer_queued_requests([](const Origin& origin, ByteView /*request*/) {
    return origin.sequence % 2 != 0 ? std::nullopt : std::optional(Status::kSoldOut);
  });
  EXPECT_THAT(seats, ElementsAre(Pair(0, 0), Pair(2, 0), Pair(4, 0)));
  EXPECT_EQ(last_status, Status::kSoldOut);
  lane.rewind_requests(0);
  window = 5;
  EXPECT_THAT(send_frame(1), ElementsAre(Pair(1, 1), Pair(3, 1)));
}

TEST_F(RequestLaneTest, ExpiresOnlyTheRequestsPastTheirTimeout) {
  submit(1, ReadRequest{1}, TimePoint(0s));
  submit(2, ReadRequest{2}, TimePoint(1s));
  send_frame(0, TimePoint(1s));
  lane.expire_requests(window, TimePoint(kRequestTimeout));
  EXPECT_THAT(seats, ElementsAre(Pair(1, 0)));
  EXPECT_EQ(lane.get_expiry_time(), TimePoint(1s + kRequestTimeout));
}

}  // namespace
}  // namespace tallytree
