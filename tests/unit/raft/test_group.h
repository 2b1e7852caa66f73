#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <vector>

#include "protocol/raft/replica.h"
#include "safety_checker.h"

namespace tallytree::raft {

// The replicas of one group, with simulated time, network and disks. A SafetyChecker sees every
// step.
class TestGroup {
 public:
  using Action = std::function<void()>;

  struct PendingRead {
    Term term = 0;
    ReadNumber number = 0;
    std::size_t entry_count_at_start = 0;
  };

  // The state that a crash discards.
  struct Process {
    std::uint64_t id = 0;
    RecordingStateMachine state_machine;
    std::unique_ptr<Replica> replica;
    std::array<bool, kMaxReplicaCount> is_connected{};
    std::deque<PendingRead> pending_reads;
    TimePoint timer_time = kNever;
    WriteNumber scheduled_write = 0;
    bool is_compaction_scheduled = false;
    bool is_paused = false;
    bool is_draining = false;
    std::vector<Action> deferred_actions;  // Inputs that arrived during a pause.
  };

  struct Node {
    TestEnvironment environment;
    MemoryLogStore store;
    std::unique_ptr<Process> process;
    std::deque<MemoryLogStore::Disk> recent_disks;  // The disk before each of the last syncs.
    std::size_t recent_disk_count = 0;
    Duration sync_delay = 1ms;
    bool is_disk_stalled = false;
    // Peers see this node's connections close after these delays when it is killed.
    std::array<Duration, kMaxReplicaCount> close_delays{};
    std::array<bool, kMaxReplicaCount>
        is_link_cut{};  // Frames from this node to each peer are lost.
  };

  // Which of the two processes of a cloned replica exchange frames with one peer.
  enum class CloneRoute : std::uint8_t { kClone, kOriginal, kBoth };

  // Starts config.replica_count empty replicas. config.id is ignored.
  explicit TestGroup(std::uint64_t seed, const ReplicaConfig& config = {});

  [[nodiscard]] std::size_t get_size() const { return config_.replica_count; }
  [[nodiscard]] std::vector<ReplicaIndex> list_peers(ReplicaIndex index) const {
    return raft::list_peers(index, get_size());
  }
  [[nodiscard]] TimePoint get_time() const { return now_; }
  [[nodiscard]] Node& get_node(ReplicaIndex index) { return *nodes_.at(index); }
  [[nodiscard]] bool is_running(ReplicaIndex index) const;
  // Preconditions: is_running(index).
  [[nodiscard]] ReplicaStatus get_status(ReplicaIndex index) const;
  [[nodiscard]] const RecordingStateMachine& get_state(ReplicaIndex index) const;
  [[nodiscard]] const SafetyChecker& get_checker() const { return checker_; }
  [[nodiscard]] std::size_t get_commit_count() const { return checker_.get_history().size(); }
  [[nodiscard]] std::size_t get_confirmed_read_count() const { return confirmed_read_count_; }
  [[nodiscard]] std::size_t get_fenced_count() const { return fenced_count_; }
  // Returns true if no replica other than `index` is still recovering from a lost disk.
  [[nodiscard]] bool can_lose_disk(ReplicaIndex index) const;
  // Returns the unpaused replica that accepts proposals in the highest term.
  [[nodiscard]] std::optional<ReplicaIndex> find_leader() const;
  // Returns true if there is a leader, and all replicas are ready and have applied the history.
  [[nodiscard]] bool is_converged() const;

  void schedule_action(Duration delay, Action action);
  void run_for(Duration duration);
  // Returns false if `condition` is still false after `timeout`.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout);

  // Each of these does nothing if the replica is not in the state that it needs.
  void start_replica(ReplicaIndex index);
  void kill_replica(ReplicaIndex index, std::size_t kept_write_count = 0);
  // As kill_replica, but peers see no closed connection until the replica starts again.
  void cut_power(ReplicaIndex index, std::size_t kept_write_count = 0);
  // Kills the replica and replaces its disk.
  void replace_disk(ReplicaIndex index, MemoryLogStore::Disk disk);
  // Starts a new process on a copy of the disk of a ready replica, which counts as a lost disk.
  // `index` then means the clone. The original keeps running, and no fault hits it.
  void clone_replica(ReplicaIndex index);
  [[nodiscard]] bool is_original_fenced() const {
    return is_running(kOriginalSlot) && get_status(kOriginalSlot).state == RaftState::kFenced;
  }
  void stop_original() { nodes_.at(kOriginalSlot).reset(); }
  void pause_replica(ReplicaIndex index);
  // The replica runs its timers first and reads its pending input afterwards.
  void resume_replica(ReplicaIndex index);
  void set_disk_stalled(ReplicaIndex index, bool is_stalled);
  void set_backlog(ReplicaIndex from, ReplicaIndex to, bool has_backlog);
  void set_isolated(ReplicaIndex index, bool is_isolated);
  void set_connected(ReplicaIndex index, ReplicaIndex peer, bool is_connected);
  void request_bootstrap(ReplicaIndex index);
  void begin_drain(ReplicaIndex index);
  void transfer_leadership(ReplicaIndex index);
  void propose_command(ReplicaIndex index, Bytes command);
  void request_read(ReplicaIndex index);
  void deliver_frame(ReplicaIndex from, ReplicaIndex to, const Bytes& frame, Duration delay);

  Duration network_delay = 100us;
  // Indexed by peer.
  std::array<CloneRoute, kMaxReplicaCount> clone_routes{};
  // Receives each frame that a link does not lose. The default delivers it after network_delay.
  std::function<void(ReplicaIndex from, ReplicaIndex to, const Bytes& frame)> frame_router;

 private:
  // The index in nodes_ of the original of a cloned replica.
  static constexpr ReplicaIndex kOriginalSlot = kMaxReplicaCount;

  [[nodiscard]] bool has_original(ReplicaIndex index) const;
  void record_disk_loss(ReplicaIndex index);
  void create_node(ReplicaIndex index, std::uint64_t seed);
  // Runs `input` and flushes the replica: now, or after its pause.
  void send_input(ReplicaIndex index, const std::function<void(Process&)>& input);
  // As send_input after `delay`, unless the process has ended by then.
  void schedule_input(ReplicaIndex index, Duration delay, std::function<void(Process&)> input);
  void flush_replica(ReplicaIndex index);
  void schedule_disk_work(ReplicaIndex index);
  void check_replica(ReplicaIndex index);
  void check_disks() const;
  void handle_sent_frame(ReplicaIndex from, ReplicaIndex to, ByteView frame);

  ReplicaConfig config_;
  TimePoint now_;
  std::multimap<TimePoint, Action> actions_;
  std::array<std::unique_ptr<Node>, kMaxReplicaCount + 1> nodes_;
  ReplicaIndex cloned_index_ = 0;
  std::array<bool, kMaxReplicaCount> is_disk_lost_{};
  bool has_lost_majority_ = false;
  SafetyChecker checker_;
  std::uint64_t process_count_ = 0;
  std::size_t confirmed_read_count_ = 0;
  std::size_t fenced_count_ = 0;
};

}  // namespace tallytree::raft
