#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace tallytree {

using Bytes = std::string;
using ByteView = std::string_view;

// An immutable byte range that keeps its storage alive. Safe to read from any thread.
struct SharedBytes {
  std::shared_ptr<const void> owner;
  ByteView view;
};

inline SharedBytes share_bytes(Bytes bytes) {
  auto owner = std::make_shared<const Bytes>(std::move(bytes));
  const ByteView view = *owner;
  return {std::move(owner), view};
}

}  // namespace tallytree
