#include "fault_injector.h"

#include <algorithm>
#include <utility>

namespace tallytree::raft {
namespace {

constexpr std::size_t kEarlyFrameCount = 4;
constexpr std::size_t kOldFrameCount = 4;

}  // namespace

FaultInjector::FaultInjector(TestGroup& group, Random& random)
    : group_(group),
      random_(random),
      max_fault_interval_(random.draw_one_of<Duration>({500ms, 2s, 4s})),
      max_duration_(random.draw_one_of<Duration>({200ms, 1s, 3s})),
      max_jitter_(random.draw_one_of<Duration>({0ms, 2ms, 40ms})),
      loss_percent_(random.draw_one_of<std::uint64_t>({0, 0, 2, 20})),
      replay_percent_(random.draw_one_of<std::uint64_t>({0, 5, 50})) {
  while (faults_.empty()) {
    for (std::uint8_t fault = 0; fault < static_cast<std::uint8_t>(Fault::kCount); ++fault) {
      if (random_.draw_chance(35)) {
        faults_.push_back(static_cast<Fault>(fault));
      }
    }
  }
  for (std::size_t kind = 0; kind + 1 < kFrameKindCount; ++kind) {
    trigger_percents_.at(kind) = random_.draw_one_of<std::uint64_t>({0, 0, 10, 40});
  }
  group_.frame_router = [this](ReplicaIndex from, ReplicaIndex to, const Bytes& frame) {
    route_frame(from, to, frame);
  };
  schedule_next_fault();
}

void FaultInjector::stop_faults() {
  is_stopped_ = true;
  for (ReplicaIndex index = 0; index < kReplicaCount; ++index) {
    group_.set_isolated(index, false);
    group_.resume_replica(index);
    group_.get_node(index).sync_delay = 1ms;
    group_.set_disk_stalled(index, false);
    if (group_.is_running(index) && group_.get_node(index).process->is_draining) {
      group_.kill_replica(index);
    }
    group_.start_replica(index);
  }
  for (ReplicaIndex index = 0; index < kReplicaCount; ++index) {
    for (const ReplicaIndex peer : {(index + 1) % kReplicaCount, (index + 2) % kReplicaCount}) {
      group_.set_connected(index, peer, true);
      group_.set_backlog(index, peer, false);
    }
  }
}

void FaultInjector::schedule_action(Duration delay, TestGroup::Action action) {
  group_.schedule_action(delay, [this, action = std::move(action)] {
    if (!is_stopped_) {
      action();
    }
  });
}

void FaultInjector::schedule_next_fault() {
  schedule_action(random_.draw_duration(max_fault_interval_), [this] {
    const ReplicaIndex index = random_.draw_below(kReplicaCount);
    backups_.at(index).push_back(group_.get_node(index).store.get_disk());
    group_.get_node(index).sync_delay = random_.draw_duration(100ms);
    const ReplicaIndex target =
        random_.draw_chance(30) ? group_.find_leader().value_or(index) : index;
    inject_fault(target, (target + 1 + random_.draw_below(2)) % kReplicaCount);
    schedule_next_fault();
  });
}

void FaultInjector::inject_fault(ReplicaIndex target, ReplicaIndex peer) {
  const Duration duration = draw_fault_duration();
  const auto set_temporarily = [this, duration](const std::function<void(bool)>& set_fault) {
    set_fault(true);
    schedule_action(duration, [set_fault] { set_fault(false); });
  };
  switch (faults_[random_.draw_below(faults_.size())]) {
    case Fault::kPowerCut:
      crash_replica(kReplicaCount - target - peer);
      [[fallthrough]];
    case Fault::kPairCrash:
      crash_replica(peer);
      [[fallthrough]];
    case Fault::kCrash:
      return crash_replica(target);
    case Fault::kDiskLossWithCrash:
      crash_replica(peer);
      [[fallthrough]];
    case Fault::kDiskLoss:
      return lose_disk(target);
    case Fault::kIsolation:
      return set_temporarily([this, target](bool is_on) { group_.set_isolated(target, is_on); });
    case Fault::kLinkCut:
      return set_temporarily([this, target, peer](bool is_on) {
        group_.get_node(target).is_link_cut.at(peer) = is_on;
      });
    case Fault::kLinkDelay:
      links_.at(target).at(peer).release_time = group_.get_time() + duration;
      return;
    case Fault::kBacklog:
      return set_temporarily(
          [this, target, peer](bool is_on) { group_.set_backlog(target, peer, is_on); });
    case Fault::kClosedConnection:
      return set_temporarily([this, target, peer](bool is_on) {
        group_.set_connected(target, peer, !is_on);
        group_.set_connected(peer, target, !is_on);
      });
    case Fault::kPause:
      group_.pause_replica(target);
      return schedule_action(duration, [this, target] { group_.resume_replica(target); });
    case Fault::kDiskStall:
      return set_temporarily(
          [this, target](bool is_on) { group_.set_disk_stalled(target, is_on); });
    case Fault::kDrain:
      group_.begin_drain(target);
      return schedule_action(duration, [this, target] { crash_replica(target); });
    case Fault::kBootstrap:
    case Fault::kCount:
      return group_.request_bootstrap(target);
  }
}

void FaultInjector::crash_replica(ReplicaIndex index) {
  if (!group_.is_running(index)) {
    return;
  }
  const std::size_t kept_write_count = random_.draw_chance(70) ? 0 : random_.draw_below(4);
  for (Duration& delay : group_.get_node(index).close_delays) {
    delay = random_.draw_duration(10ms);
  }
  if (random_.draw_chance(70)) {
    group_.kill_replica(index, kept_write_count);
  } else {
    group_.cut_power(index, kept_write_count);
  }
  schedule_action(draw_fault_duration(), [this, index] { group_.start_replica(index); });
}

void FaultInjector::lose_disk(ReplicaIndex index) {
  crash_replica(index);
  if (!group_.can_lose_disk(index)) {
    return;
  }
  const std::vector<MemoryLogStore::Disk>& backups = backups_.at(index);
  if (backups.empty() || random_.draw_chance(30)) {
    group_.replace_disk(index, {});
  } else {
    group_.replace_disk(index, random_.draw_chance(50)
                                   ? backups.back()
                                   : backups[random_.draw_below(backups.size())]);
  }
}

FaultInjector::FrameKind FaultInjector::classify_frame(Link& link, const Frame& frame) {
  if (std::exchange(link.term, frame.term) != frame.term) {
    link.replication_frame_count = 0;
  }
  if (frame.vote_request && !frame.vote_request->is_pre_vote) {
    return FrameKind::kVoteRequest;
  }
  if (frame.vote_grant && !frame.vote_grant->is_pre_vote) {
    return FrameKind::kVoteGrant;
  }
  if (frame.recovery_answer) {
    return FrameKind::kRecoveryAnswer;
  }
  if ((frame.append || frame.append_reply) && ++link.replication_frame_count <= kEarlyFrameCount) {
    return frame.append ? FrameKind::kEarlyAppend : FrameKind::kEarlyReply;
  }
  return FrameKind::kOther;
}

void FaultInjector::route_frame(ReplicaIndex from, ReplicaIndex to, const Bytes& bytes) {
  if (is_stopped_) {
    return group_.deliver_frame(from, to, bytes, group_.network_delay);
  }
  const Frame frame = decode_frame(bytes);
  Link& link = links_.at(from).at(to);
  const FrameKind kind = classify_frame(link, frame);
  if (!random_.draw_chance(loss_percent_)) {
    group_.deliver_frame(from, to, bytes,
                         std::max(link.release_time - group_.get_time(), Duration{}) +
                             group_.network_delay + random_.draw_duration(max_jitter_));
  }

  std::vector<Bytes>& old_frames = link.old_frames.at(static_cast<std::size_t>(kind));
  if (old_frames.size() == kOldFrameCount) {
    old_frames[random_.draw_below(kOldFrameCount)] = bytes;
  } else {
    old_frames.push_back(bytes);
  }
  if (random_.draw_chance(replay_percent_)) {
    // An old response does the most harm while a new request of its kind is open.
    if (frame.recovery_query) {
      replay_frame(to, from, FrameKind::kRecoveryAnswer);
    } else if (kind == FrameKind::kVoteRequest) {
      replay_frame(to, from, FrameKind::kVoteGrant);
    } else if (random_.draw_chance(20)) {
      replay_frame(from, to, static_cast<FrameKind>(random_.draw_below(kFrameKindCount)));
    }
  }

  if (random_.draw_chance(trigger_percents_.at(static_cast<std::size_t>(kind)))) {
    const ReplicaIndex target = random_.draw_chance(60) ? from : to;
    const Duration delay = random_.draw_chance(50) ? Duration{} : random_.draw_duration(50ms);
    schedule_action(delay,
                    [this, target, peer = from + to - target] { inject_fault(target, peer); });
  }
}

void FaultInjector::replay_frame(ReplicaIndex from, ReplicaIndex to, FrameKind kind) {
  const auto& old_frames = links_.at(from).at(to).old_frames.at(static_cast<std::size_t>(kind));
  if (!old_frames.empty()) {
    const Bytes& frame = old_frames[random_.draw_below(old_frames.size())];
    group_.deliver_frame(from, to, frame, random_.draw_duration(group_.network_delay));
  }
}

}  // namespace tallytree::raft
