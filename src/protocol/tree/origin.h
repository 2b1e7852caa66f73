#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <cstdint>

#include "protocol/wire/frames.h"
#include "protocol/wire/timing.h"

namespace tallytree {

// Identifies one connection of one child. A reconnected child gets a new key.
using LinkKey = std::uint32_t;

// Where the answer to a request goes.
struct Origin {
  LinkKey link = 0;
  LaneIndex lane = 0;
  // The child's batch that carried the request; see AnswerClock.
  std::uint8_t batch = 0;
  // Only at a gateway: the ClaimTracer has sampled this claim.
  bool is_traced = false;
  SequenceNumber sequence = 0;

  // Returns the origin of the request `offset` positions later in the same run.
  [[nodiscard]] Origin advance_by(std::size_t offset) const {
    Origin next = *this;
    next.sequence += offset;
    return next;
  }
};

// A RequestRun that a parent has received and validated.
struct ReceivedRun {
  // Of the first request.
  Origin origin;
  // 1 to kMaxRequestRunCount.
  std::uint8_t count = 0;
  // By the tag of a Request.
  std::array<std::uint8_t, std::variant_size_v<Request>> type_counts{};
  TimePoint deadline;
  // Length-prefixed Requests.
  ByteView requests;

  template <class T>
  [[nodiscard]] std::size_t count_requests() const {
    return type_counts[kVariantTag<Request, T>];
  }
  [[nodiscard]] boost::container::static_vector<ByteView, kMaxRequestRunCount> split_requests()
      const {
    boost::container::static_vector<ByteView, kMaxRequestRunCount> views;
    for (Decoder decoder(requests); !decoder.is_empty();) {
      views.push_back(decoder.read<ByteView>());
    }
    return views;
  }
};

}  // namespace tallytree
