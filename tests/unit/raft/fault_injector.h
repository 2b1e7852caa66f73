#pragma once

#include <array>
#include <cstdint>
#include <random>
#include <vector>

#include "test_group.h"

namespace tallytree::raft {

// Seeded, and independent of the standard library's distributions.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  [[nodiscard]] std::uint64_t draw_below(std::uint64_t limit) { return engine_() % limit; }
  [[nodiscard]] bool draw_chance(std::uint64_t percent) { return draw_below(100) < percent; }
  // Each halving of `limit`, down to 1/128 of it, is equally likely as the upper bound.
  [[nodiscard]] Duration draw_duration(Duration limit) {
    const std::uint64_t bound = static_cast<std::uint64_t>(limit.count()) >> draw_below(8);
    return Duration(bound / 2 + draw_below(bound / 2 + 1));
  }
  template <class T>
  [[nodiscard]] T draw_one_of(std::initializer_list<T> values) {
    return values.begin()[draw_below(values.size())];
  }

 private:
  std::mt19937_64 engine_;
};

// Injects faults into a group, from construction until `stop_faults`. Each seed enables a subset of
// the fault kinds. Faults start at random times, and right after the frames that open the
// protocol's short windows: votes, recovery answers, and a term's first appends and replies.
class FaultInjector {
 public:
  // Both references must outlive the injector, and the injector the group's last run.
  FaultInjector(TestGroup& group, Random& random);

  // Ends every fault and starts every replica.
  void stop_faults();

 private:
  enum class Fault : std::uint8_t {
    kCrash,
    kPairCrash,
    kPowerCut,
    kDiskLoss,
    kDiskLossWithCrash,
    kIsolation,
    kLinkCut,
    kLinkDelay,
    kBacklog,
    kClosedConnection,
    kPause,
    kDiskStall,
    kDrain,
    kBootstrap,
    kCount,
  };
  enum class FrameKind : std::uint8_t {
    kVoteRequest,
    kVoteGrant,
    kRecoveryAnswer,
    kEarlyAppend,
    kEarlyReply,
    kOther,
  };
  static constexpr auto kFrameKindCount = static_cast<std::size_t>(FrameKind::kOther) + 1;

  struct Link {
    TimePoint release_time;  // Frames are delayed until then.
    std::array<std::vector<Bytes>, kFrameKindCount> old_frames;
    Term term = 0;
    std::size_t replication_frame_count = 0;  // In `term`.
  };

  void schedule_action(Duration delay, TestGroup::Action action);
  void schedule_next_fault();
  void inject_fault(ReplicaIndex target, ReplicaIndex peer);
  void crash_replica(ReplicaIndex index);
  void lose_disk(ReplicaIndex index);
  void route_frame(ReplicaIndex from, ReplicaIndex to, const Bytes& bytes);
  [[nodiscard]] static FrameKind classify_frame(Link& link, const Frame& frame);
  // Delivers a duplicate of an earlier frame, possibly one of an earlier process.
  void replay_frame(ReplicaIndex from, ReplicaIndex to, FrameKind kind);
  [[nodiscard]] Duration draw_fault_duration() { return random_.draw_duration(max_duration_); }

  TestGroup& group_;
  Random& random_;
  bool is_stopped_ = false;
  std::vector<Fault> faults_;
  Duration max_fault_interval_;
  Duration max_duration_;
  Duration max_jitter_;
  std::uint64_t loss_percent_;
  std::uint64_t replay_percent_;
  std::array<std::uint64_t, kFrameKindCount> trigger_percents_{};
  std::array<std::array<Link, kReplicaCount>, kReplicaCount> links_;
  std::array<std::vector<MemoryLogStore::Disk>, kReplicaCount> backups_;
};

}  // namespace tallytree::raft
