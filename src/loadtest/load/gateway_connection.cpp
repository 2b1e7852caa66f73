#include "loadtest/load/gateway_connection.h"

#include <fmt/format.h>

namespace tallytree {
namespace {

constexpr Duration kReconnectDelay = 200ms;
constexpr Duration kConnectTimeout = 5s;

}  // namespace

void open_stream(std::optional<net::Stream>& stream, ThreadContext& thread,
                 const GatewayTarget& gateway, ClientProtocol protocol, net::StreamHandler& handler,
                 net::ConnectOptions options) {
  const bool is_resp = protocol == ClientProtocol::kResp;
  options.endpoint = is_resp ? gateway.resp_endpoint : gateway.http_endpoint;
  options.tls_name = gateway.tls_name;
  options.urgency = net::Urgency::kDeferrable;
  const net::TlsContext* tls =
      gateway.tls ? &thread.tls_contexts.try_emplace(gateway.tls.get(), *gateway.tls).first->second
                  : nullptr;
  stream.emplace(thread.loop, options, tls, handler);
  if (is_resp) {
    stream->get_output() += encode_resp_command({"AUTH", thread.run.token});
    stream->get_output() += encode_resp_command(
        {"CLIENT", "TIMEOUT", std::to_string(thread.run.scenario.retry.timeout / 1ms)});
  }
}

bool parse_setup_replies(ByteView& input, RespReply& auth_reply) {
  ByteView rest = input;
  RespReply timeout_reply;
  if (!parse_resp_reply(rest, auth_reply) ||
      (auth_reply.head.type == '+' && !parse_resp_reply(rest, timeout_reply))) {
    return false;
  }
  input = rest;
  return true;
}

GatewayConnection::GatewayConnection(ThreadContext& thread, const GatewayTarget& gateway,
                                     ClientProtocol protocol)
    : thread_(thread),
      gateway_(gateway),
      protocol_(protocol),
      connect_timer_(thread.loop, [this] { connect(); }) {
  connect_timer_.set_timeout(0s);
}

void GatewayConnection::connect() {
  open_stream(stream_, thread_, gateway_, protocol_, *this);
  stream_.value().set_write_notification(false);
  connect_timer_.set_timeout(kConnectTimeout);
}

void GatewayConnection::finish_connect() {
  is_connected_ = true;
  connect_timer_.cancel();
  handle_connect();
}

void GatewayConnection::disconnect(Outcome outcome, const std::string& error) {
  error_ = error;
  is_connected_ = false;
  stream_.reset();
  connect_timer_.set_timeout(kReconnectDelay);
  handle_disconnect(outcome);
}

Bytes& GatewayConnection::get_output() { return stream_.value().get_output(); }

void GatewayConnection::handle_open() {
  if (protocol_ == ClientProtocol::kHttp) {
    finish_connect();
  }
}

void GatewayConnection::read_auth_reply(ByteView& input) {
  RespReply reply;
  if (!parse_setup_replies(input, reply)) {
    return;
  }
  if (reply.head.type == '+') {
    finish_connect();
  } else {
    disconnect(Outcome::kDisconnected, fmt::format("AUTH failed: {}", reply.head.text));
  }
}

void GatewayConnection::handle_input() {
  ByteView input = stream_.value().get_input();
  const std::size_t input_size = input.size();
  if (!is_connected_) {
    read_auth_reply(input);
  }
  if (is_connected_) {
    handle_replies(input);
  }
  if (stream_) {
    stream_->consume_input(input_size - input.size());
  }
}

void GatewayConnection::handle_input_end() {
  disconnect(Outcome::kDisconnected, "the gateway closed the connection");
}

void GatewayConnection::handle_close(const std::string& error) {
  disconnect(Outcome::kDisconnected, error);
}

}  // namespace tallytree
