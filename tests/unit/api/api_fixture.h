#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <optional>

#include "server/api/root_monitor.h"
#include "support/api_server.h"
#include "support/recording_port.h"

namespace tallytree {

[[nodiscard]] Bytes repeat_text(ByteView text, std::size_t count);

// 2027-01-15T08:00:00.000123Z.
inline constexpr WallTime kGrantTime = 1'800'000'000'000'123;

// A client socket. Its methods run the server's event loop while they wait.
class TestClient {
 public:
  TestClient(net::EventLoop& loop, std::uint16_t port);

  void send_bytes(ByteView bytes);
  // Returns the number of bytes that the socket accepted without blocking.
  std::size_t send_available(ByteView bytes);
  // Returns the input up to and including `terminator`, or everything at a timeout or EOF.
  Bytes receive_until(ByteView terminator);
  // Returns the remaining input. Fails the test unless the server closes the connection.
  Bytes receive_until_closed();
  // Returns the input that has arrived, without running the loop.
  Bytes receive_available();
  void shut_down_output();
  void close() { socket_.close(); }
  void reset();

 private:
  void read_socket();

  net::EventLoop& loop_;
  net::Socket socket_;
  Bytes input_;
  bool has_input_ended_ = false;
};

// Omits RootMonitor's probes, which a timer sends, so that the indexes of `operations` do not
// depend on how long a test takes.
struct ClientRecordingPort : RecordingPort {
  void submit_operation(RequestToken token, Operation operation, TimePoint now) override {
    if (token != RootMonitor::kProbeToken) {
      RecordingPort::submit_operation(token, std::move(operation), now);
    } else if (handle_probe) {
      handle_probe();
    }
  }

  std::function<void()> handle_probe;
};

class ApiTest : public testing::Test {
 protected:
  using Reports = RecordingPort::Reports;

  ApiTest() {
    start_server({});
    port.handle_probe = [this] { complete_probe(Status::kUnknownSale); };
  }

  void complete_probe(Status status) {
    server->loop.post(
        [this, status] { server->service.complete_operation(RootMonitor::kProbeToken, {status}); });
  }
  void start_server(const ClientLimits& limits) { server.emplace(port, limits); }
  TestClient connect_http() { return {server->loop, server->http_port}; }
  // Returns an authenticated connection.
  TestClient connect_resp(const std::string& token = kClientToken);

  void wait_until(const std::function<bool()>& condition);
  void wait_for_claims(std::size_t count);
  // Sends `claim` `count` times and waits until all are submitted. None waits long in the socket,
  // so a server that a sanitizer slows down does not close the connection as late.
  void send_claims(TestClient& client, ByteView claim, std::size_t count);
  void wait_for_operations(std::size_t count);
  // For checking that something does not happen.
  void run_loop(Duration duration = 30ms);

  // Uses `seat` as the delivery_id too.
  void grant_claim(std::size_t index, SeatCount seat);
  void refuse_claim(std::size_t index, Status status);
  void complete_operation(std::size_t index, const OperationResult& result);
  // Creates or changes the sale named "show".
  void change_sale(SaleState state);

  ClientRecordingPort port;
  std::optional<ApiServer> server;
};

// `start` is a method and a target.
Bytes encode_request(std::string_view start, std::string_view token, std::string_view headers = "",
                     std::string_view body = "");
Bytes encode_http_claim(std::string_view key, std::string_view headers = "");

}  // namespace tallytree
