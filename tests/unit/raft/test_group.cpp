#include "test_group.h"

#include <algorithm>
#include <utility>

namespace tallytree::raft {
namespace {

// The simulated duration of a flush that asks to be called again at once.
constexpr Duration kStepDuration = 10us;
constexpr Duration kCompactionDelay = 20ms;

}  // namespace

TestGroup::TestGroup(std::uint64_t seed, const ReplicaConfig& config) : config_(config) {
  frame_router = [this](ReplicaIndex from, ReplicaIndex to, const Bytes& frame) {
    deliver_frame(from, to, frame, network_delay);
  };
  for (ReplicaIndex index = 0; index < get_size(); ++index) {
    create_node(index, seed * get_size() + index);
  }
  for (ReplicaIndex index = 0; index < get_size(); ++index) {
    start_replica(index);
  }
}

void TestGroup::create_node(ReplicaIndex index, std::uint64_t seed) {
  nodes_.at(index) = std::make_unique<Node>(Node{.environment = TestEnvironment(seed)});
  get_node(index).environment.frame_handler = [this, index](ReplicaIndex to, ByteView frame) {
    if (!has_original(index) || clone_routes.at(to) != CloneRoute::kOriginal) {
      handle_sent_frame(index, to, frame);
    }
  };
}

bool TestGroup::is_running(ReplicaIndex index) const {
  return nodes_.at(index) != nullptr && nodes_.at(index)->process != nullptr;
}

bool TestGroup::has_original(ReplicaIndex index) const {
  return index == cloned_index_ && is_running(kOriginalSlot);
}

ReplicaStatus TestGroup::get_status(ReplicaIndex index) const {
  return nodes_.at(index)->process->replica->get_status();
}

const RecordingStateMachine& TestGroup::get_state(ReplicaIndex index) const {
  return nodes_.at(index)->process->state_machine;
}

bool TestGroup::can_lose_disk(ReplicaIndex index) const {
  return std::ranges::count(is_disk_lost_, true) == (is_disk_lost_.at(index) ? 1 : 0);
}

std::optional<ReplicaIndex> TestGroup::find_leader() const {
  std::optional<ReplicaIndex> leader;
  Term highest_term = 0;
  for (ReplicaIndex index = 0; index < get_size(); ++index) {
    const Process* process = nodes_.at(index)->process.get();
    if (process != nullptr && !process->is_paused &&
        process->replica->get_leader_term().value_or(0) > highest_term) {
      leader = index;
      highest_term = get_status(index).term;
    }
  }
  return leader;
}

bool TestGroup::is_converged() const {
  const std::optional<ReplicaIndex> leader = find_leader();
  if (!leader || get_status(*leader).healthy_replica_count < get_size()) {
    return false;
  }
  for (ReplicaIndex index = 0; index < get_size(); ++index) {
    if (!is_running(index) || !get_status(index).is_ready ||
        get_status(index).term != get_status(*leader).term ||
        get_state(index).entries.size() != get_commit_count()) {
      return false;
    }
  }
  return true;
}

void TestGroup::schedule_action(Duration delay, Action action) {
  actions_.emplace(now_ + delay, std::move(action));
}

void TestGroup::run_for(Duration duration) {
  std::ignore = run_until([] { return false; }, duration);
}

bool TestGroup::run_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = now_ + timeout;
  while (!condition()) {
    if (actions_.empty() || actions_.begin()->first > deadline) {
      now_ = deadline;
      return false;
    }
    const auto action = actions_.extract(actions_.begin());
    now_ = action.key();
    action.mapped()();
  }
  return true;
}

void TestGroup::start_replica(ReplicaIndex index) {
  if (is_running(index)) {
    return;
  }
  Node& node = get_node(index);
  node.process = std::make_unique<Process>();
  node.process->id = ++process_count_;
  node.process->state_machine.entry_observer = [this](std::size_t offset,
                                                      const AppliedEntry& entry) {
    checker_.check_applied_entry(offset, entry);
  };
  ReplicaConfig config = config_;
  config.id = make_replica_id(index);
  node.process->replica = std::make_unique<Replica>(config, node.environment, node.store,
                                                    node.process->state_machine, now_);
  flush_replica(index);
  for (ReplicaIndex peer = 0; peer < get_size(); ++peer) {
    if (peer != index && is_running(peer)) {
      set_connected(peer, index, false);
      set_connected(peer, index, true);
      set_connected(index, peer, true);
    }
  }
}

void TestGroup::kill_replica(ReplicaIndex index, std::size_t kept_write_count) {
  if (!is_running(index)) {
    return;
  }
  cut_power(index, kept_write_count);
  for (ReplicaIndex peer = 0; peer < get_size(); ++peer) {
    schedule_action(network_delay + get_node(index).close_delays.at(peer), [this, index, peer] {
      if (!is_running(index)) {
        set_connected(peer, index, false);
      }
    });
  }
}

void TestGroup::cut_power(ReplicaIndex index, std::size_t kept_write_count) {
  get_node(index).process.reset();
  checker_.record_crash(index);
  get_node(index).store.crash(kept_write_count);
  check_disks();
}

void TestGroup::record_disk_loss(ReplicaIndex index) {
  is_disk_lost_.at(index) = true;
  has_lost_majority_ |=
      std::cmp_greater_equal(std::ranges::count(is_disk_lost_, true), get_majority_size(config_));
  // The next process need not hear the candidate, which instead learns to drop the vote.
  if (get_size() == kMaxReplicaCount) {
    checker_.forget_votes(index);
  }
}

void TestGroup::replace_disk(ReplicaIndex index, MemoryLogStore::Disk disk) {
  kill_replica(index);
  record_disk_loss(index);
  get_node(index).store.restore_disk(std::move(disk));
}

void TestGroup::clone_replica(ReplicaIndex index) {
  if (is_running(kOriginalSlot) || !is_running(index) || get_node(index).process->is_paused ||
      !get_status(index).is_ready || !can_lose_disk(index)) {
    return;
  }
  cloned_index_ = index;
  Node& original = *(nodes_.at(kOriginalSlot) = std::move(nodes_.at(index)));
  original.environment.frame_handler = [this, index](ReplicaIndex to, ByteView frame) {
    if (clone_routes.at(to) != CloneRoute::kClone) {
      frame_router(index, to, Bytes(frame));
    }
  };
  // Its pending timers name the previous slot.
  original.process->timer_time = kNever;
  original.process->scheduled_write = 0;
  original.process->is_compaction_scheduled = false;

  create_node(index, original.environment.generate_random());
  get_node(index).recent_disk_count = original.recent_disk_count;
  get_node(index).store.restore_disk(original.store.get_disk());
  record_disk_loss(index);
  checker_.record_crash(index);
  start_replica(index);
  flush_replica(kOriginalSlot);
}

void TestGroup::pause_replica(ReplicaIndex index) {
  if (is_running(index)) {
    get_node(index).process->is_paused = true;
  }
}

void TestGroup::resume_replica(ReplicaIndex index) {
  Process* process = get_node(index).process.get();
  if (process == nullptr || !std::exchange(process->is_paused, false)) {
    return;
  }
  flush_replica(index);
  for (const Action& action : std::exchange(process->deferred_actions, {})) {
    action();
  }
}

void TestGroup::set_disk_stalled(ReplicaIndex index, bool is_stalled) {
  get_node(index).is_disk_stalled = is_stalled;
  send_input(index, [](Process& process) { process.scheduled_write = 0; });
}

void TestGroup::set_backlog(ReplicaIndex from, ReplicaIndex to, bool has_backlog) {
  get_node(from).environment.has_backlog.at(to) = has_backlog;
  send_input(from, [](Process& /*process*/) {});
}

void TestGroup::set_isolated(ReplicaIndex index, bool is_isolated) {
  for (ReplicaIndex peer = 0; peer < get_size(); ++peer) {
    get_node(index).is_link_cut.at(peer) = is_isolated;
    get_node(peer).is_link_cut.at(index) = is_isolated;
  }
}

void TestGroup::set_connected(ReplicaIndex index, ReplicaIndex peer, bool is_connected) {
  send_input(index, [this, peer, is_connected](Process& process) {
    if (std::exchange(process.is_connected.at(peer), is_connected) == is_connected) {
      return;
    }
    if (is_connected) {
      process.replica->handle_connect(make_replica_id(peer), now_);
    } else {
      process.replica->handle_disconnect(make_replica_id(peer), now_);
    }
  });
}

void TestGroup::request_bootstrap(ReplicaIndex index) {
  send_input(index, [this](Process& process) { process.replica->request_bootstrap(now_); });
}

void TestGroup::begin_drain(ReplicaIndex index) {
  send_input(index, [this](Process& process) {
    process.is_draining = true;
    process.replica->begin_drain(now_);
  });
}

void TestGroup::transfer_leadership(ReplicaIndex index) {
  send_input(index, [this](Process& process) { process.replica->transfer_leadership(now_); });
}

void TestGroup::propose_command(ReplicaIndex index, Bytes command) {
  if (has_original(index)) {
    propose_command(kOriginalSlot, command + " through the original");
  }
  send_input(index, [command = std::move(command)](Process& process) {
    if (process.replica->get_leader_term()) {
      process.replica->propose_command(command);
    }
  });
}

void TestGroup::request_read(ReplicaIndex index) {
  if (has_original(index)) {
    request_read(kOriginalSlot);
  }
  send_input(index, [this](Process& process) {
    if (const std::optional<Term> term = process.replica->get_leader_term()) {
      process.pending_reads.push_back({*term, process.replica->request_read(), get_commit_count()});
    }
  });
}

void TestGroup::deliver_frame(ReplicaIndex from, ReplicaIndex to, const Bytes& frame,
                              Duration delay) {
  const auto input = [this, from, to, frame](Process& process) {
    if (!process.is_connected.at(from)) {
      return;
    }
    if (const auto answer = decode_frame(frame).recovery_answer) {
      checker_.record_recovery_answer(to, answer->last);
    }
    process.replica->handle_frame(make_replica_id(from), frame, now_);
  };
  schedule_action(delay, [this, from, to, input] {
    const CloneRoute route = has_original(to) ? clone_routes.at(from) : CloneRoute::kClone;
    if (route != CloneRoute::kClone) {
      send_input(kOriginalSlot, input);
    }
    if (route != CloneRoute::kOriginal) {
      send_input(to, input);
    }
  });
}

void TestGroup::handle_sent_frame(ReplicaIndex from, ReplicaIndex to, ByteView frame) {
  if (const auto grant = decode_frame(frame).vote_grant; grant && !grant->is_pre_vote) {
    const ReplicaStatus status = get_status(from);
    // Otherwise the process that requested the vote has ended.
    if (is_running(to) && get_status(to).term >= status.term) {
      checker_.check_vote(from, status.term, to);
    }
    if (!status.is_ready) {
      checker_.check_unready_vote(from, get_node(from).store.get_disk());
    }
  }
  if (!get_node(from).is_link_cut.at(to)) {
    frame_router(from, to, Bytes(frame));
  }
}

void TestGroup::send_input(ReplicaIndex index, const std::function<void(Process&)>& input) {
  Process* process = get_node(index).process.get();
  if (process == nullptr) {
    return;
  }
  if (process->is_paused) {
    process->deferred_actions.emplace_back([this, index, input] { send_input(index, input); });
    return;
  }
  get_node(index).environment.wall_time = now_.time_since_epoch() / 1us;
  input(*process);
  flush_replica(index);
}

void TestGroup::schedule_input(ReplicaIndex index, Duration delay,
                               std::function<void(Process&)> input) {
  schedule_action(delay, [this, index, id = get_node(index).process->id, input = std::move(input)] {
    if (is_running(index) && get_node(index).process->id == id) {
      send_input(index, input);
    }
  });
}

void TestGroup::flush_replica(ReplicaIndex index) {
  Process& process = *get_node(index).process;
  process.replica->advance_state(now_);
  const TimePoint time = std::max(process.replica->flush(now_), now_ + kStepDuration);
  if (process.timer_time <= now_ || time < process.timer_time) {
    process.timer_time = time;
    // A superseded timer does not flush, which would hide a wrong result of Replica::flush.
    schedule_action(time - now_, [this, index, time] {
      if (is_running(index) && get_node(index).process->timer_time == time) {
        send_input(index, [](Process& /*process*/) {});
      }
    });
  }
  schedule_disk_work(index);
  check_replica(index);
}

void TestGroup::schedule_disk_work(ReplicaIndex index) {
  Node& node = get_node(index);
  const WriteNumber write = node.store.get_submitted_write();
  if (std::exchange(node.process->scheduled_write, write) < write) {
    schedule_input(index, node.sync_delay, [&node, write](Process& /*process*/) {
      if (node.is_disk_stalled) {
        return;
      }
      if (node.recent_disk_count > 0) {
        node.recent_disks.push_front(node.store.get_disk());
        node.recent_disks.resize(std::min(node.recent_disks.size(), node.recent_disk_count));
      }
      node.store.complete_writes(write);
    });
  }
  if (node.store.is_compacting() && !std::exchange(node.process->is_compaction_scheduled, true)) {
    schedule_input(index, kCompactionDelay, [&node](Process& process) {
      process.is_compaction_scheduled = false;
      node.store.complete_compaction();
    });
  }
}

void TestGroup::check_replica(ReplicaIndex index) {
  Process& process = *get_node(index).process;
  const ReplicaStatus status = get_status(index);
  if (status.state == RaftState::kLeader) {
    checker_.check_leader(status.term, process.id);
  }
  if (process.replica->has_majority_loss() && !has_lost_majority_) {
    throw PropertyViolation("progress: a replica reports a majority loss without one");
  }
  if (status.is_ready && index != kOriginalSlot) {
    is_disk_lost_.at(index) = false;
  }
  if (std::exchange(get_node(index).environment.are_connections_closed, false)) {
    ++fenced_count_;
    if (index != kOriginalSlot) {
      throw PropertyViolation("progress: the latest process of a replica is fenced");
    }
  }
  check_disks();
  for (; !process.pending_reads.empty(); process.pending_reads.pop_front()) {
    const PendingRead& read = process.pending_reads.front();
    if (read.term != process.replica->get_leader_term()) {
      continue;
    }
    if (read.number > process.replica->get_confirmed_read()) {
      break;
    }
    SafetyChecker::check_read(read.entry_count_at_start, process.state_machine.entries.size());
    ++confirmed_read_count_;
  }
}

void TestGroup::check_disks() const {
  SafetyChecker::Disks disks;
  for (ReplicaIndex index = 0; index < get_size(); ++index) {
    disks.push_back(&nodes_.at(index)->store.get_disk());
  }
  checker_.check_disks(disks, is_disk_lost_);
}

}  // namespace tallytree::raft
