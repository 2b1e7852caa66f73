#include "pipeline/client_connection.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>

namespace tallytree {
namespace {

constexpr Duration kProbePollInterval = 2ms;
// Above Linux's longest delayed acknowledgement (200 ms), and below the shards' delivery timeout.
constexpr Duration kProbeTimeout = 250ms;
constexpr Duration kLivenessTimeout = 60s;
// Bounds how often expire_held_requests scans the reply queue.
constexpr Duration kMinExpiryInterval = 10ms;
// A connection that was inactive for this long has no reply in transit.
constexpr Duration kInactivityThreshold = 1s;

bool has_unacknowledged_bytes(int descriptor) {
  int size = 0;
  return ioctl(descriptor, SIOCOUTQ, &size) == 0 && size > 0;
}

}  // namespace

ClientConnection::ClientConnection(AcceptedConnection accepted)
    : server_(accepted.server),
      id_(accepted.id),
      descriptor_(accepted.socket.get_descriptor()),
      activity_time_(server_.loop_.get_now()),
      reply_task_(server_.loop_, [this] { process_replies(); }),
      hold_timer_(server_.loop_, [this] { expire_held_requests(); }),
      probe_timer_(server_.loop_, [this] { check_probe(); }) {
  net::StreamHandler& handler = *this;
  stream_.emplace(server_.loop_, std::move(accepted.socket), accepted.tls, handler);
}

bool ClientConnection::authenticate(const TokenStore& tokens, std::string_view token) {
  if (credential_ != nullptr && !credential_->is_revoked() && credential_->matches_token(token)) {
    return true;
  }
  std::shared_ptr<const Credential> credential = tokens.authenticate(token);
  if (credential == nullptr) {
    return false;
  }
  credential_ = std::move(credential);
  return true;
}

// Requests

void ClientConnection::handle_input() {
  const ByteView input = stream_->get_input();
  const TimePoint now = server_.loop_.get_now();
  std::size_t offset = 0;
  while (offset < input.size() && !is_finishing_) {
    if (!can_accept_request()) {
      is_paused_ = true;
      stream_->pause_reading();
      break;
    }
    const ParseProgress progress = parse_request(input.substr(offset));
    offset += progress.consumed_size;
    if (!progress.is_request_complete) {
      input_stall_time_ = std::min(input_stall_time_, now);
      break;
    }
    input_stall_time_ = kNever;
    activity_time_ = now;
  }
  if (is_paused_ || is_finishing_) {
    input_stall_time_ = kNever;
  }
  // A finishing connection keeps reading, to notice a client that leaves.
  stream_->consume_input(is_finishing_ ? input.size() : offset);
  update_buffered_size();
}

bool ClientConnection::can_accept_request() const {
  const ClientLimits& limits = server_.limits_;
  const std::size_t max_count = server_.in_flight_count_ < limits.max_total_in_flight_count
                                    ? limits.max_in_flight_count
                                    : limits.reduced_in_flight_count;
  return replies_.get_count() < max_count && replies_.get_text_size() < limits.max_output_size &&
         !exclusive_operation_id_.has_value();
}

void ClientConnection::add_reply(Bytes reply) {
  if (is_finishing_) {
    return;
  }
  replies_.add_text(std::move(reply));
  ++server_.in_flight_count_;
  reply_task_.schedule();
}

void ClientConnection::submit_claim(std::string_view sale, std::string_view key, Quantity quantity,
                                    const ClaimEncoding& encoding) {
  const TimePoint now = server_.loop_.get_now();
  const ReplyId id = replies_.add_claim(encoding, sale, now);
  ++server_.in_flight_count_;
  if (held_claims_.empty() && !replies_.has_operation_before(id)) {
    server_.port_->submit_claim(create_token(id), sale, key, quantity, now);
    return;
  }
  start_hold_timeout(id);
  held_claims_.append({id, quantity, static_cast<std::uint8_t>(sale.size()),
                       static_cast<std::uint8_t>(key.size())});
  held_claim_bytes_.append(sale);
  held_claim_bytes_.append(key);
}

void ClientConnection::submit_operation(Operation operation, OperationEncoder encoder) {
  const ReplyId id = replies_.add_operation(std::move(encoder));
  ++server_.in_flight_count_;
  if (auto admitted = operation_order_.admit_operation(id, std::move(operation))) {
    server_.port_->submit_operation(create_token(id), *std::move(admitted),
                                    server_.loop_.get_now());
  } else {
    start_hold_timeout(id);
  }
}

void ClientConnection::submit_exclusive_operation(Operation operation, OperationEncoder encoder) {
  exclusive_operation_id_ = replies_.get_next_id();
  submit_operation(std::move(operation), std::move(encoder));
}

void ClientConnection::start_hold_timeout(ReplyId id) {
  ReplyQueue::Reply& reply = *replies_.find_pending(id);
  reply.was_held = true;
  reply.arrival_time = server_.loop_.get_now();
  if (hold_timer_.get_deadline() == kNever) {
    hold_timer_.set_deadline(reply.arrival_time + server_.limits_.request_timeout);
  }
}

void ClientConnection::release_held_claims() {
  while (!held_claims_.empty()) {
    const HeldClaim claim = held_claims_.front();
    const bool is_pending = replies_.find_pending(claim.id) != nullptr;
    if (is_pending && replies_.has_operation_before(claim.id)) {
      return;
    }
    held_claims_.pop_front();
    const ByteView sale = held_claim_bytes_.take(claim.sale_size);
    const ByteView key = held_claim_bytes_.take(claim.key_size);
    if (is_pending) {
      server_.port_->submit_claim(create_token(claim.id), sale, key, claim.quantity,
                                  server_.loop_.get_now());
    }
  }
}

// The port's timeout starts only at the release, so the timeout from arrival is enforced here.
void ClientConnection::expire_held_requests() {
  const TimePoint now = server_.loop_.get_now();
  for (ReplyId id = replies_.get_first_id(); id != replies_.get_next_id(); ++id) {
    ReplyQueue::Reply* reply = replies_.find_pending(id);
    if (reply == nullptr || !reply->was_held) {
      continue;
    }
    const TimePoint deadline = reply->arrival_time + server_.limits_.request_timeout;
    if (deadline > now) {
      hold_timer_.set_deadline(std::max(deadline, now + kMinExpiryInterval));
      return;
    }
    if (reply->text == nullptr) {
      record_claim_result(*reply, {.status = Status::kUnavailable});
    } else {
      complete_operation(id, {Status::kUnavailable});
    }
  }
}

// Replies

bool ClientConnection::complete_claim(ReplyId id, const ClaimResult& result) {
  ReplyQueue::Reply* reply = replies_.find_pending(id);
  if (reply == nullptr) {
    return false;
  }
  record_claim_result(*reply, result);
  return true;
}

void ClientConnection::record_claim_result(ReplyQueue::Reply& reply, const ClaimResult& result) {
  reply.result = result;
  reply.is_complete = true;
  ++server_.statistics_.claim_counts[static_cast<std::size_t>(result.status)];
  server_.statistics_.claim_latency.record_duration(server_.loop_.get_now() - reply.arrival_time);
  reply_task_.schedule();
}

void ClientConnection::complete_operation(ReplyId id, const OperationResult& result) {
  if (replies_.find_pending(id) == nullptr) {
    return;
  }
  replies_.complete_operation(id, result);
  if (exclusive_operation_id_ == id) {
    exclusive_operation_id_.reset();
    if (is_finish_deferred_) {
      finish_unless_subscribed();
    }
  }
  reply_task_.schedule();
}

void ClientConnection::process_replies() {
  if (!stream_ || is_output_ended_) {
    return;
  }
  while (auto ready = operation_order_.take_ready_operation()) {
    server_.port_->submit_operation(create_token(ready->id), std::move(ready->operation),
                                    server_.loop_.get_now());
  }
  release_held_claims();
  if (replies_.is_head_complete() && probe_deadline_ == kNever) {
    write_replies();
  }
  if (is_finishing_ && replies_.get_count() == 0) {
    is_output_ended_ = true;
    if (const Bytes last_bytes = encode_last_bytes(); !last_bytes.empty()) {
      get_output().append(last_bytes);
    }
    stream_->close_after_output();
  } else if (is_paused_ && (is_finishing_ || can_accept_request())) {
    is_paused_ = false;
    stream_->resume_reading();
  }
  update_buffered_size();
}

Bytes& ClientConnection::get_output() {
  output_stall_time_ = std::min(output_stall_time_, server_.loop_.get_now());
  return stream_->get_output();
}

void ClientConnection::write_replies() {
  const std::uint64_t end_limit = stream_->get_written_size() + server_.limits_.max_output_size;
  if (stream_->get_appended_size() >= end_limit) {
    return;
  }
  Bytes& output = get_output();
  const std::uint64_t base_offset = stream_->get_appended_size() - output.size();
  while (replies_.is_head_complete() && base_offset + output.size() < end_limit) {
    const bool has_seats = replies_.get_head().has_seats();
    const Delivery delivery = replies_.get_head().result.delivery;
    const std::size_t begin_index = output.size();
    replies_.move_head(output);
    --server_.in_flight_count_;
    if (is_finishing_ && replies_.get_count() == 0) {
      mark_last_reply(output, begin_index);
    }
    if (probe_size_ != 0) {
      output.erase(begin_index, std::exchange(probe_size_, 0));
    }
    if (has_seats) {
      deliveries_.add_delivery(delivery, base_offset + begin_index, base_offset + output.size());
    }
  }
}

void ClientConnection::handle_write() {
  activity_time_ = server_.loop_.get_now();
  output_stall_time_ = stream_->get_unwritten_size() == 0 ? kNever : activity_time_;
  if (!deliveries_.is_empty()) {
    deliveries_.report_written(stream_->get_written_size(), *server_.port_);
  }
  if (replies_.is_head_complete()) {
    reply_task_.schedule();
  }
  update_buffered_size();
}

// Closing

void ClientConnection::finish() {
  is_finishing_ = true;
  reply_task_.schedule();
}

void ClientConnection::finish_unless_subscribed() {
  is_finish_deferred_ = exclusive_operation_id_.has_value();
  if (!is_finish_deferred_ && !is_subscribed()) {
    finish();
  }
}

void ClientConnection::abandon_replies() {
  if (!deliveries_.is_empty()) {
    close();
    return;
  }
  // Replies that precede the first claim are harmless, and let `printf PING | nc -N` work.
  while (replies_.is_head_complete() && !replies_.get_head().has_seats()) {
    replies_.move_head(get_output());
    --server_.in_flight_count_;
  }
  discard_replies();
  finish();
}

void ClientConnection::probe_client(ByteView reply_prefix) {
  if (std::any_of(replies_.begin(), replies_.end(),
                  [](const ReplyQueue::Reply& reply) { return reply.text == nullptr; })) {
    get_output().append(reply_prefix);
    probe_size_ = reply_prefix.size();
    probe_deadline_ = server_.loop_.get_now() + kProbeTimeout;
    probe_timer_.set_timeout(kProbePollInterval);
  }
}

// A reset arrives through handle_close, which cancels the timer.
void ClientConnection::check_probe() {
  if (server_.loop_.get_now() < probe_deadline_ &&
      (stream_->get_unwritten_size() != 0 || has_unacknowledged_bytes(descriptor_))) {
    probe_timer_.set_timeout(kProbePollInterval);
    return;
  }
  probe_deadline_ = kNever;
  reply_task_.schedule();
}

void ClientConnection::enable_liveness_check() { stream_->set_liveness_timeout(kLivenessTimeout); }

void ClientConnection::check_timeouts() {
  if (!stream_) {
    return;
  }
  const ClientLimits& limits = server_.limits_;
  const TimePoint stall_threshold = server_.loop_.get_now() - limits.stall_timeout;
  const Duration idle_timeout = credential_ ? limits.idle_timeout : limits.authentication_timeout;
  if (output_stall_time_ <= stall_threshold || (is_idle_for(idle_timeout) && !is_subscribed())) {
    close();
  } else if (input_stall_time_ <= stall_threshold) {
    finish();
  }
}

bool ClientConnection::is_idle_for(Duration duration) const {
  return replies_.get_count() == 0 && output_stall_time_ == kNever &&
         server_.loop_.get_now() - activity_time_ >= duration;
}

void ClientConnection::release_memory() {
  replies_.release_memory();
  deliveries_.release_memory();
  held_claims_.release_memory();
  held_claim_bytes_.release_memory();
  operation_order_.release_memory();
}

void ClientConnection::update_buffered_size() {
  const std::size_t size = stream_ ? stream_->get_input().size() + stream_->get_unwritten_size() +
                                         replies_.get_text_size()
                                   : 0;
  server_.buffered_size_ += size - std::exchange(buffered_size_, size);
  if (server_.buffered_size_ > server_.limits_.max_total_buffered_size) {
    server_.eviction_timer_.set_timeout(Duration::zero());
  }
}

void ClientConnection::begin_drain() {
  if (stream_ && is_idle_for(kInactivityThreshold)) {
    close();
  } else {
    finish();
  }
}

void ClientConnection::discard_replies() {
  for (const ReplyQueue::Reply& reply : replies_) {
    if (reply.has_seats()) {
      server_.port_->report_delivery(reply.result.delivery, false);
    }
  }
  server_.in_flight_count_ -= replies_.get_count();
  replies_.clear();
}

void ClientConnection::handle_close(const std::string& /*error*/) { close(); }

void ClientConnection::close() {
  const std::uint64_t written_size = stream_->get_written_size();
  stream_.reset();
  is_finishing_ = true;
  probe_timer_.cancel();
  if (!deliveries_.is_empty()) {
    deliveries_.report_closed(written_size, *server_.port_);
  }
  discard_replies();
  update_buffered_size();
  server_.closed_connection_ids_.push_back(id_);
  server_.destruction_task_.schedule();
}

}  // namespace tallytree
