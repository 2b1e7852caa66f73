#include <gmock/gmock.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <array>

#include "certificate_authority.h"
#include "recording_stream.h"

namespace tallytree::net {
namespace {

// OpenSSL, which serves this cipher suite, answers each KeyUpdate without waiting for output.
TEST(KeyUpdateBacklogTest, PeerThatReadsNoAnswerIsClosed) {
  EventLoop loop;
  const TestAuthority authority;
  const TlsContext server_tls(authority.issue_certificate(TlsRole::kServer, "server"));
  const TlsContext client_tls(TlsConfig{TlsRole::kClient, authority.get_ca_file()});
  std::array<int, 2> descriptors{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
  const Socket client(descriptors[0]);
  RecordingStream server;
  server.stream.emplace(loop, Socket(descriptors[1]), &server_tls, server);
  const std::unique_ptr<SSL, decltype(&SSL_free)> ssl(SSL_new(client_tls.get_handle()), &SSL_free);
  SSL_set_fd(ssl.get(), client.get_descriptor());
  SSL_set_ciphersuites(ssl.get(), "TLS_CHACHA20_POLY1305_SHA256");
  const TimePoint deadline = loop.update_now() + kTestTimeout;
  while (!server.is_open && loop.get_now() < deadline) {
    SSL_connect(ssl.get());
    loop.run_until([&] { return server.is_open; }, 1ms);
  }
  ASSERT_TRUE(server.is_open);

  // Fills the socket's buffer.
  server.stream->get_output() += create_pattern(std::size_t{8} << 20U);
  ASSERT_TRUE(loop.run_until([&] { return server.notified_size > 0; }, kTestTimeout));
  for (std::size_t count = 1; count <= 1000 && !server.close_error; ++count) {
    ASSERT_EQ(SSL_key_update(ssl.get(), SSL_KEY_UPDATE_REQUESTED), 1);
    ASSERT_EQ(SSL_write(ssl.get(), "x", 1), 1);
    loop.run_until([&] { return server.received.size() == count || server.close_error; },
                   kTestTimeout);
  }
  EXPECT_THAT(server.close_error, testing::Optional(testing::HasSubstr("KeyUpdate")));
}

}  // namespace
}  // namespace tallytree::net
