#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <vector>

#include "base/bytes.h"
#include "io/net/socket.h"

namespace tallytree::net {

class TlsSession;

// The unwritten output of one connection, and the count of plaintext bytes that the kernel has
// accepted. Not thread-safe.
class OutputQueue {
 public:
  static constexpr std::uint64_t kNoWriteLimit = std::numeric_limits<std::uint64_t>::max();

  [[nodiscard]] Bytes& get_plaintext();
  // The buffer to which the connection's TlsSession appends.
  [[nodiscard]] Bytes& get_ciphertext() { return ciphertext_.bytes; }
  [[nodiscard]] std::uint64_t get_appended_size() const { return plaintext_.get_end_offset(); }
  [[nodiscard]] std::uint64_t get_written_size() const { return written_size_; }
  // See Stream::set_write_limit.
  void set_write_limit(std::uint64_t limit) { write_limit_ = limit; }
  // Returns the written size at which write_to stops.
  [[nodiscard]] std::uint64_t get_writable_end() const {
    return std::max(plaintext_.consumed_offset, std::min(get_appended_size(), write_limit_));
  }
  [[nodiscard]] std::size_t get_memory_size() const {
    return plaintext_.bytes.capacity() + ciphertext_.bytes.capacity();
  }

  // Writes as much as possible, through `tls` unless it is null. Returns 0, EAGAIN if the socket's
  // buffer is full, EPROTO if `tls` has failed, or another errno value.
  [[nodiscard]] int write_to(const Socket& socket, TlsSession* tls);

 private:
  // A window on a byte stream. Offsets count from the start of the stream.
  struct Window {
    [[nodiscard]] std::uint64_t get_end_offset() const { return begin_offset + bytes.size(); }
    [[nodiscard]] ByteView get_unconsumed() const;
    void consume(std::size_t size);
    // `data` is a prefix of get_unconsumed.
    [[nodiscard]] int send_to(const Socket& socket, ByteView data);

    Bytes bytes;
    std::uint64_t begin_offset = 0;
    std::uint64_t consumed_offset = 0;
  };
  struct RecordEnd {
    std::uint64_t plaintext_offset = 0;
    std::uint64_t ciphertext_offset = 0;
  };

  [[nodiscard]] ByteView get_writable_plaintext() const {
    return plaintext_.get_unconsumed().substr(0, get_writable_end() - plaintext_.consumed_offset);
  }
  [[nodiscard]] bool encrypt_records(TlsSession& tls);
  void retire_records();

  Window plaintext_;
  Window ciphertext_;
  // The records in `ciphertext_` that are not completely written.
  std::vector<RecordEnd> record_ends_;
  std::uint64_t written_size_ = 0;
  std::uint64_t write_limit_ = kNoWriteLimit;
};

}  // namespace tallytree::net
