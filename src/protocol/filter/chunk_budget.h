#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace tallytree {

// A token bucket for the filter chunks that one shard leader sends. Every host asks for the whole
// filter at the seal. Sent at once, those bytes would fill the leader's link, and the answers to
// claims would wait behind them. See journal/gateway-cpu.md.
class ChunkBudget {
 public:
  // 32 MB/s, a quarter of a gigabit link.
  static constexpr Duration kTimePerByte = 31ns;
  static constexpr std::int64_t kBurstSize = std::int64_t{512} << 10U;
  // About the size of a claim, so a link that carries the claims also carries these bytes.
  static constexpr std::int64_t kSizePerClaim = 64;

  // Returns the earliest time at which the next chunk may be sent.
  [[nodiscard]] TimePoint get_send_time() const { return send_time_; }
  void record_chunk(std::size_t size, TimePoint now) {
    send_time_ = std::max(send_time_, now - kBurstSize * kTimePerByte) +
                 static_cast<std::int64_t>(size) * kTimePerByte;
  }
  // For claims that a filter would have kept from the leader. The filters that end an overload thus
  // leave sooner.
  void record_refused_claims(unsigned claim_count, TimePoint now) {
    send_time_ = std::max(send_time_, now - kBurstSize * kTimePerByte) -
                 claim_count * kSizePerClaim * kTimePerByte;
  }

 private:
  TimePoint send_time_ = TimePoint::min();
};

}  // namespace tallytree
