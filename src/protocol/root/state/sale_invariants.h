#pragma once

#include "protocol/root/state/allocation.h"

namespace tallytree {

// Asserts what no change of a sale may undo or alter.
void assert_valid_change(const SaleRecord& previous, const SaleRecord& next);
// Asserts that the granted seats are within the capacity, and that each is in one shard's prefix.
void assert_valid_allocation(const SaleRecord& record, const Allocation& allocation);

}  // namespace tallytree
