#pragma once

#include <map>
#include <optional>
#include <string>

#include "io/net/stream.h"
#include "loadtest/load/reply_parser.h"
#include "loadtest/load/run_context.h"

namespace tallytree {

// What the connections of one thread share.
struct ThreadContext {
  RunContext& run;
  RunClock clock;
  net::EventLoop loop;
  // Each is created by the first connection that uses it.
  std::map<const net::TlsConfig*, net::TlsContext> tls_contexts;
};

// Opens a stream to `gateway` and, for RESP, appends AUTH and CLIENT TIMEOUT. Sets the endpoint and
// the TLS name of `options`.
void open_stream(std::optional<net::Stream>& stream, ThreadContext& thread,
                 const GatewayTarget& gateway, ClientProtocol protocol, net::StreamHandler& handler,
                 net::ConnectOptions options = {});
// Removes the replies to those commands from `input`. Returns false if they are incomplete.
[[nodiscard]] bool parse_setup_replies(ByteView& input, RespReply& auth_reply);

// An authenticated connection that reconnects after every failure. Not thread-safe.
class GatewayConnection : private net::StreamHandler {
 public:
  GatewayConnection(ThreadContext& thread, const GatewayTarget& gateway, ClientProtocol protocol);

  [[nodiscard]] bool is_connected() const { return is_connected_; }
  [[nodiscard]] const GatewayTarget& get_gateway() const { return gateway_; }
  // Describes the last failure.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 protected:
  virtual void handle_connect() {}
  // Removes the complete replies from `input`.
  virtual void handle_replies(ByteView& input) = 0;
  virtual void handle_disconnect(Outcome outcome) = 0;

  void disconnect(Outcome outcome, const std::string& error);
  // Precondition: is_connected().
  [[nodiscard]] Bytes& get_output();
  [[nodiscard]] ThreadContext& get_thread() const { return thread_; }

 private:
  void handle_open() override;
  void handle_input() override;
  void handle_input_end() override;
  void handle_close(const std::string& error) override;

  void connect();
  void finish_connect();
  void read_auth_reply(ByteView& input);

  ThreadContext& thread_;
  const GatewayTarget& gateway_;
  ClientProtocol protocol_;
  bool is_connected_ = false;
  std::string error_ = "the connection attempt timed out";
  std::optional<net::Stream> stream_;
  // Pending unless connected: starts the next attempt, which replaces an unfinished one.
  net::Timer connect_timer_;
};

}  // namespace tallytree
