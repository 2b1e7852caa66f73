#pragma once

#include <memory>
#include <string_view>

#include "server/http/message.h"
#include "server/http/request_parser.h"
#include "server/pipeline/client_connection.h"

namespace tallytree::http {

class Server;

// One HTTP connection. It serves requests in order until one of them starts an event stream.
class Connection final : public ClientConnection {
 public:
  Connection(AcceptedConnection accepted, Server& server);

  void add_response(const Response& response, ResponseStyle style) {
    add_reply(encode_response(response, style));
  }

  // Turns the connection into a stream of server-sent events, and returns the start of the
  // response, which the caller adds as its reply. `subscription` lives as long as the connection.
  // With a `requested_interval`, the response states the result of select_heartbeat_interval.
  [[nodiscard]] Bytes begin_event_stream(bool is_http_1_0, std::shared_ptr<void> subscription,
                                         std::optional<Duration> requested_interval);
  // Returns the interval that a new stream would be granted, if it requests one.
  [[nodiscard]] std::optional<Duration> select_heartbeat_interval(
      std::optional<Duration> requested_interval) const;
  // Returns the header of the response that a new stream would get.
  [[nodiscard]] Bytes encode_event_stream_header(bool is_chunked, Persistence persistence,
                                                 std::optional<Duration> requested_interval) const;
  // Frames `text`, which consists of complete events or comments, for the stream.
  [[nodiscard]] Bytes encode_events(std::string_view text) const;

 private:
  ParseProgress parse_request(ByteView input) override;
  std::size_t release_parser_memory() override { return parser_.release_memory(); }
  void handle_input_end() override;
  void withhold_seats() override;
  [[nodiscard]] Bytes encode_refusal(std::string_view detail) const override;
  [[nodiscard]] Bytes encode_last_bytes() const override;
  void mark_last_reply(Bytes& output, std::size_t begin_index) const override;
  [[nodiscard]] bool needs_last_reply() const override { return !is_subscribed(); }
  [[nodiscard]] bool is_bound_to_token() const override { return is_subscribed(); }
  [[nodiscard]] bool is_subscribed() const override { return subscription_ != nullptr; }
  void send_heartbeat();

  Server& server_;
  RequestParser parser_;
  std::shared_ptr<void> subscription_;
  // That of the last request, for the responses that are encoded without it.
  CorsHeaderId cors_header_id_ = 0;
  bool is_chunked_ = false;
  // Set from a probe before a request until that request is answered.
  bool is_reply_started_ = false;
  std::optional<net::Timer> heartbeat_timer_;
  Duration heartbeat_interval_{};
  std::shared_ptr<void> heartbeat_reservation_;
};

}  // namespace tallytree::http
