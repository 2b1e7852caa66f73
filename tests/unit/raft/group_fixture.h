#pragma once

#include <gtest/gtest.h>

#include "test_group.h"

namespace tallytree::raft {

// Runs `init` and returns the first leader.
inline ReplicaIndex initialize_group(TestGroup& group) {
  for (ReplicaIndex index = 0; index < group.get_size(); ++index) {
    group.request_bootstrap(index);
  }
  EXPECT_TRUE(group.run_until([&group] { return group.is_converged(); }, 10s));
  return group.find_leader().value();
}

// Proposes one command of `command_size` bytes to every replica every `interval` until the group is
// destroyed.
inline void start_load(TestGroup& group, Duration interval, std::size_t command_size = 10) {
  group.schedule_action(interval, [&group, interval, command_size] {
    for (ReplicaIndex index = 0; index < group.get_size(); ++index) {
      group.propose_command(index, Bytes(command_size, 'x'));
    }
    start_load(group, interval, command_size);
  });
}

// Returns the simulated time until a leader of a term above `term` serves, or `timeout`.
inline Duration measure_failover(TestGroup& group, Term term, Duration timeout = 5s) {
  const TimePoint start_time = group.get_time();
  std::ignore = group.run_until(
      [&group, term] {
        const std::optional<ReplicaIndex> leader = group.find_leader();
        return leader && group.get_status(*leader).term > term;
      },
      timeout);
  return group.get_time() - start_time;
}

}  // namespace tallytree::raft
