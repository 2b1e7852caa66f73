// Truncated, corrupted and missing files must yield exactly the state before the damage.
#include <gmock/gmock.h>

#include "store_fixture.h"

namespace tallytree::storage {
namespace {

using testing::HasSubstr;

constexpr std::size_t kRecordCount = 6;
constexpr std::size_t kRecordsPerSegment = 2;
// A record header and a LogRecord with one 20-byte command.
constexpr std::size_t kUnpaddedSize = 16 + 27 + 29 + kDefaultReplicaCount * sizeof(Incarnation);

// Returns every offset of a block that can hold data, and both ends of its padding.
std::vector<std::size_t> list_offsets(std::size_t data_size) {
  std::vector<std::size_t> offsets = {kBlockSize / 2, kBlockSize - 1};
  for (std::size_t offset = 0; offset <= data_size; ++offset) {
    offsets.push_back(offset);
  }
  return offsets;
}

std::string get_segment_name(std::size_t record_index) {
  return "log-000000000" + std::to_string(1 + record_index / kRecordsPerSegment);
}

std::size_t get_record_offset(std::size_t record_index) {
  return record_index % kRecordsPerSegment * kBlockSize;
}

// Three segments of two one-block records. Each start begins a new segment.
class LogDamageTest : public StoreTest {
 protected:
  LogDamageTest() {
    for (std::size_t record_index = 0; record_index < kRecordCount; ++record_index) {
      if (record_index % kRecordsPerSegment == 0) {
        reopen_store();
      }
      states.push_back(model.describe_state());
      write_durably(create_append(raft::LogIndex(record_index + 1), 1, 1));
    }
    states.push_back(model.describe_state());
    intact_image = read_image();
  }

  std::string replay_image(const DirectoryImage& image) {
    restore_image(image);
    static_cast<void>(take_log_output());
    return reopen_store();
  }

  // Indexed by the number of records.
  std::vector<std::string> states;
  DirectoryImage intact_image;
};

TEST_F(LogDamageTest, TruncationKeepsOnlyTheEarlierRecords) {
  for (std::size_t record_index = 0; record_index < kRecordCount; ++record_index) {
    for (const std::size_t offset : list_offsets(kUnpaddedSize)) {
      DirectoryImage image = intact_image;
      image.at(get_segment_name(record_index)).resize(get_record_offset(record_index) + offset);
      ASSERT_EQ(replay_image(image), states[record_index]) << record_index << " " << offset;
    }
  }
}

TEST_F(LogDamageTest, CorruptionKeepsOnlyTheEarlierRecordsAndNamesTheFile) {
  for (std::size_t record_index = 0; record_index < kRecordCount; ++record_index) {
    const std::string name = get_segment_name(record_index);
    const std::size_t record_offset = get_record_offset(record_index);
    for (const std::size_t offset : list_offsets(kUnpaddedSize)) {
      SCOPED_TRACE(fmt::format("record {}, offset {}", record_index, offset));
      DirectoryImage image = intact_image;
      char& byte = image.at(name).at(record_offset + offset);
      byte = static_cast<char>(byte ^ (1 << (offset % 8)));
      if (offset >= kUnpaddedSize) {
        ASSERT_EQ(replay_image(image), states.back());
        continue;
      }
      ASSERT_EQ(replay_image(image), states[record_index]);
      ASSERT_THAT(take_log_output(), HasSubstr(fmt::format("{}: discarding the data from offset {}",
                                                           name, record_offset)));
    }
  }
}

TEST_F(LogDamageTest, LogIsIncompleteUnlessACrashCanHaveTornTheRecord) {
  for (std::size_t record_index = 0; record_index < kRecordCount; ++record_index) {
    DirectoryImage image = intact_image;
    image.at(get_segment_name(record_index)).at(get_record_offset(record_index) + 20) ^= 1;
    replay_image(image);
    EXPECT_EQ(model.hard_state.is_log_incomplete, record_index + 1 < kRecordCount) << record_index;
  }
}

TEST_F(LogDamageTest, LogStaysIncompleteUntilAWriteClearsTheFlag) {
  DirectoryImage image = intact_image;
  image.erase(get_segment_name(2));
  replay_image(image);
  reopen_store();
  raft::HardState state = model.hard_state;
  ASSERT_TRUE(state.is_log_incomplete);

  state.majority_losses = {3, 2};
  for (const bool is_incomplete : {true, false}) {
    state.is_log_incomplete = is_incomplete;
    write_durably({.hard_state = state});
    reopen_store();
    EXPECT_EQ(model.hard_state.is_log_incomplete, is_incomplete);
    EXPECT_EQ(model.hard_state.majority_losses, state.majority_losses);
  }
}

TEST_F(LogDamageTest, ZeroedRecordIsNotSkipped) {
  for (std::size_t record_index = 0; record_index + 1 < kRecordCount; ++record_index) {
    DirectoryImage image = intact_image;
    image.at(get_segment_name(record_index))
        .replace(get_record_offset(record_index), kBlockSize, kBlockSize, '\0');
    EXPECT_EQ(replay_image(image), states[record_index]);
    EXPECT_THAT(take_log_output(), HasSubstr("discarding"));
  }
}

TEST_F(LogDamageTest, MissingSegmentIsNotSkipped) {
  for (std::size_t record_index = 0; record_index < kRecordCount; record_index += 2) {
    DirectoryImage image = intact_image;
    image.erase(get_segment_name(record_index));
    EXPECT_EQ(replay_image(image), states[record_index]);
  }
}

// The new record equals the damaged one, so even its checksum does not tell them apart.
TEST_F(LogDamageTest, RecordsAfterTheDamageNeverReappear) {
  for (std::size_t record_index = 0; record_index < kRecordCount; ++record_index) {
    DirectoryImage image = intact_image;
    image.at(get_segment_name(record_index)).at(get_record_offset(record_index)) ^= 1;
    ASSERT_EQ(replay_image(image), states[record_index]);
    write_durably(create_append(raft::LogIndex(record_index + 1), 1, 1));
    EXPECT_EQ(reopen_store(), states[record_index + 1]);
  }
}

// Otherwise a record that was misread once could later supersede the acknowledged ones after it.
TEST_F(LogDamageTest, DiscardedRecordIsRemovedFromItsSegment) {
  DirectoryImage image = intact_image;
  image.at(get_segment_name(1)).at(get_record_offset(1)) ^= 1;
  ASSERT_EQ(replay_image(image), states[1]);
  EXPECT_EQ(read_image().at(get_segment_name(1)).size(), get_record_offset(1));
}

TEST_F(LogDamageTest, SegmentFromAnotherHistoryIsRejected) {
  DirectoryImage image = intact_image;
  image.erase(get_segment_name(2));
  replay_image(image);
  write_durably(create_append(3, 1, 2));
  write_durably(create_append(4, 1, 2));
  const std::string expected = model.describe_state();
  image = read_image();
  image[get_segment_name(4)] = intact_image.at(get_segment_name(4));
  EXPECT_EQ(replay_image(image), expected);
}

TEST_F(LogDamageTest, DamagedSnapshotFallsBackToTheLogBeforeItsInstallation) {
  reopen_store();
  raft::LogWrite write = create_append(4, 1, 2);
  write.installed_snapshot = create_snapshot(3, 2);
  write_durably(write);
  DirectoryImage installed_image = read_image();
  // As after a crash before the replaced records were erased.
  for (std::size_t record_index = 0; record_index < kRecordCount; ++record_index) {
    const std::string name = get_segment_name(record_index);
    installed_image[name] = intact_image.at(name);
  }
  ASSERT_EQ(installed_image.at("snapshot").size(), 2 * kBlockSize);

  for (const std::size_t record_offset : {std::size_t{0}, kBlockSize}) {
    // The shorter record is a header and two 20-byte pieces.
    for (std::size_t offset = record_offset; offset < record_offset + 16 + 43; ++offset) {
      DirectoryImage image = installed_image;
      image.at("snapshot").at(offset) ^= 1;
      ASSERT_EQ(replay_image(image), states.back()) << offset;
      ASSERT_THAT(take_log_output(), HasSubstr("snapshot is truncated or corrupted"));
      ASSERT_TRUE(model.hard_state.is_log_incomplete);
      image = installed_image;
      image.at("snapshot").resize(offset);
      ASSERT_EQ(replay_image(image), states.back()) << offset;
    }
  }
}

TEST_F(LogDamageTest, MissingSnapshotOfACompactedLogYieldsAnEmptyUsableStore) {
  reopen_store();
  compact_store(create_snapshot(4, 1));
  DirectoryImage image = read_image();
  image.erase("snapshot");
  EXPECT_EQ(replay_image(image), states.front());
  EXPECT_THAT(take_log_output(), HasSubstr("discarding"));
  write_durably(create_append(1, 1, 1));
  EXPECT_EQ(reopen_store(), states[1]);
}

TEST_F(LogDamageTest, SnapshotWithoutItsLogKeepsTheHardStateAndAcceptsWrites) {
  reopen_store();
  compact_store(create_snapshot(3, 1));
  model.entries.clear();
  const std::string expected = model.describe_state();
  DirectoryImage image = read_image();
  std::erase_if(image, [](const auto& file) { return file.first.starts_with("log-"); });
  EXPECT_EQ(replay_image(image), expected);
  write_durably(create_append(4, 1, 2));
  const std::string extended = model.describe_state();
  EXPECT_EQ(reopen_store(), extended);
}

}  // namespace
}  // namespace tallytree::storage
