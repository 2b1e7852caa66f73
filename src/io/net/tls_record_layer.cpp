#include "io/net/tls_record_layer.h"

#include <openssl/ssl.h>

#include <algorithm>
#include <utility>

#include "base/invariant.h"
#include "io/net/buffer_pool.h"

namespace tallytree::net {
namespace {

constexpr std::size_t kHeaderSize = TlsRecordKey::kHeaderSize;
// The content and its padding share kMaxContentSize; the content type takes one more byte.
constexpr std::size_t kMinRecordSize = kHeaderSize + 1 + AesGcm::kTagSize;
constexpr std::size_t kMaxRecordSize = kMinRecordSize + TlsRecordLayer::kMaxContentSize;
// The message type and a 24-bit size.
constexpr std::size_t kMessageHeaderSize = 4;
// Above the sum of the limits of a NewSessionTicket's fields.
constexpr std::size_t kMaxTicketSize = std::size_t{129} << 10U;

std::size_t read_big_endian(ByteView bytes) {
  std::size_t value = 0;
  for (const char byte : bytes) {
    value = (value << 8U) | static_cast<std::uint8_t>(byte);
  }
  return value;
}

// Returns the size of the record at the start of `bytes`, or kHeaderSize if they are shorter.
std::size_t get_record_size(ByteView bytes) {
  return kHeaderSize + (bytes.size() < kHeaderSize ? 0 : read_big_endian(bytes.substr(3, 2)));
}

std::optional<std::uint8_t> find_header_error(ByteView bytes) {
  if (bytes.size() < kHeaderSize) {
    return std::nullopt;
  }
  if (bytes[0] != SSL3_RT_APPLICATION_DATA) {
    return SSL_AD_UNEXPECTED_MESSAGE;
  }
  if (get_record_size(bytes) > kMaxRecordSize) {
    return SSL_AD_RECORD_OVERFLOW;
  }
  if (get_record_size(bytes) < kMinRecordSize) {
    return SSL_AD_BAD_RECORD_MAC;
  }
  return std::nullopt;
}

}  // namespace

TlsRecordLayer::TlsRecordLayer(const TlsHandshakeResult& handshake,
                               std::uint64_t max_records_per_key)
    : max_records_per_key_(max_records_per_key),
      is_client_(handshake.is_client),
      send_key_(is_client_ ? handshake.client_secret : handshake.server_secret,
                handshake.sent_record_count),
      receive_key_(is_client_ ? handshake.server_secret : handshake.client_secret, 0) {}

std::size_t TlsRecordLayer::decrypt_records(ByteView ciphertext, std::span<char> plaintext,
                                            Bytes& output) {
  TALLYTREE_ASSERT(plaintext.size() >= ciphertext.size() + kMaxRecordSize);
  key_update_count_ = 0;
  std::size_t size = 0;
  while (!ciphertext.empty() && !fatal_alert_ && !has_received_close_notify_) {
    size += read_next_record(ciphertext, plaintext.data() + size, output);
  }
  return size;
}

std::size_t TlsRecordLayer::read_next_record(ByteView& ciphertext, char* plaintext, Bytes& output) {
  const std::size_t missing_size =
      get_record_size(partial_record_.empty() ? ciphertext : partial_record_) -
      partial_record_.size();
  ByteView record = ciphertext.substr(0, missing_size);
  ciphertext.remove_prefix(record.size());
  if (!partial_record_.empty() || record.size() < missing_size) {
    record = partial_record_.append(record);
  }
  if (const std::optional<std::uint8_t> description = find_header_error(record)) {
    send_alert(*description, output);
    return 0;
  }
  if (record.size() < get_record_size(record)) {
    return 0;
  }
  const std::size_t size = process_record(record, plaintext, output);
  if (!partial_record_.empty()) {
    Bytes().swap(partial_record_);
  }
  return size;
}

std::size_t TlsRecordLayer::process_record(ByteView record, char* plaintext, Bytes& output) {
  if (!receive_key_.decrypt_record(record, plaintext)) {
    send_alert(SSL_AD_BAD_RECORD_MAC, output);
    return 0;
  }
  // The content is followed by its type and any number of zeros.
  const ByteView padded(plaintext, record.size() - kHeaderSize - AesGcm::kTagSize);
  const std::size_t size = padded.find_last_not_of('\0');
  const char type = size == ByteView::npos ? '\0' : padded[size];
  const bool is_data = type == SSL3_RT_APPLICATION_DATA;
  control_record_count_ = is_data && size != 0 ? 0 : control_record_count_ + 1;
  const bool is_allowed = control_record_count_ <= kMaxControlRecordCount &&
                          (type == SSL3_RT_HANDSHAKE || partial_message_.empty());
  if (is_allowed && is_data) {
    return size;
  }
  if (is_allowed && type == SSL3_RT_HANDSHAKE && size != 0) {
    process_handshake(padded.substr(0, size), output);
  } else if (is_allowed && type == SSL3_RT_ALERT && size != 0) {
    process_alert(padded.substr(0, size), output);
  } else {
    send_alert(SSL_AD_UNEXPECTED_MESSAGE, output);
  }
  return 0;
}

void TlsRecordLayer::process_alert(ByteView content, Bytes& output) {
  // The first byte is the level, which TLS 1.3 ignores.
  if (content.size() != 2) {
    send_alert(SSL_AD_DECODE_ERROR, output);
  } else if (content[1] == SSL_AD_CLOSE_NOTIFY) {
    has_received_close_notify_ = true;
  } else if (content[1] != SSL_AD_USER_CANCELLED) {
    const std::lock_guard lock(send_mutex_);
    fatal_alert_ = {static_cast<std::uint8_t>(content[1]), true};
  }
}

void TlsRecordLayer::process_handshake(ByteView content, Bytes& output) {
  ByteView messages = partial_message_.append(content);
  while (messages.size() >= kMessageHeaderSize && !fatal_alert_) {
    const bool is_key_update = messages[0] == SSL3_MT_KEY_UPDATE;
    const std::size_t size = read_big_endian(messages.substr(1, 3));
    const ByteView rest = messages.substr(kMessageHeaderSize);
    if (is_key_update ? size != 1 : size > kMaxTicketSize) {
      send_alert(SSL_AD_DECODE_ERROR, output);
    } else if (is_key_update ? rest.size() > size ||  // A KeyUpdate must end its record.
                                   key_update_count_ == kMaxKeyUpdateCount
                             : !is_client_ || messages[0] != SSL3_MT_NEWSESSION_TICKET) {
      send_alert(SSL_AD_UNEXPECTED_MESSAGE, output);
    } else if (rest.size() < size) {
      break;
    } else if (is_key_update && read_big_endian(rest) > SSL_KEY_UPDATE_REQUESTED) {
      send_alert(SSL_AD_ILLEGAL_PARAMETER, output);
    } else if (is_key_update) {
      receive_key_.update_secret();
      control_record_count_ = 0;
      ++key_update_count_;
      const std::lock_guard lock(send_mutex_);
      is_key_update_requested_ = is_key_update_requested_ || rest[0] == SSL_KEY_UPDATE_REQUESTED;
    }
    messages = rest.substr(std::min(size, rest.size()));
  }
  Bytes(messages).swap(partial_message_);
}

std::size_t TlsRecordLayer::encrypt_record(ByteView plaintext, Bytes& output) {
  const std::lock_guard lock(send_mutex_);
  if (fatal_alert_ || has_sent_alert_) {
    return 0;
  }
  acquire_buffer(output);
  if (std::exchange(is_key_update_requested_, false) ||
      data_record_count_ >= max_records_per_key_) {
    send_key_.append_record(SSL3_RT_HANDSHAKE,
                            Bytes{SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_NOT_REQUESTED},
                            output);
    send_key_.update_secret();
    data_record_count_ = 0;
  }
  ++data_record_count_;
  const ByteView content = plaintext.substr(0, kMaxContentSize);
  send_key_.append_record(SSL3_RT_APPLICATION_DATA, content, output);
  return content.size();
}

void TlsRecordLayer::send_close_notify(Bytes& output) {
  if (!fatal_alert_) {
    send_alert(SSL_AD_CLOSE_NOTIFY, output);
  }
}

void TlsRecordLayer::send_alert(std::uint8_t description, Bytes& output) {
  const std::lock_guard lock(send_mutex_);
  const bool is_fatal = description != SSL_AD_CLOSE_NOTIFY;
  if (is_fatal) {
    fatal_alert_ = {description, false};
  }
  if (!std::exchange(has_sent_alert_, true)) {
    acquire_buffer(output);
    const char level = is_fatal ? SSL3_AL_FATAL : SSL3_AL_WARNING;
    send_key_.append_record(SSL3_RT_ALERT, Bytes{level, static_cast<char>(description)}, output);
  }
}

}  // namespace tallytree::net
