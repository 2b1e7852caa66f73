// A packed list is the concatenated encodings of its elements, without a count. Messages and
// commands hold one as a ByteView, so that decoding them allocates nothing.
#pragma once

#include <vector>

#include "protocol/wire/codec.h"

namespace tallytree {

// Calls visit(element) for each element. Throws DecodeError if the last one is truncated.
template <class Element, class Visit>
inline void visit_packed_list(ByteView list, Visit visit) {
  for (Decoder decoder(list); !decoder.is_empty();) {
    visit(decoder.read<Element>());
  }
}

template <class Range>
inline void extend_packed_list(Bytes& list, const Range& elements) {
  std::size_t size = 0;
  for (const auto& element : elements) {
    size += get_encoded_size(element);
  }
  list.resize(list.size() + size);
  char* output = list.data() + list.size() - size;
  for (const auto& element : elements) {
    output = write_encoded(output, element);
  }
}

template <class Range>
[[nodiscard]] Bytes pack_list(const Range& elements) {
  Bytes list;
  extend_packed_list(list, elements);
  return list;
}

template <class Element>
[[nodiscard]] std::vector<Element> unpack_list(ByteView list) {
  std::vector<Element> elements;
  visit_packed_list<Element>(list,
                             [&elements](const Element& element) { elements.push_back(element); });
  return elements;
}

}  // namespace tallytree
