// Directories whose logs end at chosen entries, with chosen commit indexes.
#include "admin/offline/stored_sales.h"

#include <gmock/gmock.h>

#include <thread>

#include "admin/offline/stored_api.h"
#include "io/storage/file_log_store.h"
#include "protocol/raft/log_replay.h"
#include "protocol/wire/packed_list.h"
#include "support/temporary_directory.h"

namespace tallytree {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

// The index of its creation.
constexpr SaleId kSaleId(1);

StoredLog create_log(raft::Term term, raft::LogPosition last, raft::LogIndex commit_index) {
  return {.hard_state = {.term = term}, .last = last, .commit_index = commit_index};
}

TEST(FindCommitIndexTest, CountsOnlyWhatAMajorityAcceptedInItsOwnTerm) {
  std::vector logs = {create_log(2, {2, 9}, 3), create_log(2, {2, 7}, 5), create_log(2, {1, 8}, 2)};
  EXPECT_EQ(find_commit_index(logs, 3), 7);
  EXPECT_EQ(find_commit_index(logs, 5), 5);
  // A leader of term 4 may have copied these entries, and one of term 3 can still replace them.
  logs[1].hard_state.term = 4;
  EXPECT_EQ(find_commit_index(logs, 3), 5);
}

class StoredSalesTest : public testing::Test {
 protected:
  StoredSalesTest() {
    for (const Role role : {Role::kRoot, Role::kShard}) {
      for (std::uint16_t index = 0; index < kDefaultReplicaCount; ++index) {
        cluster.nodes.push_back({.id = {role, 0, index}});
      }
    }
    std::ranges::sort(cluster.nodes, {}, &NodeConfig::id);
    root_log.push_back(root_format::encode_command(root_format::CreateCommand{
        .name = "sale", .settings = {.capacity = 10, .hold_seconds = 60}, .shard_count = 1}));
    shard_log.push_back(encode_shard_entry(CreateLedger{kSaleId}, LoggedClaim{kSaleId, 1, "first"},
                                           LoggedClaim{kSaleId, 2, "second"}));
  }

  // Lets the root assign seats to the keys of shard_log, or to others of the same number.
  void append_cut(bool has_same_keys = true) {
    ShardState state;
    state.apply_entry({1, 1, share_bytes(Bytes(shard_log.front()))});
    const std::uint32_t checksum = state.find_ledger(kSaleId)->keys.get_checksum();
    const Bytes reports = encode(root_format::Report{kSaleId, 3, 0, has_same_keys ? checksum : 0});
    root_log.push_back(root_format::encode_command(
        root_format::CutCommand{.sections = encode(root_format::CutSection{0, reports})}));
  }
  void append_block() {
    shard_log.push_back(encode_shard_entry(EnableHolds{kSaleId, 60}, SetBlockHold{kSaleId, 0, 60},
                                           AddBlock{kSaleId, {{0, 3}, 1}}));
  }

  // Stores the first `length` entries of the group's log.
  void write_directory(NodeId id, std::size_t length, raft::LogIndex commit_index) {
    const auto path = directory.get_path() / format_node_id(id);
    storage::FileLogStore store(path, cluster.cluster_id, id, [] {});
    raft::Log log;
    RootState state;
    std::ignore = raft::replay_log(store, log, state, 0);
    raft::LogWrite write{.hard_state = raft::HardState{.term = 1}, .commit_index = commit_index};
    for (std::size_t index = 0; index < length; ++index) {
      write.entries.push_back(
          {raft::LogIndex(index + 1), 1,
           share_bytes(Bytes((id.role == Role::kRoot ? root_log : shard_log)[index]))});
    }
    for (const auto number = store.submit_write(write); store.get_durable_write() < number;) {
      std::this_thread::sleep_for(1ms);
    }
  }
  // Two replicas get the whole log, without knowing of a commit.
  void write_majority(Role role) {
    for (const std::uint16_t index : {0, 1}) {
      write_directory({role, 0, index}, (role == Role::kRoot ? root_log : shard_log).size(), 0);
    }
  }

  // Sets `warnings`, and returns the page of all seats.
  std::string read_seats() {
    const std::array paths{directory.get_path().string()};
    const StoredSales sales(cluster, open_replica_directories(cluster, paths),
                            [](const SaleRecord& /*record*/) { return true; });
    warnings = sales.get_warnings();
    return answer_export_request(sales, "/v1/sales/sale/seats").body;
  }

  TemporaryDirectory directory;
  ClusterConfig cluster{.cluster_id = "cluster"};
  std::vector<Bytes> root_log;
  std::vector<Bytes> shard_log;
  std::vector<std::string> warnings;
};

TEST_F(StoredSalesTest, RootHasTheBlockThatTheShardHasNotLogged) {
  append_cut();
  write_majority(Role::kRoot);
  write_majority(Role::kShard);
  const std::string page = read_seats();
  EXPECT_THAT(warnings, IsEmpty());
  EXPECT_THAT(page, HasSubstr(R"({"seat":3,"key":"second")"));

  append_block();
  write_directory({Role::kShard, 0, 2}, 2, 2);
  EXPECT_EQ(read_seats(), page);
}

TEST_F(StoredSalesTest, BlockForOtherKeysIsMissing) {
  append_cut(false);
  write_majority(Role::kRoot);
  write_majority(Role::kShard);
  EXPECT_THAT(read_seats(), Not(HasSubstr("first")));
  EXPECT_THAT(warnings, ElementsAre("sale: 3 of its first 3 seats are missing"));
}

TEST_F(StoredSalesTest, NamesTheRowsThatAnUncommittedEntryChanges) {
  append_cut();
  append_block();
  shard_log.push_back(encode_shard_entry(ReleaseKey{kSaleId, "second", 5}));
  write_majority(Role::kRoot);
  write_directory({Role::kShard, 0, 0}, 2, 1);
  write_directory({Role::kShard, 0, 1}, 3, 1);
  EXPECT_THAT(read_seats(), HasSubstr("released"));
  EXPECT_THAT(warnings, ElementsAre("sale: these rows may be uncommitted: seats 2-3"));
}

TEST_F(StoredSalesTest, SeatsOfAnUncommittedCutMayBeUncommitted) {
  append_cut();
  write_directory({Role::kRoot, 0, 0}, 2, 1);
  write_majority(Role::kShard);
  EXPECT_THAT(read_seats(), HasSubstr("first"));
  EXPECT_THAT(warnings, Contains("sale: these rows may be uncommitted: seats 1-3"));
}

TEST_F(StoredSalesTest, ShardHasSeatsThatTheRootLacks) {
  append_block();
  write_directory({Role::kRoot, 0, 0}, 1, 1);
  write_majority(Role::kShard);
  EXPECT_THAT(read_seats(), HasSubstr(R"({"seat":3,"key":"second")"));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("root has an intact directory of only 1 of its 3")));
}

}  // namespace
}  // namespace tallytree
