#pragma once

#include <stdexcept>

namespace tallytree {

// A defect in this program. Only `main` and test drivers catch it, and they stop the node.
class InvariantViolation : public std::logic_error {
 public:
  using std::logic_error::logic_error;
};

[[noreturn]] void report_invariant_violation(const char* condition, const char* file, int line);

}  // namespace tallytree

// Checked in every build type.
#define TALLYTREE_ASSERT(condition) \
  ((condition) ? void() : ::tallytree::report_invariant_violation(#condition, __FILE__, __LINE__))
