#include "fault_injector.h"

#include <algorithm>
#include <utility>

namespace tallytree::raft {
namespace {

constexpr std::size_t kEarlyFrameCount = 4;
constexpr std::size_t kOldFrameCount = 2;
constexpr std::size_t kRecentDiskCount = 3;

}  // namespace

FaultInjector::FaultInjector(TestGroup& group, Random& random, FaultMix mix)
    : group_(group),
      random_(random),
      mix_(std::move(mix)),
      last_leader_(random.draw_below(group.get_size())) {
  group_.network_delay = mix_.network_delay;
  for (ReplicaIndex index = 0; index < group_.get_size(); ++index) {
    group_.get_node(index).recent_disk_count = kRecentDiskCount;
  }
  group_.frame_router = [this](ReplicaIndex from, ReplicaIndex to, const Bytes& frame) {
    route_frame(from, to, frame);
  };
  schedule_next_fault();
  if (group_.get_size() == kMaxReplicaCount && random_.draw_chance(70)) {
    schedule_next_cuts();
  }
}

void FaultInjector::schedule_next_cuts() {
  schedule_action(random_.draw_duration(mix_.max_fault_duration), [this] {
    for (ReplicaIndex index = 0; index < group_.get_size(); ++index) {
      for (ReplicaIndex peer = 0; peer < index; ++peer) {
        links_.at(index).at(peer).is_cut = links_.at(peer).at(index).is_cut =
            random_.draw_chance(30);
      }
    }
    schedule_next_cuts();
  });
}

void FaultInjector::stop_faults() {
  is_stopped_ = true;
  group_.stop_original();
  for (ReplicaIndex index = 0; index < group_.get_size(); ++index) {
    group_.set_isolated(index, false);
    group_.resume_replica(index);
    group_.get_node(index).sync_delay = 1ms;
    group_.set_disk_stalled(index, false);
    if (group_.is_running(index) && group_.get_node(index).process->is_draining) {
      group_.kill_replica(index);
    }
    group_.start_replica(index);
  }
  for (ReplicaIndex index = 0; index < group_.get_size(); ++index) {
    for (const ReplicaIndex peer : group_.list_peers(index)) {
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
  schedule_action(random_.draw_duration(mix_.max_fault_interval), [this] {
    const ReplicaIndex index = random_.draw_below(group_.get_size());
    backups_.at(index).push_back(group_.get_node(index).store.get_disk());
    draw_sync_delay(index);
    const ReplicaIndex target =
        random_.draw_chance(60) ? group_.find_leader().value_or(index) : index;
    inject_fault(mix_.draw_fault(random_), target,
                 group_.list_peers(target).at(random_.draw_below(group_.get_size() - 1)));
    schedule_next_fault();
  });
}

void FaultInjector::inject_fault(Fault fault, ReplicaIndex target, ReplicaIndex peer) {
  const Duration duration = random_.draw_duration(mix_.max_fault_duration);
  const auto set_temporarily = [this, duration](const std::function<void(bool)>& set_fault) {
    set_fault(true);
    schedule_action(duration, [set_fault] { set_fault(false); });
  };
  switch (fault) {
    case Fault::kPowerCut:
      for (const ReplicaIndex other : group_.list_peers(target)) {
        if (other != peer) {
          crash_replica(other);
        }
      }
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
    case Fault::kClosedConnections:
      for (const ReplicaIndex other : group_.list_peers(target)) {
        if (other != peer) {
          inject_fault(Fault::kClosedConnection, target, other);
        }
      }
      [[fallthrough]];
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
    case Fault::kTransfer:
      return group_.transfer_leadership(target);
    case Fault::kClone:
      if (group_.is_original_fenced()) {
        group_.stop_original();
      }
      return group_.clone_replica(target);
    case Fault::kCloneRouteChange:
      return change_clone_route(peer);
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
  for (ReplicaIndex peer = 0; peer < group_.get_size(); ++peer) {
    group_.get_node(index).close_delays.at(peer) = random_.draw_duration(10ms);
  }
  if (random_.draw_chance(70)) {
    group_.kill_replica(index, kept_write_count);
  } else {
    group_.cut_power(index, kept_write_count);
  }
  schedule_action(random_.draw_duration(mix_.max_downtime),
                  [this, index] { group_.start_replica(index); });
}

void FaultInjector::change_clone_route(ReplicaIndex peer) {
  using Route = TestGroup::CloneRoute;
  group_.clone_routes.at(peer) =
      random_.draw_one_of({Route::kClone, Route::kClone, Route::kOriginal, Route::kBoth});
}

void FaultInjector::draw_sync_delay(ReplicaIndex index) {
  group_.get_node(index).sync_delay = mix_.sync_delays[random_.draw_below(mix_.sync_delays.size())];
}

void FaultInjector::lose_disk(ReplicaIndex index) {
  crash_replica(index);
  if (!group_.can_lose_disk(index)) {
    return;
  }
  const std::vector<MemoryLogStore::Disk>& backups = backups_.at(index);
  const std::deque<MemoryLogStore::Disk>& recent_disks = group_.get_node(index).recent_disks;
  MemoryLogStore::Disk disk;
  if (!recent_disks.empty() && random_.draw_chance(70)) {
    disk = recent_disks[random_.draw_below(recent_disks.size())];
  } else if (!backups.empty() && random_.draw_chance(50)) {
    disk = backups[random_.draw_below(backups.size())];
  }
  group_.replace_disk(index, std::move(disk));
}

FrameKind FaultInjector::classify_frame(Link& link, const Frame& frame) {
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
  if (frame.append_reply && std::exchange(link.match_index, frame.append_reply->match_index) <
                                frame.append_reply->match_index) {
    return FrameKind::kAcknowledgement;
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
  if (frame.append) {
    last_leader_ = from;
  }
  if (random_.draw_chance(mix_.sync_change_percent)) {
    draw_sync_delay(from);
  }
  const bool is_between_followers = from != last_leader_ && to != last_leader_;
  const std::uint64_t loss_percent =
      mix_.loss_percent +
      (frame.vote_request && is_between_followers ? mix_.vote_loss_percent : 0) +
      (kind == FrameKind::kVoteGrant ? mix_.grant_loss_percent : 0);
  if (!random_.draw_chance(loss_percent) && !link.is_cut) {
    group_.deliver_frame(from, to, bytes,
                         std::max(link.release_time - group_.get_time(), Duration{}) +
                             group_.network_delay + random_.draw_duration(mix_.max_jitter));
  }

  std::deque<Bytes>& old_frames = link.old_frames.at(static_cast<std::size_t>(kind));
  old_frames.push_front(bytes);
  old_frames.resize(std::min(old_frames.size(), kOldFrameCount));
  if (random_.draw_chance(mix_.replay_percent)) {
    // An old response does the most harm while a new request of its kind is open, and an old vote
    // request right after a recovery.
    if (frame.recovery_query) {
      replay_frame(to, from, FrameKind::kRecoveryAnswer);
    } else if (kind == FrameKind::kVoteRequest) {
      replay_frame(to, from, FrameKind::kVoteGrant);
    } else if (kind == FrameKind::kRecoveryAnswer && mix_.replays_vote_requests) {
      schedule_action(group_.network_delay + mix_.max_jitter,
                      [this, from, to] { replay_frame(from, to, FrameKind::kVoteRequest); });
    } else if (random_.draw_chance(20)) {
      replay_frame(from, to, static_cast<FrameKind>(random_.draw_below(kFrameKindCount)));
    }
  }

  const Trigger& trigger = mix_.get_trigger(kind);
  if (random_.draw_chance(trigger.percent)) {
    const ReplicaIndex target = trigger.targets_sender ? from : to;
    const Duration delay = random_.draw_chance(70) ? Duration{} : random_.draw_duration(50ms);
    schedule_action(delay, [this, fault = trigger.fault, target, peer = from + to - target] {
      inject_fault(fault, target, peer);
    });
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
