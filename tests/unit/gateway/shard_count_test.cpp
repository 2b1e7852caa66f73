// Changes of the shard count, and the nodes whose directory lags behind one.
#include <fmt/format.h>

#include "tour_fixture.h"

namespace tallytree {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::Optional;

constexpr int kKeyCount = 32;
constexpr SaleSettings kScheduledSettings{
    .capacity = 1000, .opens_at = INT64_MAX / 2, .hold_seconds = 600};

class ShardCountTest : public TourFixture {
 protected:
  ShardCountTest() {
    for (int index = 0; index < kKeyCount; ++index) {
      keys.push_back(fmt::format("{{customer{}}}order", index));
    }
  }

  void add_shards(int count) {
    for (int index = 0; index < count; ++index) {
      cluster.add_shard();
      cluster.initialize_last_shard();
    }
  }
  [[nodiscard]] std::optional<std::string> request_shard_count(std::uint8_t count) {
    return cluster.get_leader(Role::kRoot).request_shard_count(count, "admin");
  }
  void commit_shard_count(std::uint8_t count) {
    EXPECT_EQ(request_shard_count(count), std::nullopt);
    cluster.run_for(20ms);
    EXPECT_EQ(get_root_status().committed_shard_count, count);
  }
  [[nodiscard]] NodeStatus get_root_status() {
    return cluster.get_leader(Role::kRoot).get_status();
  }
  [[nodiscard]] int get_shard_count(const std::string& sale) { return read_sale(sale).shard_count; }
  void control_sale(const std::string& sale, SaleAction action) {
    expect_status(ControlSale{sale, action});
  }
  void delete_sale(const std::string& sale) {
    control_sale(sale, SaleAction::kClose);
    control_sale(sale, SaleAction::kDelete);
  }
  [[nodiscard]] std::vector<BatchElement> create_claims(std::string_view sale) const {
    std::vector<BatchElement> claims;
    for (const std::string& key : keys) {
      claims.push_back({sale, key});
    }
    return claims;
  }
  void expect_grants(const std::string& sale) {
    EXPECT_THAT(run_claims(create_claims(sale)), Each(Status::kGranted));
    const OperationResult page = cluster.run_operation(ListSeats{.sale = sale, .limit = 1000});
    EXPECT_EQ(std::get<SeatPage>(page.value).rows.size(), kKeyCount);
  }

  std::vector<std::string> keys;
};

TEST_F(ShardCountTest, NewSalesUseAShardOnlyOnceTheCountIsCommitted) {
  EXPECT_THAT(request_shard_count(2), Optional(HasSubstr("has only 1 of 2 shards")));
  cluster.add_shard();
  cluster.run_for(1s);
  EXPECT_THAT(request_shard_count(2), Optional(HasSubstr("no leader of shard-1")));
  create_sale("early", kPlainSettings, "");
  cluster.initialize_last_shard();
  commit_shard_count(2);
  create_sale("late", kPlainSettings, "");

  cluster.restart_nodes();
  cluster.run_for(3s);
  EXPECT_EQ(get_shard_count("early"), 1);
  EXPECT_EQ(get_shard_count("late"), 2);
  expect_grants("early");
  expect_grants("late");
  EXPECT_GT(cluster.get_leader(Role::kShard, 1).get_status().stored_key_count, 0);
}

TEST_F(ShardCountTest, SaleThatIsCreatedDuringTheChangeGetsTheNewCount) {
  add_shards(1);
  commit_shard_count(2);
  for (int delay_ms = 0; delay_ms < 20; ++delay_ms) {
    const std::string sale = fmt::format("sale-{}", delay_ms);
    const std::uint8_t count = 1 + delay_ms % 2;
    cluster.start_operation(CreateSale{sale, kScheduledSettings});
    cluster.run_for(delay_ms * 1ms);
    commit_shard_count(count);
    ASSERT_TRUE(cluster.run_until([this] { return !cluster.has_pending_request(); }));
    EXPECT_EQ(get_shard_count(sale), count) << sale;
  }
}

TEST_F(ShardCountTest, OnlySalesWithoutKeysMove) {
  for (const char* sale : {"scheduled", "opened", "voided"}) {
    create_sale(sale, kScheduledSettings, "");
    EXPECT_THAT(run_claims(create_claims(sale)), Each(Status::kNotOpen));
    EXPECT_EQ(get_shard_count(sale), 1);
  }
  control_sale("opened", SaleAction::kOpen);
  control_sale("opened", SaleAction::kPause);
  for (const std::string& key : keys) {
    expect_status(VoidKey{"voided", key});
  }
  add_shards(2);
  commit_shard_count(3);

  EXPECT_EQ(get_shard_count("scheduled"), 3);
  EXPECT_EQ(get_shard_count("opened"), 1);
  EXPECT_EQ(get_shard_count("voided"), 1);
  control_sale("scheduled", SaleAction::kOpen);
  expect_grants("scheduled");
  EXPECT_EQ(read_sale("scheduled").granted, kKeyCount);
  control_sale("voided", SaleAction::kOpen);
  EXPECT_THAT(run_claims(create_claims("voided")), Each(Status::kVoided));
}

TEST_F(ShardCountTest, MoveKeepsTheVersionOfAdminRequestsValid) {
  const auto version =
      std::get<SaleRecord>(cluster.run_operation(CreateSale{"sale", kScheduledSettings}).value)
          .version;
  add_shards(1);
  commit_shard_count(2);
  expect_status(
      ControlSale{.sale = "sale", .action = SaleAction::kOpen, .expected_version = version});
}

TEST_F(ShardCountTest, TourMovesAsAWholeUntilOneOfItsSalesHasKeysOrIsDeleted) {
  for (const std::string tour : {"opened", "voided", "deleted"}) {
    expect_status(CreateTour{tour, {4, 10}}, Status::kCreated);
  }
  for (const std::string tour : {"tour", "opened", "voided", "deleted"}) {
    create_sale(tour + "-1", kScheduledSettings, tour);
    create_sale(tour + "-2", kScheduledSettings, tour);
  }
  control_sale("opened-1", SaleAction::kOpen);
  expect_status(VoidListedKey{"voided/voided-1", keys.front()});
  delete_sale("deleted-1");
  add_shards(1);
  commit_shard_count(2);

  for (const std::string tour : {"tour", "opened", "voided", "deleted"}) {
    create_sale(tour + "-3", kPlainSettings, tour);
    EXPECT_EQ(get_shard_count(tour + "-2"), tour == "tour" ? 2 : 1) << tour;
    EXPECT_EQ(get_shard_count(tour + "-3"), tour == "tour" ? 2 : 1) << tour;
    expect_grants(tour + "-3");
  }
}

// The parameters are the role whose directory lags, and the shard counts before and after the move.
class StaleDirectoryTest
    : public ShardCountTest,
      public testing::WithParamInterface<std::tuple<Role, std::pair<int, int>>> {
 protected:
  StaleDirectoryTest() {
    add_shards(2);
    commit_shard_count(std::get<1>(GetParam()).first);
    // The sale opens by itself, since the gateway cannot control it while it lags.
    SaleSettings settings = kScheduledSettings;
    settings.opens_at = (cluster.get_time() + 1s).time_since_epoch() / 1us;
    create_sale("sale", settings, "");
    EXPECT_THAT(run_claims(create_claims("sale")), Each(Status::kNotOpen));
    EXPECT_EQ(get_shard_count("sale"), std::get<1>(GetParam()).first);
    cluster.run_for(*settings.opens_at * 1us - cluster.get_time().time_since_epoch() - 40ms);
    cluster.delay_root_frames(std::get<0>(GetParam()));
    commit_shard_count(std::get<1>(GetParam()).second);
  }

  void end_delay() {
    cluster.run_for(20ms);
    cluster.delay_root_frames(std::nullopt);
    ASSERT_TRUE(cluster.run_until([this] { return !cluster.has_pending_request(); }));
  }
};

TEST_P(StaleDirectoryTest, ClaimsReachTheirNewShards) {
  cluster.run_for(40ms);
  cluster.start_claims(create_claims("sale"));
  end_delay();
  std::vector<SeatCount> seats;
  for (const ClaimResult& result : cluster.take_claim_results()) {
    EXPECT_EQ(result.status, Status::kGranted);
    seats.push_back(result.seat);
  }
  for (int index = 0; index < kKeyCount; ++index) {
    EXPECT_THAT(look_up_claim("sale", keys[index]).seats,
                testing::ElementsAre(SeatNumber(seats[index])));
  }
  expect_grants("sale");
}

TEST_P(StaleDirectoryTest, VoidsReachTheirNewShards) {
  for (const std::string& key : keys) {
    cluster.start_operation(VoidKey{"sale", key});
  }
  end_delay();
  cluster.run_for(100ms);
  EXPECT_THAT(run_claims(create_claims("sale")), Each(Status::kVoided));
}

TEST_P(StaleDirectoryTest, LookupsAndConfirmationsGetNoError) {
  for (const std::string& key : keys) {
    cluster.start_operation(LookUpKey{"sale", key});
    cluster.start_operation(ChangeHold{"sale", key});
  }
  const std::vector<BatchElement> elements = create_claims("sale");
  cluster.start_batch({KeyAction::kLookUp, elements});
  cluster.start_batch({KeyAction::kRelease, elements});
  cluster.operation_statuses.clear();
  end_delay();
  EXPECT_THAT(cluster.operation_statuses, Each(Status::kNoSeat));
  EXPECT_EQ(cluster.operation_statuses.size(), 4 * kKeyCount);
}

INSTANTIATE_TEST_SUITE_P(Moves, StaleDirectoryTest,
                         testing::Combine(testing::Values(Role::kGateway, Role::kShard),
                                          testing::Values(std::pair(2, 3), std::pair(3, 2))));

TEST_F(ShardCountTest, ShardIsInUseUntilItsSalesAndToursAreDeleted) {
  add_shards(1);
  commit_shard_count(2);
  create_sale("sale", kPlainSettings);
  expect_grants("sale");
  commit_shard_count(1);
  delete_sale("sale");
  EXPECT_EQ(get_root_status().used_shard_count, 2) << "the tour has its customers' counts";
  expect_status(ControlTour{"tour", SaleAction::kDelete});
  EXPECT_EQ(get_root_status().used_shard_count, 0);
}

class RetiredShardTest : public ShardCountTest {
 protected:
  RetiredShardTest() {
    expect_status(ControlTour{"tour", SaleAction::kDelete});
    create_sale("small", kPlainSettings, "");
    add_shards(1);
    commit_shard_count(2);
    create_sale("large", kPlainSettings, "");
    expect_grants("large");
    cluster.back_up_disks(Role::kRoot);
    commit_shard_count(1);
    delete_sale("large");
    cluster.retire_shard();
    cluster.run_for(2s);
  }
};

TEST_F(ShardCountTest, CursorOfARetiredShardMissesNoChangeOfASaleThatMovesToItsSuccessor) {
  expect_status(ControlTour{"tour", SaleAction::kDelete});
  add_shards(1);
  commit_shard_count(2);
  create_sale("next", kScheduledSettings, "");
  create_sale("large", kPlainSettings, "");
  expect_grants("large");
  ReadChanges request{.limit = 1000};
  const auto count_changes = [&] {
    const OperationResult result = cluster.run_operation(request);
    EXPECT_EQ(result.status, Status::kOk);
    const auto& page = std::get<ChangePage>(result.value);
    request = {.start = JournalStart::kPosition, .after = page.next_after, .limit = 1000};
    int count = 0;
    for (Decoder decoder(page.changes); !decoder.is_empty(); ++count) {
      std::ignore = decoder.read<Change>();
    }
    return count;
  };
  EXPECT_EQ(count_changes(), kKeyCount);

  commit_shard_count(1);
  delete_sale("large");
  cluster.retire_shard();
  add_shards(1);
  commit_shard_count(2);
  control_sale("next", SaleAction::kOpen);
  expect_grants("next");
  EXPECT_EQ(count_changes(), kKeyCount + 1) << "the grants, and the deletion";
  EXPECT_EQ(count_changes(), 0);
}

TEST_F(RetiredShardTest, IsNoOutageAndARestartedRootDoesNotWaitForIt) {
  EXPECT_TRUE(cluster.get_gateway().get_status().is_ready);
  EXPECT_FALSE(cluster.get_gateway().get_status().has_outage);
  cluster.restart_nodes(false, false);
  cluster.run_for(3s);
  expect_grants("small");
}

TEST_F(RetiredShardTest, ReturnsEmptyWithoutALossReport) {
  add_shards(1);
  commit_shard_count(2);
  create_sale("next", kPlainSettings, "");
  expect_grants("next");
  expect_grants("small");
  EXPECT_EQ(get_root_status().failed_sale_count, 0);
}

TEST_F(RetiredShardTest, RootFromBeforeTheRetirementReportsItsLoss) {
  cluster.restart_nodes();
  cluster.run_for(3s);
  expect_status(ReadSale{"small"}, Status::kDataLoss);
  expect_status(CreateSale{"next", kPlainSettings}, Status::kDataLoss);
}

}  // namespace
}  // namespace tallytree
