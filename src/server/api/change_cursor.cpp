#include "server/api/change_cursor.h"

#include <boost/algorithm/hex.hpp>
#include <boost/crc.hpp>

#include "base/node_id.h"
#include "protocol/wire/codec.h"

namespace tallytree {
namespace {

constexpr std::uint8_t kCursorVersion = 1;

}  // namespace

std::string format_change_cursor(const ChangeCursor& cursor) {
  Bytes bytes = encode(kCursorVersion, cursor);
  boost::crc_32_type checksum;
  checksum.process_bytes(bytes.data(), bytes.size());
  append_encoded(bytes, std::uint32_t{checksum.checksum()});
  return boost::algorithm::hex_lower(bytes);
}

std::optional<ChangeCursor> parse_change_cursor(std::string_view text) {
  try {
    const Bytes bytes = boost::algorithm::unhex(Bytes(text));
    Decoder decoder(bytes);
    (void)decoder.read<std::uint8_t>();
    auto cursor = decoder.read<ChangeCursor>();
    // The comparison covers the version and the checksum.
    if (!cursor.positions.empty() && cursor.positions.size() <= kMaxShardCount &&
        format_change_cursor(cursor) == text) {
      return cursor;
    }
    return std::nullopt;
  } catch (const boost::algorithm::hex_decode_error&) {
    return std::nullopt;
  } catch (const DecodeError&) {
    return std::nullopt;
  }
}

}  // namespace tallytree
