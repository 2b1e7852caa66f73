#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "base/time.h"

namespace tallytree {

// Tells a page when to fetch a document again. It is 0 before the first change, and then a time, so
// that a restarted dashboard repeats no version.
class DocumentVersion {
 public:
  void record_change() {
    value_ = std::max<std::uint64_t>(value_ + 1,
                                     std::chrono::system_clock::now().time_since_epoch() / 1ms);
  }
  [[nodiscard]] std::uint64_t get_value() const { return value_; }

 private:
  std::uint64_t value_ = 0;
};

}  // namespace tallytree
