#include "io/net/frame_packing.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

#include "protocol/wire/codec.h"

namespace tallytree::net {
namespace {

constexpr std::size_t kTextSize = 36;
constexpr std::array<std::size_t, 4> kHyphenOffsets = {8, 13, 18, 23};
// The search for a UUID ends after this many hyphens, so that other keys cost no time per claim.
constexpr int kMaxCandidateCount = 64;

using ByteVector [[gnu::vector_size(16)]] = std::uint8_t;
using WordVector [[gnu::vector_size(16)]] = std::uint64_t;
// Byte i has the digit i in its high nibble and the digit 16 + i in its low one.
using PackedUuid = ByteVector;

// A packed frame is the FrameSize of its expansion, then elements, then the rest of the frame. An
// element is a header byte, a literal and a PackedUuid. A header below these values is the size of
// its literal.
using FrameSize = std::uint32_t;
// The literal is omitted, and equals that of the previous element.
constexpr std::uint8_t kRepeatedLiteral = 253;
// The FrameSize of the literal follows.
constexpr std::uint8_t kLongLiteral = 254;
// No element, but the rest of the frame follows.
constexpr std::uint8_t kFrameRest = 255;
// Most literals are shorter, and a copy of a constant size needs no call.
constexpr std::size_t kShortCopySize = 32;

template <class Integer>
std::uint64_t load_digits(const char* text) {
  Integer digits = 0;
  std::memcpy(&digits, text, sizeof(digits));
  return digits;
}

template <class Integer>
void store_digits(char* text, std::uint64_t digits) {
  std::memcpy(text, &digits, sizeof(Integer));
}

// Sets the bytes of `errors` whose digit is not lowercase hexadecimal.
ByteVector decode_digits(WordVector words, ByteVector& errors) {
  const ByteVector decimal = std::bit_cast<ByteVector>(words) - '0';
  const ByteVector letter = std::bit_cast<ByteVector>(words) - 'a';
  errors |= std::bit_cast<ByteVector>((decimal > 9) & (letter > 5));
  return decimal > 9 ? letter + 10 : decimal;
}

WordVector encode_digits(ByteVector nibbles) {
  return std::bit_cast<WordVector>(nibbles > 9 ? nibbles + ('a' - 10) : nibbles + '0');
}

// Returns false unless the kTextSize bytes at `text` are a lowercase UUID.
[[gnu::always_inline]] inline bool pack_uuid(const char* text, PackedUuid& uuid) {
  for (const std::size_t offset : kHyphenOffsets) {
    if (text[offset] != '-') {
      return false;
    }
  }
  const auto load_groups = [text](std::size_t offset) {
    return load_digits<std::uint32_t>(text + offset) | load_digits<std::uint32_t>(text + offset + 5)
                                                           << 32U;
  };
  ByteVector errors{};
  uuid = decode_digits(WordVector{load_digits<std::uint64_t>(text), load_groups(9)}, errors) << 4U |
         decode_digits(WordVector{load_groups(19), load_digits<std::uint64_t>(text + 28)}, errors);
  const auto error_words = std::bit_cast<WordVector>(errors);
  return (error_words[0] | error_words[1]) == 0;
}

void unpack_uuid(PackedUuid uuid, char* text) {
  const auto store_groups = [text](std::size_t offset, std::uint64_t digits) {
    store_digits<std::uint32_t>(text + offset, digits);
    store_digits<std::uint32_t>(text + offset + 5, digits >> 32U);
  };
  const WordVector high_digits = encode_digits(uuid >> 4U);
  const WordVector low_digits = encode_digits(uuid & 0x0FU);
  store_digits<std::uint64_t>(text, high_digits[0]);
  store_groups(9, high_digits[1]);
  store_groups(19, low_digits[0]);
  store_digits<std::uint64_t>(text + 28, low_digits[1]);
  for (const std::size_t offset : kHyphenOffsets) {
    text[offset] = '-';
  }
}

// Returns the offset of the first UUID of `text` and sets `uuid`, or returns npos.
std::size_t find_uuid(ByteView text, PackedUuid& uuid) {
  constexpr std::size_t kHyphenOffset = kHyphenOffsets.front();
  std::size_t index = kHyphenOffset;
  for (int count = 0; count < kMaxCandidateCount; ++count, ++index) {
    index = text.find('-', index);
    if (index == ByteView::npos || index - kHyphenOffset + kTextSize > text.size()) {
      break;
    }
    if (pack_uuid(text.data() + index - kHyphenOffset, uuid)) {
      return index - kHyphenOffset;
    }
  }
  return ByteView::npos;
}

// Returns the end of the copy. Precondition: `output` has kShortCopySize spare bytes, and the input
// ends at `input_end`.
char* copy_literal(ByteView literal, const char* input_end, char* output) {
  if (literal.size() <= kShortCopySize &&
      input_end - literal.data() >= std::ptrdiff_t{kShortCopySize}) {
    std::memcpy(output, literal.data(), kShortCopySize);
    return output + literal.size();
  }
  return std::copy(literal.begin(), literal.end(), output);
}

// Growing a string fills it with zeros, so `buffer` keeps its greatest size.
char* reserve_output(Bytes& buffer, std::size_t size) {
  buffer.resize(std::max(buffer.size(), size + kShortCopySize));
  return buffer.data();
}

}  // namespace

std::optional<ByteView> pack_frame(ByteView frame, Bytes& buffer) {
  PackedUuid uuid{};
  std::size_t size = find_uuid(frame, uuid);
  if (size == ByteView::npos) {
    return std::nullopt;
  }
  // Each element is shorter than its text.
  char* const begin = reserve_output(buffer, frame.size());
  char* output = write_encoded(begin, static_cast<FrameSize>(frame.size()));
  ByteView text = frame;
  ByteView previous;
  // Claims of one sale and of several have literals of two sizes.
  std::size_t other_size = 0;
  const auto has_uuid = [&text, &uuid](std::size_t offset) {
    return offset + kTextSize <= text.size() && pack_uuid(text.data() + offset, uuid);
  };
  while (size != ByteView::npos) {
    const ByteView literal = text.substr(0, size);
    if (literal == previous) {
      output = write_encoded(output, kRepeatedLiteral);
    } else {
      output = size < kRepeatedLiteral
                   ? write_encoded(output, static_cast<std::uint8_t>(size))
                   : write_encoded(output, kLongLiteral, static_cast<FrameSize>(size));
      output = copy_literal(literal, frame.data() + frame.size(), output);
    }
    std::memcpy(output, &uuid, sizeof(uuid));
    output += sizeof(uuid);
    previous = literal;
    text.remove_prefix(size + kTextSize);
    // The next UUID mostly follows at a recent distance. A long one could pass over others.

    if (size >= kTextSize || !has_uuid(size)) {
      std::swap(size, other_size);
      size = size < kTextSize && has_uuid(size) ? size : find_uuid(text, uuid);
    }
  }
  output = std::copy(text.begin(), text.end(), write_encoded(output, kFrameRest));
  return ByteView(begin, output - begin);
}

std::size_t append_frame(Bytes& output, ByteView frame, Bytes* packing_buffer) {
  const auto packed = packing_buffer != nullptr ? pack_frame(frame, *packing_buffer) : std::nullopt;
  frame = packed.value_or(frame);
  append_encoded(output, static_cast<FramePrefix>(frame.size()) | (packed ? kPackedFlag : 0U));
  output.append(frame);
  return sizeof(FramePrefix) + frame.size();
}

ByteView unpack_frame(ByteView packed, std::size_t max_size, Bytes& buffer) {
  Decoder decoder(packed);
  const std::size_t frame_size = decoder.read<FrameSize>();
  if (frame_size > max_size) {
    throw DecodeError(fmt::format("unpacked frame size exceeds the limit of {}", max_size));
  }
  char* const begin = reserve_output(buffer, frame_size);
  char* const end = begin + frame_size;
  char* output = begin;
  ByteView literal = packed.substr(0, 0);
  for (auto header = decoder.read<std::uint8_t>(); header != kFrameRest;
       header = decoder.read<std::uint8_t>()) {
    if (header != kRepeatedLiteral) {
      literal = decoder.read_bytes(header == kLongLiteral ? decoder.read<FrameSize>() : header);
    }
    if (literal.size() + kTextSize > static_cast<std::size_t>(end - output)) {
      throw DecodeError("packed frame expands beyond its stated size");
    }
    output = copy_literal(literal, packed.data() + packed.size(), output);
    PackedUuid uuid{};
    std::memcpy(&uuid, decoder.read_bytes(sizeof(uuid)).data(), sizeof(uuid));
    unpack_uuid(uuid, output);
    output += kTextSize;
  }
  const ByteView rest = decoder.get_remainder();
  if (rest.size() != static_cast<std::size_t>(end - output)) {
    throw DecodeError("packed frame does not expand to its stated size");
  }
  std::copy(rest.begin(), rest.end(), output);
  return {begin, frame_size};
}

}  // namespace tallytree::net
