#include "api_fixture.h"

#include <fmt/format.h>
#include <netinet/tcp.h>

namespace tallytree {
namespace {

// Polls, because `condition` may depend on a client socket that the loop does not watch.
bool run_loop_until(net::EventLoop& loop, const std::function<bool()>& condition) {
  const TimePoint deadline = std::chrono::steady_clock::now() + 20s;
  while (!loop.run_until(condition, 1ms)) {
    if (loop.get_now() > deadline) {
      return false;
    }
  }
  return true;
}

}  // namespace

TestClient::TestClient(net::EventLoop& loop, std::uint16_t port)
    : loop_(loop), socket_(connect_to_loopback(port)) {
  const int value = 1;
  setsockopt(socket_.get_descriptor(), IPPROTO_TCP, TCP_NODELAY, &value, sizeof(value));
}

std::size_t TestClient::send_available(ByteView bytes) {
  const int flags = MSG_DONTWAIT | MSG_NOSIGNAL;
  return std::max<ssize_t>(0, send(socket_.get_descriptor(), bytes.data(), bytes.size(), flags));
}

void TestClient::send_bytes(ByteView bytes) {
  EXPECT_TRUE(run_loop_until(loop_, [&] {
    bytes.remove_prefix(send_available(bytes));
    return bytes.empty();
  }));
}

void TestClient::read_socket() {
  std::array<char, 65536> buffer;
  ssize_t size = 0;
  while ((size = recv(socket_.get_descriptor(), buffer.data(), buffer.size(), MSG_DONTWAIT)) > 0) {
    input_.append(buffer.data(), size);
  }
  has_input_ended_ = has_input_ended_ || size == 0 || errno != EAGAIN;
}

Bytes TestClient::receive_until(ByteView terminator) {
  run_loop_until(loop_, [&] {
    read_socket();
    return has_input_ended_ || input_.find(terminator) != Bytes::npos;
  });
  const std::size_t index = input_.find(terminator);
  Bytes bytes = input_.substr(0, index == Bytes::npos ? index : index + terminator.size());
  input_.erase(0, bytes.size());
  return bytes;
}

Bytes TestClient::receive_until_closed() {
  EXPECT_TRUE(run_loop_until(loop_, [&] {
    read_socket();
    return has_input_ended_;
  }));
  return std::exchange(input_, {});
}

Bytes TestClient::receive_available() {
  read_socket();
  return std::exchange(input_, {});
}

void TestClient::shut_down_output() { shutdown(socket_.get_descriptor(), SHUT_WR); }

void TestClient::reset() {
  const linger option{1, 0};
  setsockopt(socket_.get_descriptor(), SOL_SOCKET, SO_LINGER, &option, sizeof(option));
  close();
}

TestClient ApiTest::connect_resp(const std::string& token) {
  TestClient client(server->loop, server->resp_port);
  client.send_bytes("AUTH " + token + "\r\n");
  EXPECT_EQ(client.receive_until("\n"), "+OK\r\n");
  return client;
}

void ApiTest::wait_until(const std::function<bool()>& condition) {
  EXPECT_TRUE(run_loop_until(server->loop, condition));
}

void ApiTest::wait_for_claims(std::size_t count) {
  wait_until([&] { return port.claims.size() >= count; });
}

Bytes repeat_text(ByteView text, std::size_t count) {
  Bytes result;
  for (std::size_t index = 0; index < count; ++index) {
    result += text;
  }
  return result;
}

void ApiTest::send_claims(TestClient& client, ByteView claim, std::size_t count) {
  constexpr std::size_t kStepCount = 1000;
  for (const std::size_t end = port.claims.size() + count;
       port.claims.size() < end && !HasFailure();) {
    const std::size_t step_end = std::min(port.claims.size() + kStepCount, end);
    client.send_bytes(repeat_text(claim, step_end - port.claims.size()));
    wait_for_claims(step_end);
  }
}

void ApiTest::wait_for_operations(std::size_t count) {
  wait_until([&] { return port.operations.size() >= count; });
}

void ApiTest::run_loop(Duration duration) {
  server->loop.run_until([] { return false; }, duration);
}

void ApiTest::grant_claim(std::size_t index, SeatCount seat) {
  wait_for_claims(index + 1);
  const RecordingPort::Claim& claim = port.claims.at(index);
  server->service.complete_claim(
      claim.token, {Status::kGranted, claim.quantity, seat, kGrantTime, {.delivery_id = seat}});
}

void ApiTest::refuse_claim(std::size_t index, Status status) {
  wait_for_claims(index + 1);
  server->service.complete_claim(port.claims.at(index).token, {.status = status});
}

void ApiTest::complete_operation(std::size_t index, const OperationResult& result) {
  wait_for_operations(index + 1);
  server->service.complete_operation(port.operations.at(index).token, result);
}

void ApiTest::change_sale(SaleState state) {
  SaleRecord& record = port.sales["show"];
  record.id = 7;
  record.name = "show";
  record.state = state;
  record.has_alarm_fired = record.has_alarm_fired || state == SaleState::kSoldOut;
  ++record.version;
  server->service.handle_sale_change(record);
}

Bytes encode_request(std::string_view start, std::string_view token, std::string_view headers,
                     std::string_view body) {
  return fmt::format(
      "{} HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {}\r\n{}Content-Length: {}\r\n\r\n{}",
      start, token, headers, body.size(), body);
}

Bytes encode_http_claim(std::string_view key, std::string_view headers) {
  return encode_request("POST /v1/sales/show/claims", kClientToken,
                        fmt::format("Idempotency-Key: {}\r\n{}", key, headers));
}

}  // namespace tallytree
