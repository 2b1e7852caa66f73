#include "simulation/network.h"

#include <algorithm>
#include <functional>

namespace tallytree::simulation {
namespace {

constexpr Link::Side kDialer = 0;
constexpr Link::Side kAcceptor = 1;

Link::Side get_other_side(Link::Side side) { return 1 - side; }

}  // namespace

Link::End::End(Link& link, Side side, Endpoint& end_point)
    : endpoint(&end_point),
      delivery_timer(link.context_.scheduler, [&link, side] { link.deliver_segment(side); }) {}

Link::Link(Context& context, Endpoint& dialer, Endpoint& acceptor)
    : context_(context),
      ends_{End(*this, kDialer, dialer), End(*this, kAcceptor, acceptor)},
      base_latency_(context.random.draw_duration(10us, context.scenario.max_network_latency / 2)),
      zone_latency_(context.scenario.get_round_trip(Scenario::get_zone(dialer.get_id()),
                                                    Scenario::get_zone(acceptor.get_id())) /
                    2),
      byte_time_(dialer.get_id().role == Role::kShard && acceptor.get_id().role == Role::kShard
                     ? context.scenario.replication_byte_time
                     : 0ns),
      dial_timer_(context.scheduler, [this] { dial_peer(); }) {}

bool Link::is_connected() const {
  return live_connection_ != 0 && ends_[kDialer].connection == live_connection_ &&
         ends_[kAcceptor].connection == live_connection_;
}

void Link::send_frame(Side sender, ByteView frame) {
  if (live_connection_ == 0 || ends_[sender].connection != live_connection_) {
    return;
  }
  const Side receiver = get_other_side(sender);
  Random& random = context_.random;
  if (ends_[sender].faults.frame_fault_count > 0) {
    if (random.draw_chance(20)) {
      const auto send_late_copy = [this, receiver, copy = Bytes(frame),
                                   connection = live_connection_] {
        if (live_connection_ == connection) {
          push_segment(receiver, SegmentKind::kFrame, 0ns, copy);
        }
      };
      context_.scheduler.schedule_after(random.draw_skewed_duration(1s), send_late_copy);
    }
    if (random.draw_chance(25)) {
      return;
    }
  }
  TrueTime& idle_time = ends_[sender].idle_time;
  idle_time = std::max(idle_time, context_.get_time()) + byte_time_ * std::ssize(frame);
  push_segment(receiver, SegmentKind::kFrame,
               idle_time - context_.get_time() + draw_latency(sender), frame);
}

bool Link::is_writable(Side sender) const {
  return ends_[sender].faults.unwritable_count == 0 &&
         ends_[get_other_side(sender)].inbox_size <= context_.scenario.send_buffer_size;
}

void Link::handle_start(Side side) {
  schedule_delivery(side);
  if (side == kDialer) {
    dial_timer_.advance_deadline(context_.get_time() + draw_latency(side));
  }
}

void Link::handle_stop(Side side, Duration close_delay) {
  ends_[side].connection = 0;
  drop_suffix(side, 0);
  if (live_connection_ == 0) {
    return;
  }
  const Side peer = get_other_side(side);
  drop_suffix(peer, context_.random.draw_index(ends_[peer].inbox.size() + 1));
  push_segment(peer, SegmentKind::kClose, close_delay + draw_latency(side));
  live_connection_ = 0;
}

void Link::replace_endpoint(Side side, Endpoint& endpoint) {
  close_end(side);
  handle_stop(side, 0ns);
  ends_[side].endpoint = &endpoint;
  handle_start(side);
}

void Link::change_fault(Side sender, int Faults::*counter, int delta) {
  ends_[sender].faults.*counter += delta;
  if (counter == &Faults::unwritable_count) {
    ends_[sender].endpoint->request_flush();
  }
  schedule_delivery(get_other_side(sender));
}

void Link::reset_connection(Duration max_close_delay) {
  if (live_connection_ == 0) {
    return;
  }
  for (const Side side : {kDialer, kAcceptor}) {
    const std::size_t kept_count = context_.random.draw_index(ends_[side].inbox.size() + 1);
    drop_suffix(side, is_blocked(get_other_side(side)) ? 0 : kept_count);
    push_segment(side, SegmentKind::kClose, context_.random.draw_skewed_duration(max_close_delay));
  }
  live_connection_ = 0;
}

Duration Link::draw_latency(Side sender) {
  Random& random = context_.random;
  Duration latency = zone_latency_ + base_latency_ + random.draw_duration(0ns, base_latency_);
  if (ends_[sender].faults.packet_loss_count > 0 && random.draw_chance(20)) {
    latency += random.draw_skewed_duration(400ms);
  }
  return latency + ends_[sender].faults.delay_count * kSlowLinkDelay;
}

bool Link::is_blocked(Side sender) const { return ends_[sender].faults.black_hole_count > 0; }

void Link::push_segment(Side receiver, SegmentKind kind, Duration delay, ByteView frame) {
  End& end = ends_[receiver];
  end.inbox.push_back({kind, live_connection_, context_.get_time() + delay, Bytes(frame)});
  end.inbox_size += frame.size();
  schedule_delivery(receiver);
}

void Link::drop_suffix(Side receiver, std::size_t kept_count) {
  End& end = ends_[receiver];
  const bool was_writable = is_writable(get_other_side(receiver));
  while (end.inbox.size() > kept_count) {
    end.inbox_size -= end.inbox.back().frame.size();
    end.inbox.pop_back();
  }
  if (!was_writable && is_writable(get_other_side(receiver))) {
    ends_[get_other_side(receiver)].endpoint->request_flush();
  }
}

void Link::schedule_delivery(Side receiver) {
  End& end = ends_[receiver];
  if (!end.inbox.empty()) {
    end.delivery_timer.set_deadline(end.inbox.front().arrival_time);
  }
}

void Link::deliver_segment(Side receiver) {
  End& end = ends_[receiver];
  const Side sender = get_other_side(receiver);
  if (end.inbox.empty() || !end.endpoint->is_running()) {
    return;
  }
  if (const TrueTime input_time = end.endpoint->get_input_time();
      input_time > context_.get_time()) {
    return end.delivery_timer.set_deadline(input_time);
  }
  // A close passes a black hole, since it also stands for the receiver's own timeout.
  if (is_blocked(sender) && end.inbox.front().kind != SegmentKind::kClose) {
    return;
  }
  const bool was_writable = is_writable(sender);
  const Segment segment = std::move(end.inbox.front());
  end.inbox.pop_front();
  end.inbox_size -= segment.frame.size();
  schedule_delivery(receiver);
  if (!was_writable && is_writable(sender)) {
    ends_[sender].endpoint->request_flush();
  }

  switch (segment.kind) {
    case SegmentKind::kOpen:
      close_end(receiver);
      end.connection = segment.connection;
      end.endpoint->receive_connect(get_node_id(sender));
      break;
    case SegmentKind::kFrame:
      digest_ = 31 * digest_ + std::hash<Bytes>{}(segment.frame) + context_.get_time().count();
      end.endpoint->receive_frame(get_node_id(sender), segment.frame);
      break;
    case SegmentKind::kClose:
      close_end(receiver);
      if (receiver == kDialer) {
        schedule_dial();
      }
      break;
  }
}

void Link::close_end(Side side) {
  if (ends_[side].connection != 0) {
    ends_[side].connection = 0;
    ends_[side].endpoint->receive_disconnect(get_node_id(get_other_side(side)));
  }
}

void Link::schedule_dial() {
  dial_timer_.advance_deadline(context_.get_time() + context_.random.draw_duration(1ms, 100ms));
}

void Link::dial_peer() {
  const End& dialer = ends_[kDialer];
  // Otherwise the dialer's next start, resume or close schedules another attempt.
  if (!dialer.endpoint->is_running() || live_connection_ != 0 || !dialer.inbox.empty()) {
    return;
  }
  if (!ends_[kAcceptor].endpoint->is_running() || is_blocked(kDialer) || is_blocked(kAcceptor)) {
    schedule_dial();
    return;
  }
  // The new connection replaces one that the acceptor still believes to be open.
  const std::deque<Segment>& inbox = ends_[kAcceptor].inbox;
  drop_suffix(kAcceptor, inbox.empty() ? 0 : context_.random.draw_index(inbox.size()));
  live_connection_ = ++connection_count_;
  for (const Side side : {kDialer, kAcceptor}) {
    push_segment(side, SegmentKind::kOpen, 2 * draw_latency(get_other_side(side)));
  }
}

}  // namespace tallytree::simulation
