#include "server/http/connection.h"

#include <fmt/format.h>

#include "server/http/server.h"

namespace tallytree::http {
namespace {

constexpr ByteView kContinueReply = "HTTP/1.1 100 Continue\r\n\r\n";

}  // namespace

Connection::Connection(AcceptedConnection accepted, Server& server)
    : ClientConnection(std::move(accepted)),
      server_(server),
      parser_([&server](std::string_view path) { return server.allows_large_body(path); }) {}

ClientConnection::ParseProgress Connection::parse_request(ByteView input) {
  if (is_subscribed()) {
    return {input.size(), true};
  }
  // The claim of a client that has already left must take no seat.
  if (is_probe_due() && input.starts_with("POST ")) {
    withhold_seats();
    is_reply_started_ = true;
    return {0, true};
  }
  const ParseResult result = parser_.parse_request(input);
  is_reply_started_ = is_reply_started_ && result.status == ParseStatus::kIncomplete;
  if (result.status == ParseStatus::kComplete) {
    Request request = parser_.get_request();
    set_client_timeout(request.timeout);
    cors_header_id_ = server_.cors_policy_.select_headers(request.origin);
    request.style.cors_header_id = cors_header_id_;
    server_.dispatch_request(request, *this);
    if (request.style.persistence == Persistence::kClose) {
      close_unless_subscribed();
    }
  } else if (result.status == ParseStatus::kContinue) {
    add_reply(Bytes(kContinueReply));
  } else if (result.status == ParseStatus::kError) {
    add_response(create_problem_response(parser_.get_problem()), parser_.get_request().style);
    close_after_replies();
  } else if (result.consumed_size == input.size() && !parser_.has_partial_request()) {
    // An empty line after a request does not start the timeout of the next one.
    return {result.consumed_size, true};
  }
  return {result.consumed_size, result.status == ParseStatus::kComplete};
}

void Connection::handle_input_end() {
  if (is_reply_started_) {
    add_response(create_problem_response({400, "invalid_request", "the request is incomplete"}),
                 {});
  }
  if (is_subscribed()) {
    send_heartbeat();
  } else {
    close_after_replies();
  }
}

// The client has closed either the connection or only its sending direction. A write tells which.
// The next bytes are those of a status line, or the leading zeros of a chunk's size.
void Connection::withhold_seats() { probe_client(is_reply_partly_sent() ? "00" : "HT"); }

Bytes Connection::encode_refusal(std::string_view detail) const {
  return encode_response(create_problem_response({429, "overloaded", detail}),
                         {.persistence = Persistence::kClose, .cors_header_id = cors_header_id_});
}

void Connection::mark_last_reply(Bytes& output, std::size_t begin_index) const {
  if (!is_subscribed() && !ByteView(output).substr(begin_index).starts_with(kContinueReply)) {
    set_connection_close(output, begin_index);
  }
}

Bytes Connection::encode_event_stream_header(bool is_chunked, Persistence persistence,
                                             std::optional<Duration> requested_interval) const {
  Bytes header;
  append_response_start(200, {.persistence = persistence, .cors_header_id = cors_header_id_},
                        header);
  header.append("Content-Type: text/event-stream\r\nCache-Control: no-store\r\n");
  // Without this header, nginx holds the events until its proxy buffer is full.
  header.append("X-Accel-Buffering: no\r\n");
  if (const auto heartbeat_interval = select_heartbeat_interval(requested_interval)) {
    header.append(fmt::format("Heartbeat-Interval-Ms: {}\r\n", *heartbeat_interval / 1ms));
    // Behind a proxy or a shared port, any process can answer the client's probes. Without short
    // heartbeats the client searches for this one, which needs connections that stay with it.
    if (heartbeat_interval == requested_interval || is_port_shared()) {
      header.append(server_.get_instance_header());
    }
  }
  header.append(is_chunked ? "Transfer-Encoding: chunked\r\n\r\n" : "\r\n");
  return header;
}

Bytes Connection::begin_event_stream(bool is_http_1_0, std::shared_ptr<void> subscription,
                                     std::optional<Duration> requested_interval) {
  subscription_ = std::move(subscription);
  is_chunked_ = !is_http_1_0;
  enable_liveness_check();
  heartbeat_timer_.emplace(get_loop(), [this] { send_heartbeat(); });
  Bytes header = encode_event_stream_header(is_chunked_, Persistence::kClose, requested_interval);
  heartbeat_interval_ =
      select_heartbeat_interval(requested_interval).value_or(kDefaultHeartbeatInterval);
  heartbeat_reservation_ = server_.heartbeat_budget_.reserve_rate(heartbeat_interval_);
  // The libraries infer a missed resumption from the first heartbeat, so that one is not delayed.
  heartbeat_timer_->set_timeout(requested_interval.value_or(kDefaultHeartbeatInterval));
  return header;
}

std::optional<Duration> Connection::select_heartbeat_interval(
    std::optional<Duration> requested_interval) const {
  if (!requested_interval) {
    return std::nullopt;
  }
  return server_.heartbeat_budget_.select_interval(*requested_interval);
}

Bytes Connection::encode_events(std::string_view text) const {
  return is_chunked_ ? fmt::format("{:x}\r\n{}\r\n", text.size(), text) : Bytes(text);
}

Bytes Connection::encode_last_bytes() const { return is_chunked_ ? "0\r\n\r\n" : ""; }

void Connection::send_heartbeat() {
  add_reply(encode_events(":\n\n"));
  heartbeat_timer_->set_timeout(heartbeat_interval_);
}

}  // namespace tallytree::http
