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

template <class T>
[[nodiscard]] T read_element(const char* elements, std::size_t index) {
  return Decoder({elements + index * kElementSize<T>, kElementSize<T>}).read<T>();
}

// Calls visit(element) for each element of `piece`.
template <class T, class Visitor>
void visit_elements(ByteView piece, Visitor&& visit) {
  for (Decoder decoder(piece); !decoder.is_empty();) {
    visit(decoder.read<T>());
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
