#include "server/pipeline/reply_sender.h"

#include <algorithm>
#include <utility>

namespace tallytree {
namespace {

constexpr Duration kProbePollInterval = 2ms;
// Above Linux's longest delayed acknowledgement (200 ms), and below the shards' delivery timeout.
constexpr Duration kProbeTimeout = 250ms;

}  // namespace

ReplySender::ReplySender(ClientContext& context, ReplyQueue& replies, net::DeferredTask& reply_task)
    : context_(context),
      replies_(replies),
      reply_task_(reply_task),
      probe_timer_(context.loop, [this] { check_probe(); }) {}

void ReplySender::send_replies(net::Stream& stream, const ReplyEditor& edit_last_reply) {
  if (!replies_.has_ready_reply() || probed_stream_ != nullptr) {
    return;
  }
  const std::uint64_t end_limit = stream.get_written_size() + context_.limits.max_output_size;
  if (stream.get_appended_size() >= end_limit) {
    return;
  }
  Bytes& output = stream.get_output();
  const std::uint64_t base_offset = stream.get_appended_size() - output.size();
  while (replies_.has_ready_reply() && base_offset + output.size() < end_limit) {
    const ReplyId id = replies_.get_ready_id();
    if (id == end_id_) {
      return discard_replies();
    }
    const ReplyQueue::Reply& reply = replies_.get_reply(id);
    const std::size_t begin_index = output.size();
    replies_.encode_ready_reply(output);
    if (edit_last_reply && replies_.get_count() == reply.element_count && reply.sent_count == 0) {
      edit_last_reply(output, begin_index);
    }
    if (probe_size_ != 0) {
      output.erase(begin_index, std::exchange(probe_size_, 0));
    }
    if (reply.has_seats()) {
      stream.guard_output();
    }
    replies_.take_deliveries(reply, [&](const Delivery& delivery) {
      deliveries_.add_delivery(delivery, base_offset + begin_index, base_offset + output.size());
    });
    context_.in_flight_count -= replies_.finish_ready_reply();
    context_.in_flight_count -= replies_.take_repetitions(output, end_limit - base_offset);
  }
}

void ReplySender::end_output_at(ReplyId id) {
  const ReplyId first_id = replies_.get_first_id();
  end_id_ = first_id + std::min(id - first_id, end_id_.value_or(id) - first_id);
}

void ReplySender::send_replies_without_seats(net::Stream& stream) {
  while (replies_.has_ready_reply() && replies_.get_ready_id() != end_id_ &&
         !replies_.get_reply(replies_.get_ready_id()).has_seats()) {
    replies_.encode_ready_reply(stream.get_output());
    context_.in_flight_count -= replies_.finish_ready_reply();
  }
  discard_replies();
}

void ReplySender::discard_replies() {
  for (ReplyId id = replies_.get_first_id(); id != replies_.get_next_id(); ++id) {
    replies_.take_deliveries(replies_.get_reply(id), [this](const Delivery& delivery) {
      context_.port->report_delivery(delivery, false);
    });
  }
  context_.in_flight_count -= replies_.get_count();
  replies_.clear();
}

void ReplySender::probe_client(net::Stream& stream, ByteView reply_prefix) {
  if (stream.get_unwritten_size() == 0) {
    stream.get_output().append(reply_prefix);
    probe_size_ = reply_prefix.size();
  }
  has_probed_ = true;
  probed_stream_ = &stream;
  probe_offset_ = stream.get_written_size();
  probe_end_offset_ = probe_offset_;
  is_fin_awaited_ = !stream.has_received_fin();
  deliveries_.set_acknowledgement(!is_fin_awaited_);
  send_probe_byte();
}

void ReplySender::send_probe_byte() {
  probed_stream_->set_write_limit(++probe_end_offset_);
  probe_timer_.set_timeout(kProbePollInterval);
}

// A reset arrives through handle_close, which cancels the timer.
void ReplySender::check_probe() {
  probe_deadline_ =
      std::min(probe_deadline_, context_.loop.get_now() + kProbeTimeout - kProbePollInterval);
  if (is_fin_awaited_ && probed_stream_->has_received_fin()) {
    is_fin_awaited_ = false;
    send_probe_byte();
    return;
  }
  const bool is_answered = !is_fin_awaited_ && !probed_stream_->has_unacknowledged_output();
  if (!is_answered && (context_.loop.get_now() < probe_deadline_ || probed_stream_->is_reset())) {
    probe_timer_.set_timeout(kProbePollInterval);
    return;
  }
  if (is_answered) {
    deliveries_.set_acknowledgement(true);
  }
  std::exchange(probed_stream_, nullptr)->set_write_limit(net::OutputQueue::kNoWriteLimit);
  reply_task_.schedule();
}

void ReplySender::handle_write(std::uint64_t written_size) {
  if (has_unwritten_seats()) {
    deliveries_.report_written(written_size, *context_.port);
  }
}

void ReplySender::handle_close(std::uint64_t written_size) {
  // The probe alone does not make a reply partly written.
  if (std::exchange(probed_stream_, nullptr) != nullptr && written_size <= probe_end_offset_) {
    written_size = probe_offset_;
  }
  probe_timer_.cancel();
  if (has_unwritten_seats()) {
    deliveries_.report_closed(written_size, *context_.port);
  }
  discard_replies();
}

}  // namespace tallytree
