// A lossless encoding of frames that stores each lowercase UUID in 16 bytes, and the bytes between
// equally spaced UUIDs once. Keys are nearly all of a shard's traffic, and most keys are UUIDs. The
// packed size does not depend on their digits, so unlike dictionary compression it does not reveal
// whether two keys are similar. docs/formats.md specifies it; see journal/packed-frames.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/bytes.h"

namespace tallytree::net {

// Both results point into `buffer`, whose other contents are unspecified.

// Returns nullopt unless a UUID is found. The packed form is smaller than `frame`.
[[nodiscard]] std::optional<ByteView> pack_frame(ByteView frame, Bytes& buffer);
// Throws DecodeError if `packed` is malformed or expands to more than `max_size` bytes.
[[nodiscard]] ByteView unpack_frame(ByteView packed, std::size_t max_size, Bytes& buffer);

// Precedes each frame on a connection: its size, and kPackedFlag if it is packed.
using FramePrefix = std::uint32_t;
inline constexpr FramePrefix kPackedFlag = FramePrefix{1} << 31U;

// Appends `frame` with its prefix to `output`, and returns the size of both. Tries to pack it
// unless `packing_buffer` is null.
std::size_t append_frame(Bytes& output, ByteView frame, Bytes* packing_buffer);

}  // namespace tallytree::net
