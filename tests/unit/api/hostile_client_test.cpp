// No connection holds the event loop, or stays open without progress, beyond a bound.
#include <openssl/ssl.h>

#include <map>
#include <thread>

#include "api_fixture.h"
#include "unit/net/certificate_authority.h"

namespace tallytree {
namespace {

using testing::StartsWith;

class ExpensiveRequestTest : public ApiTest {
 protected:
  static constexpr std::size_t kClientCount = 40;
  static constexpr std::size_t kRequestCount = 5;
};

TEST_F(ExpensiveRequestTest, PipelinedRequestsAreSpreadOverIterations) {
  std::map<TimePoint, std::size_t> counts_by_iteration;
  server->http_server.add_route(http::Method::kGet, "/slow", Access::kAnyToken,
                                [&](const http::Request& /*request*/) {
                                  ++counts_by_iteration[server->loop.get_now()];
                                  std::this_thread::sleep_for(2ms);
                                  return http::Response{.body = "done"};
                                });
  Bytes requests;
  for (std::size_t count = 0; count < kRequestCount; ++count) {
    requests += encode_request("GET /slow", kClientToken);
  }
  std::vector<TestClient> clients;
  for (std::size_t count = 0; count < kClientCount; ++count) {
    ASSERT_EQ(clients.emplace_back(connect_http()).send_available(requests), requests.size());
  }
  for (TestClient& client : clients) {
    for (std::size_t count = 0; count < kRequestCount; ++count) {
      ASSERT_THAT(client.receive_until("done"), StartsWith("HTTP/1.1 200"));
    }
  }
  // The budget is used after three requests, and each other connection then runs at most one.
  EXPECT_THAT(counts_by_iteration,
              testing::Each(testing::Pair(testing::_, testing::Le(kClientCount + 2))));
}

struct TlsVariant {
  int version = 0;
  const char* cipher_suite = "";
};

// The client is plain OpenSSL, whose records the test sends itself.
class HostileTlsTest : public ApiTest, public testing::WithParamInterface<TlsVariant> {
 protected:
  void SetUp() override {
    start_server({.stall_timeout = 1s, .timeout_check_interval = 10ms});
    client.emplace(server->loop, server->service.listen_resp({"127.0.0.1", 0}, &server_tls));
    SSL_set_bio(ssl.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_max_proto_version(ssl.get(), GetParam().version);
    SSL_set_ciphersuites(ssl.get(), GetParam().cipher_suite);
    SSL_clear_options(ssl.get(), SSL_OP_NO_RENEGOTIATION);
    wait_until([&] {
      receive_records();
      const bool is_established = SSL_connect(ssl.get()) == 1;
      client->send_available(take_records());
      return is_established;
    });
    ASSERT_EQ(call_command("AUTH " + kClientToken + "\n"), "+OK\r\n");
  }

  Bytes take_records() {
    Bytes bytes(BIO_ctrl_pending(SSL_get_wbio(ssl.get())), '\0');
    BIO_read(SSL_get_wbio(ssl.get()), bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }
  void receive_records() {
    const Bytes bytes = client->receive_available();
    BIO_write(SSL_get_rbio(ssl.get()), bytes.data(), static_cast<int>(bytes.size()));
  }
  Bytes encrypt_text(ByteView text) {
    SSL_write(ssl.get(), text.data(), static_cast<int>(text.size()));
    return take_records();
  }
  Bytes encrypt_key_updates(int count) {
    for (int index = 0; index < count; ++index) {
      SSL_key_update(ssl.get(), SSL_KEY_UPDATE_REQUESTED);
      SSL_do_handshake(ssl.get());
    }
    return take_records();
  }
  // Returns an empty string if the server closes the connection instead.
  Bytes call_command(ByteView command) {
    client->send_available(encrypt_text(command));
    Bytes reply(256, '\0');
    std::size_t size = 0;
    wait_until([&] {
      receive_records();
      return SSL_read_ex(ssl.get(), reply.data(), reply.size(), &size) == 1 || !is_connected();
    });
    return reply.substr(0, size);
  }
  [[nodiscard]] bool is_connected() const { return server->clients.get_connection_count() != 0; }

  net::TestAuthority authority;
  net::TlsContext server_tls{authority.issue_certificate(net::TlsRole::kServer, "server")};
  net::TlsContext client_tls{net::TlsConfig{net::TlsRole::kClient, authority.get_ca_file()}};
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl{SSL_new(client_tls.get_handle()), &SSL_free};
  std::optional<TestClient> client;
};

// TlsRecordLayer serves the first, and OpenSSL the others.
constexpr TlsVariant kAes128{TLS1_3_VERSION, "TLS_AES_128_GCM_SHA256"};
constexpr TlsVariant kChaCha20{TLS1_3_VERSION, "TLS_CHACHA20_POLY1305_SHA256"};
constexpr TlsVariant kTls12{TLS1_2_VERSION};

using HostileTls13Test = HostileTlsTest;
using HostileTls12Test = HostileTlsTest;
INSTANTIATE_TEST_SUITE_P(Variants, HostileTlsTest, testing::Values(kAes128, kChaCha20, kTls12));
INSTANTIATE_TEST_SUITE_P(Variants, HostileTls13Test, testing::Values(kAes128, kChaCha20));
INSTANTIATE_TEST_SUITE_P(Variants, HostileTls12Test, testing::Values(kTls12));

TEST_P(HostileTlsTest, IncompleteRecordTimesOut) {
  constexpr std::size_t kHeaderSize = 5;
  client->send_bytes(encrypt_text("PING\n").substr(0, kHeaderSize));
  wait_until([&] { return !is_connected(); });
}

TEST_P(HostileTls13Test, IdleConnectionMayUpdateItsKeyWithoutLimit) {
  for (int count = 0; count < 100; ++count) {
    client->send_bytes(encrypt_key_updates(1));
    run_loop(1ms);
  }
  EXPECT_EQ(call_command("PING\n"), "+PONG\r\n");
}

TEST_P(HostileTls13Test, BurstOfKeyUpdatesClosesTheConnection) {
  client->send_bytes(encrypt_key_updates(100));
  EXPECT_EQ(call_command("PING\n"), "");
}

TEST_P(HostileTls12Test, RenegotiationClosesTheConnection) {
  ASSERT_EQ(SSL_renegotiate(ssl.get()), 1);
  SSL_do_handshake(ssl.get());
  client->send_bytes(take_records());
  wait_until([&] { return !is_connected(); });
}

}  // namespace
}  // namespace tallytree
