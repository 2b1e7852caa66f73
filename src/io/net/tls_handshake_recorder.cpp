#include "io/net/tls_handshake_recorder.h"

#include <openssl/ssl.h>
#include <sodium.h>

#include <algorithm>

namespace tallytree::net {

// The key log is the only public interface of OpenSSL 3.0 that returns the traffic secrets.
void TlsHandshakeRecorder::prepare_context(SSL_CTX* context) {
  SSL_CTX_set_keylog_callback(context, record_log_line);
}

TlsHandshakeRecorder::TlsHandshakeRecorder(SSL* ssl) : ssl_(ssl) {
  SSL_set_app_data(ssl, this);
  SSL_set_msg_callback(ssl, record_message);
  SSL_set_msg_callback_arg(ssl, this);
  SSL_set_read_ahead(ssl, 0);
}

TlsHandshakeRecorder::~TlsHandshakeRecorder() {
  SSL_set_app_data(ssl_, nullptr);
  SSL_set_msg_callback(ssl_, nullptr);
  SSL_set_read_ahead(ssl_, 1);
  sodium_memzero(&result_, sizeof(result_));
}

// `line` is "LABEL CLIENT_RANDOM SECRET", with both values in hexadecimal.
void TlsHandshakeRecorder::record_log_line(const SSL* ssl, const char* line) {
  const ByteView text(line);
  const ByteView digits = text.substr(text.rfind(' ') + 1);
  TrafficSecret secret{};
  std::size_t size = 0;
  if (sodium_hex2bin(secret.data(), secret.size(), digits.data(), digits.size(), nullptr, &size,
                     nullptr) == 0) {
    record_secret(ssl, text.substr(0, text.find(' ')), std::span(secret).first(size));
  }
  sodium_memzero(secret.data(), secret.size());
}

void TlsHandshakeRecorder::record_secret(const SSL* ssl, ByteView label,
                                         std::span<const std::uint8_t> secret) {
  // In another context, the application data is not a recorder.
  if (SSL_CTX_get_keylog_callback(SSL_get_SSL_CTX(ssl)) != record_log_line) {
    return;
  }
  auto* recorder = static_cast<TlsHandshakeRecorder*>(SSL_get_app_data(ssl));
  const bool is_client_secret = label == "CLIENT_TRAFFIC_SECRET_0";
  if (recorder != nullptr && secret.size() == sizeof(TrafficSecret) &&
      (is_client_secret || label == "SERVER_TRAFFIC_SECRET_0")) {
    TlsHandshakeResult& result = recorder->result_;
    std::ranges::copy(secret,
                      (is_client_secret ? result.client_secret : result.server_secret).begin());
    ++recorder->secret_count_;
  }
}

// OpenSSL reports a sent message after the headers of its records.
void TlsHandshakeRecorder::record_message(int is_sent, int /*version*/, int content_type,
                                          const void* message, std::size_t size, SSL* /*ssl*/,
                                          void* recorder) {
  std::uint64_t& count = static_cast<TlsHandshakeRecorder*>(recorder)->result_.sent_record_count;
  if (is_sent != 0 && content_type == SSL3_RT_HEADER) {
    ++count;
  } else if (is_sent != 0 && content_type == SSL3_RT_HANDSHAKE && size != 0 &&
             *static_cast<const std::uint8_t*>(message) == SSL3_MT_FINISHED) {
    count = 0;
  }
}

std::unique_ptr<TlsRecordLayer> TlsHandshakeRecorder::create_record_layer(
    std::uint64_t max_records_per_key) {
  const std::uint8_t fragment_mode = SSL_SESSION_get_max_fragment_length(SSL_get0_session(ssl_));
  const bool has_fragment_limit = fragment_mode >= TLSEXT_max_fragment_length_512 &&
                                  fragment_mode <= TLSEXT_max_fragment_length_4096;
  if (secret_count_ != 2 || has_fragment_limit || SSL_has_pending(ssl_) != 0 ||
      SSL_CIPHER_get_id(SSL_get_current_cipher(ssl_)) != TLS1_3_CK_AES_128_GCM_SHA256) {
    return nullptr;
  }
  result_.is_client = SSL_is_server(ssl_) == 0;
  SSL_free_buffers(ssl_);
  return std::make_unique<TlsRecordLayer>(result_, max_records_per_key);
}

}  // namespace tallytree::net
