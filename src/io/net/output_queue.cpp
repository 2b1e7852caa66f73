#include "io/net/output_queue.h"

#include <sys/socket.h>

#include <cerrno>

#include "io/net/buffer_pool.h"
#include "io/net/tls_session.h"

namespace tallytree::net {
namespace {

// Limits the ciphertext that is produced for one send.
constexpr std::size_t kMaxCiphertextSize = std::size_t{256} << 10U;

}  // namespace

ByteView OutputQueue::Window::get_unconsumed() const {
  return ByteView(bytes).substr(consumed_offset - begin_offset);
}

void OutputQueue::Window::consume(std::size_t size) {
  consumed_offset += size;
  const std::size_t consumed_size = consumed_offset - begin_offset;
  if (consumed_size == bytes.size()) {
    release_buffer(bytes);
  } else if (consumed_size >= bytes.size() / 2) {
    // Waiting for half keeps the total cost of these moves linear.
    bytes.erase(0, consumed_size);
  } else {
    return;
  }
  begin_offset = consumed_offset;
}

int OutputQueue::Window::send_to(const Socket& socket, ByteView data) {
  if (data.empty()) {
    consume(0);
    return 0;
  }
  const ssize_t size = send(socket.get_descriptor(), data.data(), data.size(), MSG_NOSIGNAL);
  if (size < 0) {
    return errno;
  }
  consume(size);
  return static_cast<std::size_t>(size) == data.size() ? 0 : EAGAIN;
}

Bytes& OutputQueue::get_plaintext() {
  acquire_buffer(plaintext_.bytes);
  return plaintext_.bytes;
}

int OutputQueue::write_to(const Socket& socket, TlsSession* tls) {
  if (tls == nullptr) {
    const int result = plaintext_.send_to(socket, get_writable_plaintext());
    written_size_ = plaintext_.consumed_offset;
    return result;
  }
  int result = 0;
  do {
    if (tls->is_established() && !encrypt_records(*tls)) {
      return EPROTO;
    }
    // One byte is enough for a peer that has closed its socket to reset the connection.
    const std::size_t max_size = plaintext_.consumed_offset > write_limit_ ? 1 : ByteView::npos;
    result = ciphertext_.send_to(socket, ciphertext_.get_unconsumed().substr(0, max_size));
    retire_records();
  } while (result == 0 && tls->is_established() && !get_writable_plaintext().empty());
  return result;
}

bool OutputQueue::encrypt_records(TlsSession& tls) {
  while (!get_writable_plaintext().empty() &&
         ciphertext_.get_unconsumed().size() < kMaxCiphertextSize) {
    const std::size_t size = tls.encrypt_record(get_writable_plaintext());
    if (size == 0) {
      return false;
    }
    plaintext_.consume(size);
    record_ends_.push_back({plaintext_.consumed_offset, ciphertext_.get_end_offset()});
  }
  return true;
}

void OutputQueue::retire_records() {
  auto end = record_ends_.begin();
  for (; end != record_ends_.end() && end->ciphertext_offset <= ciphertext_.consumed_offset;
       ++end) {
    written_size_ = end->plaintext_offset;
  }
  record_ends_.erase(record_ends_.begin(), end);
}

}  // namespace tallytree::net
