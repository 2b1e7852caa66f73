// A seeded simulation of one group. TALLYTREE_RAFT_FIRST_SEED and TALLYTREE_RAFT_SEED_COUNT select
// the seeds; a failure prints the values that reproduce it.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <string>

#include "fault_injector.h"

namespace tallytree::raft {
namespace {

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr std::uint64_t kDefaultSeedCount = 300;
#else
// The rarest patch in tests/mutations fails about one seed in 1,500.
constexpr std::uint64_t kDefaultSeedCount = 8000;
#endif
constexpr std::size_t kMaxFailureCount = 10;
constexpr Duration kFaultPhaseDuration = 6s;

struct Coverage {
  std::size_t commit_count = 0;
  std::size_t read_count = 0;
  std::size_t election_count = 0;
  std::size_t snapshot_frame_count = 0;
  std::size_t compacted_disk_count = 0;
  std::size_t fenced_count = 0;

  friend bool operator==(const Coverage&, const Coverage&) = default;
};

ReplicaConfig draw_config(Random& random, std::uint64_t seed, std::uint32_t replica_count) {
  return {.replica_count = replica_count,
          .trailing_interval = seed % 3 == 0 ? 12ms : 0ms,
          .catch_up_interval = seed % 3 < 2 ? 12ms : 0ms,
          .retained_log_size = random.draw_one_of<std::uint64_t>({0, 500, 1 << 20}),
          .compaction_slack_size = random.draw_one_of<std::uint64_t>({0, 2000, 1 << 20}),
          .batch_size = random.draw_one_of<std::uint64_t>({1, 200, 1 << 20}),
          .window_size = random.draw_one_of<std::uint64_t>({200, 2000, 1 << 20})};
}

class Simulation {
 public:
  using MixFactory = FaultMix (*)(Random&);

  explicit Simulation(std::uint64_t seed, MixFactory draw_mix = draw_fault_mix,
                      std::uint32_t replica_count = kDefaultReplicaCount)
      : random_(seed),
        group_(seed, draw_config(random_, seed, replica_count)),
        injector_(group_, random_, draw_mix(random_)),
        max_request_interval_(random_.draw_one_of<Duration>({50ms, 200ms, 1s})) {
    group_.frame_router = [this, route_frame = group_.frame_router](
                              ReplicaIndex from, ReplicaIndex to, const Bytes& frame) {
      const std::optional<Append> append = decode_frame(frame).append;
      coverage_.snapshot_frame_count += append && append->snapshot ? 1 : 0;
      route_frame(from, to, frame);
    };
  }

  // Throws on a violation.
  void run_phases(Coverage& total) {
    for (ReplicaIndex index = 0; index < group_.get_size(); ++index) {
      group_.schedule_action(random_.draw_duration(500ms),
                             [this, index] { group_.request_bootstrap(index); });
    }
    schedule_next_request();
    group_.run_for(kFaultPhaseDuration);

    // Recovery must not depend on client traffic.
    is_client_stopped_ = true;
    injector_.stop_faults();
    // Until the first commit, one lost disk can leave the group empty, and `init` must be repeated.
    if (are_all_disks_empty()) {
      if (group_.get_commit_count() != 0) {
        throw PropertyViolation("durability: every disk is empty after a commit");
      }
      group_.request_bootstrap(random_.draw_below(group_.get_size()));
    }
    wait_until([this] { return group_.is_converged(); }, 30s, "convergence after the faults");
    // Delayed frames arrive, and every replica syncs its whole log.
    group_.run_for(4s);
    wait_until([this] { return group_.is_converged(); }, 30s, "convergence after delayed frames");
    check_single_fault();

    total.commit_count += group_.get_commit_count();
    total.read_count += group_.get_confirmed_read_count();
    total.election_count += group_.get_checker().get_election_count();
    total.fenced_count += group_.get_fenced_count();
    total.snapshot_frame_count += coverage_.snapshot_frame_count;
    total.compacted_disk_count += group_.get_node(0).store.get_disk().snapshot ? 1 : 0;
  }

 private:
  void wait_until(const std::function<bool()>& condition, Duration timeout, const char* event) {
    if (!group_.run_until(condition, timeout)) {
      throw PropertyViolation(
          fmt::format("progress: no {} within {} ms{}", event, timeout / 1ms, format_replicas()));
    }
  }

  bool are_all_disks_empty() {
    for (ReplicaIndex index = 0; index < group_.get_size(); ++index) {
      if (group_.get_node(index).store.get_disk().get_last_index() > 0) {
        return false;
      }
    }
    return true;
  }

  std::string format_replicas() {
    std::string text;
    for (ReplicaIndex index = 0; index < group_.get_size(); ++index) {
      if (group_.is_running(index)) {
        const ReplicaStatus status = group_.get_status(index);
        text += fmt::format("\n  replica {}: state {}, ready {}, term {}, commit {}, stored {}",
                            index, static_cast<int>(status.state), status.is_ready, status.term,
                            status.commit_index,
                            group_.get_node(index).store.get_disk().get_last_index());
      }
    }
    return text;
  }

  // Every replica that believes it leads receives the request.
  void send_request(bool is_read) {
    for (ReplicaIndex index = 0; index < group_.get_size(); ++index) {
      if (is_read) {
        group_.request_read(index);
      } else {
        group_.propose_command(index, std::to_string(++command_count_));
      }
    }
  }

  void schedule_next_request() {
    group_.schedule_action(random_.draw_duration(max_request_interval_), [this] {
      if (!is_client_stopped_) {
        send_request(random_.draw_chance(30));
        schedule_next_request();
      }
    });
  }

  // The group must serve while one permanent fault lasts. A group of five has also lost one
  // replica, and then restarted another.
  void check_single_fault() {
    const ReplicaIndex target = random_.draw_below(group_.get_size());
    if (group_.get_size() == kMaxReplicaCount) {
      const std::vector<ReplicaIndex> peers = group_.list_peers(target);
      group_.cut_power(peers[0]);
      group_.kill_replica(peers[1]);
      group_.start_replica(peers[1]);
      wait_until([&] { return group_.get_status(peers[1]).is_ready; }, 5s,
                 "recovery without one replica");
    }
    switch (random_.draw_below(5)) {
      case 0:
        group_.kill_replica(target);
        break;
      case 1:
        group_.pause_replica(target);
        break;
      case 2:
        group_.set_disk_stalled(target, true);
        break;
      case 3:
        group_.get_node(target).is_link_cut.fill(true);
        break;
      default:
        group_.set_isolated(target, true);
        group_.get_node(target).is_link_cut.fill(false);
    }
    const std::size_t commit_count = group_.get_commit_count();
    const std::size_t read_count = group_.get_confirmed_read_count();
    max_request_interval_ = 200ms;
    is_client_stopped_ = false;
    schedule_next_request();
    wait_until(
        [&] {
          return group_.get_commit_count() > commit_count &&
                 group_.get_confirmed_read_count() > read_count;
        },
        5s, "commit and read during a single fault");
  }

  Random random_;
  TestGroup group_;
  FaultInjector injector_;
  Duration max_request_interval_;
  bool is_client_stopped_ = false;
  std::uint64_t command_count_ = 0;
  Coverage coverage_;
};

std::uint64_t read_setting(const char* name, std::uint64_t default_value) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): the test has one thread.
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

void run_seeds(Simulation::MixFactory draw_mix, std::uint64_t default_seed_count,
               std::uint32_t replica_count = kDefaultReplicaCount) {
  const std::uint64_t first_seed = read_setting("TALLYTREE_RAFT_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_setting("TALLYTREE_RAFT_SEED_COUNT", default_seed_count);
  Coverage coverage;
  std::size_t failure_count = 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    try {
      Simulation(seed, draw_mix, replica_count).run_phases(coverage);
    } catch (const std::exception& error) {
      ADD_FAILURE() << "TALLYTREE_RAFT_FIRST_SEED=" << seed
                    << " TALLYTREE_RAFT_SEED_COUNT=1: " << error.what();
      ASSERT_LT(++failure_count, kMaxFailureCount) << "after " << seed - first_seed + 1 << " seeds";
    }
  }
  fmt::print("{} seeds: {} commits, {} reads, {} elections, {} snapshot frames, {} fenced\n",
             seed_count, coverage.commit_count, coverage.read_count, coverage.election_count,
             coverage.snapshot_frame_count, coverage.fenced_count);
}

TEST(RaftSimulation, KeepsEveryPropertyUnderRandomFaults) {
  run_seeds(draw_fault_mix, kDefaultSeedCount);
}

TEST(RaftSimulation, KeepsEveryPropertyWithClones) {
  run_seeds(draw_clone_mix, kDefaultSeedCount / 4);
}

TEST(RaftSimulation, GroupOfFiveKeepsEveryPropertyUnderRandomFaults) {
  run_seeds(draw_fault_mix, kDefaultSeedCount / 8, kMaxReplicaCount);
}

TEST(RaftSimulation, GroupOfFiveKeepsEveryPropertyWithClones) {
  run_seeds(draw_clone_mix, kDefaultSeedCount / 16, kMaxReplicaCount);
}

TEST(RaftSimulation, IsDeterministicAndReachesSnapshots) {
  std::array<Coverage, 2> runs;
  for (Coverage& coverage : runs) {
    for (std::uint64_t seed = 1; seed <= 30; ++seed) {
      Simulation(seed).run_phases(coverage);
    }
  }
  EXPECT_EQ(runs[0], runs[1]);
  EXPECT_GT(runs[0].snapshot_frame_count, 0);
  EXPECT_GT(runs[0].compacted_disk_count, 0);
}

}  // namespace
}  // namespace tallytree::raft
