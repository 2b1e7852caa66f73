#pragma once

#include "tree/origin.h"

namespace tallytree {

// A gateway has no children, so Origin::link says which component submitted a request.
inline constexpr LinkKey kClaimSource = 0;  // Origin::sequence is the client's RequestToken.
inline constexpr LinkKey kReceiptSource = 1;
inline constexpr LinkKey kTaskSource = 2;
inline constexpr LinkKey kReadSource = 3;  // Origin::sequence is the client's RequestToken.

}  // namespace tallytree
