// The binary encoding of every frame, log entry and snapshot; docs/formats.md specifies it.
//
// Integers, StrongIntegers and enums are fixed-width little-endian. Strings, vectors and deques
// have a LEB128 length prefix. An optional or a variant has a one-byte tag. An aggregate is its
// fields in declaration order, so reordering fields or variant alternatives changes the format.
#pragma once

#include <array>
#include <bit>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <cstdint>
#include <cstring>
#include <deque>
#include <optional>
#include <stdexcept>
#include <type_traits>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/strong_integer.h"

namespace tallytree {

static_assert(std::endian::native == std::endian::little);

// Malformed or out-of-protocol input. The transport closes the connection that sent it.
class DecodeError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Encodes like a string that holds the encoding of a variant's alternative, without the copy.
template <class T>
struct LengthPrefixed {
  std::uint8_t tag;
  T value;
};
template <class T>
LengthPrefixed(std::uint8_t, T) -> LengthPrefixed<T>;

template <class... T>
[[nodiscard]] inline std::size_t get_encoded_size(const T&... values);

namespace codec_detail {

template <class T, template <class...> class Template>
inline constexpr bool kIsInstance = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

template <class T>
inline constexpr bool kIsRaw = std::is_arithmetic_v<T> || std::is_enum_v<T>;
template <std::size_t Size>
inline constexpr bool kIsRaw<std::array<std::uint8_t, Size>> = true;
template <class Tag, class Integer>
inline constexpr bool kIsRaw<StrongInteger<Tag, Integer>> = true;

template <class T>
inline constexpr bool kIsArray = false;
template <class T, std::size_t Size>
inline constexpr bool kIsArray<std::array<T, Size>> = true;

template <class T>
inline constexpr bool kIsSequence = kIsInstance<T, std::vector> || kIsInstance<T, std::deque>;

template <class T>
inline constexpr bool kIsString = std::is_same_v<T, Bytes> || std::is_same_v<T, ByteView>;

// Out of line, so that each read of a Decoder is small enough to inline.
[[noreturn, gnu::cold, gnu::noinline]] inline void throw_decode_error(const char* message) {
  throw DecodeError(message);
}

// Calls write(data, size) for each piece of the encoding of `value`.
template <class Write, class T>
inline void visit_encoding(Write& write, const T& value) {
  const auto write_length = [&write](std::size_t length) {
    for (; length >= 0x80; length >>= 7U) {
      visit_encoding(write, static_cast<std::uint8_t>(length | 0x80U));
    }
    visit_encoding(write, static_cast<std::uint8_t>(length));
  };
  if constexpr (kIsRaw<T>) {
    write(&value, sizeof(value));
  } else if constexpr (kIsString<T>) {
    write_length(value.size());
    if (!value.empty()) {
      write(value.data(), value.size());
    }
  } else if constexpr (kIsSequence<T> || kIsArray<T>) {
    if constexpr (!kIsArray<T>) {
      write_length(value.size());
    }
    for (const auto& element : value) {
      visit_encoding(write, element);
    }
  } else if constexpr (kIsInstance<T, LengthPrefixed>) {
    write_length(get_encoded_size(value.tag, value.value));
    visit_encoding(write, value.tag);
    visit_encoding(write, value.value);
  } else if constexpr (kIsInstance<T, std::optional>) {
    visit_encoding(write, value.has_value());
    if (value) {
      visit_encoding(write, *value);
    }
  } else if constexpr (kIsInstance<T, std::variant>) {
    visit_encoding(write, static_cast<std::uint8_t>(value.index()));
    std::visit([&write](const auto& alternative) { visit_encoding(write, alternative); }, value);
  } else if constexpr (!std::is_empty_v<T>) {
    boost::pfr::for_each_field(value,
                               [&write](const auto& field) { visit_encoding(write, field); });
  }
}

}  // namespace codec_detail

template <class... T>
[[nodiscard, gnu::flatten]] inline std::size_t get_encoded_size(const T&... values) {
  std::size_t total_size = 0;
  auto add_size = [&total_size](const void* /*data*/, std::size_t size) { total_size += size; };
  (codec_detail::visit_encoding(add_size, values), ...);
  return total_size;
}

// Returns the end of the output. Precondition: it has room for get_encoded_size(values...) bytes.
template <class... T>
[[gnu::flatten]] inline char* write_encoded(char* output, const T&... values) {
  auto copy_bytes = [&output](const void* data, std::size_t size) {
    std::memcpy(output, data, size);
    output += size;
  };
  (codec_detail::visit_encoding(copy_bytes, values), ...);
  return output;
}

// Appends the encodings of `values` to `output`.
template <class... T>
inline void append_encoded(Bytes& output, const T&... values) {
  const std::size_t offset = output.size();
  output.resize(offset + get_encoded_size(values...));
  write_encoded(output.data() + offset, values...);
}

template <class... T>
[[nodiscard]] Bytes encode(const T&... values) {
  Bytes output;
  append_encoded(output, values...);
  return output;
}

template <class Variant, class T>
inline constexpr std::uint8_t kVariantTag = boost::mp11::mp_find<Variant, T>::value;

// Appends the encoding of Variant(value) without constructing the variant.
template <class Variant, class T>
inline void append_alternative(Bytes& output, const T& value) {
  static_assert(kVariantTag<Variant, T> < std::variant_size_v<Variant>);
  append_encoded(output, kVariantTag<Variant, T>, value);
}

// Decodes values from a byte range and throws DecodeError on malformed input. A decoded ByteView
// points into that range. Enum values are not validated.
class Decoder {
 public:
  explicit Decoder(ByteView input) : input_(input) {}

  [[nodiscard]] bool is_empty() const { return input_.empty(); }
  [[nodiscard]] ByteView get_remainder() const { return input_; }

  template <class T>
  [[nodiscard, gnu::always_inline]] T read() {
    T value{};
    read_into(value);
    return value;
  }

  [[gnu::always_inline]] ByteView read_bytes(std::size_t size) {
    if (size > input_.size()) [[unlikely]] {
      codec_detail::throw_decode_error("encoded value is truncated");
    }
    const ByteView bytes(input_.data(), size);
    input_.remove_prefix(size);
    return bytes;
  }

  // Precondition: `value` is value-initialized.
  template <class T>
  [[gnu::always_inline]] void read_into(T& value) {
    using codec_detail::kIsInstance;
    if constexpr (std::is_same_v<T, bool>) {
      value = read<std::uint8_t>() != 0;
    } else if constexpr (codec_detail::kIsRaw<T>) {
      std::memcpy(&value, read_bytes(sizeof(value)).data(), sizeof(value));
    } else if constexpr (codec_detail::kIsString<T>) {
      value = read_bytes(read_length());
    } else if constexpr (codec_detail::kIsSequence<T>) {
      for (std::size_t count = read_length(); count > 0; --count) {
        read_into(value.emplace_back());
      }
    } else if constexpr (codec_detail::kIsArray<T>) {
      for (auto& element : value) {
        read_into(element);
      }
    } else if constexpr (kIsInstance<T, std::optional>) {
      if (read<bool>()) {
        value = read<typename T::value_type>();
      }
    } else if constexpr (kIsInstance<T, std::variant>) {
      const auto tag = read<std::uint8_t>();
      if (tag >= std::variant_size_v<T>) [[unlikely]] {
        codec_detail::throw_decode_error("encoded variant has an unknown tag");
      }
      boost::mp11::mp_with_index<std::variant_size_v<T>>(
          tag, [&](auto index) { this->read_into(value.template emplace<index>()); });
    } else if constexpr (!std::is_empty_v<T>) {
      read_fields(value);
    }
  }

 private:
  template <class T>
  [[gnu::flatten]] void read_fields(T& value) {
    boost::pfr::for_each_field(value, [this](auto& field) { this->read_into(field); });
  }

  // Every element takes at least one byte, so a length above the remaining size is malformed.
  [[gnu::always_inline]] std::size_t read_length() {
    if (const std::size_t length = input_.empty() ? 0 : static_cast<std::uint8_t>(input_.front());
        length < 0x80 && length < input_.size()) [[likely]] {
      input_.remove_prefix(1);
      return length;
    }
    // A copy, so that the caller's Decoder can stay in registers.
    Decoder decoder = *this;
    const std::size_t length = decoder.read_long_length();
    *this = decoder;
    return length;
  }

  [[gnu::noinline]] std::size_t read_long_length() {
    std::size_t length = 0;
    for (unsigned shift = 0; shift < 35; shift += 7) {
      const auto byte = read<std::uint8_t>();
      length |= static_cast<std::size_t>(byte & 0x7FU) << shift;
      if (byte < 0x80 && length <= input_.size()) {
        return length;
      }
      if (byte < 0x80) {
        break;
      }
    }
    codec_detail::throw_decode_error("encoded length exceeds the input size");
  }

  ByteView input_;
};

// Decodes `input` as exactly one T.
template <class T>
[[nodiscard]] T decode(ByteView input) {
  Decoder decoder(input);
  T value = decoder.read<T>();
  if (!decoder.is_empty()) [[unlikely]] {
    codec_detail::throw_decode_error("encoded value has trailing bytes");
  }
  return value;
}

}  // namespace tallytree
