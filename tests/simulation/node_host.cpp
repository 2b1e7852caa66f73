#include "simulation/node_host.h"

#include <algorithm>
#include <utility>

#include "base/invariant.h"
#include "protocol/gateway/task_runner.h"
#include "protocol/wire/codec.h"

namespace tallytree::simulation {
namespace {

constexpr std::uint64_t kMaxSpinCount = 20;
constexpr std::size_t kTracedByteCount = 48;
constexpr Duration kMaxTimeSlice = 4ms;
constexpr Duration kMaxRunQueueDelay = 300ms;

}  // namespace

NodeHost::NodeHost(Context& context, TreeConfig config)
    : context_(context),
      config_(std::move(config)),
      restart_timer_(context.scheduler, [this] { start_process(); }),
      time_slice_timer_(context.scheduler, [this] { switch_time_slice(); }),
      flush_timer_(context.scheduler, [this] { flush_node(); }) {}

// An exception from production code is a violation, except that a replica whose group lost data may
// stop on an assertion when it finds that its log is inconsistent.
template <typename Call>
void NodeHost::call_node(const Call& call) {
  try {
    call();
  } catch (const Violation&) {
    throw;
  } catch (const std::exception& error) {
    require(
        dynamic_cast<const InvariantViolation*>(&error) != nullptr && is_in_damaged_group(get_id()),
        "{} threw: {}", get_id(), error.what());
    context_.statistics.record_event("data_loss.replica_stopped");
    downtime_ = 1s;
    stop_process(0ns, false);
  }
}

bool NodeHost::is_in_damaged_group(NodeId id) const {
  return context_.has_lost_data && is_same_group(id, context_.damaged_replica);
}

void NodeHost::attach_link(NodeId peer, Link& link, Link::Side side) {
  require(peers_.emplace(peer, Peer{&link, side}).second, "{} and {} dial each other", get_id(),
          peer);
}

void NodeHost::take_link(NodeId peer, const NodeHost& other_host) {
  const Peer& found = peers_.at(peer);
  if (!owns_link(found) && !other_host.is_paused_) {
    found.link->replace_endpoint(found.side, *this);
  }
}

bool NodeHost::owns_link(const Peer& peer) const {
  return &peer.link->get_endpoint(peer.side) == this;
}

std::vector<NodeId> NodeHost::list_peers() const {
  std::vector<NodeId> ids;
  ids.reserve(peers_.size());
  for (const auto& [id, peer] : peers_) {
    ids.push_back(id);
  }
  return ids;
}

void NodeHost::start_process() {
  if (is_alive()) {
    return;
  }
  context_.trace_event("{} starts", get_id());
  // A reboot resets the monotonic clock.
  clock_.set_local_time(context_.get_time(), TimePoint(context_.random.draw_duration(10s, 1000s)));
  wakeup_pacer_.emplace([this] { return read_cpu_usage(); }, get_id().role, false);
  call_node([this] { node_ = create_node(); });
  request_flush();
  for (const auto& [id, peer] : peers_) {
    peer.link->handle_start(peer.side);
  }
}

void NodeHost::kill_process(Duration max_close_delay, Duration downtime) {
  if (is_alive()) {
    downtime_ = downtime;
    stop_process(max_close_delay, false);
  }
}

void NodeHost::stop_process(Duration max_close_delay, bool is_drained) {
  context_.trace_event("{} {}", get_id(), is_drained ? "has drained" : "is killed");
  node_.reset();
  ++stop_count_;
  cpu_ = CpuModel(context_.cores);
  charged_claim_count_ = 0;
  excess_spin_count_ = 0;
  is_paused_ = false;
  is_draining_ = false;
  has_node_drain_begun_ = false;
  paused_actions_.clear();
  flush_timer_.cancel();
  restart_timer_.set_deadline(context_.get_time() + downtime_);
  for (const auto& [id, peer] : peers_) {
    if (owns_link(peer)) {
      peer.link->handle_stop(peer.side, context_.random.draw_duration(0ns, max_close_delay));
    }
  }
  handle_exit(is_drained);
}

void NodeHost::drain_process(Duration downtime) {
  if (!is_alive() || is_draining_) {
    return;
  }
  context_.trace_event("{} starts to drain", get_id());
  downtime_ = downtime;
  is_draining_ = true;
  request_flush();
  post_action(kDrainTimeout, [this] {
    require(context_.scenario.mode != Mode::kSingleFault, "{} did not drain within {}", get_id(),
            kDrainTimeout);
    context_.statistics.record_event("drain.timed_out");
    stop_process(0ns, false);
  });
}

void NodeHost::set_paused(bool is_paused) {
  if (!is_alive() || is_paused == is_paused_) {
    return;
  }
  context_.trace_event("{} {}", get_id(), is_paused ? "pauses" : "resumes");
  is_paused_ = is_paused;
  if (is_paused) {
    pause_time_ = get_local_time();
    cpu_.pause_work(context_.get_time());
    return;
  }
  cpu_.resume_work(context_.get_time());
  inactive_duration_ += get_local_time() - pause_time_;
  for (Scheduler::Action& action : std::exchange(paused_actions_, {})) {
    post_action(0ns, std::move(action));
  }
  // Expired timers run before or after the frames that arrived during the pause.
  if (context_.random.draw_chance(50)) {
    flush_timer_.set_deadline(context_.get_time());
  }
  request_flush();
  for (const auto& [id, peer] : peers_) {
    peer.link->handle_start(peer.side);
  }
}

void NodeHost::set_starved(bool is_starved) {
  if (is_starved) {
    return switch_time_slice();
  }
  time_slice_timer_.cancel();
  set_paused(false);
}

void NodeHost::switch_time_slice() {
  set_paused(!is_paused_);
  const Duration duration =
      context_.random.draw_duration(1ms, is_paused_ ? kMaxRunQueueDelay : kMaxTimeSlice);
  time_slice_timer_.set_deadline(context_.get_time() + duration);
  cpu_.add_run_queue_wait(is_paused_ ? duration : 0ns);
}

void NodeHost::jump_clock(Duration jump) {
  clock_.set_local_time(context_.get_time(), get_local_time() + jump);
  if (!is_paused_) {
    inactive_duration_ += jump;
  }
  request_flush();
}

void NodeHost::set_clock_rate(int rate_percent) {
  clock_.set_rate(context_.get_time(), rate_percent);
  request_flush();
}

void NodeHost::receive_connect(NodeId peer) {
  context_.trace_event("{} connects to {}", get_id(), peer);
  call_node([&] { node_->handle_connect(peer, get_local_time()); });
  request_flush();
}

void NodeHost::receive_disconnect(NodeId peer) {
  context_.trace_event("{} disconnects from {}", get_id(), peer);
  call_node([&] { node_->handle_disconnect(peer, get_local_time()); });
  request_flush();
}

void NodeHost::receive_frame(NodeId peer, ByteView frame) {
  if (context_.trace_level == TraceLevel::kFrames) {
    const ByteView prefix = frame.substr(0, kTracedByteCount);
    context_.trace_event("{} receives {} B from {}: {:02x}", get_id(), frame.size(), peer,
                         fmt::join(std::vector<std::uint8_t>(prefix.begin(), prefix.end()), ""));
  }
  count_message();
  call_node([&] {
    try {
      node_->handle_frame(peer, frame, get_local_time());
    } catch (const DecodeError&) {
      // Replicas whose group lost data can contradict each other. No other peer is ever invalid.
      if (!is_in_damaged_group(get_id()) || !is_in_damaged_group(peer)) {
        throw;
      }
      close_connection(peer);
    }
  });
  const bool has_requests = get_id().role == Role::kShard && !is_replica(peer);
  add_input_cost(take_claim_cost() + context_.scenario.cpu_costs.shard_request_byte *
                                         (has_requests ? std::ssize(frame) : 0));
  request_flush();
}

void NodeHost::add_input_cost(Duration cost) {
  cpu_.begin_input(context_.get_time());
  cpu_.add_cost(context_.get_time(), cost);
}

Duration NodeHost::take_claim_cost() {
  const CpuCosts& costs = context_.scenario.cpu_costs;
  const Role role = get_id().role;
  const Duration claim_cost = role == Role::kShard      ? costs.shard_claim
                              : role == Role::kCombiner ? costs.combiner_claim
                                                        : 0ns;
  std::uint64_t claim_count = 0;
  if (claim_cost > 0ns && is_alive()) {
    claim_count = node_->get_received_claim_count() - charged_claim_count_;
    charged_claim_count_ += claim_count;
  }
  return claim_cost * static_cast<std::int64_t>(claim_count);
}

void NodeHost::close_connection(NodeId peer) {
  const Peer& found = peers_.at(peer);
  found.link->handle_stop(found.side, 0ns);
  receive_disconnect(peer);
  found.link->handle_start(found.side);
}

void NodeHost::request_flush() {
  if (is_running()) {
    spin_count_ = 0;
    flush_timer_.advance_deadline(context_.get_time() +
                                  context_.random.draw_duration(0ns, kMaxFlushDelay));
  }
}

void NodeHost::flush_node() {
  if (!is_running()) {
    return;
  }
  if (const TrueTime time = cpu_.get_flush_time(context_.get_time()); time > context_.get_time()) {
    return flush_timer_.advance_deadline(time);
  }
  cpu_.begin_flush();
  const TimePoint now = get_local_time();
  TimePoint wakeup_time = kNever;
  call_node([&] {
    if (is_draining_ && !has_node_drain_begun_ && is_idle()) {
      has_node_drain_begun_ = true;
      node_->begin_drain(now);
    }
    wakeup_time = run_flush(now);
  });
  if (has_node_drain_begun_ && node_->is_drained()) {
    context_.statistics.record_event("drain.completed");
    stop_process(0ns, true);
    return;
  }

  cpu_.add_cost(context_.get_time(), take_claim_cost());
  if (is_alive() && context_.scenario.is_open_loop()) {
    const auto intervals = wakeup_pacer_->update_intervals(node_->get_parent_load(), now);
    node_->set_min_batch_interval(intervals.batch_interval);
    cpu_.sleep_until(context_.get_time() + (wakeup_time > now ? intervals.wakeup_interval : 0ns));
  }
  spin_count_ = wakeup_time <= now + 1us ? spin_count_ + 1 : 0;
  // A flush that starts claims from the backlog has had input.
  if (spin_count_ > 0) {
    const std::uint64_t claim_count = node_->get_received_claim_count();
    spin_count_ = std::exchange(spin_claim_count_, claim_count) == claim_count ? spin_count_ : 1;
  }
  require(spin_count_ <= kMaxSpinCount || ++excess_spin_count_ <= get_max_apply_count(),
          "{} spins: {} flushes without input returned a past time", get_id(), spin_count_);
  if (wakeup_time < now + 24h) {
    flush_timer_.advance_deadline(clock_.get_true_time(std::max(wakeup_time, now)) +
                                  context_.random.draw_duration(0ns, kMaxFlushDelay));
  }
}

// A replica that catches up asks for one immediate flush for each batch of entries that it applies,
// and a process applies each entry once. A gateway does so for each batch of deferred claims.
std::uint64_t NodeHost::get_max_apply_count() const {
  if (get_id().role == Role::kGateway) {
    return get_status().claims_received / TaskRunner::kMaxResumedItemCount;
  }
  const bool has_small_batches =
      context_.scenario.replica_config.batch_size < raft::ReplicaConfig().batch_size;
  return has_small_batches && is_replica(get_id()) ? get_status().replica->commit_index.get_value()
                                                   : 0;
}

void NodeHost::send_frame(NodeId peer, ByteView frame) {
  const auto found = peers_.find(peer);
  require(found != peers_.end(), "{} sends to {}, which is not its peer", get_id(), peer);
  require(frame.size() <= kMaxFrameSize, "{} sends a frame of {} B", get_id(), frame.size());
  count_message();
  if (owns_link(found->second)) {
    found->second.link->send_frame(found->second.side, frame);
  }
}

bool NodeHost::is_writable(NodeId peer) const {
  const Peer& found = peers_.at(peer);
  return found.link->is_writable(found.side);
}

WallTime NodeHost::get_wall_time() const {
  const WallTime wall_time = get_true_wall_time(context_.get_time() + wall_clock_offset_);
  max_wall_time_ = std::max(max_wall_time_, wall_time);
  return wall_time;
}

TimePoint NodeHost::get_local_time() const { return clock_.get_local_time(context_.get_time()); }

TimePoint NodeHost::get_active_time() const {
  return (is_paused_ ? pause_time_ : get_local_time()) - inactive_duration_;
}

void NodeHost::count_message() {
  const CpuCosts& costs = context_.scenario.cpu_costs;
  cpu_.add_cost(context_.get_time(),
                costs.message + (get_id().role == Role::kGateway ? costs.gateway_message : 0ns));
  message_times_.push_back(context_.get_time());
  if (message_times_.front() <= context_.get_time() - 1s) {
    message_times_.pop_front();
  }
  require(message_times_.size() <= kMessageLimit, "{} exceeds {} messages in one second", get_id(),
          kMessageLimit);
}

}  // namespace tallytree::simulation
