// The input is parsed as a cursor of the change feed, also after its conversion to hexadecimal
// digits. An accepted text must be the only one of its cursor.
#include <boost/algorithm/hex.hpp>

#include "base/invariant.h"
#include "fuzz/fuzzer.h"
#include "server/api/change_cursor.h"

namespace tallytree::fuzz {

std::vector<Bytes> create_seeds() {
  const Bytes text = format_change_cursor({7, {{1, 2, 3}, {4, 5, 0}}});
  return {text, boost::algorithm::unhex(text), "latest"};
}

void run_input(ByteView input) {
  for (const Bytes& text : {Bytes(input), boost::algorithm::hex_lower(Bytes(input))}) {
    if (const auto cursor = parse_change_cursor(copy_exactly(text).view)) {
      TALLYTREE_ASSERT(!cursor->positions.empty() && format_change_cursor(*cursor) == text);
    }
  }
}

}  // namespace tallytree::fuzz
