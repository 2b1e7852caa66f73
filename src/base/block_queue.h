#pragma once

#include <boost/container/deque.hpp>
#include <boost/container/options.hpp>
#include <cstddef>

namespace tallytree {

inline constexpr std::size_t kQueueBlockSize = std::size_t{16} << 10U;

// A queue for one element per request. The blocks of std::deque have 512 bytes, so it would call
// malloc and free for every few requests.
template <class T>
using BlockQueue = boost::container::deque<
    T, void,
    typename boost::container::deque_options<boost::container::block_bytes<kQueueBlockSize>>::type>;

}  // namespace tallytree
