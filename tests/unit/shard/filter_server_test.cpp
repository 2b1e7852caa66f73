#include "protocol/shard/leader/filter_server.h"

#include <gtest/gtest.h>

#include "unit/raft/scripted_replica.h"
#include "unit/tree/cpu_environment.h"

namespace tallytree {
namespace {

constexpr SaleId kSaleId = 7;
constexpr HashKey kHashKey = {1, 2, 3};
constexpr LedgerIndex kFinalLength = 2;
constexpr NodeId kCombinerId{Role::kCombiner, 0, 0};

// The root has sealed a sale with kFinalLength seats in this shard. A filter of a ledger that does
// not hold exactly those winners would make gateways refuse one of them.
class FilterServerTest : public testing::Test, public DownlinkHandler, public CpuEnvironment {
 public:
  FilterServerTest() {
    directory.store_record({.id = kSaleId,
                            .version = 1,
                            .name = "sale",
                            .settings = {.capacity = kFinalLength.get_value()},
                            .state = SaleState::kSoldOut,
                            .hash_key = kHashKey,
                            .shard_count = 1,
                            .final_lengths = {kFinalLength}});
    apply_operation(CreateLedger{kSaleId, kHashKey});
    apply_operation(LoggedClaim{kSaleId, 1, "a"});
    apply_operation(LoggedClaim{kSaleId, 1, "b"});
    combiners.handle_connect(kCombinerId);
    combiners.handle_frame(kCombinerId, encode(UpHeader{.frame_number = 1, .is_active = true}), {});
  }

  void handle_run(const ReceivedRun& /*run*/, TimePoint /*now*/) override {}
  void send_frame(NodeId /*peer*/, ByteView frame) override { last_frame = frame; }
  void run_in_background(std::function<void()> task) override {
    is_deferring_tasks ? deferred_tasks.push_back(std::move(task)) : task();
  }

  void run_deferred_tasks() {
    for (const auto& task : std::exchange(deferred_tasks, {})) {
      task();
    }
  }
  void apply_operation(const ShardOperation& operation) {
    state.apply_entry({1, 1, share_bytes(encode_shard_entry(operation))});
  }
  void allocate_seats(LedgerIndex length) {
    const LedgerIndex index = state.find_ledger(kSaleId)->get_allocated_length();
    apply_operation(
        AddBlock{kSaleId, {{index, length - index}, SeatNumber(index.get_value() + 1)}});
  }
  void request_chunk() {
    filters.handle_request(*sales.find_sale(kSaleId),
                           {.lane = get_request_lane(get_shard_group(0))}, request);
  }
  // The body is valid until the next frame.
  Answer take_answer() {
    (void)filters.flush();
    (void)combiners.flush({.message_rate = kMessageBudget}, {});
    Decoder decoder(last_frame);
    (void)decoder.read<DownHeader>();
    return decoder.read<AnswerRun>().answer;
  }
  // Returns the total size of the chunks that leave at context.now.
  std::size_t take_chunks() {
    deadline = filters.flush();
    last_frame = encode(DownHeader{});
    (void)combiners.flush({.message_rate = kMessageBudget}, context.now);
    Decoder decoder(last_frame);
    (void)decoder.read<DownHeader>();
    std::size_t size = 0;
    while (!decoder.is_empty()) {
      size += decoder.read<AnswerRun>().answer.body.size();
    }
    return size;
  }
  // Returns the size of the first chunks, which leave at once.
  std::size_t request_burst(int request_count) {
    allocate_seats(kFinalLength);
    for (int index = 0; index < request_count; ++index) {
      request_chunk();
    }
    return take_chunks();
  }

  TimePoint deadline;
  raft::ScriptedReplica node;
  Downlink combiners{*this, *this};
  LeaderContext context{.combiners = combiners,
                        .unlogged_claims = ReadQueue<UnloggedClaim>(*node.replica)};
  SaleDirectory directory{Role::kShard};
  ShardState state;
  SaleTable sales{context, directory, state};
  FilterServer filters{context, sales, *this};
  FilterRequest request{.sale_id = kSaleId,
                        .final_length = kFinalLength,
                        .block_count = WinnerFilter::compute_block_count(kFinalLength)};
  Bytes last_frame;
  bool is_deferring_tasks = false;
  std::vector<std::function<void()>> deferred_tasks;
};

TEST_F(FilterServerTest, ServesAFilterOfTheWinners) {
  allocate_seats(kFinalLength);
  request_chunk();
  const WinnerFilter filter(kFinalLength,
                            WinnerFilter::verify_chunk(request, take_answer()).value());
  EXPECT_FALSE(filter.excludes_key(hash_claim_key(kHashKey, "a")));
  EXPECT_FALSE(filter.excludes_key(hash_claim_key(kHashKey, "b")));
  EXPECT_TRUE(filter.excludes_key(hash_claim_key(kHashKey, "c")));
}

TEST_F(FilterServerTest, SpreadsABurstOfChunksOverTime) {
  const std::size_t chunk_size = 8 + request.block_count * WinnerFilter::kBlockSize;
  std::size_t total_size = request_burst(10'000);
  EXPECT_NEAR(total_size, ChunkBudget::kBurstSize, chunk_size);
  EXPECT_LT(deadline, context.now + 1ms);
  while (deadline < TimePoint() + 1s) {
    context.now += 10ms;
    const std::size_t size = take_chunks();
    EXPECT_LE(size, 10ms / ChunkBudget::kTimePerByte + chunk_size);
    total_size += size;
  }
  EXPECT_EQ(total_size, 10'000 * chunk_size);
}

TEST_F(FilterServerTest, SendsMoreChunksWhileItRefusesClaims) {
  (void)request_burst(10'000);
  filters.record_refused_claims(1000);
  EXPECT_NEAR(take_chunks(), 1000 * ChunkBudget::kSizePerClaim, 300);
}

TEST_F(FilterServerTest, SendsNoChunkForAnExpiredRequest) {
  (void)request_burst(10'000);
  context.now += kRequestTimeout;
  EXPECT_EQ(take_chunks(), 0);
  EXPECT_GT(deadline, context.now + 1s);
}

TEST_F(FilterServerTest, RefusesUntilTheLastBlockIsLogged) {
  allocate_seats(kFinalLength - 1);
  request_chunk();
  EXPECT_EQ(take_answer().status, Status::kUnavailable);
}

TEST_F(FilterServerTest, BuildOverlapsTheCommitOfTheLastBlock) {
  is_deferring_tasks = true;
  allocate_seats(kFinalLength - 1);
  request_chunk();
  (void)filters.flush();
  run_deferred_tasks();
  allocate_seats(kFinalLength);
  EXPECT_TRUE(WinnerFilter::verify_chunk(request, take_answer()));
}

TEST_F(FilterServerTest, RefusesALengthThatIsNotFinal) {
  allocate_seats(kFinalLength);
  request.final_length = kFinalLength - 1;
  request_chunk();
  EXPECT_EQ(take_answer().status, Status::kUnavailable);
}

TEST_F(FilterServerTest, RefusesNoWinnerBeyondTheFinalLengthOfARestoredRoot) {
  apply_operation(LoggedClaim{kSaleId, 1, "c"});
  apply_operation(AddBlock{kSaleId, {{0, 3}, 1}});
  SaleServer& sale = *sales.find_sale(kSaleId);
  sale.answer_known_key({.lane = get_request_lane(get_shard_group(0))},
                        sale.get_ledger().find_record("c").value());
  EXPECT_EQ(take_answer().status, Status::kGranted);
}

TEST_F(FilterServerTest, RefusesAFinalLengthBelowTheServedOne) {
  apply_operation(LoggedClaim{kSaleId, 1, "c"});
  apply_operation(AddBlock{kSaleId, {{0, 3}, 1}});
  request_chunk();
  EXPECT_EQ(take_answer().status, Status::kUnavailable);
}

TEST_F(FilterServerTest, RefusesASuspectLedger) {
  allocate_seats(kFinalLength);
  sales.find_sale(kSaleId)->mark_suspect();
  request_chunk();
  EXPECT_EQ(take_answer().status, Status::kUnavailable);
}

TEST_F(FilterServerTest, RefusesALedgerThatBecomesSuspectBeforeTheBuild) {
  allocate_seats(kFinalLength);
  request_chunk();
  sales.find_sale(kSaleId)->mark_suspect();
  EXPECT_EQ(take_answer().status, Status::kUnavailable);
}

TEST_F(FilterServerTest, AnswersOnceTheBackgroundTasksHaveRunAndDoesNotPollThem) {
  is_deferring_tasks = true;
  allocate_seats(kFinalLength);
  request_chunk();
  EXPECT_EQ(filters.flush(), context.now + kFilterRetentionPeriod);
  EXPECT_FALSE(filters.is_built(request));
  run_deferred_tasks();
  EXPECT_TRUE(WinnerFilter::verify_chunk(request, take_answer()));
}

TEST_F(FilterServerTest, RefusesALedgerThatBecomesSuspectDuringTheBackgroundTasks) {
  is_deferring_tasks = true;
  allocate_seats(kFinalLength);
  request_chunk();
  (void)filters.flush();
  sales.find_sale(kSaleId)->mark_suspect();
  run_deferred_tasks();
  EXPECT_EQ(take_answer().status, Status::kUnavailable);
  EXPECT_EQ(filters.get_memory_size(), 0);
}

}  // namespace
}  // namespace tallytree
