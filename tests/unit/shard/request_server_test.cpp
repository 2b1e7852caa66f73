#include "protocol/shard/leader/request_server.h"

#include <gmock/gmock.h>

#include "protocol/shard/leader/commit_handler.h"
#include "protocol/shard/leader/delivery_barrier_server.h"
#include "protocol/shard/state/hold_queries.h"
#include "unit/base/heap_growth.h"
#include "unit/raft/scripted_replica.h"
#include "unit/tree/cpu_environment.h"

namespace tallytree {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

constexpr SaleId kSaleId = 7;
constexpr NodeId kChildId{Role::kCombiner, 0, 0};
constexpr Origin kClaimOrigin{.lane = kLanesPerGroup};
constexpr Origin kReceiptOrigin{.lane = kLanesPerGroup + 1};

class RequestServerTest : public testing::Test,
                          public DownlinkHandler,
                          public UplinkHandler,
                          public CpuEnvironment {
 public:
  RequestServerTest() {
    node.recover_unchanged();
    node.establish_leader();
    directory.store_record({.id = kSaleId,
                            .version = 1,
                            .name = "sale",
                            .settings = {.capacity = 1000},
                            .shard_count = 1});
    state.set_observer(&commits);
    EXPECT_NE(sales.find_sale(kSaleId), nullptr);
    children.handle_connect(kChildId);
    children.handle_frame(kChildId, encode(UpHeader{.frame_number = 1, .is_active = true}), {});
  }

  void handle_run(const ReceivedRun& /*run*/, TimePoint /*now*/) override {}
  void handle_answer(const Origin& /*origin*/, ByteView /*request*/,
                     const Answer& /*answer*/) override {}
  void send_frame(NodeId /*peer*/, ByteView frame) override {
    Decoder decoder(frame);
    for ((void)decoder.read<DownHeader>(); !decoder.is_empty();) {
      const auto run = decoder.read<AnswerRun>();
      answers.emplace_back(run.first_sequence, run.count, run.answer.status);
    }
  }

  auto take_answers() {
    // The second flush is after every delay of an answer.
    for (int count = 0; count < 2; ++count) {
      answer_time += 1s;
      (void)children.flush({.message_rate = kMessageBudget}, answer_time);
    }
    return std::exchange(answers, {});
  }
  SaleRecord add_second_sale() {
    return *directory.store_record({.id = kSaleId + 1,
                                    .version = 2,
                                    .name = "second",
                                    .settings = {.capacity = 1000},
                                    .shard_count = 1});
  }

  [[nodiscard]] Bytes join_snapshot() const {
    Bytes snapshot;
    for (const SharedBytes& piece : state.create_snapshot()) {
      snapshot += piece.view;
    }
    return snapshot;
  }

  void send_claim(SequenceNumber sequence, SaleId sale_id, ByteView key) {
    const Bytes request = encode(Request(ClaimRequest{sale_id, 1, key}));
    server.handle_requests(kClaimOrigin.advance_by(sequence), std::array{ByteView(request)});
  }

  void send_receipt(SequenceNumber sequence, IndexRange range) {
    const Bytes request = encode(Request(ReceiptBatch{encode(WrittenReceipt{kSaleId, range})}));
    server.handle_requests(kReceiptOrigin.advance_by(sequence), std::array{ByteView(request)});
  }
  // Logs the claim of key "a" that send_report reports.
  void log_attempt() {
    const Bytes request =
        encode(Request(ClaimRequest{.sale_id = kSaleId, .quantity = 1, .key = "a", .attempt = 5}));
    server.handle_requests(kClaimOrigin, std::array{ByteView(request)});
    apply_entry(propose_entry({}));
  }
  void send_report(SequenceNumber sequence) {
    const Bytes report = encode(Request(FailedClaim{kSaleId, "a", 5}));
    server.handle_requests(kReceiptOrigin.advance_by(sequence), std::array{ByteView(report)});
  }
  void log_first_block() {
    ASSERT_TRUE(sales.find_sale(kSaleId)->handle_block({.range = {0, 1}, .first_seat = 1}));
    apply_entry(propose_entry({}));
  }
  // Returns the entry that is due at `now` without its SetEntryTime, or an empty one.
  Bytes propose_entry(TimePoint now) {
    (void)context.entries.flush(*node.replica, now);
    node.run_step();
    Bytes entry;
    for (const raft::Frame& frame : std::exchange(node.sent_frames[1], {})) {
      if (frame.append && !frame.append->entries.empty()) {
        entry = frame.append->entries.back().command;
        entry.erase(sizeof(kShardEntryMarker), get_encoded_size(ShardOperation(SetEntryTime())));
      }
    }
    return entry;
  }
  void apply_entry(const Bytes& entry, raft::Term term = 1) {
    state.apply_entry({1, term, share_bytes(entry)});
  }

  raft::ScriptedReplica node{raft::make_disk(1, {1})};
  Downlink children{*this, *this};
  Uplink uplink{{.id = {Role::kShard, 0, 0}, .shard_count = 1}, *this, *this};
  ShardState state;
  RootSession root{uplink, *this, state, 1};
  LeaderContext context{
      .term = 1, .combiners = children, .unlogged_claims = ReadQueue<UnloggedClaim>(*node.replica)};
  SaleDirectory directory{Role::kShard};
  SaleTable sales{context, directory, state};
  FilterServer filters{context, sales, *this};
  HoldServer holds{context, sales, state, root, *node.replica};
  HoldRequestServer hold_requests{context, sales, *node.replica};
  ClaimQueue claims{context, sales};
  CommitHandler commits{context, sales, claims, holds, hold_requests};
  JournalServer journal{context, state, directory, *node.replica, {}};
  RequestServer server{
      {context, sales, directory, *node.replica, root, filters, hold_requests, journal}};
  TimePoint answer_time;
  std::vector<std::tuple<SequenceNumber, std::uint32_t, Status>> answers;
};

TEST_F(RequestServerTest, BlockThatWasGrantedBeforeItsPredecessorHasItsOwnTimer) {
  directory.store_record({.id = kSaleId + 1,
                          .version = 2,
                          .name = "held",
                          .settings = {.capacity = 1000, .hold_seconds = 1},
                          .state = directory.find_by_id(kSaleId)->state,
                          .shard_count = 1});
  SaleServer& sale = *sales.find_sale(kSaleId + 1);
  send_claim(0, sale.get_id(), "a");
  send_claim(1, sale.get_id(), "b");
  apply_entry(propose_entry({}));
  ASSERT_TRUE(sale.handle_block({.range = {0, 1}, .first_seat = 1, .granted_at = 9'000'000}));
  ASSERT_TRUE(sale.handle_block({.range = {1, 1}, .first_seat = 2, .granted_at = 1'000'000}));
  apply_entry(propose_entry({}));
  EXPECT_EQ(context.waiting_claim_count, 0);
  apply_entry(encode_shard_entry(AdvanceTimers{.sale_id = sale.get_id(), .max_count = 10},
                                 AdvanceTimers{.sale_id = sale.get_id(),
                                               .service_time_us = 1'000'000,
                                               .max_count = 10,
                                               .confirmed_time = 2'000'000}),
              2);
  EXPECT_EQ(sale.get_ledger().holds->find_refusal(0), std::nullopt);
  EXPECT_EQ(sale.get_ledger().holds->find_refusal(1), Status::kExpired);
}

TEST_F(RequestServerTest, JournalStopsGrowingWhileMemoryIsFull) {
  for (const bool is_full : {true, false}) {
    context.is_memory_full = is_full;
    (void)journal.flush();
    context.entries.mark_due();
    apply_entry(propose_entry({}));
    EXPECT_EQ(state.get_journal().get_header().capacity, is_full ? 65'536 : 4'194'304);
  }
}

TEST_F(RequestServerTest, ThrowsAtAnInvalidClaimOfTheCurrentFrame) {
  const Bytes request = encode(Request(ClaimRequest{kSaleId, 0, "a"}));
  EXPECT_THROW(server.handle_requests(kClaimOrigin, std::array{ByteView(request)}), DecodeError);
}

TEST_F(RequestServerTest, RefusesACopyOfAClaimThatItsReportHasOvertaken) {
  send_report(0);
  context.failed_attempts.expire_attempts({});
  const Bytes copy =
      encode(Request(ClaimRequest{.sale_id = kSaleId, .quantity = 1, .key = "a", .attempt = 5}));
  const Bytes retry =
      encode(Request(ClaimRequest{.sale_id = kSaleId, .quantity = 1, .key = "a", .attempt = 6}));
  server.handle_requests(kClaimOrigin, std::array{ByteView(copy), ByteView(retry)});
  EXPECT_THAT(take_answers(), ElementsAre(FieldsAre(0, 1, Status::kUnavailable)));
  EXPECT_EQ(context.waiting_claim_count, 1);
}

TEST_F(RequestServerTest, AnswersAReportOnceItsGapIsApplied) {
  log_attempt();
  log_first_block();
  EXPECT_THAT(take_answers(), ElementsAre(FieldsAre(0, 1, Status::kGranted)));
  send_report(0);
  apply_entry(propose_entry({}));
  EXPECT_THAT(take_answers(), IsEmpty());
  apply_entry(propose_entry({}));
  EXPECT_THAT(take_answers(), ElementsAre(FieldsAre(0, 1, Status::kOk)));
  EXPECT_EQ(state.find_ledger(kSaleId)->deliveries.get_state(0), DeliveryState::kGap);
}

TEST_F(RequestServerTest, ReportThatWaitsForItsBlockDoesNotCountAsAClaim) {
  log_attempt();
  send_report(0);
  apply_entry(propose_entry({}));
  EXPECT_EQ(context.waiting_claim_count, 1);
  context.now += 2 * kRequestTimeout;
  sales.expire_claims();
  EXPECT_EQ(context.waiting_claim_count, 1);
}

TEST_F(RequestServerTest, DoesNotLogTheReportOfAnAcknowledgedSeat) {
  log_attempt();
  log_first_block();
  send_receipt(0, {0, 1});
  (void)propose_entry({});
  apply_entry(propose_entry(TimePoint(kMaxEntryDeferral)));
  (void)take_answers();
  send_report(1);
  EXPECT_TRUE(context.entries.is_empty());
  EXPECT_THAT(take_answers(), ElementsAre(FieldsAre(1, 1, Status::kOk)));
}

TEST_F(RequestServerTest, RefusesOnlyTheInvalidRequestsOfADeferredRun) {
  const Bytes first = encode(Request(ClaimRequest{kSaleId, 1, "a"}));
  const Bytes invalid = encode(Request(ClaimRequest{kSaleId, 0, "b"}));
  const Bytes last = encode(Request(ClaimRequest{kSaleId, 1, "c"}));
  const std::array<ByteView, 4> requests{first, invalid, ByteView(last).substr(0, 5), last};
  server.handle_deferred_requests(kClaimOrigin, requests, false);
  EXPECT_THAT(take_answers(), ElementsAre(FieldsAre(1, 2, Status::kUnavailable)));
  EXPECT_EQ(context.waiting_claim_count, 2);
  apply_entry(propose_entry({}));
  EXPECT_EQ(state.get_ledgers().at(kSaleId)->keys.get_key_count(), 2);
}

TEST_F(RequestServerTest, PostponedDuplicatesDoNotDelayTheLastSeat) {
  for (int index = 0; index < 999; ++index) {
    send_claim(0, kSaleId, std::to_string(index));
  }
  // The first duplicate is logged in place of the last seat, and the later claims are postponed.
  for (int index = 0; index < 100; ++index) {
    send_claim(0, kSaleId, std::to_string(index));
  }
  send_claim(0, kSaleId, "last");
  apply_entry(propose_entry({}));
  server.release_postponed_claims(*sales.find_sale(kSaleId));
  apply_entry(propose_entry({}));
  EXPECT_EQ(state.get_ledgers().at(kSaleId)->keys.get_key_count(), 1000);
}

TEST_F(RequestServerTest, ReceiptsCountAndAreAnsweredOnceApplied) {
  for (int index = 0; index < 70; ++index) {
    send_claim(0, kSaleId, std::to_string(index));
  }
  apply_entry(propose_entry({}));
  send_receipt(0, {62, 4});
  send_receipt(1, {0, 1});
  EXPECT_THAT(propose_entry({}), IsEmpty());
  const Bytes entry = propose_entry(TimePoint(kMaxEntryDeferral));
  send_receipt(2, {1, 1});
  const DeliveryMap& deliveries = state.find_ledger(kSaleId)->deliveries;
  EXPECT_EQ(deliveries.count_prefix(70).acknowledged, 0);
  EXPECT_THAT(take_answers(), IsEmpty());

  apply_entry(entry);
  EXPECT_THAT(take_answers(), ElementsAre(FieldsAre(0, 2, Status::kOk)));
  EXPECT_EQ(deliveries.count_prefix(70).acknowledged, 5);
}

TEST_F(RequestServerTest, LeaderChangesNoLedgerBeforeItsEntryIsApplied) {
  send_claim(0, kSaleId, "a");
  EXPECT_EQ(state.find_ledger(kSaleId), nullptr);
  apply_entry(propose_entry({}));
  const Bytes snapshot = join_snapshot();
  ASSERT_TRUE(sales.find_sale(kSaleId)->handle_block({.range = {0, 1}, .first_seat = 1}));
  send_receipt(0, {0, 1});
  const Bytes entry = propose_entry({});
  EXPECT_EQ(join_snapshot(), snapshot);
  apply_entry(entry);
  EXPECT_NE(join_snapshot(), snapshot);
}

TEST_F(RequestServerTest, RefusesAProposedBlockWithOtherSeats) {
  send_claim(0, kSaleId, "a");
  apply_entry(propose_entry({}));
  SaleServer& sale = *sales.find_sale(kSaleId);
  ASSERT_TRUE(sale.handle_block({.range = {0, 1}, .first_seat = 1}));
  EXPECT_TRUE(sale.handle_block({.range = {0, 1}, .first_seat = 1}));
  EXPECT_FALSE(sale.handle_block({.range = {0, 1}, .first_seat = 2}));
}

TEST_F(RequestServerTest, AnswersTheClaimsOfAllSalesInTheirOrder) {
  add_second_sale();
  send_claim(0, kSaleId, "a");
  send_claim(1, kSaleId + 1, "b");
  send_claim(2, kSaleId, "c");
  apply_entry(propose_entry({}));
  ASSERT_TRUE(sales.find_sale(kSaleId + 1)->handle_block({.range = {0, 1}, .first_seat = 1}));
  ASSERT_TRUE(sales.find_sale(kSaleId)->handle_block({.range = {0, 2}, .first_seat = 1}));
  apply_entry(propose_entry({}));
  SequenceNumber next_sequence = 0;
  for (const auto& [sequence, count, status] : take_answers()) {
    EXPECT_EQ(std::pair(sequence, status), std::pair(next_sequence, Status::kGranted));
    next_sequence += count;
  }
  EXPECT_EQ(next_sequence, 3);
}

TEST_F(RequestServerTest, RefusalOvertakesAClaimThatWaitsForTheRoot) {
  SaleRecord record = add_second_sale();
  send_claim(0, kSaleId, "a");
  send_claim(1, kSaleId + 1, "b");
  apply_entry(propose_entry({}));
  ++record.version;
  record.state = SaleState::kSoldOut;
  record.final_lengths = {0};
  directory.store_record(record);
  context.now += kTargetDelay;
  claims.answer_overtaking_claims();
  EXPECT_THAT(take_answers(), ElementsAre(FieldsAre(1, 1, Status::kSoldOut)));
  EXPECT_EQ(context.waiting_claim_count, 1);
}

TEST_F(RequestServerTest, DrainingPrefixWaitsForABlockThatTheRootWithholds) {
  send_claim(0, kSaleId, "a");
  apply_entry(propose_entry({}));
  RootSession session(uplink, *this, state, 1);
  session.flush(state, sales, {});
  ASSERT_TRUE(session.accept_join_reply({.join_id = session.get_join_id()}));
  Bytes& messages = uplink.get_outgoing_messages();
  messages.clear();
  DeliveryBarrierServer barriers(context, sales, *node.replica, session, holds);
  const raft::ReadNumber read_number = node.replica->request_read();
  barriers.handle_request({.sale_id = kSaleId, .prefix = {.length = 1, .is_draining = true}});
  barriers.handle_barrier({1, {{.active_mask = 1, .started_mask = 1}}});
  node.run_step();
  node.receive_reply(1, {.read_number = read_number});
  const auto take_report = [&] {
    (void)barriers.flush(true);
    return std::get<PrefixReport>(Decoder(std::exchange(messages, {})).read<ShardMessage>());
  };
  EXPECT_EQ(take_report().pending_barrier, 1);

  ASSERT_TRUE(sales.find_sale(kSaleId)->handle_block({.range = {0, 1}, .first_seat = 1}));
  apply_entry(propose_entry({}));
  EXPECT_THAT(take_report(), FieldsAre(kSaleId, 1, PrefixTotals{.granted = 1}, kNoBarrier));
}

TEST_F(RequestServerTest, SealedSaleDeniesNoSeatBeforeItsLastBlock) {
  send_claim(0, kSaleId, "a");
  apply_entry(propose_entry({}));
  SaleServer& sale = *sales.find_sale(kSaleId);
  SaleRecord record = sale.get_record();
  ++record.version;
  record.state = SaleState::kClosed;
  record.final_lengths = {1};
  directory.store_record(record);
  EXPECT_EQ(sale.look_up_key("a").status, Status::kUnavailable);
  EXPECT_EQ(sale.look_up_key("other").status, Status::kUnavailable);
  ASSERT_TRUE(sale.has_unlogged_block("other"));
  std::optional<Status> status;
  sale.defer_until_logged("other", [&] { status = sale.look_up_key("other").status; });

  ASSERT_TRUE(sale.handle_block({.range = {0, 1}, .first_seat = 1}));
  apply_entry(propose_entry({}));
  EXPECT_EQ(sale.look_up_key("a").status, Status::kGranted);
  EXPECT_EQ(sale.look_up_key("other").status, Status::kNoSeatFinal);
  sale.handle_state_change();
  EXPECT_EQ(status, Status::kNoSeatFinal);
}

TEST_F(RequestServerTest, LookupOfAStoredKeyWaitsForItsBlock) {
  send_claim(0, kSaleId, "a");
  apply_entry(propose_entry({}));
  SaleServer& sale = *sales.find_sale(kSaleId);
  EXPECT_FALSE(sale.has_unlogged_block("other"));
  ASSERT_TRUE(sale.has_unlogged_block("a"));
  std::optional<Status> status;
  sale.defer_until_logged("a", [&] { status = sale.look_up_key("a").status; });

  ASSERT_TRUE(sale.handle_block({.range = {0, 1}, .first_seat = 1}));
  apply_entry(propose_entry({}));
  EXPECT_EQ(status, Status::kGranted);
}

TEST_F(RequestServerTest, ConfirmationOfAVoidedKeyIsVoidedWhenItsBlockHasJustArrived) {
  send_claim(0, kSaleId, "a");
  apply_entry(propose_entry({}));
  apply_entry(encode_shard_entry(AdminVoid{kSaleId, "a", "admin", 0}), 0);
  SaleServer& sale = *sales.find_sale(kSaleId);
  ASSERT_TRUE(sale.handle_block({.range = {0, 1}, .first_seat = 1}));
  hold_requests.answer_probe(sale, kClaimOrigin.advance_by(1), "a", HoldAction::kConfirm);
  EXPECT_THAT(take_answers(), ElementsAre(FieldsAre(1, 1, Status::kVoided)));
}

TEST_F(RequestServerTest, ClosedSaleMayOfferUntilItsProposedTimerCommandIsApplied) {
  root.record_root_time(1);
  SaleServer& sale = *sales.find_sale(kSaleId);
  SaleRecord record = sale.get_record();
  ++record.version;
  record.settings.hold_seconds = 1;
  directory.store_record(record);
  send_claim(0, kSaleId, "a");
  apply_entry(propose_entry({}));
  const Block block{.range = {0, 1}, .first_seat = 1};

  ASSERT_TRUE(sale.handle_block(block));
  apply_entry(propose_entry({}));
  (void)holds.flush();
  const Bytes timer_entry = propose_entry({});

  ++record.version;
  record.state = SaleState::kClosed;
  record.final_lengths = {1};
  directory.store_record(record);
  EXPECT_TRUE(holds.has_late_offer(sale.get_record()));
  apply_entry(timer_entry);
  EXPECT_FALSE(holds.has_late_offer(sale.get_record()));
}

TEST_F(RequestServerTest, PendingConfirmationsShareTheirAllocations) {
  constexpr int kKeyCount = 900;
  SaleServer& sale = *sales.find_sale(kSaleId);
  SaleRecord record = sale.get_record();
  ++record.version;
  record.settings.hold_seconds = 600;
  directory.store_record(record);
  const auto send_request = [this](const Request& request) {
    server.handle_requests(kClaimOrigin, std::array{ByteView(encode(request))});
  };
  for (int index = 0; index < kKeyCount; ++index) {
    send_request(ClaimRequest{kSaleId, 1, std::to_string(index)});
  }
  apply_entry(propose_entry({}));
  const Block block{.range = {0, kKeyCount}, .first_seat = 1};

  ASSERT_TRUE(sale.handle_block(block));
  apply_entry(propose_entry({}));

  const Ledger& ledger = sale.get_ledger();
  const WallTime expires_at = find_expiry_time(ledger, 0).value();
  const auto confirm_key = [&](int index) {
    send_request(HoldRequest{kSaleId, HoldAction::kConfirm, std::to_string(index), expires_at});
  };
  EXPECT_LE(count_heap_increases(kKeyCount, confirm_key), kKeyCount / 20);
  apply_entry(propose_entry({}));
  EXPECT_EQ(get_hold_status(ledger, kKeyCount - 1), HoldStatus::kConfirmed);
}

}  // namespace
}  // namespace tallytree
