#include "protocol/root/state/root_state.h"

#include <gmock/gmock.h>

#include <bit>

#include "protocol/storage/convert_fields.h"
#include "protocol/storage/legacy/root_commands.h"

namespace tallytree {
namespace {

using root_format::AlarmCommand;
using root_format::ControlCommand;
using root_format::CreateCommand;
using root_format::EditCommand;
using root_format::ScheduleCommand;
using root_format::TickCommand;
using testing::_;
using testing::ElementsAre;
using testing::FieldsAre;
namespace format1 = root_format::format1;
namespace format2 = root_format::format2;
namespace format3 = root_format::format3;
namespace format5 = root_format::format5;

class RootStateTest : public testing::Test, public RootObserver {
 public:
  RootStateTest() { state.set_observer(this); }

  [[nodiscard]] raft::Term get_term() const override { return 1; }
  void handle_blocks(std::uint8_t shard, std::span<const SaleBlock> new_blocks) override {
    for (const auto& [sale_id, block] : new_blocks) {
      blocks.emplace_back(shard, block.first_seat, block.range.count);
      last_grant_time = block.granted_at;
    }
  }
  void handle_command_result(const CommandResult& result) override {
    status = result.status;
    conflict = result.conflict.value_or(SaleConflict());
  }

  Status apply_entry(Bytes entry) {
    state.apply_entry({++index, 1, share_bytes(std::move(entry))});
    return status;
  }
  Status apply(const root_format::Command& command) {
    return apply_entry(root_format::encode_command(command));
  }
  Status apply(const root_format::LegacyCommand& command) { return apply_entry(encode(command)); }
  void apply_report(std::uint8_t shard, const root_format::Report& report, WallTime time = 0) {
    apply(root_format::CutCommand{time, encode(root_format::CutSection{shard, encode(report)})});
  }
  void apply_changes(std::uint8_t shard, const std::vector<LedgerChange>& changes) {
    apply(
        root_format::CutCommand{0, encode(root_format::CutSection{shard, {}, pack_list(changes)})});
  }
  // Each request has its own.
  [[nodiscard]] HashKey create_hash_key() const {
    return std::bit_cast<HashKey>(std::array<std::uint64_t, 2>{1, index.get_value()});
  }
  Status create_sale(const std::string& name, root_format::Settings settings,
                     std::uint64_t version = 0) {
    return apply(CreateCommand{0, name, settings, version, create_hash_key(), 2});
  }
  Status control_sale(SaleAction action, std::uint64_t version) {
    return apply(ControlCommand{0, get_sale().id, action, version});
  }
  Status edit_sale(const root_format::Edit& edit, WallTime time = 0) {
    return apply(EditCommand{time, get_sale().id, edit, get_sale().version});
  }
  void load_snapshot(const std::vector<SharedBytes>& pieces) {
    const auto loader = state.create_loader();
    for (const SharedBytes& piece : pieces) {
      loader->add_piece(piece.view);
    }
    loader->finish_loading();
  }
  void report_length(std::uint8_t shard, LedgerIndex length) {
    apply_report(shard, {get_sale().id, length});
  }
  [[nodiscard]] const SaleRecord& get_sale(const std::string& name = "tour") const {
    return *state.get_directory().find_by_name(name);
  }

  RootState state;
  raft::LogIndex index = 0;
  Status status = Status::kUnavailable;
  SaleConflict conflict;
  WallTime last_grant_time = 0;
  // Shard, first seat and count.
  std::vector<std::tuple<int, SeatNumber, SeatCount>> blocks;
};

TEST_F(RootStateTest, ServesEachLengthOnceAndClipsTheLastBlock) {
  ASSERT_EQ(create_sale("tour", {10}), Status::kCreated);
  report_length(0, 4);
  report_length(0, 4);
  report_length(0, 3);
  report_length(1, 9);
  report_length(0, 8);
  EXPECT_THAT(blocks, ElementsAre(FieldsAre(0, 1, 4), FieldsAre(1, 5, 6)));
  EXPECT_EQ(get_sale().state, SaleState::kSealed);
  EXPECT_THAT(get_sale().final_lengths, ElementsAre(4, 6));
}

TEST_F(RootStateTest, KeepsTheLatestChangeOfEachLedgerUntilItsSaleIsDeleted) {
  create_sale("tour", {.capacity = 1, .hold_seconds = 9, .waitlist_capacity = 2});
  report_length(0, 2);
  const SaleId sale_id = get_sale().id;
  apply_changes(1, {{sale_id, {2, 8}}, {sale_id + 1, {2, 8}}});
  apply_changes(1, {{sale_id, {1, 5}}});
  apply_changes(2, {{sale_id, {3, 9}}});
  load_snapshot(state.create_snapshot());
  EXPECT_THAT(state.list_changes(0), ElementsAre());
  EXPECT_THAT(state.list_changes(1), ElementsAre(FieldsAre(sale_id, EntryId{2, 8})));
  EXPECT_THAT(state.list_changes(2), ElementsAre());
  EXPECT_NE(state.find_transfers(sale_id), nullptr);
  apply(AlarmCommand{{sale_id}});
  control_sale(SaleAction::kClose, get_sale().version);
  ASSERT_EQ(control_sale(SaleAction::kDelete, get_sale().version), Status::kOk);
  EXPECT_THAT(state.list_changes(1), ElementsAre());
}

TEST_F(RootStateTest, KeepsAPauseAcrossTheLastSeatAndGivesLoggedKeysTheirPositions) {
  create_sale("tour", {.capacity = 1, .hold_seconds = 9, .waitlist_capacity = 2});
  control_sale(SaleAction::kPause, get_sale().version);
  report_length(0, 2);
  EXPECT_EQ(get_sale().state, SaleState::kPaused);
  report_length(1, 1);
  EXPECT_EQ(blocks.size(), 3);
  EXPECT_TRUE(is_paused(get_sale()));
  EXPECT_EQ(control_sale(SaleAction::kResume, get_sale().version), Status::kOk);
  EXPECT_FALSE(is_paused(get_sale()));
  EXPECT_EQ(get_sale().state, SaleState::kSealed);
}

TEST_F(RootStateTest, ReplaysAPauseOfFormat2ByItsOwnRules) {
  create_sale("tour", {.capacity = 1, .hold_seconds = 9, .waitlist_capacity = 2});
  apply(format2::ControlCommand{{0, get_sale().id, SaleAction::kPause, get_sale().version}});
  report_length(0, 1);
  EXPECT_EQ(
      apply(format2::ControlCommand{{0, get_sale().id, SaleAction::kPause, get_sale().version}}),
      Status::kInvalidState);
  EXPECT_FALSE(is_paused(get_sale()));
}

TEST_F(RootStateTest, ReplaysTheEditsAndSalesOfFormat2ByTheirOwnRules) {
  apply(format2::CreateCommand{0, "tour", {1, 1, {}, {}, 9, 2}, 0, {}, 2});
  report_length(0, 1);
  const SaleRecord record = get_sale();
  for (format2::EditCommand edit : {format2::EditCommand{.capacity = 2}, {.hold_seconds = 10}}) {
    edit.sale_id = record.id;
    edit.expected_version = record.version;
    EXPECT_EQ(apply(edit), Status::kInvalidState);
  }
  EXPECT_EQ(edit_sale({.waitlist_capacity = 3}), Status::kInvalidState);
  EXPECT_EQ(edit_sale({.capacity = 2, .hold_seconds = 10}), Status::kOk);
}

TEST_F(RootStateTest, RemembersHoldSecondsOnlyForBlocksThatAreNotLogged) {
  create_sale("tour", {.capacity = 99, .hold_seconds = 1, .first_seat = 101});
  report_length(1, 1);
  for (SeatCount count = 1; count < 50; ++count) {
    edit_sale({.hold_seconds = count + 1});
    apply_report(0, {get_sale().id, LedgerIndex(count), LedgerIndex(count - 1)});
  }
  EXPECT_EQ(get_sale().former_holds.size(), 2);
  EXPECT_EQ(get_block_hold_seconds(get_sale(), 101), 1);
  EXPECT_EQ(get_block_hold_seconds(get_sale(), 150), 50);
}

TEST_F(RootStateTest, EstimatesTheSnapshotSizeOfReturnedSeats) {
  constexpr SeatCount kSeatCount = 100'000;
  create_sale("tour", {.capacity = kSeatCount, .waitlist_capacity = kSeatCount});
  const Bytes returns = pack_list(std::vector<SeatNumber>(kSeatCount, 1));
  apply(root_format::TransferCommand{
      encode(root_format::ReturnRun{0, get_sale().id, 0, 0, returns})});
  std::uint64_t size = 0;
  for (const SharedBytes& piece : state.create_snapshot()) {
    size += piece.view.size();
  }
  EXPECT_GE(state.estimate_snapshot_size(), size);
  EXPECT_LE(state.estimate_snapshot_size(), size + size / 10);
}

TEST_F(RootStateTest, RaisesTheAlarmOnlyAfterTheSeal) {
  create_sale("tour", {2});
  report_length(0, 1);
  apply(AlarmCommand{{get_sale().id}});
  EXPECT_FALSE(get_sale().has_alarm_fired);
  report_length(1, 1);
  apply(AlarmCommand{{get_sale().id}});
  EXPECT_TRUE(get_sale().has_alarm_fired);
}

TEST_F(RootStateTest, RefusesADelayedCopyOfAPause) {
  create_sale("tour", {2});
  const std::uint64_t open_version = get_sale().version;
  EXPECT_EQ(control_sale(SaleAction::kPause, open_version), Status::kOk);
  EXPECT_EQ(control_sale(SaleAction::kResume, get_sale().version), Status::kOk);
  EXPECT_EQ(control_sale(SaleAction::kPause, open_version), Status::kVersionConflict);
  EXPECT_EQ(get_sale().state, SaleState::kOpen);
}

TEST_F(RootStateTest, RefusesADelayedCopyAfterARequestThatChangedNothing) {
  create_sale("tour", {2, 1, 50});
  const std::vector<std::function<Status()>> requests = {
      [this] {
        return create_sale("tour", {2, 1, 50});
      },
      [this] {
        return apply(EditCommand{0, get_sale().id, {.capacity = 2}});
      }};
  for (const auto& send_request : requests) {
    const EditCommand delayed_edit{0, get_sale().id, {.capacity = 3}, get_sale().version};
    EXPECT_EQ(send_request(), Status::kOk);
    EXPECT_EQ(apply(delayed_edit), Status::kVersionConflict);
  }
  apply(ScheduleCommand{50});
  control_sale(SaleAction::kPause, get_sale().version);
  const std::uint64_t paused_version = get_sale().version;
  EXPECT_EQ(control_sale(SaleAction::kPause, 0), Status::kOk);
  EXPECT_EQ(control_sale(SaleAction::kResume, paused_version), Status::kVersionConflict);
  EXPECT_EQ(get_sale().state, SaleState::kPaused);
}

TEST_F(RootStateTest, KeepsTheVersionForACommandOfFormat3ThatChangesNothing) {
  const format5::CreateCommand creation{
      .name = "tour", .settings = {2}, .shard_count = 1, .id_offset = 700};
  apply(format3::CreateCommand{creation});
  const SaleId id = get_sale().id;
  EXPECT_EQ(apply(format3::CreateCommand{creation}), Status::kOk);
  EXPECT_EQ(apply(format3::EditCommand{{0, id, {.capacity = 2}, 701}}), Status::kOk);
  EXPECT_EQ(apply(format3::ControlCommand{{0, id, SaleAction::kResume, 701}}), Status::kOk);
  EXPECT_EQ(state.get_directory().get_version(), 701);
  EXPECT_EQ(apply(format3::ControlCommand{{0, id, SaleAction::kPause, 701}}), Status::kOk);
  create_sale("encore", {2});
  EXPECT_EQ(get_sale("encore").id, 703);
}

TEST_F(RootStateTest, AcceptsARepeatedDeletionWithoutAChange) {
  create_sale("tour", {2});
  control_sale(SaleAction::kClose, get_sale().version);
  const std::uint64_t closed_version = get_sale().version;
  control_sale(SaleAction::kDelete, closed_version);
  const std::uint64_t deleted_version = get_sale().version;
  EXPECT_EQ(control_sale(SaleAction::kDelete, closed_version), Status::kOk);
  EXPECT_EQ(get_sale().version, deleted_version);
}

TEST_F(RootStateTest, AnswersCreatedOnlyToTheCopiesOfTheRequestThatCreatedTheSale) {
  const CreateCommand creation{0, "tour", {2, 1, 50}, 0, create_hash_key(), 2};
  EXPECT_EQ(apply(creation), Status::kCreated);
  EXPECT_EQ(create_sale("tour", creation.settings), Status::kOk);
  EXPECT_EQ(apply(creation), Status::kCreated);
  edit_sale({.capacity = 3});
  EXPECT_EQ(apply(creation), Status::kCreated);
  EXPECT_EQ(get_sale().settings.capacity, 3);
}

TEST_F(RootStateTest, DeletesOnlyAFinishedSaleAndNeverReusesItsName) {
  create_sale("tour", {2});
  EXPECT_EQ(control_sale(SaleAction::kDelete, get_sale().version), Status::kInvalidState);
  EXPECT_EQ(control_sale(SaleAction::kClose, get_sale().version), Status::kOk);
  report_length(0, 1);
  EXPECT_TRUE(blocks.empty());
  EXPECT_EQ(control_sale(SaleAction::kDelete, get_sale().version), Status::kOk);
  EXPECT_EQ(create_sale("tour", {2}), Status::kSaleExists);
}

TEST_F(RootStateTest, KeepsTheNamesOfCompactedSalesAcrossASnapshot) {
  constexpr std::size_t kSaleCount = 2 * SaleDirectory::kRetainedDeletionCount;
  for (std::size_t number = 0; number < kSaleCount; ++number) {
    const std::string name = std::to_string(number);
    create_sale(name, {2});
    for (const SaleAction action : {SaleAction::kClose, SaleAction::kDelete}) {
      apply(ControlCommand{0, get_sale(name).id, action, get_sale(name).version});
    }
  }
  const std::vector<SharedBytes> pieces = state.create_snapshot();
  // The tombstones are shared, because encoding a million of them would stall the event loop.
  EXPECT_EQ(pieces.at(1).view.data(), state.create_snapshot().at(1).view.data());
  load_snapshot(pieces);
  EXPECT_EQ(state.get_directory().get_records().size(), SaleDirectory::kRetainedDeletionCount);
  for (std::size_t number = 0; number < kSaleCount; ++number) {
    ASSERT_EQ(create_sale(std::to_string(number), {2}), Status::kSaleExists);
  }
}

TEST_F(RootStateTest, OpensSalesWithOneTimeInOneEntry) {
  create_sale("tour", {2, 1, 50});
  create_sale("encore", {2, 1, 70});
  EXPECT_EQ(create_sale("encore", {2, 1, 50}, get_sale("encore").version), Status::kOk);
  apply(ScheduleCommand{49});
  EXPECT_EQ(get_sale().state, SaleState::kScheduled);
  apply(ScheduleCommand{50});
  EXPECT_EQ(get_sale().state, SaleState::kOpen);
  EXPECT_EQ(get_sale("encore").state, SaleState::kOpen);
  EXPECT_EQ(create_sale("tour", {2, 1, 90}, get_sale().version), Status::kSaleExists);
}

TEST_F(RootStateTest, CountsTicksOpeningsAndDeletions) {
  create_sale("tour", {2, 1, 50});
  EXPECT_FALSE(state.has_open_sale());
  EXPECT_EQ(state.get_tick().count, 0);
  apply(ScheduleCommand{50});
  EXPECT_TRUE(state.has_open_sale());
  const std::uint64_t version = state.get_directory().get_version();
  apply(TickCommand{});
  EXPECT_EQ(state.get_tick().count, 2);
  EXPECT_EQ(state.get_directory().get_version(), version);
  control_sale(SaleAction::kPause, get_sale().version);
  EXPECT_FALSE(state.has_open_sale());
  control_sale(SaleAction::kResume, get_sale().version);
  EXPECT_EQ(state.get_tick().count, 3);
  report_length(0, 2);
  apply(AlarmCommand{{get_sale().id}});
  EXPECT_FALSE(state.has_open_sale());
  control_sale(SaleAction::kDelete, get_sale().version);
  EXPECT_EQ(state.get_tick().count, 4);
}

TEST_F(RootStateTest, AddsTheRandomOffsetToASaleId) {
  apply(CreateCommand{.name = "tour", .settings = {2}, .shard_count = 1, .id_offset = 700});
  EXPECT_EQ(get_sale().id, 701);
  EXPECT_EQ(get_sale().version, 701);
  create_sale("encore", {2});
  EXPECT_EQ(get_sale("encore").id, 702);
}

TEST_F(RootStateTest, AdvancesTheWatermarkWithEveryCutAtAConstantWallTime) {
  create_sale("tour", {10});
  report_length(0, 1);
  const Watermark earlier = state.get_watermark();
  report_length(0, 2);
  EXPECT_TRUE(state.get_watermark().is_ahead_of(earlier));
  EXPECT_FALSE(earlier.is_ahead_of(state.get_watermark()));
}

TEST_F(RootStateTest, ReplaysTheTimesOfFormat1AndDoesNotContinueThem) {
  create_sale("tour", {10});
  apply(format1::CutCommand{{9000, {{0, {get_sale().id, 1}}}}});
  load_snapshot(state.create_snapshot());
  apply(format1::CutCommand{{100, {{0, {get_sale().id, 2}}}}});
  EXPECT_EQ(last_grant_time, 9001);
  // Replicas whose format 1 snapshots cover different cuts must have the same count.
  EXPECT_EQ(state.get_watermark().cut_count, 0);
  apply_report(0, {get_sale().id, 3}, 200);
  EXPECT_EQ(last_grant_time, 200);
}

TEST_F(RootStateTest, ReplaysTheRepeatedCreationsOfFormat1) {
  apply(format1::CreateCommand{0, "tour", {2, 1, 50}, 0, {}, 2});
  apply(format1::CreateCommand{0, "tour", {3, 1, 50}, get_sale().version});
  EXPECT_EQ(get_sale().settings, (SaleSettings{2, 1, 50}));
  apply(format1::CreateCommand{0, "tour", {2}, get_sale().version});
  EXPECT_EQ(get_sale().state, SaleState::kOpen);
}

TEST_F(RootStateTest, KeepsEverySettingAcrossASnapshot) {
  const SaleSettings settings{10, 2, 50, 70, 600, 5};
  create_sale("tour", convert_fields<root_format::Settings>(settings));
  load_snapshot(state.create_snapshot());
  EXPECT_EQ(get_sale().settings, settings);
  EXPECT_EQ(state.get_next_scheduled_time(), 50);
}

TEST_F(RootStateTest, RepeatedSettingsFenceNoPauseAcrossASnapshot) {
  create_sale("tour", {10});
  const std::uint64_t version = get_sale().version;
  EXPECT_EQ(create_sale("tour", {10}), Status::kOk);
  load_snapshot(state.create_snapshot());
  EXPECT_EQ(apply(EditCommand{0, get_sale().id, {.capacity = 20}, version}),
            Status::kVersionConflict);
  EXPECT_EQ(control_sale(SaleAction::kPause, version), Status::kOk);
  EXPECT_EQ(control_sale(SaleAction::kResume, version), Status::kVersionConflict);
}

TEST_F(RootStateTest, OpensAScheduledSaleEarlyOnlyOnRequest) {
  create_sale("tour", {2, 1, 50});
  for (const std::optional<WallTime> opens_at :
       {std::optional<WallTime>(), std::optional<WallTime>(20)}) {
    EXPECT_EQ(apply(CreateCommand{20, "tour", {2, 1, opens_at}, get_sale().version}),
              Status::kSaleExists);
    EXPECT_THAT(conflict, FieldsAre(ConflictRule::kNotInFuture, SettingsField::kOpensAt,
                                    SaleState::kScheduled, _, _));
    EXPECT_EQ(edit_sale({.opens_at = std::make_optional(opens_at)}, 20), Status::kInvalidState);
  }
  EXPECT_EQ(control_sale(SaleAction::kOpen, get_sale().version), Status::kOk);
  EXPECT_EQ(get_sale().state, SaleState::kOpen);
  control_sale(SaleAction::kPause, get_sale().version);
  EXPECT_EQ(control_sale(SaleAction::kOpen, get_sale().version), Status::kOk);
  apply(ScheduleCommand{50});
  EXPECT_EQ(get_sale().state, SaleState::kPaused);
}

TEST_F(RootStateTest, OnlyIncreasesTheCapacityFromTheOpeningToTheLastSeat) {
  create_sale("tour", {9, 1, 50});
  EXPECT_EQ(edit_sale({.capacity = 2}), Status::kOk);
  EXPECT_EQ(edit_sale({.max_quantity = 2}), Status::kInvalidState);
  apply(ScheduleCommand{50});
  EXPECT_EQ(edit_sale({.capacity = 1}), Status::kInvalidState);
  EXPECT_EQ(conflict.rule, ConflictRule::kCannotDecrease);
  EXPECT_EQ(create_sale("tour", {3, 1, 50}, get_sale().version), Status::kSaleExists);
  EXPECT_EQ(conflict.rule, ConflictRule::kNeedsEdit);
  EXPECT_EQ(edit_sale({.capacity = 3}), Status::kOk);
  EXPECT_EQ(get_sale().opening_count, 1);
  report_length(0, 5);
  EXPECT_THAT(blocks, ElementsAre(FieldsAre(0, 1, 3)));
  EXPECT_EQ(edit_sale({.capacity = 3}), Status::kOk);
  EXPECT_EQ(edit_sale({.capacity = 4}), Status::kInvalidState);
  EXPECT_THAT(conflict, FieldsAre(ConflictRule::kImmutable, SettingsField::kCapacity,
                                  SaleState::kSealed, _, _));
}

TEST_F(RootStateTest, RefusesADelayedCopyOfAnEdit) {
  create_sale("tour", {2, 1, 50});
  const EditCommand first_edit{0, get_sale().id, {.capacity = 3}, get_sale().version};
  apply(first_edit);
  edit_sale({.capacity = 4});
  EXPECT_EQ(apply(first_edit), Status::kVersionConflict);
  EXPECT_EQ(get_sale().settings.capacity, 4);
}

TEST_F(RootStateTest, ClosesAtTheLastClosingTimeThatWasSet) {
  create_sale("tour", {5, 1, 50, 70});
  EXPECT_EQ(edit_sale({.opens_at = 70}), Status::kInvalidState);
  EXPECT_EQ(conflict.rule, ConflictRule::kTimesOutOfOrder);
  apply(ScheduleCommand{50});
  report_length(1, 2);
  EXPECT_EQ(edit_sale({.closes_at = 60}, 60), Status::kInvalidState);
  EXPECT_EQ(edit_sale({.closes_at = 90}, 60), Status::kOk);
  control_sale(SaleAction::kPause, get_sale().version);
  apply(ScheduleCommand{89});
  EXPECT_EQ(get_sale().state, SaleState::kPaused);
  apply(ScheduleCommand{90});
  EXPECT_EQ(get_sale().state, SaleState::kClosed);
  EXPECT_THAT(get_sale().final_lengths, ElementsAre(0, 2));
  EXPECT_EQ(state.get_next_scheduled_time(), std::nullopt);
}

TEST_F(RootStateTest, NeverOpensASaleWhoseClosingTimeHasPassed) {
  EXPECT_EQ(apply(CreateCommand{70, "tour", {5, 1, 50, 70}, 0, {}, 2}), Status::kInvalidState);
  ASSERT_EQ(create_sale("tour", {5, 1, 50, 70}), Status::kCreated);
  apply(ScheduleCommand{70});
  EXPECT_EQ(get_sale().state, SaleState::kClosed);
  EXPECT_EQ(get_sale().opening_count, 0);
}

TEST_F(RootStateTest, ContinuesFromASnapshot) {
  create_sale("tour", {10});
  report_length(0, 4);
  const std::vector<SharedBytes> pieces = state.create_snapshot();
  report_length(1, 6);
  load_snapshot(pieces);
  EXPECT_EQ(state.get_watermark().cut_count, 1);
  EXPECT_EQ(state.get_tick().count, 1);
  EXPECT_TRUE(state.has_open_sale());
  report_length(0, 5);
  EXPECT_THAT(blocks.back(), FieldsAre(0, 5, 1));
  EXPECT_EQ(state.get_allocations().at(get_sale().id).shards[0].retained_blocks.size(), 2);
}

}  // namespace
}  // namespace tallytree
