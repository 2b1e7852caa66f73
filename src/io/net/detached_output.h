#pragma once

#include <memory>
#include <mutex>

#include "base/bytes.h"

namespace tallytree::net {

class TlsSession;

// The sending direction of a Stream, for a thread other than its event loop's. The caller ensures
// that only one of the two has unwritten output at a time. Thread-safe.
class DetachedOutput {
 public:
  // Precondition: tls->has_record_layer().
  DetachedOutput(int descriptor, std::shared_ptr<TlsSession> tls)
      : descriptor_(descriptor), tls_(std::move(tls)) {}

  // Encrypts and sends `plaintext`. Leaves in `ciphertext`, which must be empty, what the kernel
  // has not accepted, for Stream::append_ciphertext. Discards the data after `close` or a fatal
  // alert.
  void write_plaintext(ByteView plaintext, Bytes& ciphertext);
  // Waits for a running system call. Must precede the close of the descriptor.
  void close();

 private:
  std::mutex mutex_;
  int descriptor_;
  std::shared_ptr<TlsSession> tls_;
};

}  // namespace tallytree::net
