// A drain loses no HTTP request that a proxy may already have sent.
#include <netinet/tcp.h>

#include "api_fixture.h"
#include "io/net/system_call.h"

namespace tallytree {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

class DrainTest : public ApiTest {
 protected:
  void expect_last_claim_served(TestClient& client, std::size_t index) {
    client.send_available(encode_http_claim("last"));
    wait_for_claims(index + 1);
    grant_claim(index, 7);
    EXPECT_THAT(client.receive_until_closed(),
                AllOf(StartsWith("HTTP/1.1 200"), HasSubstr("Connection: close\r\n")));
    client.close();
    wait_until([&] { return server->clients.is_drained(); });
  }
};

TEST_F(DrainTest, AnswersTheNextRequestOfAnActiveConnection) {
  start_server({.drain_idle_timeout = 1h});
  TestClient client = connect_http();
  client.send_bytes(encode_http_claim("first"));
  grant_claim(0, 6);
  client.receive_until("}\n");
  server->clients.begin_drain();
  run_loop();
  expect_last_claim_served(client, 1);
}

TEST_F(DrainTest, AnswersAConnectionInTheAcceptQueue) {
  start_server({.drain_idle_timeout = 1h});
  TestClient client = connect_http();
  server->clients.begin_drain();
  expect_last_claim_served(client, 0);
}

TEST_F(DrainTest, ClosesAConnectionThatStaysIdle) {
  start_server({.drain_idle_timeout = 100ms, .timeout_check_interval = 1h});
  TestClient client = connect_http();
  run_loop();
  server->clients.begin_drain();
  EXPECT_EQ(client.receive_until_closed(), "");
  wait_until([&] { return server->clients.is_drained(); });
}

TEST_F(DrainTest, CompletesAHandshakeInProgressAndRefusesANewOne) {
  start_server({.drain_idle_timeout = 1h});
  const sockaddr_in address{AF_INET, htons(server->http_port), {htonl(INADDR_LOOPBACK)}};
  const auto connect_socket = [&address](const net::Socket& client) {
    return connect(client.get_descriptor(), reinterpret_cast<const sockaddr*>(&address),
                   sizeof(address)) == 0
               ? 0
               : errno;
  };
  const net::Socket client(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  // The last packet of the handshake then waits up to 200 ms for the request.
  net::set_socket_option(client, IPPROTO_TCP, TCP_QUICKACK, 0);
  ASSERT_EQ(connect_socket(client), 0);
  server->clients.begin_drain();
  EXPECT_EQ(connect_socket(net::Socket(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0))),
            ECONNREFUSED);
  const TimePoint send_time = std::chrono::steady_clock::now() + 20ms;
  wait_until([&] { return std::chrono::steady_clock::now() >= send_time; });
  EXPECT_FALSE(server->clients.is_drained());
  const Bytes request = encode_http_claim("last");
  ASSERT_EQ(send(client.get_descriptor(), request.data(), request.size(), 0), std::ssize(request));
  wait_for_claims(1);
}

}  // namespace
}  // namespace tallytree
