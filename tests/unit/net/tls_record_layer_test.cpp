#include "io/net/tls_record_layer.h"

#include <gmock/gmock.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include "certificate_authority.h"
#include "io/net/certificate_check.h"
#include "io/net/tls_session.h"
#include "recording_stream.h"

namespace tallytree::net {
namespace {

using testing::HasSubstr;

constexpr std::size_t kMaxContentSize = TlsRecordLayer::kMaxContentSize;

// A TlsSession against plain OpenSSL. The parameter is whether the session is the client.
class OpenSslInteropTest : public testing::TestWithParam<bool> {
 protected:
  OpenSslInteropTest() {
    config.max_records_per_key = 100;
    context.emplace(config);
    // Both ends then send tickets as a server.
    SSL_CTX_set_num_tickets(context->get_handle(), 2);
    SSL_CTX_clear_options(context->get_handle(), SSL_OP_NO_TICKET);
    SSL_CTX_set_session_id_context(context->get_handle(), &kSessionContext, 1);
    ssl.reset(SSL_new(context->get_handle()));
    SSL_set_bio(ssl.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_clear_mode(ssl.get(), SSL_MODE_ENABLE_PARTIAL_WRITE);
    GetParam() ? SSL_set_accept_state(ssl.get()) : SSL_set_connect_state(ssl.get());
    session.emplace(*context, GetParam() ? "127.0.0.1" : "", outgoing);
  }

  void SetUp() override {
    if (!AesGcm::is_available()) {
      GTEST_SKIP() << "IPsec-MB is not available";
    }
  }

  // Leaves OpenSSL's last flight unsent.
  void complete_openssl_handshake() {
    for (int count = 0; count < 3 && SSL_is_init_finished(ssl.get()) == 0; ++count) {
      std::ignore = read_from_session();
      EXPECT_EQ(read_from_openssl_end(), "");
    }
    ASSERT_EQ(SSL_is_init_finished(ssl.get()), 1);
  }
  void complete_handshake() {
    complete_openssl_handshake();
    EXPECT_EQ(read_from_session(), "");
  }
  void write_to_openssl_end(ByteView data) {
    ASSERT_EQ(SSL_write(ssl.get(), data.data(), static_cast<int>(data.size())), data.size());
  }
  void write_to_session(ByteView data) {
    while (!data.empty()) {
      const std::size_t size = session->encrypt_record(data);
      ASSERT_NE(size, 0);
      data.remove_prefix(size);
    }
  }
  Bytes take_openssl_output() {
    Bytes bytes(BIO_ctrl_pending(SSL_get_wbio(ssl.get())), '\0');
    BIO_read(SSL_get_wbio(ssl.get()), bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }
  Bytes decrypt_in_session(ByteView ciphertext) {
    buffer.resize(std::max(buffer.size(), ciphertext.size() + TlsSession::kMaxCarrySize));
    return buffer.substr(0, session->decrypt(ciphertext, buffer));
  }
  Bytes read_from_session(std::size_t chunk_size = SIZE_MAX) {
    const Bytes ciphertext = take_openssl_output();
    Bytes plaintext;
    for (ByteView rest = ciphertext; !rest.empty();
         rest.remove_prefix(std::min(chunk_size, rest.size()))) {
      plaintext += decrypt_in_session(rest.substr(0, chunk_size));
    }
    return plaintext;
  }
  Bytes read_from_openssl_end() {
    BIO_write(SSL_get_rbio(ssl.get()), outgoing.data(), static_cast<int>(outgoing.size()));
    outgoing.clear();
    Bytes plaintext;
    std::array<char, kMaxContentSize> record{};
    for (std::size_t size = 0; SSL_read_ex(ssl.get(), record.data(), record.size(), &size) == 1;) {
      plaintext.append(record.data(), size);
    }
    return plaintext;
  }

  static constexpr unsigned char kSessionContext = 1;
  TestAuthority authority;
  TlsConfig config = authority.issue_certificate(TlsRole::kPeer, "node");
  std::optional<TlsContext> context;
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl{nullptr, &SSL_free};
  Bytes outgoing;
  Bytes buffer;
  std::optional<TlsSession> session;
};

INSTANTIATE_TEST_SUITE_P(Sides, OpenSslInteropTest, testing::Bool());

// The cipher has separate code for each number of blocks up to 48, and for each remainder.
TEST_P(OpenSslInteropTest, ExchangesRecordsOfEverySizeAcrossKeyUpdates) {
  complete_handshake();
  const Bytes pattern = create_pattern(kMaxContentSize + 40);
  for (std::size_t size = 1; size <= pattern.size(); ++size) {
    const ByteView data = ByteView(pattern).substr(0, size);
    write_to_openssl_end(data);
    ASSERT_TRUE(read_from_session() == data) << size << " " << session->get_error();
    write_to_session(data);
    ASSERT_TRUE(read_from_openssl_end() == data) << size;
  }
}

TEST_P(OpenSslInteropTest, ReadsPaddedRecordsThatFollowTheHandshakeInAnyChunkSize) {
  complete_openssl_handshake();
  SSL_set_block_padding(ssl.get(), 256);
  const Bytes data = create_pattern(2 * kMaxContentSize) + Bytes(3, '\0');
  for (const std::size_t chunk_size : {100'000, 1, 2, 4, 5, 6, 1000, 16'405, 16'407}) {
    write_to_openssl_end(data);
    ASSERT_TRUE(read_from_session(chunk_size) == data) << chunk_size;
  }
}

TEST_P(OpenSslInteropTest, AnswersARequestedKeyUpdateOnce) {
  complete_handshake();
  write_to_session("x");
  EXPECT_EQ(read_from_openssl_end(), "x");
  for (int count = 0; count < 3; ++count) {
    ASSERT_EQ(SSL_key_update(ssl.get(), SSL_KEY_UPDATE_REQUESTED), 1);
    write_to_openssl_end("a");
    EXPECT_EQ(read_from_session(), "a");
  }
  write_to_session("b");
  write_to_session("c");
  // Two records with 1 byte of content and one with 5.
  EXPECT_EQ(outgoing.size(), 3 * 22 + 7);
  EXPECT_EQ(read_from_openssl_end(), "bc");
}

// The client of an event stream sends no data after its request.
TEST_P(OpenSslInteropTest, AcceptsAnyNumberOfKeyUpdatesWithoutData) {
  complete_handshake();
  for (int count = 0; count < 1000; ++count) {
    ASSERT_EQ(SSL_key_update(ssl.get(), SSL_KEY_UPDATE_REQUESTED), 1);
    ASSERT_EQ(SSL_do_handshake(ssl.get()), 1);
    ASSERT_EQ(read_from_session(), "");
    ASSERT_EQ(session->get_error(), "") << count;
  }
  write_to_session("event");
  EXPECT_EQ(read_from_openssl_end(), "event");
}

TEST_P(OpenSslInteropTest, TrustsAnEstablishedPeerAfterItsCertificateExpires) {
  complete_handshake();
  const TlsContext reloaded_context(config);
  X509_VERIFY_PARAM_set_time(
      X509_STORE_get0_param(SSL_CTX_get_cert_store(reloaded_context.get_handle())),
      get_chain_expiry(*context) + 1);
  EXPECT_TRUE(session->is_peer_trusted(reloaded_context));
  const TestAuthority other_authority;
  EXPECT_FALSE(session->is_peer_trusted(
      TlsContext(other_authority.issue_certificate(TlsRole::kPeer, "node"))));
}

TEST_P(OpenSslInteropTest, ClosesEachDirectionSeparately) {
  complete_handshake();
  write_to_openssl_end("request");
  SSL_shutdown(ssl.get());
  EXPECT_EQ(decrypt_in_session(take_openssl_output() + "ignored"), "request");
  EXPECT_TRUE(session->has_received_close_notify());
  write_to_session("reply");
  session->send_close_notify();
  EXPECT_EQ(read_from_openssl_end(), "reply");
  EXPECT_EQ(SSL_get_shutdown(ssl.get()), SSL_SENT_SHUTDOWN | SSL_RECEIVED_SHUTDOWN);
  EXPECT_EQ(session->get_error(), "");
}

TEST_P(OpenSslInteropTest, SendsAnAlertForARepeatedRecord) {
  complete_handshake();
  write_to_openssl_end("once");
  const Bytes record = take_openssl_output();
  EXPECT_EQ(decrypt_in_session(record + record), "once");
  EXPECT_EQ(session->get_error(), "TLS: invalid record: bad record mac");
  EXPECT_EQ(session->encrypt_record("x"), 0);
  EXPECT_EQ(read_from_openssl_end(), "");
  EXPECT_THAT(take_tls_error(), HasSubstr("alert bad record mac"));
}

TEST_P(OpenSslInteropTest, ReportsTheAlertOfThePeer) {
  complete_handshake();
  write_to_session("x");
  outgoing.back() ^= 1;
  EXPECT_EQ(read_from_openssl_end(), "");
  ERR_clear_error();
  EXPECT_EQ(read_from_session(), "");
  EXPECT_THAT(session->get_error(), HasSubstr("alert bad record mac"));
}

TEST_P(OpenSslInteropTest, LeavesAnotherCipherToOpenSsl) {
  SSL_set_ciphersuites(ssl.get(), "TLS_CHACHA20_POLY1305_SHA256");
  complete_openssl_handshake();
  write_to_openssl_end("request");
  EXPECT_EQ(read_from_session(), "request");
  write_to_session("reply");
  EXPECT_EQ(read_from_openssl_end(), "reply");
}

TEST_P(OpenSslInteropTest, ObeysTheFragmentLimitOfAClient) {
  // A server ignores this.
  SSL_set_tlsext_max_fragment_length(ssl.get(), TLSEXT_max_fragment_length_512);
  complete_handshake();
  const Bytes data = create_pattern(2000);
  write_to_session(data);
  EXPECT_TRUE(read_from_openssl_end() == data);
}

// Records that OpenSSL never sends, as pairs of a content type and the content.
using Records = std::vector<std::pair<std::uint8_t, Bytes>>;

class TlsRecordLayerTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!AesGcm::is_available()) {
      GTEST_SKIP() << "IPsec-MB is not available";
    }
  }

  static Bytes encrypt_records(const Records& records) {
    TlsRecordKey key({}, 0);
    Bytes ciphertext;
    for (const auto& [type, content] : records) {
      key.append_record(type, content, ciphertext);
    }
    return ciphertext;
  }
  // Returns the description of the fatal alert, or -1.
  int find_alert(ByteView ciphertext, bool is_client = false) {
    TlsRecordLayer layer({.is_client = is_client}, 100);
    Bytes output;
    plaintext.resize(ciphertext.size() + 2 * kMaxContentSize);
    plaintext.resize(layer.decrypt_records(ciphertext, plaintext, output));
    return layer.get_fatal_alert() ? layer.get_fatal_alert()->description : -1;
  }

  static constexpr std::uint8_t kAlert = SSL3_RT_ALERT;
  static constexpr std::uint8_t kHandshake = SSL3_RT_HANDSHAKE;
  static constexpr std::uint8_t kData = SSL3_RT_APPLICATION_DATA;
  Bytes plaintext;
};

TEST_F(TlsRecordLayerTest, ReturnsNoDataIfAnyBitOfARecordChanges) {
  const Bytes record = encrypt_records({{kData, "content"}});
  for (std::size_t bit = 0; bit < 8 * record.size(); ++bit) {
    Bytes changed = record + Bytes(kMaxContentSize, 'x');
    changed[bit / 8] = static_cast<char>(changed[bit / 8] ^ (1U << (bit % 8)));
    EXPECT_NE(find_alert(changed), -1) << bit;
    EXPECT_EQ(plaintext, "") << bit;
  }
}

TEST_F(TlsRecordLayerTest, RefusesInvalidRecords) {
  const Bytes key_update{SSL3_MT_KEY_UPDATE, 0, 0, 1, 0};
  const std::vector<std::pair<Records, int>> cases{
      {{{kData, Bytes(kMaxContentSize + 1, 'x')}}, SSL_AD_RECORD_OVERFLOW},
      {{{0, Bytes(3, '\0')}}, SSL_AD_UNEXPECTED_MESSAGE},
      {{{SSL3_RT_CHANGE_CIPHER_SPEC, "\1"}}, SSL_AD_UNEXPECTED_MESSAGE},
      {{{kAlert, ""}}, SSL_AD_UNEXPECTED_MESSAGE},
      {{{kAlert, "\1"}}, SSL_AD_DECODE_ERROR},
      {{{kHandshake, ""}}, SSL_AD_UNEXPECTED_MESSAGE},
      {{{kHandshake, key_update + key_update}}, SSL_AD_UNEXPECTED_MESSAGE},
      {{{kHandshake, key_update.substr(0, 4) + "\2"}}, SSL_AD_ILLEGAL_PARAMETER},
      {{{kHandshake, {SSL3_MT_KEY_UPDATE, 0, 0, 2}}}, SSL_AD_DECODE_ERROR},
      {{{kHandshake, key_update.substr(0, 2)}, {kData, "x"}}, SSL_AD_UNEXPECTED_MESSAGE},
      {{{kHandshake, {SSL3_MT_NEWSESSION_TICKET, 0, 0, 1, 0}}}, SSL_AD_UNEXPECTED_MESSAGE},
      {Records(TlsRecordLayer::kMaxControlRecordCount + 1, {kData, ""}), SSL_AD_UNEXPECTED_MESSAGE},
  };
  for (std::size_t index = 0; index < cases.size(); ++index) {
    EXPECT_EQ(find_alert(encrypt_records(cases[index].first)), cases[index].second) << index;
  }
}

TEST_F(TlsRecordLayerTest, AcceptsFragmentedMessagesAndIgnoresUserCanceled) {
  Bytes ciphertext = encrypt_records({{kAlert, {SSL3_AL_WARNING, SSL_AD_USER_CANCELLED}},
                                      {kHandshake, {SSL3_MT_NEWSESSION_TICKET, 0, 0, 2, 0}},
                                      {kHandshake, {0, SSL3_MT_KEY_UPDATE, 0}},
                                      {kHandshake, {0, 1, 0}}});
  TlsRecordKey key({}, 0);
  key.update_secret();
  key.append_record(kData, "data", ciphertext);
  EXPECT_EQ(find_alert(ciphertext, true), -1);
  EXPECT_EQ(plaintext, "data");
}

}  // namespace
}  // namespace tallytree::net
