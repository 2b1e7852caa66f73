// Converts between a stored struct and the in-memory struct or message with the same fields.
#pragma once

#include <algorithm>
#include <boost/pfr/core.hpp>
#include <iterator>
#include <optional>
#include <ranges>
#include <type_traits>
#include <utility>

#include "protocol/wire/codec.h"

namespace tallytree {

template <class To, class From>
[[nodiscard]] To convert_fields(const From& from);

// Converts the first fields of an aggregate, as many as both have.
template <class To, class From>
[[nodiscard]] To convert_leading_fields(const From& from) {
  To to{};
  boost::pfr::for_each_field(to, [&from]<class Field, class Index>(Field& field, Index /*index*/) {
    if constexpr (Index::value < boost::pfr::tuple_size_v<From>) {
      field = convert_fields<Field>(std::get<Index::value>(boost::pfr::structure_tie(from)));
    }
  });
  return to;
}

// Converts aggregates by the order of their fields, and containers and optionals by element. It
// does not compile once the fields differ, so a change of a message cannot change a stored format.
template <class To, class From>
[[nodiscard]] To convert_fields(const From& from) {
  if constexpr (std::is_same_v<To, From>) {
    return from;
  } else if constexpr (codec_detail::kIsInstance<To, std::optional>) {
    return from ? To(convert_fields<typename To::value_type>(*from)) : To();
  } else if constexpr (std::ranges::range<To>) {
    To elements;
    std::transform(from.begin(), from.end(), std::back_inserter(elements), [](const auto& element) {
      return convert_fields<typename To::value_type>(element);
    });
    return elements;
  } else {
    static_assert(std::is_aggregate_v<To> &&
                  boost::pfr::tuple_size_v<To> == boost::pfr::tuple_size_v<From>);
    return convert_leading_fields<To>(from);
  }
}

// True if two aggregates have the same field types, so that each decodes the other's encoding.
template <class Left, class Right>
inline constexpr bool kHasSameFields =
    std::is_same_v<decltype(boost::pfr::structure_to_tuple(Left())),
                   decltype(boost::pfr::structure_to_tuple(Right()))>;

// Decodes `input` as one aggregate, of which it may lack the last fields. Those keep their default
// values, so a field that is appended to the aggregate needs no migration.
template <class T>
[[nodiscard]] T decode_extensible(ByteView input) {
  T value{};
  Decoder decoder(input);
  if constexpr (!std::is_empty_v<T>) {
    boost::pfr::for_each_field(value, [&decoder]<class Field>(Field& field) {
      if (!decoder.is_empty()) {
        field = decoder.read<Field>();
      }
    });
  }
  if (!decoder.is_empty()) {
    throw DecodeError("stored value has more fields than this release knows");
  }
  return value;
}

}  // namespace tallytree
