#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "io/net/tls_record_key.h"

namespace tallytree::net {

// The state in which a handshake leaves a connection.
struct TlsHandshakeResult {
  TrafficSecret client_secret{};
  TrafficSecret server_secret{};
  // The records, such as tickets, that this end has sent after its Finished.
  std::uint64_t sent_record_count = 0;
  bool is_client = false;
};

// A fatal alert.
struct TlsAlert {
  std::uint8_t description = 0;
  // False if this end has sent it.
  bool is_received = false;
};

// TLS 1.3 after the handshake (RFC 8446, sections 4.6, 5 and 6), for TLS_AES_128_GCM_SHA256. With
// cold caches it is far cheaper than OpenSSL's; see journal/frame-cost.md. A client ignores
// tickets. Performs no I/O: every method appends the records that it sends to `output`. Requires
// AesGcm::is_available. Only encrypt_record may run concurrently with another method.
class TlsRecordLayer {
 public:
  static constexpr std::size_t kMaxContentSize = std::size_t{16} << 10U;
  // The limit on consecutive records that neither have application data nor complete a KeyUpdate.
  static constexpr int kMaxControlRecordCount = 32;
  // The limit on KeyUpdates in one call of decrypt_records. Each costs as much as 10 KiB of data.
  static constexpr int kMaxKeyUpdateCount = 32;

  // Sends a KeyUpdate after every `max_records_per_key` records of application data.
  TlsRecordLayer(const TlsHandshakeResult& handshake, std::uint64_t max_records_per_key);

  // Consumes all of `ciphertext`, and returns the size of the application data. Ignores whatever
  // follows an alert. Precondition: plaintext.size() >= ciphertext.size() + 2 * kMaxContentSize.
  std::size_t decrypt_records(ByteView ciphertext, std::span<char> plaintext, Bytes& output);
  // Encrypts a prefix of `plaintext` as one record and returns its size, or 0 after a fatal alert
  // or send_close_notify.
  std::size_t encrypt_record(ByteView plaintext, Bytes& output);
  void send_close_notify(Bytes& output);

  [[nodiscard]] bool has_received_close_notify() const { return has_received_close_notify_; }
  [[nodiscard]] bool has_partial_record() const { return !partial_record_.empty(); }
  [[nodiscard]] const std::optional<TlsAlert>& get_fatal_alert() const { return fatal_alert_; }
  [[nodiscard]] std::size_t get_memory_size() const {
    return sizeof(*this) + partial_record_.capacity() + partial_message_.capacity();
  }

 private:
  // Each returns the size of the application data at `plaintext`.
  std::size_t read_next_record(ByteView& ciphertext, char* plaintext, Bytes& output);
  std::size_t process_record(ByteView record, char* plaintext, Bytes& output);
  void process_alert(ByteView content, Bytes& output);
  void process_handshake(ByteView content, Bytes& output);
  void send_alert(std::uint8_t description, Bytes& output);

  // The start of a record, and of a handshake message, whose rest has not arrived.
  Bytes partial_record_;
  Bytes partial_message_;
  std::uint64_t max_records_per_key_;
  // The application data records that the current sending key has encrypted.
  std::uint64_t data_record_count_ = 0;
  int control_record_count_ = 0;
  int key_update_count_ = 0;
  // Guards the sending key, and every change of the members that encrypt_record reads.
  std::mutex send_mutex_;
  std::optional<TlsAlert> fatal_alert_;
  bool is_client_;
  bool is_key_update_requested_ = false;
  bool has_sent_alert_ = false;
  bool has_received_close_notify_ = false;
  TlsRecordKey send_key_;
  TlsRecordKey receive_key_;
};

}  // namespace tallytree::net
