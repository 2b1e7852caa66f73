#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "io/net/tls_record_layer.h"

struct ssl_ctx_st;
struct ssl_st;

namespace tallytree::net {

// Collects from one OpenSSL handshake what a TlsRecordLayer needs to continue the connection. Not
// thread-safe.
class TlsHandshakeRecorder {
 public:
  // Call once for the context, before it is shared.
  static void prepare_context(ssl_ctx_st* context);
  // `label` is that of the key log. Ignores a connection without a recorder.
  static void record_secret(const ssl_st* ssl, ByteView label,
                            std::span<const std::uint8_t> secret);

  // Call before the handshake starts. `ssl` must outlive the recorder. Meanwhile OpenSSL reads no
  // byte beyond the record that it needs.
  explicit TlsHandshakeRecorder(ssl_st* ssl);
  TlsHandshakeRecorder(const TlsHandshakeRecorder&) = delete;
  TlsHandshakeRecorder& operator=(const TlsHandshakeRecorder&) = delete;
  ~TlsHandshakeRecorder();

  // Call when the handshake is complete. Returns null if the connection needs OpenSSL's record
  // layer. Otherwise `ssl` must never read or write again.
  [[nodiscard]] std::unique_ptr<TlsRecordLayer> create_record_layer(
      std::uint64_t max_records_per_key);

 private:
  static void record_log_line(const ssl_st* ssl, const char* line);
  static void record_message(int is_sent, int version, int content_type, const void* message,
                             std::size_t size, ssl_st* ssl, void* recorder);

  ssl_st* ssl_;
  TlsHandshakeResult result_;
  int secret_count_ = 0;
};

}  // namespace tallytree::net
