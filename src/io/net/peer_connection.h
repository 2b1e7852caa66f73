// One connection between two nodes: mutual TLS, then frames, each with a 32-bit little-endian
// length prefix. The first frame in each direction is a PeerHello; the acceptor's answers the
// dialer's.
#pragma once

#include <compare>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/node_id.h"
#include "base/time.h"
#include "io/net/frame_writer.h"
#include "io/net/stream.h"
#include "io/net/traffic_meter.h"
#include "protocol/wire/incarnation.h"

namespace tallytree::net {

// Distinguishes and orders the processes that use one node id. No safety property depends on it.
struct ProcessId {
  WallTime started_at = 0;
  std::uint64_t tie_breaker = 0;

  friend bool operator==(const ProcessId&, const ProcessId&) = default;
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 reports the generated comparison with 0.
  friend std::strong_ordering operator<=>(const ProcessId&, const ProcessId&) = default;
};

// `wire_version` must stay the first field in every version.
struct PeerHello {
  std::uint32_t wire_version = 0;
  std::string cluster_id;
  std::string node_id;
  ProcessId process;
  // Between replicas of one group: the sender's, and the highest that it has seen of the receiver.
  Incarnation incarnation;
  Incarnation receiver_incarnation;
  // If not empty, why the acceptor closes the connection after this frame.
  std::string refusal;
  // The number of meaningless bytes after this frame. They need packets of full size, so a path
  // that drops those carries no connection that would fail only under load. They are not in the
  // frame, whose size other versions limit.
  std::uint16_t padding_size = 0;
};

class PeerConnection;

class PeerObserver {
 public:
  virtual ~PeerObserver() = default;

  // Returns why the certified peer may not use `connection`, or nullopt if it may.
  [[nodiscard]] virtual std::optional<std::string> check_peer(
      const PeerConnection& connection) const = 0;
  [[nodiscard]] virtual PeerHello create_hello(NodeId peer) const = 0;
  // `hello` is well-formed and matches the certificate. Returns why its process may not use
  // `connection`, or nullopt if it may. May throw DecodeError.
  [[nodiscard]] virtual std::optional<std::string> admit_process(const PeerConnection& connection,
                                                                 const PeerHello& hello) = 0;
  // The peer's hello is valid. Must not destroy the connection.
  virtual void handle_authentication(PeerConnection& connection) = 0;
  // May throw DecodeError, which closes the connection.
  virtual void handle_frame(NodeId peer, ByteView frame) = 0;
  // The last call; must destroy the connection. `is_protocol_error` marks invalid input.
  virtual void handle_failure(PeerConnection& connection, const std::string& cause,
                              bool is_protocol_error) = 0;
};

// What the connections of one node share.
struct PeerContext {
  EventLoop& loop;
  PeerObserver& observer;
  TlsContext tls;
  std::string cluster_id;
  NodeId id;
  WriterMode writer_mode = WriterMode::kNever;
  TrafficMeter traffic;
  FrameWriter writer{loop, traffic, writer_mode};
  ResourceLimits port_limits = get_internal_port_limits(read_resource_limits());
  UnauthenticatedPool unauthenticated_pool{port_limits.memory_size};
  // Scratch buffers of one frame being sent and one being handled.
  Bytes encoded_frame;
  Bytes packed_frame;
  Bytes unpacked_frame;
};

// Not thread-safe. `context` must outlive the connection.
class PeerConnection final : private StreamHandler {
 public:
  PeerConnection(PeerContext& context, Socket accepted_socket);
  PeerConnection(PeerContext& context, const ConnectOptions& options, NodeId expected_peer);
  ~PeerConnection() override;

  // Never calls the observer. Closes the connection later if the backlog exceeds its hard limit.
  void send_frame(ByteView frame);
  void send_frame(DeferredFrame frame);
  [[nodiscard]] bool is_writable() const;

  // Set from the start on a dialed connection, and otherwise once the certificate is verified.
  [[nodiscard]] std::optional<NodeId> get_peer() const { return peer_; }
  // Valid once the connection is authenticated.
  [[nodiscard]] ProcessId get_peer_process() const { return peer_process_; }
  [[nodiscard]] bool is_dialed() const { return is_dialed_; }
  [[nodiscard]] const std::string& get_address() const { return address_; }
  [[nodiscard]] const Stream& get_stream() const { return stream_; }

 private:
  void handle_open() override;
  void handle_input() override;
  void handle_input_end() override;
  void handle_write() override;
  void handle_close(const std::string& error) override;

  void initialize();
  // Returns the bytes of the frames that the kernel has not accepted.
  [[nodiscard]] std::size_t get_backlog_size() const;
  // Counts a frame of `size` bytes, or returns false if the backlog has no room for it.
  [[nodiscard]] bool admit_frame(std::size_t size);
  [[nodiscard]] bool should_queue_frame();
  void write_frame(ByteView frame);
  // See FrameWriter::Channel::BlockedHandler.
  void take_backlog(ByteView ciphertext, const FrameList& frames);
  void read_frames();
  void send_hello(const std::string& refusal);
  [[nodiscard]] PeerHello decode_hello(ByteView frame) const;
  // Throws DecodeError if either side refuses the other.
  void handle_hello(const PeerHello& hello);
  // An acceptor first tells the peer why. May destroy this object.
  void refuse_peer(const std::string& cause);
  void handle_timeout();
  // Resets the connection once TCP will not retransmit again. The kernel would end it a second
  // later and without a reset, so a healed link would stay unused for up to 2.2 s.
  void check_retransmissions();

  PeerContext& context_;
  Stream stream_;
  // Created for the first frame that goes through the FrameWriter.
  std::shared_ptr<FrameWriter::Channel> channel_;
  Timer timer_;
  Timer retransmission_timer_{context_.loop, [this] { check_retransmissions(); }};
  std::string address_;
  std::optional<NodeId> peer_;
  ProcessId peer_process_;
  std::optional<std::string> sent_refusal_;
  bool is_dialed_ = false;
  bool has_sent_hello_ = false;
  bool is_authenticated_ = false;
  bool has_overflowed_ = false;
};

}  // namespace tallytree::net
