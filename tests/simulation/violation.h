#pragma once

#include <fmt/core.h>

#include <stdexcept>

namespace tallytree::simulation {

// A failed check. It ends the run.
class Violation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Throws Violation unless `condition` holds.
template <typename... Arguments>
void require(bool condition, fmt::format_string<const Arguments&...> message,
             const Arguments&... arguments) {
  if (!condition) {
    throw Violation(fmt::format(message, arguments...));
  }
}

}  // namespace tallytree::simulation
