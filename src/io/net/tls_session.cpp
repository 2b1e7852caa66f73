#include "io/net/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <array>
#include <new>
#include <utility>

#include "base/ip_address.h"
#include "io/net/buffer_pool.h"
#include "io/net/system_call.h"
#include "io/net/tls_memory.h"

namespace tallytree::net {
namespace {

constexpr std::size_t kAesBlockSize = 16;
constexpr std::size_t kBlocksPerFullRecord = SSL3_RT_MAX_PLAIN_LENGTH / kAesBlockSize;
// Limits a handshake message to 48 KiB, since OpenSSL allocates 4/3 of the length that a message's
// header announces. It has no setting for a ClientHello, and would accept 128 KiB.
constexpr std::size_t kMaxHandshakeBlockSize = std::size_t{64} << 10U;

// SSL_get_error is reliable only if the thread's error queue was empty before the call.
void clear_stale_errors() {
  if (ERR_peek_error() != 0) {
    ERR_clear_error();
  }
}

std::string describe_alert(TlsAlert alert) {
  if (!alert.is_received) {
    return std::string("TLS: invalid record: ") + SSL_alert_desc_string_long(alert.description);
  }
  // The same text as for an alert during the handshake.
  ERR_clear_error();
  ERR_raise(ERR_LIB_SSL, SSL_AD_REASON_OFFSET + alert.description);
  return "TLS: " + take_tls_error();
}

}  // namespace

std::string take_tls_error() {
  const auto code = ERR_peek_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) {
    return describe_error(ERR_GET_REASON(code));
  }
  const char* reason = ERR_reason_error_string(code);
  return reason == nullptr ? "unknown TLS error" : reason;
}

std::string get_common_name(const X509* certificate) {
  std::array<char, 256> name{};
  const int size = X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName,
                                             name.data(), name.size());
  return size < 0 ? std::string() : std::string(name.data(), size);
}

// Returns a BIO that reads from `incoming_` and appends to `outgoing_`. Unlike BIO_s_mem, it
// needs no additional copy in either direction.
BIO* TlsSession::create_bio() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "tallytree");
    BIO_meth_set_read_ex(method, [](BIO* bio, char* data, std::size_t size, std::size_t* count) {
      ByteView& incoming = static_cast<TlsSession*>(BIO_get_data(bio))->incoming_;
      BIO_clear_retry_flags(bio);
      *count = incoming.copy(data, size);
      incoming.remove_prefix(*count);
      if (*count == 0) {
        BIO_set_retry_read(bio);
      }
      return *count == 0 ? 0 : 1;
    });
    BIO_meth_set_write_ex(
        method, [](BIO* bio, const char* data, std::size_t size, std::size_t* count) {
          Bytes& outgoing = *static_cast<TlsSession*>(BIO_get_data(bio))->outgoing_;
          acquire_buffer(outgoing);
          outgoing.append(data, size);
          *count = size;
          return 1;
        });
    BIO_meth_set_ctrl(method, [](BIO* /*bio*/, int command, auto /*number*/, void* /*data*/) {
      return command == BIO_CTRL_FLUSH ? 1L : 0L;
    });
    return method;
  }();
  return BIO_new(kMethod);
}

TlsSession::TlsSession(const TlsContext& context, const std::string& server_host, Bytes& outgoing,
                       const TlsTicket& ticket)
    : context_(context), handle_(nullptr, &SSL_free), outgoing_(&outgoing) {
  const TlsMemoryMeter meter(memory_size_);
  handle_.reset(SSL_new(context.get_handle()));
  SSL* ssl = handle_.get();
  BIO* bio = ssl == nullptr ? nullptr : create_bio();
  if (bio == nullptr) {
    throw std::bad_alloc();
  }
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl, bio, bio);
  if (context.get_role() != TlsRole::kClient && AesGcm::is_available()) {
    recorder_ = std::make_unique<TlsHandshakeRecorder>(ssl);
  }
  if (server_host.empty()) {
    SSL_set_accept_state(ssl);
    return;
  }
  if (context.get_role() == TlsRole::kClient) {
    // SSL_set1_host also accepts an IP address, which SNI does not.
    if (SSL_set1_host(ssl, server_host.c_str()) != 1) {
      error_ = "TLS: " + take_tls_error();
      return;
    }
    if (!is_ip_address(server_host)) {
      SSL_set_tlsext_host_name(ssl, server_host.c_str());
    }
  }
  if (ticket != nullptr) {
    // A connection modifies its session, so each needs a copy.
    SSL_SESSION* session = SSL_SESSION_dup(ticket.get());
    SSL_set_session(ssl, session);
    SSL_SESSION_free(session);
  }
  SSL_set_connect_state(ssl);
  continue_handshake();
}

TlsSession::~TlsSession() = default;

std::size_t TlsSession::advance_handshake(ByteView ciphertext, Bytes& output) {
  const TlsMemoryMeter meter(memory_size_, kMaxHandshakeBlockSize);
  Bytes* const outgoing = std::exchange(outgoing_, &output);
  incoming_ = ciphertext;
  continue_handshake();
  outgoing_ = outgoing;
  has_sent_handshake_ = has_sent_handshake_ || !output.empty();
  return ciphertext.size() - std::exchange(incoming_, {}).size();
}

std::size_t TlsSession::decrypt(ByteView ciphertext, std::span<char> plaintext) {
  if (record_layer_) {
    return decrypt_records(ciphertext, plaintext);
  }
  const TlsMemoryMeter meter(memory_size_);
  incoming_ = ciphertext;
  if (!is_established_) {
    continue_handshake();
  }
  if (record_layer_) {
    return decrypt_records(std::exchange(incoming_, {}), plaintext);
  }
  clear_stale_errors();
  key_update_count_ = 0;
  std::size_t total_size = 0;
  while (is_established_ && (!incoming_.empty() || SSL_has_pending(handle_.get()) == 1)) {
    const std::span<char> space = plaintext.subspan(total_size);
    std::size_t size = 0;
    if (SSL_read_ex(handle_.get(), space.data(), space.size(), &size) != 1) {
      handle_failure(0);
      break;
    }
    total_size += size;
  }
  incoming_ = {};
  return total_size;
}

// By itself, OpenSSL answers each attempt to renegotiate with a warning and reads on, and accepts
// any number of KeyUpdates.
void TlsSession::check_message(int is_sent, int /*version*/, int content_type, const void* message,
                               std::size_t size, SSL* ssl, void* session) {
  if (is_sent != 0 || content_type != SSL3_RT_HANDSHAKE || size == 0) {
    return;
  }
  auto& self = *static_cast<TlsSession*>(session);
  const std::uint8_t type = *static_cast<const std::uint8_t*>(message);
  if (type == SSL3_MT_CLIENT_HELLO) {
    self.error_ = "TLS: renegotiation is not supported";
  } else if (type == SSL3_MT_KEY_UPDATE &&
             ++self.key_update_count_ > TlsRecordLayer::kMaxKeyUpdateCount) {
    self.error_ = "TLS: too many KeyUpdate messages in one read";
  }
  if (!self.error_.empty()) {
    // Makes SSL_read_ex return before the next message.
    SSL_set_shutdown(ssl, SSL_RECEIVED_SHUTDOWN);
  }
}

bool TlsSession::has_partial_record() const {
  if (record_layer_) {
    return record_layer_->has_partial_record();
  }
  // "RB" is the state after a record's header.
  return SSL_has_pending(handle_.get()) == 1 || ByteView(SSL_rstate_string(handle_.get())) == "RB";
}

std::size_t TlsSession::decrypt_records(ByteView ciphertext, std::span<char> plaintext) {
  const std::size_t size = record_layer_->decrypt_records(ciphertext, plaintext, *outgoing_);
  has_received_close_notify_ = record_layer_->has_received_close_notify();
  if (const std::optional<TlsAlert>& alert = record_layer_->get_fatal_alert()) {
    error_ = describe_alert(*alert);
  }
  return size;
}

std::size_t TlsSession::encrypt_record(ByteView plaintext) {
  if (record_layer_) {
    return record_layer_->encrypt_record(plaintext, *outgoing_);
  }
  const TlsMemoryMeter meter(memory_size_);
  if (key_record_count_ >= context_.get_max_records_per_key() && !renew_exhausted_key()) {
    return 0;
  }
  std::size_t size = 0;
  if (SSL_write_ex(handle_.get(), plaintext.data(), plaintext.size(), &size) != 1) {
    error_ = "TLS: " + take_tls_error();
    return 0;
  }
  ++key_record_count_;
  // A partial block and the authentication tag take one block each.
  key_block_count_ += size / kAesBlockSize + 2;
  return size;
}

std::size_t TlsSession::encrypt_detached_record(ByteView plaintext, Bytes& output) {
  return record_layer_->encrypt_record(plaintext, output);
}

bool TlsSession::renew_exhausted_key() {
  if (!is_version_1_3()) {
    if (key_block_count_ < context_.get_max_records_per_key() * kBlocksPerFullRecord) {
      return true;
    }
    error_ = "TLS: the TLS 1.2 key has reached its usage limit";
    return false;
  }
  // The next SSL_write_ex sends the KeyUpdate. The peer counts the other direction itself.
  if (SSL_key_update(handle_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) {
    error_ = "TLS: " + take_tls_error();
    return false;
  }
  key_record_count_ = 0;
  key_block_count_ = 0;
  return true;
}

void TlsSession::send_close_notify() {
  if (record_layer_) {
    record_layer_->send_close_notify(*outgoing_);
  } else if (is_established_ && SSL_shutdown(handle_.get()) < 0) {
    ERR_clear_error();
  }
}

void TlsSession::omit_optional_ticket() {
  // P-256 and Ed25519 have at most this size. Every other key signs several times more slowly.
  constexpr int kMaxFastKeyBitCount = 256;
  if (EVP_PKEY_get_bits(SSL_get_privatekey(handle_.get())) <= kMaxFastKeyBitCount) {
    SSL_set_num_tickets(handle_.get(), 0);
  }
}

bool TlsSession::is_version_1_3() const {
  return record_layer_ || SSL_version(handle_.get()) >= TLS1_3_VERSION;
}

TlsTicket TlsSession::get_ticket() const {
  const SSL_SESSION* session = handle_ ? SSL_get0_session(handle_.get()) : nullptr;
  if (session == nullptr || SSL_SESSION_is_resumable(session) != 1) {
    return nullptr;
  }
  return {SSL_SESSION_dup(session),
          [context = context_](SSL_SESSION* copy) { SSL_SESSION_free(copy); }};
}

X509* TlsSession::get_peer_certificate() const {
  return handle_ ? SSL_get0_peer_certificate(handle_.get()) : nullptr;
}

std::string TlsSession::get_peer_name() const {
  const X509* certificate = get_peer_certificate();
  if (!is_established_ || certificate == nullptr) {
    return {};
  }
  return get_common_name(certificate);
}

bool TlsSession::has_peer_host(const std::string& host) const {
  X509* certificate = get_peer_certificate();
  if (certificate == nullptr) {
    return false;
  }
  return 1 == (is_ip_address(host)
                   ? X509_check_ip_asc(certificate, host.c_str(), 0)
                   : X509_check_host(certificate, host.data(), host.size(), 0, nullptr));
}

bool TlsSession::is_peer_trusted(const TlsContext& context) const {
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> verification(
      X509_STORE_CTX_new(), &X509_STORE_CTX_free);
  bool is_trusted =
      verification != nullptr && get_peer_certificate() != nullptr &&
      X509_STORE_CTX_init(verification.get(), SSL_CTX_get_cert_store(context.get_handle()),
                          get_peer_certificate(), SSL_get_peer_cert_chain(handle_.get())) == 1;
  if (is_trusted) {
    // An expiry ends no established connection, so a reload must not end one for that reason.
    X509_STORE_CTX_set_verify_cb(verification.get(), [](int is_valid, X509_STORE_CTX* state) {
      return X509_STORE_CTX_get_error(state) == X509_V_ERR_CERT_HAS_EXPIRED ? 1 : is_valid;
    });
    is_trusted = X509_verify_cert(verification.get()) == 1;
  }
  ERR_clear_error();
  return is_trusted;
}

void TlsSession::continue_handshake() {
  clear_stale_errors();
  const int result = SSL_do_handshake(handle_.get());
  is_established_ = result == 1;
  if (!is_established_) {
    handle_failure(result);
  } else if (recorder_) {
    record_layer_ = recorder_->create_record_layer(context_.get_max_records_per_key());
    recorder_.reset();
    if (record_layer_ && context_.get_role() == TlsRole::kServer) {
      handle_.reset();
    }
  }
  if (is_established_ && !record_layer_ && context_.get_role() != TlsRole::kClient) {
    SSL_set_msg_callback(handle_.get(), check_message);
    SSL_set_msg_callback_arg(handle_.get(), this);
  }
}

void TlsSession::handle_failure(int result) {
  const int error = SSL_get_error(handle_.get(), result);
  if (error == SSL_ERROR_WANT_READ || !error_.empty()) {
    return;
  }
  if (error == SSL_ERROR_ZERO_RETURN && is_established_) {
    has_received_close_notify_ = true;
    return;
  }
  error_ = "TLS: " + take_tls_error();
  if (const auto verification = SSL_get_verify_result(handle_.get()); verification != X509_V_OK) {
    error_ += std::string(": ") + X509_verify_cert_error_string(verification);
  }
}

}  // namespace tallytree::net
