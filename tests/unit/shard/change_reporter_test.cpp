#include "protocol/shard/leader/change_reporter.h"

#include <gmock/gmock.h>

#include "protocol/shard/state/shard_state.h"
#include "unit/base/heap_growth.h"
#include "unit/tree/cpu_environment.h"

namespace tallytree {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

constexpr SaleId kSaleId = 7;
constexpr NodeId kChildId{Role::kGateway, 0, 0};

class ChangeReporterTest : public testing::Test, public CpuEnvironment, public DownlinkHandler {
 protected:
  ChangeReporterTest() {
    children.handle_connect(kChildId);
    children.handle_frame(kChildId, encode(UpHeader{.frame_number = 1, .is_active = true}), {});
    apply({1, 1}, CreateLedger{kSaleId});
    apply({1, 2}, AdminVoid{kSaleId, "untracked"});
    apply({1, 3}, TrackChanges{kSaleId});
  }

  void handle_run(const ReceivedRun& /*run*/, TimePoint /*now*/) override {}
  void send_frame(NodeId /*peer*/, ByteView frame) override {
    Decoder decoder(frame);
    for ((void)decoder.read<DownHeader>(); !decoder.is_empty();) {
      const auto run = decoder.read<AnswerRun>();
      statuses.insert(statuses.end(), run.count, run.answer.status);
    }
  }

  void apply(const EntryId& entry, const ShardOperation& operation) {
    state.apply_entry({entry.index, entry.term, share_bytes(encode_shard_entry(operation))});
  }
  void void_key(const EntryId& entry) {
    apply(entry, AdminVoid{kSaleId, std::to_string(entry.index.get_value())});
    reporter.record_change(kSaleId);
  }
  void send_answer(Status status, ByteView body = {}) {
    reporter.send_answer({.sequence = next_sequence++}, {.status = status, .body = body});
  }
  std::optional<ChangeReport> take_report() {
    return reporter.take_report(
        [this](SaleId sale_id) { return state.get_ledgers().at(sale_id).get(); }, now);
  }
  std::vector<SaleId> join_root(const EntryId& entry) {
    return reporter.handle_join_reply({.changes = {{kSaleId, entry}}}, state.get_ledgers());
  }
  std::vector<Status> take_statuses() {
    for (; children.has_unsent_answers(); answer_time += 1s) {
      (void)children.flush({.message_rate = kMessageBudget}, answer_time);
    }
    return std::exchange(statuses, {});
  }

  TimePoint now{1h};
  TimePoint answer_time{1h};
  Downlink children{*this, *this};
  ShardState state;
  ChangeReporter reporter{children};
  SequenceNumber next_sequence = 0;
  std::vector<Status> statuses;
};

TEST_F(ChangeReporterTest, DelaysEachAnswerUntilTheRootHasEveryEarlierChange) {
  send_answer(Status::kNoSeat);
  void_key({1, 4});
  send_answer(Status::kOk);
  EXPECT_THAT(unpack_list<LedgerChange>(take_report().value().changes),
              ElementsAre(FieldsAre(kSaleId, EntryId{1, 4})));
  send_answer(Status::kVoided);
  void_key({1, 5});
  send_answer(Status::kVoided);
  EXPECT_EQ(take_report().value().number, 2);
  EXPECT_THAT(take_statuses(), ElementsAre(Status::kNoSeat));
  reporter.handle_acknowledgement({1});
  EXPECT_THAT(take_statuses(), ElementsAre(Status::kOk, Status::kVoided));
  reporter.handle_acknowledgement({2});
  EXPECT_THAT(take_statuses(), ElementsAre(Status::kVoided));
  EXPECT_EQ(reporter.get_timeout_count(), 0);
}

TEST_F(ChangeReporterTest, DelaysAnswersAgainAfterALateAcknowledgement) {
  void_key({1, 4});
  ASSERT_TRUE(take_report());
  now = reporter.check_timeout(now);
  EXPECT_EQ(reporter.check_timeout(now), kNever);
  void_key({1, 5});
  send_answer(Status::kOk);
  EXPECT_THAT(take_statuses(), ElementsAre(Status::kOk));
  EXPECT_FALSE(take_report());
  reporter.handle_acknowledgement({1});
  send_answer(Status::kVoided);
  EXPECT_THAT(unpack_list<LedgerChange>(take_report().value().changes),
              ElementsAre(FieldsAre(kSaleId, EntryId{1, 5})));
  EXPECT_THAT(take_statuses(), IsEmpty());
}

TEST_F(ChangeReporterTest, ReplacesAnAcknowledgementThatWasLostWithItsSession) {
  void_key({1, 4});
  send_answer(Status::kOk);
  ASSERT_TRUE(take_report());
  EXPECT_THAT(join_root({1, 4}), IsEmpty());
  reporter.handle_acknowledgement({take_report().value().number});
  EXPECT_THAT(take_statuses(), ElementsAre(Status::kOk));
}

TEST_F(ChangeReporterTest, FindsALostChangeBehindLaterOnesInASnapshot) {
  void_key({1, 4});
  void_key({1, 6});
  void_key({3, 20});
  const auto loader = state.create_loader();
  for (const SharedBytes& piece : state.create_snapshot()) {
    loader->add_piece(piece.view);
  }
  loader->finish_loading();
  for (const EntryId& entry : {EntryId{1, 4}, EntryId{1, 6}, EntryId{3, 20}}) {
    EXPECT_THAT(join_root(entry), IsEmpty());
  }
  for (const EntryId& entry : {EntryId{1, 7}, EntryId{2, 10}, EntryId{3, 21}, EntryId{4, 21}}) {
    EXPECT_THAT(join_root(entry), ElementsAre(kSaleId));
  }
}

// A replica that has loaded that change from an earlier release's snapshot would lack its entry.
TEST_F(ChangeReporterTest, ReportsTrackChangesInsteadOfAnEarlierChange) {
  EXPECT_THAT(reporter.handle_join_reply({}, state.get_ledgers()), IsEmpty());
  EXPECT_THAT(unpack_list<LedgerChange>(take_report().value().changes),
              ElementsAre(FieldsAre(kSaleId, EntryId{1, 3})));
}

TEST_F(ChangeReporterTest, BoundsTheSizeOfDelayedAnswers) {
  void_key({1, 4});
  send_answer(Status::kOk, Bytes(Downlink::kMaxUnsentAnswerSize, 'x'));
  send_answer(Status::kOk, Bytes(4000, 'x'));
  EXPECT_THAT(take_statuses(), ElementsAre(Status::kUnavailable));
  reporter.handle_acknowledgement({take_report().value().number});
  EXPECT_TRUE(reporter.has_answer_capacity());
}

TEST_F(ChangeReporterTest, DelayedAnswersShareTheirAllocations) {
  constexpr int kAnswerCount = 1000;
  void_key({1, 4});
  // Alternating statuses form no run, like the grants of unrelated confirmations.
  const auto delay_answer = [this](int index) {
    send_answer(index % 2 == 0 ? Status::kOk : Status::kVoided);
  };
  EXPECT_LE(count_heap_increases(kAnswerCount, delay_answer), kAnswerCount / 20);
  reporter.handle_acknowledgement({take_report().value().number});
  EXPECT_EQ(take_statuses().size(), kAnswerCount);
}

}  // namespace
}  // namespace tallytree
