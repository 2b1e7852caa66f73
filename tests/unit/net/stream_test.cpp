#include "io/net/stream.h"

#include <gmock/gmock.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <future>
#include <list>

#include "certificate_authority.h"
#include "io/net/listener.h"
#include "io/net/tls_session.h"
#include "recording_stream.h"
#include "support/loopback.h"

namespace tallytree::net {
namespace {

using testing::HasSubstr;
using testing::Optional;
using testing::ThrowsMessage;

// Exceeds the kernel's send and receive buffers together.
constexpr std::size_t kLargeSize = std::size_t{48} << 20U;

class StreamFixture : public testing::Test {
 protected:
  void enable_tls() {
    server_tls.emplace(authority.issue_certificate(TlsRole::kServer, "server"));
    client_tls.emplace(TlsConfig{TlsRole::kClient, authority.get_ca_file()});
  }
  void connect_client(const std::string& host = "127.0.0.1", const std::string& source_host = "") {
    client.stream.emplace(loop, ConnectOptions{{host, listener->get_port()}, source_host},
                          client_tls ? &*client_tls : nullptr, client);
  }
  void open_connection() {
    connect_client();
    ASSERT_TRUE(wait_until([&] { return client.is_open && server.is_open; }));
  }
  bool wait_until(const std::function<bool()>& condition) {
    return loop.run_until(condition, kTestTimeout);
  }
  void run_briefly() {
    loop.run_until([] { return false; }, 50ms);
  }

  EventLoop loop;
  TestAuthority authority;
  std::optional<TlsContext> server_tls;
  std::optional<TlsContext> client_tls;
  RecordingStream server;
  RecordingStream client;
  std::optional<Listener> listener{
      std::in_place, loop, Endpoint{"127.0.0.1", 0}, [this](Socket socket) {
        server.stream.emplace(loop, std::move(socket), server_tls ? &*server_tls : nullptr, server);
      }};
};

// The parameter enables TLS.
class StreamTest : public StreamFixture, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    if (GetParam()) {
      enable_tls();
    }
  }
};

INSTANTIATE_TEST_SUITE_P(PlainAndTls, StreamTest, testing::Bool());

TEST_P(StreamTest, TransfersLargeOutputInBothDirections) {
  const Bytes data = create_pattern(kLargeSize);
  connect_client();
  client.stream->get_output() += data;
  ASSERT_TRUE(wait_until([&] { return server.is_open; }));
  server.stream->get_output() += data;
  ASSERT_TRUE(wait_until([&] {
    return server.received.size() == kLargeSize && client.received.size() == kLargeSize;
  }));
  EXPECT_TRUE(server.received == data);
  EXPECT_TRUE(client.received == data);
  EXPECT_EQ(client.notified_size, kLargeSize);
  EXPECT_EQ(client.stream->get_unwritten_size(), 0);
}

TEST_P(StreamTest, KeepsUnconsumedInput) {
  open_connection();
  server.process_input = [&] {
    server.received = server.stream->get_input();
    server.stream->consume_input(2);
  };
  for (const auto& step : {std::pair("abc", "abc"), std::pair("de", "cde"), std::pair("f", "ef"),
                           std::pair("gh", "gh")}) {
    client.stream->get_output() += step.first;
    ASSERT_TRUE(wait_until([&] { return server.received == step.second; }));
  }
}

TEST_P(StreamTest, OffersStoredInputAndEndAfterResume) {
  open_connection();
  server.process_input = [&] { server.stream->pause_reading(); };
  client.stream->get_output() += "request";
  client.stream->close_after_output();
  ASSERT_TRUE(wait_until([&] { return !server.stream->get_input().empty(); }));
  server.process_input = nullptr;
  run_briefly();
  EXPECT_EQ(server.received, "");
  EXPECT_FALSE(server.has_input_ended);
  server.stream->resume_reading();
  ASSERT_TRUE(wait_until([&] { return server.has_input_ended; }));
  EXPECT_EQ(server.received, "request");
  EXPECT_EQ(server.close_error, std::nullopt);
}

TEST_P(StreamTest, PeerReceivesExactlyTheWrittenSizeAfterAbortedWrite) {
  open_connection();
  client.stream->pause_reading();
  server.stream->get_output() += create_pattern(kLargeSize);
  ASSERT_TRUE(wait_until([&] { return server.notified_size > 0; }));
  run_briefly();
  const std::uint64_t written_size = server.stream->get_written_size();
  ASSERT_LT(written_size, kLargeSize);
  server.stream.reset();
  client.stream->resume_reading();
  ASSERT_TRUE(wait_until([&] { return client.has_input_ended; }));
  EXPECT_EQ(client.received.size(), written_size);
}

TEST_P(StreamTest, ReportsResetWhilePaused) {
  open_connection();
  client.stream->pause_reading();
  server.stream->pause_reading();
  server.stream->get_output() += "unread";
  ASSERT_TRUE(wait_until([&] { return server.notified_size > 0; }));
  client.stream.reset();
  ASSERT_TRUE(wait_until([&] { return server.close_error.has_value(); }));
  EXPECT_NE(server.close_error, "");
  EXPECT_FALSE(server.has_input_ended);
}

TEST_P(StreamTest, DeliversLastOutputDespiteUnreadInput) {
  open_connection();
  server.stream->pause_reading();
  client.stream->get_output() += create_pattern(100'000);
  ASSERT_TRUE(wait_until([&] { return client.notified_size > 0; }));
  server.stream->get_output() += "reply";
  server.stream->close_after_output();
  ASSERT_TRUE(wait_until([&] { return client.has_input_ended; }));
  EXPECT_EQ(client.received, "reply");
  ASSERT_TRUE(wait_until([&] { return server.close_error.has_value(); }));
  EXPECT_EQ(server.close_error, "");
  EXPECT_EQ(server.received, "");
}

TEST_P(StreamTest, AllowsDestructionInCallback) {
  open_connection();
  server.process_input = [&] { server.stream.reset(); };
  client.stream->get_output() += create_pattern(kLargeSize);
  ASSERT_TRUE(wait_until([&] { return client.close_error.has_value(); }));
  EXPECT_EQ(server.close_error, std::nullopt);
}

TEST_F(StreamFixture, StreamsThatShareTheReadSizeReadAsMuchPerIterationAsOne) {
  constexpr std::size_t kStreamCount = 8;
  constexpr std::size_t kBacklogSize = std::size_t{64} << 10U;
  std::array<RecordingStream, kStreamCount> readers;
  std::vector<Socket> writers;
  for (RecordingStream& reader : readers) {
    std::array<int, 2> descriptors{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    writers.emplace_back(descriptors[0]);
    reader.stream.emplace(loop, Socket(descriptors[1]), nullptr, reader);
    reader.stream->share_read_size();
  }
  run_briefly();
  const Bytes backlog = create_pattern(kBacklogSize);
  for (const Socket& writer : writers) {
    ASSERT_EQ(send(writer.get_descriptor(), backlog.data(), backlog.size(), 0), kBacklogSize);
  }
  ASSERT_TRUE(wait_until([&] { return !readers.front().received.empty(); }));
  for (const RecordingStream& reader : readers) {
    EXPECT_THAT(reader.received.size(), testing::AllOf(testing::Gt(0), testing::Le(16 << 10)));
  }
  EXPECT_TRUE(wait_until([&] { return readers.back().received == backlog; }));
}

TEST_F(StreamFixture, DoesNotAnswerTheHandshakeOfAClientThatHasLeft) {
  enable_tls();
  Bytes client_hello;
  const TlsSession session(*client_tls, "localhost", client_hello, nullptr);
  const Socket socket = connect_to_loopback(listener->get_port());
  ASSERT_EQ(send(socket.get_descriptor(), client_hello.data(), client_hello.size(), 0),
            client_hello.size());
  shutdown(socket.get_descriptor(), SHUT_WR);
  ASSERT_TRUE(wait_until([&] { return server.close_error.has_value(); }));
  char byte = 0;
  EXPECT_EQ(recv(socket.get_descriptor(), &byte, 1, 0), 0);
}

TEST_F(StreamFixture, ResolvesNameAndBindsSourceAddress) {
  connect_client("localhost", "127.0.0.2");
  ASSERT_TRUE(wait_until([&] { return server.is_open; }));
  EXPECT_THAT(server.stream->get_remote_address(), testing::StartsWith("127.0.0.2:"));
}

TEST_F(StreamFixture, CancelsConnectionDuringResolution) {
  connect_client("localhost");
  client.stream.reset();
  run_briefly();
  EXPECT_FALSE(server.stream.has_value());
}

TEST_F(StreamFixture, ReportsRefusedConnection) {
  connect_client();
  listener.reset();
  ASSERT_TRUE(wait_until([&] { return client.close_error.has_value(); }));
  EXPECT_THAT(client.close_error, Optional(HasSubstr("refused")));
}

TEST_F(StreamFixture, NamesUsedPort) {
  const Endpoint endpoint{"127.0.0.1", listener->get_port()};
  EXPECT_THAT([&] { Listener(loop, endpoint, {}); },
              ThrowsMessage<NetworkError>(HasSubstr(format_endpoint(endpoint))));
}

TEST_F(StreamFixture, RefusesServerOfForeignAuthority) {
  enable_tls();
  client_tls.emplace(TlsConfig{TlsRole::kClient, TestAuthority().get_ca_file()});
  connect_client();
  ASSERT_TRUE(wait_until([&] { return client.close_error.has_value(); }));
  EXPECT_THAT(client.close_error, Optional(HasSubstr("certificate verify failed")));
  EXPECT_FALSE(client.is_open);
}

TEST_F(StreamFixture, RefusesServerWithAnotherHostName) {
  enable_tls();
  connect_client("localhost");
  ASSERT_TRUE(wait_until([&] { return client.close_error.has_value(); }));
  EXPECT_THAT(client.close_error, Optional(HasSubstr("hostname mismatch")));
}

TEST_F(StreamFixture, VerifiesTlsNameInsteadOfHost) {
  enable_tls();
  const ConnectOptions options{.endpoint = {"localhost", listener->get_port()},
                               .tls_name = "127.0.0.1"};
  client.stream.emplace(loop, options, &*client_tls, client);
  EXPECT_TRUE(wait_until([&] { return client.is_open; }));
}

// Reading an incomplete record fails, and only the error queue tells that from a fatal error.
TEST_F(StreamFixture, IgnoresUnrelatedErrorInOpenSslQueue) {
  enable_tls();
  open_connection();
  client.stream->get_output() += create_pattern(kLargeSize);
  ASSERT_TRUE(wait_until([&] {
    ERR_raise(ERR_LIB_X509, ERR_R_PASSED_INVALID_ARGUMENT);
    return server.close_error || server.received.size() == kLargeSize;
  }));
  ERR_clear_error();
  EXPECT_EQ(server.close_error, std::nullopt);
}

TEST_F(StreamFixture, RefusesPlaintextOnTlsPort) {
  enable_tls();
  client_tls.reset();
  connect_client();
  client.stream->get_output() += "GET / HTTP/1.1\r\n\r\n";
  ASSERT_TRUE(wait_until([&] { return server.close_error.has_value(); }));
  EXPECT_FALSE(server.is_open);
  EXPECT_EQ(server.received, "");
}

TEST_F(StreamFixture, ServesOtherConnectionsWhileAHandshakeIsBlocked) {
  enable_tls();
  open_connection();
  std::promise<void> release;
  std::future<void> is_released = release.get_future();
  SSL_CTX_set_cert_cb(
      server_tls->get_handle(),
      [](SSL* /*ssl*/, void* future) {
        return static_cast<std::future<void>*>(future)->wait_for(kTestTimeout / 2) ==
                       std::future_status::ready
                   ? 1
                   : 0;
      },
      &is_released);
  RecordingStream new_server;
  RecordingStream new_client;
  listener.emplace(loop, Endpoint{"127.0.0.1", 0}, [&](Socket socket) {
    new_server.stream.emplace(loop, std::move(socket), &*server_tls, new_server);
  });
  new_client.stream.emplace(loop, ConnectOptions{{"127.0.0.1", listener->get_port()}}, &*client_tls,
                            new_client);
  new_client.stream->get_output() += "second";
  run_briefly();
  client.stream->get_output() += "first";
  EXPECT_TRUE(wait_until([&] { return server.received == "first"; }));
  release.set_value();
  EXPECT_TRUE(
      wait_until([&] { return new_server.received == "second" || new_server.close_error; }));
  EXPECT_EQ(new_server.close_error, std::nullopt);
}

TEST_F(StreamFixture, ResumesASessionWithItsTicket) {
  enable_tls();
  open_connection();
  ASSERT_TRUE(wait_until([&] { return client.stream->get_tls_ticket() != nullptr; }));
  const ConnectOptions options{.endpoint = {"127.0.0.1", listener->get_port()},
                               .tls_ticket = client.stream->get_tls_ticket()};
  for (int count = 1; count <= 2; ++count) {
    server.is_open = false;
    client.stream.emplace(loop, options, &*client_tls, client);
    ASSERT_TRUE(wait_until([&] { return server.is_open; }));
    EXPECT_EQ(SSL_CTX_sess_hits(client_tls->get_handle()), count);
  }
}

TEST_F(StreamFixture, OmitsTicketsOnlyWhileHandshakesQueue) {
  constexpr std::size_t kClientCount = 32;
  enable_tls();
  std::promise<void> release;
  std::shared_future<void> is_released = release.get_future();
  SSL_CTX_set_cert_cb(
      server_tls->get_handle(),
      [](SSL* /*ssl*/, void* future) {
        static_cast<std::shared_future<void>*>(future)->wait_for(kTestTimeout);
        return 1;
      },
      &is_released);
  std::list<RecordingStream> servers;
  std::list<RecordingStream> clients(kClientCount);
  listener.emplace(loop, Endpoint{"127.0.0.1", 0}, [&](Socket socket) {
    RecordingStream& accepted = servers.emplace_back();
    accepted.stream.emplace(loop, std::move(socket), &*server_tls, accepted);
    accepted.process_input = [&stream = *accepted.stream] {
      stream.get_output() += stream.get_input();
      stream.consume_input(stream.get_input().size());
    };
  });
  for (RecordingStream& new_client : clients) {
    new_client.stream.emplace(loop, ConnectOptions{{"127.0.0.1", listener->get_port()}},
                              &*client_tls, new_client);
    new_client.stream->get_output() += "echo";
  }
  EXPECT_TRUE(wait_until([&] { return servers.size() == kClientCount; }));
  run_briefly();
  release.set_value();
  std::size_t ticket_count = 0;
  for (RecordingStream& new_client : clients) {
    ASSERT_TRUE(wait_until([&] { return new_client.received == "echo"; }));
    ticket_count += new_client.stream->get_tls_ticket() != nullptr ? 1 : 0;
  }
  EXPECT_LT(ticket_count, kClientCount);
  connect_client();
  EXPECT_TRUE(wait_until([&] { return client.stream->get_tls_ticket() != nullptr; }));
}

TEST_F(StreamFixture, NamesUnusableCertificateFile) {
  TlsConfig config = authority.issue_certificate(TlsRole::kPeer, "first");
  config.key_file = authority.issue_certificate(TlsRole::kPeer, "second").key_file;
  const auto load_context = [&] { return TlsContext(config); };
  EXPECT_THAT(load_context, ThrowsMessage<NetworkError>(HasSubstr("second.key")));
  config.certificate_file.replace_filename("absent.crt");
  EXPECT_THAT(load_context, ThrowsMessage<NetworkError>(HasSubstr("absent.crt: No such file")));
}

class KeyLimitTest : public StreamFixture {
 protected:
  static constexpr std::size_t kMaxRecordCount = 4;

  KeyLimitTest() {
    TlsConfig server_config = authority.issue_certificate(TlsRole::kServer, "server");
    server_config.max_records_per_key = kMaxRecordCount;
    server_tls.emplace(server_config);
    client_tls.emplace(TlsConfig{.role = TlsRole::kClient,
                                 .ca_file = authority.get_ca_file(),
                                 .max_records_per_key = kMaxRecordCount});
    SSL_CTX_set_msg_callback_arg(client_tls->get_handle(), this);
    SSL_CTX_set_msg_callback(client_tls->get_handle(), count_key_update);
  }

  static void count_key_update(int is_sent, int /*version*/, int content_type, const void* message,
                               std::size_t /*size*/, SSL* /*ssl*/, void* test) {
    if (content_type == SSL3_RT_HANDSHAKE &&
        *static_cast<const unsigned char*>(message) == SSL3_MT_KEY_UPDATE) {
      ++static_cast<KeyLimitTest*>(test)->key_update_counts.at(is_sent);
    }
  }

  // Those that the client has received, and those that it has sent.
  std::array<int, 2> key_update_counts{};
};

TEST_F(KeyLimitTest, Tls13UpdatesTheKeyOfEachDirection) {
  open_connection();
  const Bytes data = create_pattern(101 * kMaxRecordCount * SSL3_RT_MAX_PLAIN_LENGTH);
  client.stream->get_output() += data;
  server.stream->get_output() += data;
  ASSERT_TRUE(wait_until([&] {
    return server.received.size() == data.size() && client.received.size() == data.size();
  }));
  EXPECT_TRUE(server.received == data);
  EXPECT_TRUE(client.received == data);
  EXPECT_THAT(key_update_counts, testing::Each(100));
  EXPECT_EQ(server.stream->get_written_size(), data.size());
}

TEST_F(KeyLimitTest, Tls12FailsAtTheByteLimitButNotAtTheRecordLimit) {
  SSL_CTX_set_max_proto_version(client_tls->get_handle(), TLS1_2_VERSION);
  open_connection();
  for (std::size_t size = 1; size <= 3 * kMaxRecordCount; ++size) {
    server.stream->get_output() += 'x';
    ASSERT_TRUE(wait_until([&] { return client.received.size() == size; }));
  }
  server.stream->get_output() += create_pattern((kMaxRecordCount + 1) * SSL3_RT_MAX_PLAIN_LENGTH);
  ASSERT_TRUE(wait_until([&] { return server.close_error.has_value(); }));
  EXPECT_THAT(server.close_error, Optional(HasSubstr("usage limit")));
}

}  // namespace
}  // namespace tallytree::net
