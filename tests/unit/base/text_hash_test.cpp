#include "base/text_hash.h"

#include <gtest/gtest.h>

#include <set>
#include <vector>

namespace tallytree {
namespace {

TEST(TextHashTest, DependsOnTheSeedTheSizeAndEveryByte) {
  std::set<std::uint64_t> hashes;
  for (std::size_t size = 0; size <= 80; ++size) {
    // Has no terminator, so that ASan detects a load after the last byte.
    std::vector<char> text(size, 'a');
    const std::string_view view(text.data(), size);
    EXPECT_TRUE(hashes.insert(hash_text(view)).second) << size;
    EXPECT_TRUE(hashes.insert(hash_text(view, 0x123456789ABCDEF)).second) << size;
    for (char& character : text) {
      character = 'b';
      EXPECT_TRUE(hashes.insert(hash_text(view)).second) << view;
      character = 'a';
    }
  }
}

}  // namespace
}  // namespace tallytree
