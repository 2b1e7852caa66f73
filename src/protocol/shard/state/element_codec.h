// Arrays whose memory is the encoding of their elements, so that a snapshot can share it.
#pragma once

#include <boost/pfr/tuple_size.hpp>
#include <utility>

#include "protocol/wire/codec.h"

namespace tallytree {

// Returns the size of the encoding of T, which consists of numbers only.
template <class T>
consteval std::size_t compute_element_size() {
  if constexpr (codec_detail::kIsRaw<T>) {
    return sizeof(T);
  } else {
    return []<std::size_t... Index>(std::index_sequence<Index...>) {
      return (compute_element_size<boost::pfr::tuple_element_t<Index, T>>() + ...);
    }
    (std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
  }
}

template <class T>
inline constexpr std::size_t kElementSize = compute_element_size<T>();

// Like Decoder::read, but always inline, so that a search reads only the fields that it compares.
template <class T>
[[nodiscard, gnu::always_inline]] inline T read_element(const char* elements,
                                                        std::size_t index = 0) {
  const char* field = elements + index * kElementSize<T>;
  if constexpr (codec_detail::kIsRaw<T>) {
    T value{};
    std::memcpy(&value, field, sizeof(value));
    return value;
  } else {
    return [&field]<std::size_t... Index>(std::index_sequence<Index...>)
        __attribute__((always_inline)) {
      // The elements of a braced list are evaluated in order.
      return T{read_element<boost::pfr::tuple_element_t<Index, T>>(
          std::exchange(field, field + kElementSize<boost::pfr::tuple_element_t<Index, T>>))...};
    }
    (std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
  }
}

// Like Decoder::read, with one check of the size.
template <class T>
[[nodiscard, gnu::always_inline]] inline T take_element(Decoder& decoder) {
  return read_element<T>(decoder.read_bytes(kElementSize<T>).data());
}

// Calls visit(element) for each element of `piece`.
template <class T, class Visitor>
void visit_elements(ByteView piece, Visitor&& visit) {
  for (Decoder decoder(piece); !decoder.is_empty();) {
    visit(take_element<T>(decoder));
  }
}

// Returns the first index below `count` for which is_before(index) is false, or `count`.
template <class Predicate>
[[nodiscard]] std::size_t find_partition_index(std::size_t count, Predicate&& is_before) {
  std::size_t begin = 0;
  while (begin < count) {
    const std::size_t middle = begin + (count - begin) / 2;
    if (is_before(middle)) {
      begin = middle + 1;
    } else {
      count = middle;
    }
  }
  return begin;
}

}  // namespace tallytree
