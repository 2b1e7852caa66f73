#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "loadtest/check/history_file.h"
#include "loadtest/check/key_text.h"

namespace tallytree {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

History create_history(std::uint32_t generator_index) {
  History history;
  history.run_id = 0xFEDCBA9876543210;
  history.generator_count = 2;
  history.sales = {{"sale", 10}};
  history.generators = {{.index = generator_index, .cpu_seconds = 1.5}};
  history.faults = {{"kill", "combiner-1", 5}};
  history.claims = {{{.seat = 1}}, {{.seat = 2}}};
  history.reads = {{{.count = 3}}};
  history.subscriptions = {{{.gateway = 4}}};
  return history;
}

class HistoryFileTest : public testing::Test {
 protected:
  void SetUp() override { write_history(path, create_history(0)); }
  void TearDown() override { std::filesystem::remove(path); }

  std::filesystem::path path = testing::TempDir() + "history-" + std::to_string(getpid());
};

TEST_F(HistoryFileTest, PreservesHeaderAndRecords) {
  const History history = read_history(path);
  EXPECT_EQ(history.run_id, 0xFEDCBA9876543210);
  EXPECT_EQ(history.sales, create_history(0).sales);
  EXPECT_EQ(history.generators.at(0).cpu_seconds, 1.5);
  EXPECT_EQ(history.faults.at(0).node, "combiner-1");
  EXPECT_EQ(history.claims.at(0).at(1).seat, 2);
  EXPECT_EQ(history.reads.at(0).at(0).count, 3);
  EXPECT_EQ(history.subscriptions.at(0).at(0).gateway, 4);
}

TEST_F(HistoryFileTest, ReadsHoldRecordOfVersion1) {
  History history = create_history(0);
  history.holds = {{{.key_index = 5, .seat_checksum = 6}}};
  write_history(path, history);
  EXPECT_EQ(read_history(path).holds.at(0).at(0).seat_checksum, 6);
  std::fstream(path) << "tallytree history 1";
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - sizeof(std::uint64_t));
  const HoldRecord record = read_history(path).holds.at(0).at(0);
  EXPECT_EQ(record.key_index, 5);
  EXPECT_EQ(record.seat_checksum, 0);
}

TEST_F(HistoryFileTest, RejectsEveryTruncation) {
  for (std::uintmax_t size = std::filesystem::file_size(path); size-- > 0;) {
    std::filesystem::resize_file(path, size);
    EXPECT_THAT([this] { (void)read_history(path); },
                ThrowsMessage<std::runtime_error>(HasSubstr(path.string())));
  }
}

TEST(MergeHistoryTest, CompletesRunWithEveryGenerator) {
  History history = create_history(0);
  EXPECT_FALSE(is_complete(history));
  merge_history(history, create_history(1));
  EXPECT_TRUE(is_complete(history));
  EXPECT_EQ(history.claims.size(), 4);
}

TEST(MergeHistoryTest, RejectsRepeatedGeneratorAndOtherRun) {
  History history = create_history(0);
  EXPECT_THROW(merge_history(history, create_history(0)), std::runtime_error);
  history.run_id = 1;
  EXPECT_THROW(merge_history(history, create_history(1)), std::runtime_error);
}

TEST(KeyTextTest, ParsesFormattedKeys) {
  const KeyParser parser(0x0123456789ABCDEF);
  EXPECT_EQ(format_key(0x0123456789ABCDEF, {0xA9, 0x1F}), "01234567-89ab-cdef-001f-0000000000a9");
  for (const KeyId key : {KeyId{0, 0}, KeyId{0x89ABCDEF, 0x4567}, KeyId{0xFFFFFFFF, 0xFFFF}}) {
    EXPECT_EQ(parser.parse_key(format_key(0x0123456789ABCDEF, key)), key);
  }
}

TEST(KeyTextTest, RejectsForeignKeys) {
  const KeyParser parser(1);
  EXPECT_FALSE(parser.parse_key(format_key(2, {})));
  EXPECT_FALSE(parser.parse_key("order-17"));
  EXPECT_FALSE(parser.parse_key("00000000-0000-0001-0000-00000000000A"));
}

}  // namespace
}  // namespace tallytree
