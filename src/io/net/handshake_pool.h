// Runs the server side of TLS handshakes on threads that the whole process shares, so that their
// public-key operations delay no event loop. See journal/one-connection-per-fan.md.
#pragma once

#include <functional>
#include <memory>

#include "base/bytes.h"
#include "io/net/mailbox.h"
#include "io/net/tls_session.h"

namespace tallytree::net {

// Enough for about 7,000 handshakes a second, and all that a flood of them can occupy.
inline constexpr std::size_t kHandshakeThreadCount = 2;

// For a process that serves fans: raises that limit to one thread per core of the calling thread,
// up to the number that one event loop can keep busy. Thread-safe.
void use_all_cores_for_handshakes();

// The processing of one read. Until `handle_completion` runs, the submitter may use no member and
// not the session. It cancels a waiting step, and frees its memory, by dropping its reference.
struct HandshakeStep {
  std::shared_ptr<TlsSession> session;
  // Afterwards, the part that follows the handshake and that the session has not read.
  Bytes input;
  Bytes output;
  std::shared_ptr<Mailbox> mailbox;
  // Posted to `mailbox`.
  std::function<void()> handle_completion;
};

// `source_connection_count` is the number of unauthenticated connections from the step's source.
// HandshakeQueue states the order. A step that leaves several others waiting omits its optional
// ticket. Starts threads as they are needed. Thread-safe.
void submit_handshake_step(const std::shared_ptr<HandshakeStep>& step,
                           std::size_t source_connection_count);

}  // namespace tallytree::net
