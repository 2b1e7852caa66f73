#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "io/net/stream.h"
#include "server/pipeline/client_context.h"
#include "server/pipeline/delivery_reporter.h"
#include "server/pipeline/reply_queue.h"

namespace tallytree {

// Moves one connection's complete replies from its ReplyQueue to its stream, and reports to the
// ClientPort whether each seat was written. Not thread-safe.
class ReplySender {
 public:
  // May edit the reply that starts at `output[begin_index]`.
  using ReplyEditor = std::function<void(Bytes& output, std::size_t begin_index)>;

  // Schedules `reply_task` when a probe ends. The references must outlive this object.
  ReplySender(ClientContext& context, ReplyQueue& replies, net::DeferredTask& reply_task);

  // Stops at ClientLimits::max_output_size, and has no effect during a probe. `edit_last_reply`,
  // unless empty, is applied to the reply that empties the queue.
  void send_replies(net::Stream& stream, const ReplyEditor& edit_last_reply);
  // Discards the queued reply `id` and all later ones, once the earlier ones are sent.
  void end_output_at(ReplyId id);
  // Sends the complete replies before the first that has seats, and discards the rest.
  // Precondition: no reply is incremental.
  void send_replies_without_seats(net::Stream& stream);
  // Holds the unwritten replies if the client has closed both directions. To find out, writes one
  // byte, and waits for the client's kernel to acknowledge it or to reset the connection. Without
  // unwritten output, the byte comes from `reply_prefix`, the next two bytes of the replies.
  //
  // After a close_notify without a FIN, an acknowledgement proves nothing, because a closed TLS
  // session keeps its socket open. A second byte then follows the FIN. If no FIN arrives, the
  // replies are written and their seats stay unconfirmed.
  //
  // `stream` must exist until handle_close. Precondition: !has_probed().
  void probe_client(net::Stream& stream, ByteView reply_prefix);

  // `written_size` is Stream::get_written_size.
  void handle_write(std::uint64_t written_size);
  // Discards the queued replies, and reports every delivery whose outcome is known.
  void handle_close(std::uint64_t written_size);

  [[nodiscard]] bool has_unwritten_seats() const { return !deliveries_.is_empty(); }
  [[nodiscard]] bool is_probing() const { return probed_stream_ != nullptr; }
  [[nodiscard]] bool has_probed() const { return has_probed_; }
  void release_memory() { deliveries_.release_memory(); }

 private:
  void discard_replies();
  void send_probe_byte();
  void check_probe();

  ClientContext& context_;
  ReplyQueue& replies_;
  net::DeferredTask& reply_task_;
  DeliveryReporter deliveries_;
  std::optional<ReplyId> end_id_;

  // Null unless a probe is unanswered.
  net::Stream* probed_stream_ = nullptr;
  // The written size before the probe, and the write limit during it.
  std::uint64_t probe_offset_ = 0;
  std::uint64_t probe_end_offset_ = 0;
  bool is_fin_awaited_ = false;
  // Set by the first check, which follows the probe's write however long the process was paused.
  TimePoint probe_deadline_ = kNever;
  bool has_probed_ = false;
  // The size of the prefix of the next reply that was written as a probe.
  std::size_t probe_size_ = 0;
  net::Timer probe_timer_;
};

}  // namespace tallytree
