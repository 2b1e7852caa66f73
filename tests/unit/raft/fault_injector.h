#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <vector>

#include "fault_mix.h"
#include "test_group.h"

namespace tallytree::raft {

// Injects the faults of a FaultMix into a group, from construction until `stop_faults`.
// Faults start at random times, and right after the frames that the mix has a trigger for.
class FaultInjector {
 public:
  // Both references must outlive the injector, and the injector the group's last run.
  FaultInjector(TestGroup& group, Random& random, FaultMix mix);

  // Ends every fault and starts every replica.
  void stop_faults();

 private:
  struct Link {
    bool is_cut = false;
    TimePoint release_time;  // Frames are delayed until then.
    std::array<std::deque<Bytes>, kFrameKindCount> old_frames;
    Term term = 0;
    LogIndex match_index = 0;
    std::size_t replication_frame_count = 0;  // In `term`.
  };

  void schedule_action(Duration delay, TestGroup::Action action);
  void schedule_next_fault();
  // Keeps cutting other links. Otherwise every quorum of a group of five would have spare members.
  void schedule_next_cuts();
  void inject_fault(Fault fault, ReplicaIndex target, ReplicaIndex peer);
  void crash_replica(ReplicaIndex index);
  void change_clone_route(ReplicaIndex peer);
  void draw_sync_delay(ReplicaIndex index);
  void lose_disk(ReplicaIndex index);
  void route_frame(ReplicaIndex from, ReplicaIndex to, const Bytes& bytes);
  [[nodiscard]] static FrameKind classify_frame(Link& link, const Frame& frame);
  // Delivers a duplicate of an earlier frame, possibly one of an earlier process.
  void replay_frame(ReplicaIndex from, ReplicaIndex to, FrameKind kind);

  TestGroup& group_;
  Random& random_;
  bool is_stopped_ = false;
  FaultMix mix_;
  ReplicaIndex last_leader_;
  std::array<std::array<Link, kMaxReplicaCount>, kMaxReplicaCount> links_;
  std::array<std::vector<MemoryLogStore::Disk>, kMaxReplicaCount> backups_;
};

}  // namespace tallytree::raft
