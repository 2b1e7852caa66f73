#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "base/bytes.h"
#include "io/net/tls_context.h"
#include "io/net/tls_handshake_recorder.h"

struct ssl_st;
struct bio_st;
struct x509_st;

namespace tallytree::net {

// Returns the oldest error in this thread's OpenSSL error queue, and clears the queue.
[[nodiscard]] std::string take_tls_error();
// Returns the subject's common name, or an empty string.
[[nodiscard]] std::string get_common_name(const x509_st* certificate);

// The TLS state of one connection. Performs no I/O: ciphertext enters through `decrypt` and leaves
// through the buffer given at construction. OpenSSL performs the handshake. A TlsRecordLayer then
// takes over where it can, except in TlsRole::kClient, which needs its tickets. Not thread-safe.
class TlsSession {
 public:
  // The plaintext that `decrypt` can return in addition to the size of its input.
  static constexpr std::size_t kMaxCarrySize = std::size_t{32} << 10U;
  // What a session can reach in one advance_handshake, beyond the size of the input.
  static constexpr std::size_t kMaxHandshakeMemorySize = std::size_t{96} << 10U;

  // Starts the client side if `server_host` is not empty, and the server side otherwise.
  TlsSession(const TlsContext& context, const std::string& server_host, Bytes& outgoing,
             const TlsTicket& ticket = {});
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  // Performs only the handshake, and appends to `output` instead of the buffer given at
  // construction. Returns the size that it has read. Once is_established, pass the rest to
  // `decrypt` even if it is empty, because OpenSSL reads ahead.
  std::size_t advance_handshake(ByteView ciphertext, Bytes& output);
  // Consumes all of `ciphertext`, continuing the handshake if needed, and returns the plaintext
  // size. Precondition: plaintext.size() >= ciphertext.size() + kMaxCarrySize.
  std::size_t decrypt(ByteView ciphertext, std::span<char> plaintext);
  // Encrypts a prefix of `plaintext` as one record and returns its size, or 0 on failure.
  // Precondition: is_established().
  std::size_t encrypt_record(ByteView plaintext);
  // The same, but appends to `output`, and may run concurrently with the other methods.
  // Precondition: has_record_layer().
  std::size_t encrypt_detached_record(ByteView plaintext, Bytes& output);
  void send_close_notify();
  // Issues no ticket if the certificate's key signs so fast that resuming a session would save the
  // server no more than the ticket costs. Precondition: this is a server during its handshake.
  void omit_optional_ticket();

  [[nodiscard]] bool is_established() const { return is_established_; }
  [[nodiscard]] bool has_record_layer() const { return record_layer_ != nullptr; }
  [[nodiscard]] bool is_version_1_3() const;
  // Returns whether advance_handshake has produced output.
  [[nodiscard]] bool has_sent_handshake() const { return has_sent_handshake_; }
  [[nodiscard]] bool has_received_close_notify() const { return has_received_close_notify_; }
  // Returns whether `decrypt` has received only the start of a record.
  [[nodiscard]] bool has_partial_record() const;
  // Not empty once the session has failed.
  [[nodiscard]] const std::string& get_error() const { return error_; }
  // Returns what OpenSSL and the record layer have allocated for this session.
  [[nodiscard]] std::size_t get_memory_size() const {
    return static_cast<std::size_t>(std::max<std::int64_t>(memory_size_, 0)) +
           (record_layer_ ? record_layer_->get_memory_size() : 0);
  }
  [[nodiscard]] TlsTicket get_ticket() const;
  [[nodiscard]] std::string get_peer_name() const;
  [[nodiscard]] bool has_peer_host(const std::string& host) const;
  [[nodiscard]] bool is_peer_trusted(const TlsContext& context) const;

 private:
  static bio_st* create_bio();
  // OpenSSL's message callback once the handshake is complete.
  static void check_message(int is_sent, int version, int content_type, const void* message,
                            std::size_t size, ssl_st* ssl, void* session);
  [[nodiscard]] x509_st* get_peer_certificate() const;
  void continue_handshake();
  // Returns false if the sending key is used up and cannot be replaced.
  bool renew_exhausted_key();
  void handle_failure(int result);
  std::size_t decrypt_records(ByteView ciphertext, std::span<char> plaintext);

  // Keeps the library context alive.
  TlsContext context_;
  // Null in TlsRole::kServer once `record_layer_` is set, since no certificate is left to check.
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> handle_;
  // Set only during the handshake.
  std::unique_ptr<TlsHandshakeRecorder> recorder_;
  std::unique_ptr<TlsRecordLayer> record_layer_;
  ByteView incoming_;
  Bytes* outgoing_;
  // What the current sending key has encrypted.
  std::uint64_t key_record_count_ = 0;
  std::uint64_t key_block_count_ = 0;
  std::int64_t memory_size_ = 0;
  // In the current call of `decrypt`.
  int key_update_count_ = 0;
  std::string error_;
  bool is_established_ = false;
  bool has_sent_handshake_ = false;
  bool has_received_close_notify_ = false;
};

}  // namespace tallytree::net
