#include "io/storage/data_directory.h"

#include <gmock/gmock.h>

#include <boost/algorithm/hex.hpp>

#include "store_fixture.h"

namespace tallytree::storage {
namespace {

using testing::AllOf;
using testing::HasSubstr;

class IdentityTest : public StoreTest {
 protected:
  IdentityTest() {
    reopen_store();
    write_durably(create_append(1, 3, 1));
    image = read_image();
  }

  // Returns the error message, after checking that the directory is unchanged.
  std::string open_rejected_directory(const std::string& cluster_id, NodeId node_id) {
    restore_image(image);
    try {
      const DataDirectory data_directory(directory, cluster_id, node_id);
    } catch (const StorageError& error) {
      EXPECT_EQ(read_image(), image);
      return error.what();
    }
    return "accepted";
  }

  DirectoryImage image;
};

TEST_F(IdentityTest, RejectsAnotherNode) {
  EXPECT_THAT(open_rejected_directory("cluster", {Role::kRoot, 0, 0}),
              AllOf(HasSubstr(directory), HasSubstr("shard-2-1"), HasSubstr("root-0")));
}

TEST_F(IdentityTest, RejectsAnotherCluster) {
  EXPECT_THAT(open_rejected_directory("other", kNodeId),
              AllOf(HasSubstr("cluster \"cluster\""), HasSubstr("cluster \"other\"")));
}

TEST_F(IdentityTest, RejectsAnotherFormatVersion) {
  const std::string identity = "tallytree format 99, cluster \"cluster\", node shard-2-1";
  image["identity"] = fmt::format("{}\n{:08x}\n", identity, compute_checksum(identity));
  EXPECT_THAT(open_rejected_directory("cluster", kNodeId), HasSubstr("format 99"));
}

TEST_F(IdentityTest, RejectsAnotherNodesRecordsWithoutAnIdentityFile) {
  image.erase("identity");
  EXPECT_THAT(open_rejected_directory("cluster", {Role::kShard, 2, 0}),
              HasSubstr("identity is missing or corrupted"));
}

TEST_F(IdentityTest, RestoresADamagedIdentityFileFromOwnRecords) {
  const std::string expected = model.describe_state();
  for (std::size_t offset = 0; offset < image.at("identity").size(); ++offset) {
    DirectoryImage corrupted_image = image;
    corrupted_image.at("identity").at(offset) ^= 1;
    DirectoryImage truncated_image = image;
    truncated_image.at("identity").resize(offset);
    for (const DirectoryImage& damaged_image : {corrupted_image, truncated_image}) {
      restore_image(damaged_image);
      ASSERT_EQ(reopen_store(), expected) << offset;
      ASSERT_EQ(read_image().at("identity"), image.at("identity"));
    }
  }
}

TEST_F(IdentityTest, KeepsAnOlderFormatUntilTheFirstWrite) {
  const Bytes current_identity = image.at("identity");
  for (const char* identity :
       {"tallytree format 1, cluster \"cluster\", node shard-2-1\n886c4238\n",
        "tallytree format 2, cluster \"cluster\", node shard-2-1\ndc398efc\n",
        "tallytree format 3, cluster \"cluster\", node shard-2-1\neff53540\n",
        "tallytree format 4, cluster \"cluster\", node shard-2-1\n74921774\n",
        "tallytree format 6, cluster \"cluster\", node shard-2-1\n130b600c\n"}) {
    image["identity"] = identity;
    restore_image(image);
    reopen_store();
    EXPECT_EQ(read_image().at("identity"), identity);
    reopen_store();
    write_durably(create_append(4, 1, 1));
    EXPECT_EQ(read_image().at("identity"), current_identity);
  }
}

TEST_F(IdentityTest, RejectsADirectoryInUse) {
  reopen_store();
  EXPECT_THAT([this] { DataDirectory(directory, "cluster", kNodeId).sync_entries(); },
              testing::ThrowsMessage<StorageError>(HasSubstr("in use by another process")));
}

TEST_F(IdentityTest, RejectsARegularFile) {
  EXPECT_THAT([this] { DataDirectory(directory / "identity", "cluster", kNodeId).sync_entries(); },
              testing::ThrowsMessage<StorageError>(HasSubstr("is not a directory")));
}

TEST_F(IdentityTest, KeepsUnrelatedFiles) {
  image["log-1"] = image["log-0000000001.copy"] = image["notes.tmp"] = "text";
  restore_image(image);
  reopen_store();
  const DirectoryImage result = read_image();
  for (const char* name : {"log-1", "log-0000000001.copy", "notes.tmp"}) {
    EXPECT_EQ(result.at(name), "text");
  }
}

// These bytes are the worked example of docs/formats.md.
TEST_F(StoreTest, WritesTheDocumentedFormat) {
  reopen_store();
  write_durably({.hard_state = raft::HardState{2, 1, {{{}, {5, 9}, {}}}},
                 .entries = {{1, 1, {}}, {2, 2, share_bytes("hi")}},
                 .commit_index = 1});
  const DirectoryImage image = read_image();
  EXPECT_EQ(image.at("identity"),
            "tallytree format 7, cluster \"cluster\", node shard-2-1\n20c7dbb0\n");
  const Bytes& segment = image.at("log-0000000001");
  std::string hex_digits;
  for (const char byte : segment.substr(0, segment.find_last_not_of('\0') + 1)) {
    hex_digits += fmt::format("{:02x}", static_cast<std::uint8_t>(byte));
  }
  EXPECT_EQ(hex_digits,
            "4b2ddb785f0000000100000000000000"
            "0200000000000000010101000000000000000100000000000000"
            "020100000000000000000200000000000000026869"
            "00000000000000000000000000000000050000000000000009");
}

TEST_F(StoreTest, KeepsAReservedTermInRecordsAndSnapshots) {
  reopen_store();
  raft::LogWrite write = create_append(1, 2, 2);
  write.hard_state = raft::HardState{.term = 2, .reserved_term = 99};
  write_durably(write);
  reopen_store();
  EXPECT_EQ(model.hard_state.reserved_term, 99);

  write_durably({.installed_snapshot = create_snapshot(5, 2)});
  reopen_store();
  EXPECT_EQ(model.hard_state.reserved_term, 99);
}

TEST_F(StoreTest, UpgradesFormat1AndContinuesItsLog) {
  Bytes segment;
  boost::algorithm::unhex(std::string("8a9009d42f0000000100000000000000"
                                      "0200000000000000010101000000000000000100000000000000"
                                      "020100000000000000000200000000000000026869"),
                          std::back_inserter(segment));
  segment.resize(kBlockSize);
  restore_image(
      {{"identity", "tallytree format 1, cluster \"cluster\", node shard-2-1\n886c4238\n"},
       {"log-0000000001", segment}});
  model.apply_write({.hard_state = raft::HardState{2, 1},
                     .entries = {{1, 1, {}}, {2, 2, share_bytes("hi")}},
                     .commit_index = 1});
  ASSERT_EQ(reopen_store(), model.describe_state());

  write_durably(create_append(3, 4, 3));
  EXPECT_THAT(read_image().at("identity"), HasSubstr("format 7"));
  EXPECT_EQ(reopen_store(), model.describe_state());
}

}  // namespace
}  // namespace tallytree::storage
