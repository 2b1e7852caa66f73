#pragma once

#include <cstddef>

#include "io/net/socket.h"

namespace tallytree::net {

// Returns whether the `unread_size` bytes in the receive buffer of `socket`, a TLS connection, may
// end with a close_notify. Consumes nothing. TLS 1.3 hides the type of a record, so any record with
// two bytes of content matches, and a padded close_notify does not.
[[nodiscard]] bool may_end_with_close_notify(const Socket& socket, std::size_t unread_size);

}  // namespace tallytree::net
