#include "base/invariant.h"

#include <fmt/core.h>

namespace tallytree {

void report_invariant_violation(const char* condition, const char* file, int line) {
  throw InvariantViolation(fmt::format("{}:{}: invariant violated: {}", file, line, condition));
}

}  // namespace tallytree
