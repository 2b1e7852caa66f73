#include "io/net/detached_output.h"

#include <sys/socket.h>

#include <algorithm>

#include "io/net/tls_session.h"

namespace tallytree::net {

void DetachedOutput::write_plaintext(ByteView plaintext, Bytes& ciphertext) {
  while (!plaintext.empty()) {
    const std::size_t size = tls_->encrypt_detached_record(plaintext, ciphertext);
    if (size == 0) {
      return ciphertext.clear();
    }
    plaintext.remove_prefix(size);
  }
  const std::lock_guard lock(mutex_);
  if (descriptor_ < 0) {
    return ciphertext.clear();
  }
  // After an error, the event loop's own attempt fails too, and closes the stream.
  const ssize_t size = send(descriptor_, ciphertext.data(), ciphertext.size(), MSG_NOSIGNAL);
  ciphertext.erase(0, std::max<ssize_t>(size, 0));
}

void DetachedOutput::close() {
  const std::lock_guard lock(mutex_);
  descriptor_ = -1;
}

}  // namespace tallytree::net
