#pragma once

#include <cerrno>
#include <cstdio>
#include <string_view>
#include <system_error>

namespace tallytree {

// Flushes the output. Throws std::system_error.
inline void write_standard_output(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size() || std::fflush(stdout) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
  }
}

}  // namespace tallytree
