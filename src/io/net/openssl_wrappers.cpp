// Replaces two internal functions of OpenSSL 3.0, through the linker's --wrap option, by faster
// ones with the same results. The originals are a fifth of a server's handshake; see
// journal/one-connection-per-fan.md. Without a static link to that version, nothing calls them.
#include <sodium.h>

#include "base/invariant.h"
#include "io/net/tls_handshake_recorder.h"

// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" {

// OpenSSL's version has portable 32-bit arithmetic.
[[gnu::used]] void __wrap_ossl_x25519_public_from_private(std::uint8_t* public_key,
                                                          const std::uint8_t* private_key) {
  const int result = crypto_scalarmult_curve25519_base(public_key, private_key);
  TALLYTREE_ASSERT(result == 0);
}

// OpenSSL's version formats a line of the key log with one sprintf per byte.
[[gnu::used]] int __wrap_ssl_log_secret(ssl_st* ssl, const char* label, const std::uint8_t* secret,
                                        std::size_t size) {
  tallytree::net::TlsHandshakeRecorder::record_secret(ssl, label, {secret, size});
  return 1;
}
}
// NOLINTEND(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
