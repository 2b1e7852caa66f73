#include "server/node/background_log.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <string>

namespace tallytree {
namespace {

void log_to_unread_pipe() {
  std::array<int, 2> pipe_ends{};
  if (pipe(pipe_ends.data()) != 0 || dup2(pipe_ends[1], STDERR_FILENO) < 0) {
    _exit(1);
  }
  alarm(60);
  {
    const BackgroundLog log;
    for (int index = 0; index < 100'000; ++index) {
      spdlog::info("{:200}", index);
    }
  }
  _exit(0);
}

TEST(BackgroundLogDeathTest, NeitherLoggingNorDestructionWaitsForStalledReader) {
  EXPECT_EXIT(log_to_unread_pipe(), testing::ExitedWithCode(0), "");
}

// Logs to a pipe with the file status `flags`, and reads it only afterwards. Exits with 0 if the
// written and the discarded messages add up, and `expects_discards` says whether any is discarded.
void count_messages_after_stall(int message_count, int flags, bool expects_discards) {
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), flags) != 0 || dup2(pipe_ends[1], STDERR_FILENO) < 0) {
    _exit(1);
  }
  alarm(60);
  const BackgroundLog log;
  for (int index = 1; index < message_count; ++index) {
    spdlog::info("{:200}", index);
  }
  spdlog::info("last message");
  std::ifstream reader("/proc/self/fd/" + std::to_string(pipe_ends[0]));
  int written_count = 1;
  int discarded_count = 0;
  for (std::string line; std::getline(reader, line) && !line.ends_with("last message");) {
    if (const std::size_t index = line.find("discarded "); index == std::string::npos) {
      ++written_count;
    } else {
      discarded_count += std::stoi(line.substr(line.find(' ', index)));
    }
  }
  const bool is_complete = written_count + discarded_count == message_count;
  _exit(is_complete && (discarded_count > 0) == expects_discards ? 0 : 1);
}

TEST(BackgroundLogDeathTest, ReportsTheNumberOfDiscardedMessages) {
  EXPECT_EXIT(count_messages_after_stall(100'000, 0, true), testing::ExitedWithCode(0), "");
}

TEST(BackgroundLogDeathTest, KeepsABurstThatTheReaderTakesLater) {
  EXPECT_EXIT(count_messages_after_stall(50'000, 0, false), testing::ExitedWithCode(0), "");
}

TEST(BackgroundLogDeathTest, WaitsForANonBlockingPipe) {
  EXPECT_EXIT(count_messages_after_stall(1000, O_NONBLOCK, false), testing::ExitedWithCode(0), "");
}

TEST(BackgroundLogDeathTest, DestructionWritesQueuedMessages) {
  const auto log_and_exit = [] {
    {
      const BackgroundLog log;
      spdlog::warn("last message");
    }
    _exit(0);
  };
  EXPECT_EXIT(log_and_exit(), testing::ExitedWithCode(0), "Z warning: last message");
}

}  // namespace
}  // namespace tallytree
