#include "io/net/peer_connection.h"

#include <fmt/format.h>

#include "base/invariant.h"
#include "io/net/frame_packing.h"
#include "io/net/system_call.h"
#include "protocol/wire/codec.h"
#include "protocol/wire/protocol_node.h"

namespace tallytree::net {
namespace {

static_assert(kMaxFrameSize < kPackedFlag);

constexpr std::size_t kMaxHelloSize = 1024;
constexpr std::size_t kMaxRefusalSize = kMaxHelloSize / 2;
// Exceeds a jumbo Ethernet frame.
constexpr std::uint16_t kHelloPaddingSize = 9216;
constexpr std::size_t kMaxBacklogSize = kMaxFrameSize + 16 * kWritableBacklogSize;
// Long enough for a whole cluster that starts at once on a few cores.
constexpr Duration kHandshakeTimeout = 10s;
// Bounds TCP's retransmission backoff after a partition. The kernel of a paused peer still
// acknowledges, so a pause counts only while the peer's receive buffer is full.
// Above 2 s, an idle connection gets two keepalive probes, so one lost packet does not end it.
constexpr Duration kLivenessTimeout = 2500ms;
// No output exhausts its retransmissions sooner than this after it was sent.
constexpr Duration kMinExhaustionDelay = kLivenessTimeout / 2;
constexpr Duration kRetransmissionCheckInterval = 100ms;

}  // namespace

PeerConnection::PeerConnection(PeerContext& context, Socket accepted_socket)
    : context_(context),
      stream_(context.loop, std::move(accepted_socket), &context.tls, *this,
              &context.unauthenticated_pool),
      timer_(context.loop, [this] { handle_timeout(); }),
      address_(stream_.get_remote_address()) {
  initialize();
}

PeerConnection::PeerConnection(PeerContext& context, const ConnectOptions& options,
                               NodeId expected_peer)
    : context_(context),
      stream_(context.loop, options, &context.tls, *this),
      timer_(context.loop, [this] { handle_timeout(); }),
      address_(format_endpoint(options.endpoint)),
      peer_(expected_peer),
      is_dialed_(true) {
  initialize();
}

PeerConnection::~PeerConnection() {
  if (channel_) {
    channel_->remove_handler();
  }
}

void PeerConnection::initialize() {
  stream_.set_liveness_timeout(kLivenessTimeout);
  stream_.set_write_notification(false);
  timer_.set_timeout(kHandshakeTimeout);
  retransmission_timer_.set_timeout(kMinExhaustionDelay);
}

void PeerConnection::send_frame(ByteView frame) {
  if (!admit_frame(frame.size())) {
    return;
  }
  if (should_queue_frame()) {
    context_.writer.queue_frame(channel_, frame);
  } else {
    write_frame(frame);
  }
}

void PeerConnection::send_frame(DeferredFrame frame) {
  if (!admit_frame(frame.size)) {
    return;
  }
  if (should_queue_frame()) {
    context_.writer.queue_frame(channel_, std::move(frame));
  } else {
    write_frame(frame.encode_frame(context_.encoded_frame));
  }
}

bool PeerConnection::admit_frame(std::size_t size) {
  TALLYTREE_ASSERT(size <= kMaxFrameSize);
  if (has_overflowed_ || get_backlog_size() + size > kMaxBacklogSize) {
    has_overflowed_ = true;
    timer_.set_timeout(0s);
    return false;
  }
  context_.traffic.record_sent(context_.loop.get_now());
  if (retransmission_timer_.get_deadline() == kNever) {
    retransmission_timer_.set_timeout(kMinExhaustionDelay);
  }
  return true;
}

bool PeerConnection::should_queue_frame() {
  // This comes first, because the writer must also sample while a channel has a backlog.
  const bool is_writer_active = context_.writer.is_active();
  if (channel_ && channel_->get_backlog_size() > 0) {
    return true;
  }
  if (!is_writer_active || !is_authenticated_ || !stream_.is_output_flushed()) {
    return false;
  }
  if (auto output = channel_ ? nullptr : stream_.detach_output()) {
    channel_ = std::make_shared<FrameWriter::Channel>(
        std::move(output),
        [this](ByteView ciphertext, const FrameList& frames) { take_backlog(ciphertext, frames); });
  }
  return channel_ != nullptr;
}

void PeerConnection::write_frame(ByteView frame) {
  context_.traffic.record_sent_size(append_frame(
      stream_.get_output(), frame, is_authenticated_ ? &context_.packed_frame : nullptr));
  if (!is_writable()) {
    stream_.set_write_notification(true);
  }
}

void PeerConnection::take_backlog(ByteView ciphertext, const FrameList& frames) {
  stream_.append_ciphertext(ciphertext);
  frames.visit_frames(context_.encoded_frame, [this](ByteView frame) { write_frame(frame); });
}

std::size_t PeerConnection::get_backlog_size() const {
  return stream_.get_unwritten_size() + (channel_ ? channel_->get_backlog_size() : 0);
}

bool PeerConnection::is_writable() const { return get_backlog_size() <= kWritableBacklogSize; }

void PeerConnection::handle_open() {
  const std::string name = stream_.get_peer_name();
  if (!is_dialed_) {
    peer_ = parse_node_id(name);
  }
  const std::optional<std::string> refusal =
      peer_ && format_node_id(*peer_) == name
          ? context_.observer.check_peer(*this)
          : fmt::format("the certificate has the unexpected common name {:?}", name);
  if (refusal) {
    refuse_peer(*refusal);
    return;
  }
  stream_.mark_authenticated();
  if (is_dialed_) {
    send_hello({});
  }
}

void PeerConnection::send_hello(const std::string& refusal) {
  PeerHello hello = context_.observer.create_hello(peer_.value());
  hello.refusal = refusal.substr(0, kMaxRefusalSize);
  hello.padding_size = refusal.empty() ? kHelloPaddingSize : 0;
  send_frame(encode(hello));
  stream_.get_output().append(hello.padding_size, '\0');
  has_sent_hello_ = true;
}

void PeerConnection::refuse_peer(const std::string& cause) {
  if (is_dialed_ || is_authenticated_ || !peer_) {
    context_.observer.handle_failure(*this, cause, true);
    return;
  }
  sent_refusal_ = cause;
  send_hello(cause);
  stream_.close_after_output();
}

void PeerConnection::handle_input() {
  try {
    read_frames();
  } catch (const DecodeError& error) {
    refuse_peer(error.what());
  }
}

void PeerConnection::read_frames() {
  const NodeId peer = peer_.value();
  for (ByteView input = stream_.get_input(); input.size() >= sizeof(FramePrefix);
       input = stream_.get_input()) {
    Decoder decoder(input);
    const auto prefix = decoder.read<FramePrefix>();
    const bool is_packed = is_authenticated_ && (prefix & kPackedFlag) != 0;
    const std::size_t size = is_packed ? prefix - kPackedFlag : prefix;
    const std::size_t max_size = is_authenticated_ ? kMaxFrameSize : kMaxHelloSize;
    if (size > max_size) {
      throw DecodeError(fmt::format("frame size {} exceeds the limit of {}", size, max_size));
    }
    if (decoder.get_remainder().size() < size) {
      return;
    }
    const ByteView frame = decoder.read_bytes(size);
    const auto hello = is_authenticated_ ? std::nullopt : std::optional(decode_hello(frame));
    const std::size_t padding_size = hello ? hello->padding_size : 0;
    if (decoder.get_remainder().size() < padding_size) {
      return;
    }
    stream_.consume_input(sizeof(FramePrefix) + size + padding_size);
    context_.traffic.record_received(sizeof(FramePrefix) + size, context_.loop.get_now());
    if (is_packed) {
      context_.observer.handle_frame(peer,
                                     unpack_frame(frame, kMaxFrameSize, context_.unpacked_frame));
    } else if (is_authenticated_) {
      context_.observer.handle_frame(peer, frame);
    } else {
      handle_hello(*hello);
    }
  }
}

void PeerConnection::handle_hello(const PeerHello& hello) {
  // Comes first, because a hello that refuses this process may also fence it.
  const std::optional<std::string> refusal = context_.observer.admit_process(*this, hello);
  if (!hello.refusal.empty()) {
    throw DecodeError(fmt::format("the peer refuses this node: {:?}", hello.refusal));
  }
  if (refusal) {
    throw DecodeError(*refusal);
  }
  if (!is_dialed_) {
    send_hello({});
  }
  peer_process_ = hello.process;
  is_authenticated_ = true;
  timer_.cancel();
  context_.observer.handle_authentication(*this);
}

PeerHello PeerConnection::decode_hello(ByteView frame) const {
  if (const auto version = Decoder(frame).read<std::uint32_t>(); version != kWireVersion) {
    throw DecodeError(
        fmt::format("wire version is {}, expected {}; every node must run the same release",
                    version, kWireVersion));
  }
  auto hello = decode<PeerHello>(frame);
  if (hello.cluster_id != context_.cluster_id) {
    throw DecodeError(
        fmt::format("cluster id is {:?}, expected {:?}", hello.cluster_id, context_.cluster_id));
  }
  if (parse_node_id(hello.node_id) != peer_) {
    throw DecodeError(fmt::format("node id {:?} does not match the certificate", hello.node_id));
  }
  return hello;
}

void PeerConnection::handle_input_end() {
  // Version 0.1.0 refuses another wire version without sending its hello.
  handle_close(is_dialed_ && !is_authenticated_
                   ? "the peer closed the connection before its hello; it may have another wire "
                     "version, and its log has the cause"
                   : "the peer closed the connection");
}

// The event loop runs its BatchHooks, and so flushes the node, after each of these calls.
void PeerConnection::handle_write() { stream_.set_write_notification(!is_writable()); }

void PeerConnection::handle_close(const std::string& error) {
  const bool is_hello_late =
      has_sent_hello_ && !is_authenticated_ && error.ends_with(describe_error(ETIMEDOUT));
  const std::string cause = error + (is_hello_late ? "; the network may drop large packets" : "");
  context_.observer.handle_failure(*this, sent_refusal_.value_or(cause), sent_refusal_.has_value());
}

void PeerConnection::handle_timeout() {
  handle_close(has_overflowed_ ? fmt::format("unwritten output exceeds {} bytes", kMaxBacklogSize)
                               : fmt::format("no handshake within {} s", kHandshakeTimeout / 1s));
}

void PeerConnection::check_retransmissions() {
  switch (stream_.get_retransmission_state()) {
    case RetransmissionState::kNone:
      if (!is_authenticated_ || get_backlog_size() > 0 || stream_.has_unacknowledged_output()) {
        retransmission_timer_.set_timeout(kMinExhaustionDelay);
      }
      return;
    case RetransmissionState::kRetransmitting:
      return retransmission_timer_.set_timeout(kRetransmissionCheckInterval);
    case RetransmissionState::kExhausted:
      stream_.enable_reset_on_close();
      return handle_close(describe_error(ETIMEDOUT));
  }
}

}  // namespace tallytree::net
