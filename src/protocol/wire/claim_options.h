#pragma once

#include "protocol/wire/sale.h"

namespace tallytree {

// The defaults are those of a claim outside a tour.
struct ClaimOptions {
  // A first grant of fewer seats returns at once, and the claim gets kSoldOut.
  Quantity min_quantity = 1;
  // If false, the claim gets kSoldOut after the last seat, and never a position.
  bool waitlist = true;

  friend bool operator==(const ClaimOptions&, const ClaimOptions&) = default;
};

}  // namespace tallytree
