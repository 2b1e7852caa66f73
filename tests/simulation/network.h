#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "simulation/context.h"

namespace tallytree::simulation {

// What the network needs from the machine at one end of a link.
class Endpoint {
 public:
  virtual ~Endpoint() = default;

  [[nodiscard]] virtual NodeId get_id() const = 0;
  // False while the process is stopped or paused.
  [[nodiscard]] virtual bool is_running() const = 0;
  // Returns the earliest time at which the process has the CPU for more input.
  [[nodiscard]] virtual TrueTime get_input_time() const = 0;
  virtual void receive_connect(NodeId peer) = 0;
  virtual void receive_disconnect(NodeId peer) = 0;
  virtual void receive_frame(NodeId peer, ByteView frame) = 0;
  virtual void request_flush() = 0;
};

// The successive TCP connections between a dialer and an acceptor. Within a connection, frames
// arrive in order and at most once; a reset drops a suffix in each direction.
class Link {
 public:
  // 0 is the dialer and 1 the acceptor.
  using Side = std::size_t;

  static constexpr Duration kSlowLinkDelay = 15ms;

  // Faults of the frames that one side sends. Each field counts the faults in force.
  struct Faults {
    int black_hole_count = 0;
    int unwritable_count = 0;
    // Adds retransmission delays.
    int packet_loss_count = 0;
    // Adds kSlowLinkDelay.
    int delay_count = 0;
    // Drops, duplicates and reorders single frames, which only Raft tolerates.
    int frame_fault_count = 0;
  };

  Link(Context& context, Endpoint& dialer, Endpoint& acceptor);

  [[nodiscard]] NodeId get_node_id(Side side) const { return ends_[side].endpoint->get_id(); }
  [[nodiscard]] const Endpoint& get_endpoint(Side side) const { return *ends_[side].endpoint; }
  [[nodiscard]] bool is_connected() const;
  // Returns a hash of every delivered frame and its time.
  [[nodiscard]] std::uint64_t get_digest() const { return digest_; }

  void send_frame(Side sender, ByteView frame);
  [[nodiscard]] bool is_writable(Side sender) const;

  // Called when the process at `side` starts or resumes.
  void handle_start(Side side);
  // Called when the process at `side` ends. The peer learns of it after `close_delay`.
  void handle_stop(Side side, Duration close_delay);

  // Closes the connection at `side`, where later ones reach `endpoint`, another process with the
  // same id. Precondition: the previous endpoint is not paused.
  void replace_endpoint(Side side, Endpoint& endpoint);

  // Adds `delta` to one counter of the faults of `sender`.
  void change_fault(Side sender, int Faults::*counter, int delta);
  // Breaks the connection. Each side learns of it at its own time, within `max_close_delay`.
  void reset_connection(Duration max_close_delay);

 private:
  using ConnectionNumber = std::uint64_t;  // 0 means no connection.

  enum class SegmentKind : std::uint8_t { kOpen, kFrame, kClose };

  struct Segment {
    SegmentKind kind;
    ConnectionNumber connection;
    TrueTime arrival_time;
    Bytes frame;
  };

  struct End {
    End(Link& link, Side side, Endpoint& end_point);

    Endpoint* endpoint;
    // The connection that the process believes to be open.
    ConnectionNumber connection = 0;
    Faults faults;
    // When the link will have transmitted the frames that this end has sent.
    TrueTime idle_time{};
    std::deque<Segment> inbox;
    std::size_t inbox_size = 0;  // In bytes.
    Timer delivery_timer;
  };

  [[nodiscard]] Duration draw_latency(Side sender);
  [[nodiscard]] bool is_blocked(Side sender) const;
  void push_segment(Side receiver, SegmentKind kind, Duration delay, ByteView frame = {});
  void drop_suffix(Side receiver, std::size_t kept_count);
  void schedule_delivery(Side receiver);
  void deliver_segment(Side receiver);
  void close_end(Side side);
  void schedule_dial();
  void dial_peer();

  Context& context_;
  std::array<End, 2> ends_;
  const Duration base_latency_;
  // One way; 0 within a zone.
  const Duration zone_latency_;
  const Duration byte_time_;
  ConnectionNumber connection_count_ = 0;
  // The connection that still carries frames.
  ConnectionNumber live_connection_ = 0;
  Timer dial_timer_;
  std::uint64_t digest_ = 0;
};

}  // namespace tallytree::simulation
