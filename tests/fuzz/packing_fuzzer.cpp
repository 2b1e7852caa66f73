// The input is unpacked, within the size limit, and is also packed and must then unpack to itself.
#include "base/invariant.h"
#include "fuzz/fuzzer.h"
#include "io/net/frame_packing.h"
#include "protocol/wire/codec.h"

namespace tallytree::fuzz {

std::vector<Bytes> create_seeds() {
  const Bytes uuid = "3f2504e0-4f89-41d3-9a0c-0305e82c3301";
  return {
      "first" + uuid + "," + uuid + "," + uuid + uuid + "last",
      encode(std::uint32_t{74}, Bytes(",")) + Bytes(16, 'x') + "\xfd" + Bytes(16, 'y') + "\xff"};
}

void run_input(ByteView input) {
  constexpr std::size_t kMaxSize = 100'000;
  Bytes packed_buffer;
  Bytes buffer;
  if (const auto packed = net::pack_frame(input, packed_buffer)) {
    TALLYTREE_ASSERT(packed->size() < input.size());
    TALLYTREE_ASSERT(net::unpack_frame(copy_exactly(*packed).view, input.size(), buffer) == input);
  }
  try {
    TALLYTREE_ASSERT(net::unpack_frame(input, kMaxSize, buffer).size() <= kMaxSize);
  } catch (const DecodeError&) {
    return;
  }
}

}  // namespace tallytree::fuzz
