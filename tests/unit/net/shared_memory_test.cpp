#include "io/net/shared_memory.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/file.h>

#include <fstream>

#include "support/temporary_directory.h"

namespace tallytree::net {
namespace {

namespace fs = std::filesystem;

bool is_refused(const SharedSegment& segment) { return !segment.memory && !segment.is_pending; }

class SharedMemoryTest : public testing::Test {
 protected:
  static constexpr std::size_t kSize = 10'000;

  // Returns the locked, empty file of a process that has started to allocate segment 1.
  [[nodiscard]] Socket start_allocation() const {
    Socket file(open(first_file.c_str(), O_CREAT | O_RDWR | O_CLOEXEC, S_IRUSR | S_IWUSR));
    EXPECT_EQ(flock(file.get_descriptor(), LOCK_EX | LOCK_NB), 0);
    return file;
  }

  EventLoop loop;
  TemporaryDirectory directory;
  fs::path path = directory.get_path();
  fs::path first_file = path / "tallytree-segment-0000000000000001";
};

TEST_F(SharedMemoryTest, SharesAnIdAndKeepsTheMemoryAfterItsFileIsRemoved) {
  SharedMemoryDirectory writer(loop, path, 500ms);
  SharedMemoryDirectory reader(loop, path, 500ms);
  const auto written = writer.map_segment(1, kSize).memory;
  const auto same = reader.map_segment(1, kSize).memory;
  const auto other = reader.map_segment(2, kSize).memory;
  ASSERT_TRUE(written && same && other);
  EXPECT_TRUE(loop.run_until([this] { return fs::is_empty(path); }, 10s));
  written.get()[kSize - 1] = 7;
  EXPECT_EQ(same.get()[kSize - 1], 7);
  EXPECT_EQ(other.get()[kSize - 1], 0);
}

TEST_F(SharedMemoryTest, RemovesItsOwnAndStaleFilesOnly) {
  for (const fs::path& file : {first_file, path / "other"}) {
    std::ofstream(file).put('x');
    fs::last_write_time(file, fs::file_time_type::clock::now() - 1h);
  }
  EXPECT_TRUE(SharedMemoryDirectory(loop, path).map_segment(2, kSize).memory);
  EXPECT_TRUE(fs::remove(path / "other"));
  EXPECT_TRUE(fs::is_empty(path));
}

TEST_F(SharedMemoryTest, RefusesAFileThatOthersCanWriteOrThatHasAnotherSize) {
  SharedMemoryDirectory memory(loop, path);
  ASSERT_TRUE(memory.map_segment(1, kSize).memory);
  EXPECT_TRUE(is_refused(memory.map_segment(1, kSize - 1)));
  fs::permissions(first_file, fs::perms::group_write, fs::perm_options::add);
  EXPECT_TRUE(is_refused(memory.map_segment(1, kSize)));
}

TEST_F(SharedMemoryTest, FileThatAnotherProcessAllocatesIsPendingUntilCompleteOrStale) {
  SharedMemoryDirectory memory(loop, path, 10min);
  const Socket locked_file = start_allocation();
  const SharedSegment pending = memory.map_segment(1, kSize);
  EXPECT_TRUE(pending.is_pending && !pending.memory);
  EXPECT_EQ(fs::file_size(first_file), 0U);
  fs::last_write_time(first_file, fs::file_time_type::clock::now() - 1h);
  EXPECT_TRUE(is_refused(memory.map_segment(1, kSize)));
  fs::resize_file(first_file, kSize);
  EXPECT_TRUE(memory.map_segment(1, kSize).memory);
}

TEST_F(SharedMemoryTest, CompletesAndSharesTheFileOfAProcessThatExitedDuringTheAllocation) {
  for (const auto file_age : {0h, 1h}) {
    SharedMemoryDirectory writer(loop, path, 10min);
    SharedMemoryDirectory reader(loop, path, 10min);
    {
      const Socket locked_file = start_allocation();
      EXPECT_TRUE(writer.map_segment(1, kSize).is_pending);
    }
    fs::last_write_time(first_file, fs::file_time_type::clock::now() - file_age);
    const auto written = writer.map_segment(1, kSize).memory;
    const auto same = reader.map_segment(1, kSize).memory;
    ASSERT_TRUE(written && same);
    written.get()[kSize - 1] = 7;
    EXPECT_EQ(same.get()[kSize - 1], 7);
  }
}

TEST_F(SharedMemoryTest, ReturnsNoMemoryWithoutTheDirectory) {
  EXPECT_TRUE(is_refused(SharedMemoryDirectory(loop, path / "missing").map_segment(1, kSize)));
}

}  // namespace
}  // namespace tallytree::net
