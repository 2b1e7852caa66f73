#include <gmock/gmock.h>

#include <bit>

#include "protocol/root/state/root_state.h"

namespace tallytree {
namespace {

using root_format::ControlCommand;
using root_format::ControlTourCommand;
using root_format::CreateCommand;
using root_format::CreateTourCommand;
using root_format::EditTourCommand;
using testing::ElementsAre;
using enum SaleAction;

constexpr root_format::Settings kHoldSettings{.capacity = 5, .hold_seconds = 60};

class TourRulesTest : public testing::Test, public RootObserver {
 public:
  TourRulesTest() {
    state.set_observer(this);
    apply(CreateTourCommand{"tour", {4, 10}, create_hash_key(), 2});
  }

  [[nodiscard]] raft::Term get_term() const override { return 1; }
  void handle_command_result(const CommandResult& result) override { status = result.status; }

  Status apply(const root_format::Command& command) {
    state.apply_entry({++index, 1, share_bytes(root_format::encode_command(command))});
    return status;
  }
  [[nodiscard]] HashKey create_hash_key() const {
    return std::bit_cast<HashKey>(std::array<std::uint64_t, 2>{1, index.get_value()});
  }
  [[nodiscard]] CreateCommand build_creation(const std::string& name,
                                             root_format::Settings settings) const {
    return {.name = name,
            .settings = settings,
            .hash_key = create_hash_key(),
            .shard_count = 3,
            .tour_id = get_tour().id};
  }
  Status create_sale(const std::string& name, root_format::Settings settings = {5}) {
    return apply(build_creation(name, settings));
  }
  Status control_tour(SaleAction action, std::optional<std::uint64_t> version = {}) {
    return apply(
        ControlTourCommand{1, get_tour().id, action, version.value_or(get_tour().version)});
  }
  Status control_sale(const std::string& name, SaleAction action,
                      std::optional<std::uint64_t> version = {}) {
    const SaleRecord& sale = get_sale(name);
    return apply(ControlCommand{1, sale.id, action, version.value_or(sale.version)});
  }
  void reload_snapshot() {
    const std::vector<SharedBytes> pieces = state.create_snapshot();
    const auto loader = state.create_loader();
    for (const SharedBytes& piece : pieces) {
      loader->add_piece(piece.view);
    }
    loader->finish_loading();
  }
  [[nodiscard]] const TourRecord& get_tour() const {
    return *state.get_directory().find_tour_by_name("tour");
  }
  [[nodiscard]] const SaleRecord& get_sale(const std::string& name) const {
    return *state.get_directory().find_by_name(name);
  }
  [[nodiscard]] std::vector<SaleState> list_states(const std::vector<std::string>& names) const {
    std::vector<SaleState> states;
    states.reserve(names.size());
    for (const std::string& name : names) {
      states.push_back(get_sale(name).state);
    }
    return states;
  }

  RootState state;
  raft::LogIndex index = 0;
  Status status = Status::kUnavailable;
};

TEST_F(TourRulesTest, GivesItsSalesOneHashKeyAndRecognizesCopiesAcrossASnapshot) {
  const CreateCommand creation = build_creation("a", {5});
  ASSERT_EQ(apply(creation), Status::kCreated);
  const Bytes record = encode(get_sale("a"));
  const Bytes tour = encode(get_tour());
  reload_snapshot();
  EXPECT_EQ(encode(get_sale("a")), record);
  EXPECT_EQ(encode(get_tour()), tour);
  EXPECT_EQ(get_sale("a").hash_key, get_tour().hash_key);
  EXPECT_EQ(get_sale("a").shard_count, 2);
  EXPECT_EQ(apply(creation), Status::kCreated);
  EXPECT_EQ(create_sale("a"), Status::kOk);
  EXPECT_EQ(apply(CreateCommand{0, "a", {5}, 0, create_hash_key(), 2}), Status::kSaleExists);
}

TEST_F(TourRulesTest, ChangesSettingsOnlyByAnEditWithTheCurrentVersion) {
  const std::uint64_t version = get_tour().version;
  EXPECT_EQ(apply(CreateTourCommand{"tour", {4, 10}, get_tour().hash_key, 2}), Status::kCreated);
  EXPECT_EQ(apply(CreateTourCommand{"tour", {}, create_hash_key(), 2}), Status::kTourExists);
  EXPECT_EQ(apply(EditTourCommand{get_tour().id, {4}, 0}), Status::kOk);
  EXPECT_EQ(apply(EditTourCommand{get_tour().id, {9}, version}), Status::kVersionConflict);
  EXPECT_EQ(apply(EditTourCommand{get_tour().id, {2}, get_tour().version}), Status::kOk);
  EXPECT_EQ(get_tour().settings, (TourSettings{2, 10}));
}

TEST_F(TourRulesTest, EditConflictsWithALaterEditAndNotWithRequestsToSales) {
  const std::uint64_t version = get_tour().version;
  EXPECT_EQ(create_sale("a"), Status::kCreated);
  EXPECT_EQ(apply(EditTourCommand{get_tour().id, {2}, version}), Status::kOk);
  reload_snapshot();
  EXPECT_EQ(apply(EditTourCommand{get_tour().id, {9}, version}), Status::kVersionConflict);
}

TEST_F(TourRulesTest, ActsOnEachSaleWhoseStateAllowsIt) {
  using State = SaleState;
  const std::vector<std::string> names = {"open", "holds", "scheduled", "closed", "outsider"};
  create_sale("open");
  create_sale("holds", kHoldSettings);
  create_sale("scheduled", {.capacity = 5, .opens_at = 99});
  create_sale("closed");
  control_sale("closed", kClose);
  apply(CreateCommand{0, "outsider", {5}, 0, create_hash_key(), 2});
  ASSERT_EQ(control_tour(kPause), Status::kOk);
  EXPECT_THAT(list_states(names), ElementsAre(State::kPaused, State::kPaused, State::kScheduled,
                                              State::kClosed, State::kOpen));
  EXPECT_TRUE(get_sale("holds").paused_at);
  ASSERT_EQ(control_tour(kOpen), Status::kOk);
  EXPECT_THAT(list_states(names), ElementsAre(State::kPaused, State::kPaused, State::kOpen,
                                              State::kClosed, State::kOpen));
  ASSERT_EQ(control_tour(kResume), Status::kOk);
  EXPECT_THAT(list_states(names),
              ElementsAre(State::kOpen, State::kOpen, State::kOpen, State::kClosed, State::kOpen));
  EXPECT_EQ(control_tour(kDelete), Status::kInvalidState);
  ASSERT_EQ(control_tour(kClose), Status::kOk);
  EXPECT_THAT(list_states(names), ElementsAre(State::kClosed, State::kClosed, State::kClosed,
                                              State::kClosed, State::kOpen));
}

TEST_F(TourRulesTest, RequestsToTheTourAndToItsSalesFenceEachOther) {
  create_sale("a");
  control_tour(kPause);
  const std::uint64_t sale_version = get_sale("a").version;
  ASSERT_EQ(control_tour(kPause, 0), Status::kOk);
  EXPECT_EQ(control_sale("a", kResume, sale_version), Status::kVersionConflict);
  std::uint64_t tour_version = get_tour().version;
  ASSERT_EQ(control_sale("a", kPause), Status::kOk);
  EXPECT_EQ(control_tour(kResume, tour_version), Status::kVersionConflict);
  // The shards have not prepared the deletion of a sale that is newer than the request.
  control_tour(kClose);
  tour_version = get_tour().version;
  create_sale("b", {1});
  apply(root_format::CutCommand{
      0, encode(root_format::CutSection{0, encode(root_format::Report{get_sale("b").id, 1})})});
  apply(root_format::AlarmCommand{{get_sale("b").id}});
  EXPECT_EQ(control_tour(kDelete, tour_version), Status::kVersionConflict);
}

TEST_F(TourRulesTest, DeletesEverySaleAndNeverReusesTheName) {
  for (std::size_t number = 0; number < 2 * SaleDirectory::kRetainedDeletionCount; ++number) {
    create_sale(std::to_string(number));
  }
  control_tour(kClose);
  ASSERT_EQ(control_tour(kDelete), Status::kOk);
  reload_snapshot();
  EXPECT_EQ(state.get_directory().get_live_count(), 0);
  EXPECT_EQ(control_tour(kDelete, 0), Status::kOk);
  EXPECT_EQ(control_tour(kPause), Status::kUnknownTour);
  EXPECT_EQ(create_sale("late"), Status::kUnknownTour);
  EXPECT_EQ(create_sale("0"), Status::kSaleExists);
  EXPECT_EQ(apply(CreateTourCommand{"tour", {4, 10}, get_tour().hash_key, 2}), Status::kTourExists);
}

TEST_F(TourRulesTest, StopsWhenOneSaleLosesData) {
  create_sale("lost");
  create_sale("open");
  create_sale("closed");
  control_sale("closed", kClose);
  apply(CreateCommand{0, "outsider", {5}, 0, create_hash_key(), 2});
  apply(root_format::FailSaleCommand{get_sale("lost").id});
  EXPECT_THAT(
      list_states({"lost", "open", "closed", "outsider"}),
      ElementsAre(SaleState::kFailed, SaleState::kFailed, SaleState::kClosed, SaleState::kOpen));
  EXPECT_EQ(create_sale("new"), Status::kDataLoss);
  EXPECT_EQ(control_tour(kResume), Status::kDataLoss);
  EXPECT_EQ(control_tour(kDelete), Status::kOk);
}

TEST_F(TourRulesTest, LimitsTheLiveToursAndSendsThemInParts) {
  create_sale("a");
  for (std::size_t number = 1; number < kMaxLiveTourCount; ++number) {
    ASSERT_EQ(apply(CreateTourCommand{std::to_string(number), {}, create_hash_key(), 2}),
              Status::kCreated);
  }
  create_sale("b");
  EXPECT_EQ(apply(CreateTourCommand{"excess", {}, create_hash_key(), 2}), Status::kTooManyTours);
  reload_snapshot();
  std::size_t tour_count = 0;
  std::size_t sale_count = 0;
  DirectoryUpdate update;
  for (std::uint64_t cursor = 0; !update.version;) {
    update = state.get_directory().create_update(cursor);
    EXPECT_LE(update.tours.size(), SaleDirectory::kMaxUpdateRecordCount);
    tour_count += update.tours.size();
    sale_count += update.records.size();
  }
  EXPECT_EQ(tour_count, kMaxLiveTourCount);
  EXPECT_EQ(sale_count, 2);
}

TEST(TourDirectoryTest, AGatewayForgetsADeletedTourDespiteALaggingParent) {
  SaleDirectory directory(Role::kGateway);
  const TourRecord tour{.id = 1, .version = 1, .name = "tour"};
  EXPECT_TRUE(directory.store_tour(tour));
  EXPECT_TRUE(
      directory.store_tour({.id = 1, .version = 2, .name = "tour", .state = TourState::kDeleted}));
  directory.advance_version(2);
  EXPECT_FALSE(directory.store_tour(tour));
  EXPECT_EQ(directory.find_tour_by_name("tour"), nullptr);
}

TEST(CustomerTagTest, IsOneTo64CharactersWithoutBraces) {
  const std::string longest(kMaxCustomerTagSize, 'x');
  EXPECT_EQ(find_customer_tag("{a}b}"), "a");
  EXPECT_EQ(find_customer_tag("{" + longest + "}"), longest);
  for (const std::string& key :
       std::vector<std::string>{"a", "{", "{}a", "{a", "a{b}", "{a{b}", "{" + longest + "x}"}) {
    EXPECT_EQ(find_customer_tag(key), "") << key;
  }
}

}  // namespace
}  // namespace tallytree
