#include "server/pipeline/client_connection.h"

#include <algorithm>
#include <utility>

#include "protocol/wire/timing.h"

namespace tallytree {
namespace {

constexpr Duration kLivenessTimeout = 60s;
// A queued reply's memory in addition to its text.
constexpr std::size_t kReplyOverheadSize = 256;
// A channel's entries in its connection and in the EventHub, and its callback.
constexpr std::size_t kChannelSize = 400;

}  // namespace

ClientConnection::ClientConnection(AcceptedConnection accepted)
    : server_(accepted.server),
      context_(server_.context_),
      id_(accepted.id),
      sharing_(accepted.sharing),
      reply_task_(context_.loop, [this] { process_replies(); }),
      dispatcher_(context_, id_, replies_, reply_task_),
      sender_(context_, replies_, reply_task_),
      activity_(context_.loop.get_now()),
      authentication_deadline_(context_.loop.get_now() + context_.limits.authentication_timeout),
      has_unknown_wait_(server_.shedder_.is_overloaded(server_.get_load())) {
  net::StreamHandler& handler = *this;
  stream_.emplace(context_.loop, std::move(accepted.socket), accepted.tls, handler,
                  &server_.unauthenticated_pool_);
  stream_->share_read_size();
}

bool ClientConnection::authenticate_token(const TokenStore& tokens, std::string_view token) {
  if (has_presented_token(token)) {
    return true;
  }
  std::shared_ptr<const Credential> credential = tokens.authenticate_token(token);
  if (credential == nullptr) {
    return false;
  }
  if (credential_ == nullptr) {
    if (!server_.admit_connection(credential->has_access(Access::kMonitor))) {
      refuse_connection();
      return false;
    }
    stream_->mark_authenticated();
    customer_entry_.reset();
    server_.customer_pool_.reduce_count(server_.get_customer_quota());
  }
  credential_ = std::move(credential);
  authentication_deadline_ = kNever;
  return true;
}

bool ClientConnection::authenticate_customer(const std::string& tag) {
  // A proxy's connection can carry the tokens of servers too, and then counts as theirs.
  if (credential_ != nullptr) {
    return true;
  }
  if (!customer_entry_) {
    const std::size_t quota = server_.get_customer_quota();
    if (quota == 0) {
      ++context_.statistics.refused_connection_count;
      refuse_connection();
      return false;
    }
    server_.customer_pool_.reduce_count(quota - 1);
    customer_entry_.emplace(server_.customer_pool_, tag, [this] { close(); });
    stream_->mark_authenticated();
  }
  authentication_deadline_ = context_.loop.get_now() + context_.limits.authentication_timeout;
  return true;
}

void ClientConnection::refuse_connection() {
  add_reply(encode_refusal("too many connections"));
  close_after_replies();
}

void ClientConnection::handle_input() {
  const ByteView input = stream_->get_input();
  const TimePoint now = context_.loop.get_now();
  TimePoint charged_time = std::chrono::steady_clock::now();
  dispatcher_.set_arrival_time(stream_->get_input_timer().get_arrival_time());
  shed_late_input();
  std::size_t offset = 0;
  while (offset < input.size() && !is_finishing_) {
    if (!can_accept_request()) {
      is_paused_ = true;
      stream_->pause_reading();
      // Without a credential, the unread requests contain no confirmation.
      if (now < context_.overload_end_time && credential_ != nullptr) {
        context_.throttle_end_time = now + kMaxQueueDelay;
      }
      break;
    }
    const ParseProgress progress = parse_request(input.substr(offset));
    offset += progress.consumed_size;
    if (!progress.is_request_complete) {
      activity_.record_partial_request(now);
      break;
    }
    activity_.record_complete_request(now);
    if (is_last_request_awaited_ && replies_.get_count() != 0) {
      close_after_replies();
    }
    if (!std::exchange(is_batch_parsed_, false)) {
      const TimePoint start_time = std::exchange(charged_time, std::chrono::steady_clock::now());
      server_.parse_budget_.charge_request(charged_time - start_time, parse_waiter_);
    }
  }
  dispatcher_.flush_requests();
  if (is_preferred_ != (has_sent_confirmation_ && !has_sent_claim_)) {
    is_preferred_ = !is_preferred_;
    stream_->set_urgency(is_preferred_ ? net::Urgency::kPreferred : net::Urgency::kDeferrable);
  }
  if (offset != 0 && credential_ != nullptr) {
    server_.shedder_.record_timeout(dispatcher_.get_client_timeout());
  }
  if (is_paused_ || is_finishing_) {
    activity_.record_input_pause();
  }
  // A finishing connection keeps reading unless it is shed, to notice a client that leaves.
  stream_->consume_input(is_finishing_ ? input.size() : offset);
  parser_size_ = release_parser_memory();
  if (is_client_shut_down_) {
    // This task precedes the BatchHook that would send the new claims.
    reply_task_.schedule();
  }
  if (is_anonymous()) {
    // Replies stay charged after they are written, because the kernel may still hold them.
    stream_->set_handler_memory_size(parser_size_ + unauthenticated_reply_size_);
  }
  update_buffered_size();
  // One iteration can read many times the limit, so this does not wait for the server's timer.
  server_.evict_connections();
}

bool ClientConnection::can_accept_request() const {
  const ClientLimits& limits = context_.limits;
  return has_reply_capacity() && replies_.get_text_size() < limits.max_output_size &&
         !exclusive_operation_id_.has_value() && !sender_.is_probing() &&
         !parse_waiter_.is_waiting();
}

bool ClientConnection::has_reply_capacity() const {
  const ClientLimits& limits = context_.limits;
  if (replies_.get_count() < limits.min_in_flight_count) {
    return true;
  }
  const std::size_t size = replies_.get_request_size();
  const std::size_t total_size = server_.memory_.request_size - memory_.request_size + size;
  // The further claims of a client that does not read would take seats that it never gets.
  return size + total_size < limits.max_total_buffered_size / 100 * limits.request_memory_percent &&
         (!replies_.has_ready_reply() || stream_->get_unwritten_size() < limits.max_output_size);
}

void ClientConnection::shed_late_input() {
  const LoadShedder::Load load = server_.get_load();
  has_unknown_wait_ = has_unknown_wait_ && server_.shedder_.is_overloaded(load);
  if (is_finishing_ || context_.port == nullptr || credential_ == nullptr || is_subscribed() ||
      is_preferred_ ||
      !server_.shedder_.try_shed_input({id_, dispatcher_.get_client_timeout(), has_unknown_wait_},
                                       stream_->get_input_timer(), load)) {
    return;
  }
  ++context_.statistics.shed_connection_count;
  context_.throttle_end_time = context_.loop.get_now() + kMaxQueueDelay;
  add_reply(encode_refusal("the gateway cannot keep up with this connection's requests"));
  close_after_replies();
  stream_->stop_reading();
}

void ClientConnection::add_reply(Bytes reply) {
  if (is_finishing_) {
    return;
  }
  if (is_anonymous()) {
    unauthenticated_reply_size_ += kReplyOverheadSize + reply.size();
    if (unauthenticated_reply_size_ >= context_.limits.max_unauthenticated_reply_size) {
      close_after_replies();
    }
  }
  dispatcher_.add_complete_reply(std::move(reply));
}

void ClientConnection::add_large_reply(Bytes reply) {
  add_reply(std::move(reply));
  is_output_deferred_ = true;
  server_.parse_budget_.add_waiter(parse_waiter_);
}

void ClientConnection::uncharge_delivered_replies() {
  if (unauthenticated_reply_size_ != 0 && replies_.get_count() == 0 && !has_unwritten_output() &&
      !stream_->has_unacknowledged_output()) {
    unauthenticated_reply_size_ = 0;
  }
}

void ClientConnection::submit_operation(Operation operation, OperationEncoder encoder) {
  // Claims and the alarm wait for an earlier read on their connection.
  if (auto* read = std::get_if<ReadSale>(&operation)) {
    read->is_urgent = dispatcher_.has_delayed_batch() || is_subscribed();
  }
  dispatcher_.submit_operation(std::move(operation), std::move(encoder));
}

void ClientConnection::submit_exclusive_operation(Operation operation, OperationEncoder encoder) {
  exclusive_operation_id_ = replies_.get_next_id();
  submit_operation(std::move(operation), std::move(encoder));
}

void ClientConnection::submit_precondition(Operation operation,
                                           bool (*is_success)(const OperationResult&)) {
  submit_operation(std::move(operation),
                   [this, is_success, id = replies_.get_next_id()](const OperationResult& result) {
                     if (!is_success(result)) {
                       sender_.end_output_at(id);
                       close_after_replies();
                     }
                     return Bytes();
                   });
}

void ClientConnection::handle_peer_shutdown() {
  is_client_shut_down_ = true;
  check_client_shutdown();
}

void ClientConnection::check_client_shutdown() {
  if (stream_ && is_probe_due() && (sender_.has_unwritten_seats() || replies_.has_claims())) {
    withhold_seats();
  }
}

void ClientConnection::process_replies() {
  check_client_shutdown();
  if (!stream_ || is_output_ended_) {
    return;
  }
  dispatcher_.start_ready_requests();
  if (exclusive_operation_id_ && replies_.find_pending(*exclusive_operation_id_) == nullptr) {
    exclusive_operation_id_.reset();
    if (is_finish_deferred_) {
      close_unless_subscribed();
    }
  }
  is_output_deferred_ = is_output_deferred_ && parse_waiter_.is_waiting();
  if (is_output_deferred_) {
    return;
  }
  ReplySender::ReplyEditor edit_last_reply;
  if (is_finishing_) {
    edit_last_reply = std::bind_front(&ClientConnection::mark_last_reply, this);
  }
  sender_.send_replies(*stream_, edit_last_reply);
  if (is_finishing_ && replies_.get_count() == 0) {
    is_output_ended_ = true;
    if (const Bytes last_bytes = encode_last_bytes(); !last_bytes.empty()) {
      stream_->get_output().append(last_bytes);
    }
    stream_->close_after_output();
  } else if (is_paused_ && (is_finishing_ || can_accept_request())) {
    is_paused_ = false;
    stream_->resume_reading();
  }
  if (stream_->get_unwritten_size() != 0) {
    activity_.record_unwritten_output(context_.loop.get_now());
  }
  update_buffered_size();
}

void ClientConnection::handle_write() {
  activity_.record_write(context_.loop.get_now(), stream_->get_unwritten_size() != 0);
  sender_.handle_write(stream_->get_written_size());
  if (replies_.has_ready_reply()) {
    reply_task_.schedule();
  }
  update_buffered_size();
}

void ClientConnection::update_buffered_size() {
  ConnectionMemory memory;
  if (stream_ && !is_anonymous()) {
    memory = {.buffer_size = stream_->get_buffer_size() + parser_size_ + replies_.get_text_size(),
              .request_size = replies_.get_request_size(),
              .subscription_size = get_channel_count() * kChannelSize};
  }
  if (customer_entry_) {
    customer_entry_->set_memory_size(memory.get_limited_size());
  } else {
    server_.replace_memory(std::exchange(memory_, memory), memory);
  }
}

void ClientConnection::release_memory() {
  replies_.release_memory();
  dispatcher_.release_memory();
  sender_.release_memory();
  if (stream_) {
    stream_->release_input_memory();
    update_buffered_size();
  }
}

void ClientConnection::close_after_replies() {
  is_finishing_ = true;
  reply_task_.schedule();
}

void ClientConnection::close_unless_subscribed() {
  is_finish_deferred_ = exclusive_operation_id_.has_value();
  if (!is_finish_deferred_ && !is_subscribed()) {
    close_after_replies();
  }
}

void ClientConnection::report_departure() {
  // A fan who closes a page says nothing about the timeout of the other clients.
  if (customer_entry_) {
    return;
  }
  const net::InputTimer& timer = stream_->get_input_timer();
  dispatcher_.report_departure(timer.get_arrival_time() - timer.get_backlog_start_time());
}

void ClientConnection::abandon_replies() {
  report_departure();
  if (sender_.has_unwritten_seats()) {
    close();
    return;
  }
  // Replies that precede the first claim are harmless, and let `printf PING | nc -N` work.
  sender_.send_replies_without_seats(*stream_);
  close_after_replies();
}

void ClientConnection::probe_client(ByteView reply_prefix) {
  if (is_probe_due()) {
    sender_.probe_client(*stream_, reply_prefix);
  }
}

void ClientConnection::enable_liveness_check() { stream_->set_liveness_timeout(kLivenessTimeout); }

void ClientConnection::check_timeouts() {
  if (!stream_) {
    return;
  }
  if (const TimePoint now = context_.loop.get_now(); activity_.is_output_stalled_since(now)) {
    activity_.record_send_queue(now, stream_->get_send_queue_size());
  }
  const ClientLimits& limits = context_.limits;
  const TimePoint stall_threshold = context_.loop.get_now() - limits.stall_timeout;
  const bool is_authentication_late = context_.loop.get_now() >= authentication_deadline_;
  if (activity_.is_output_stalled_since(stall_threshold) ||
      (is_last_request_awaited_ && is_idle_for(limits.drain_idle_timeout)) ||
      (is_authentication_late && credential_ == nullptr) ||
      (is_idle_for(is_open_ ? limits.idle_timeout : limits.stall_timeout) && !is_subscribed())) {
    close();
  } else if (is_authentication_late || activity_.is_input_stalled_since(stall_threshold) ||
             stream_->is_record_stalled_since(stall_threshold)) {
    close_after_replies();
  }
}

void ClientConnection::check_revocation() {
  if (credential_ == nullptr || !credential_->is_revoked()) {
    return;
  }
  if (is_bound_to_token()) {
    close_after_replies();
  }
  authentication_deadline_ = std::min(
      authentication_deadline_, context_.loop.get_now() + context_.limits.authentication_timeout);
}

bool ClientConnection::is_idle_for(Duration duration) const {
  return replies_.get_count() == 0 &&
         activity_.is_inactive_since(context_.loop.get_now() - duration);
}

void ClientConnection::begin_drain() {
  // A reply that has started can no longer announce the close.
  const std::size_t started_count = is_reply_partly_sent() ? replies_.get_head().element_count : 0;
  if (needs_last_reply() && replies_.get_count() == started_count) {
    is_last_request_awaited_ = true;
  } else if (stream_ && (!is_open_ || (is_idle_for(context_.limits.drain_idle_timeout) &&
                                       encode_last_bytes().empty()))) {
    close();
  } else {
    close_after_replies();
  }
}

void ClientConnection::handle_close(const std::string& /*error*/) {
  report_departure();
  close();
}

void ClientConnection::close() {
  const std::uint64_t written_size = stream_->get_written_size();
  stream_.reset();
  customer_entry_.reset();
  server_.authenticated_count_ -= credential_ == nullptr ? 0 : 1;
  is_finishing_ = true;
  sender_.handle_close(written_size);
  server_.schedule_destruction(id_);
  update_buffered_size();
}

}  // namespace tallytree
