#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>

#include "protocol/wire/sale.h"
#include "protocol/wire/timing.h"

namespace tallytree {

// Counts the recent requests of each sale in a congested lane, and finds the *quiet* sales: those
// whose requests would all be served if the lane's capacity were divided max-min fairly.
class SaleShares {
 public:
  // Counts `count` requests. Returns true if their sale is quiet.
  bool record_requests(SaleId sale_id, std::uint32_t count) {
    total_count_ += count;
    return (counts_[sale_id] += count) <= fair_count_;
  }
  // For the requests that are admitted within the busy sales' limit.
  void record_admissions(std::size_t count) { admitted_count_ += count; }
  void record_answers(std::size_t count) { answer_count_ += total_count_ > 0 ? count : 0; }
  [[nodiscard]] bool is_quiet(SaleId sale_id) const;

  // Halves the counts once per kTargetDelay.
  void decay_counts(TimePoint now);
  // Recomputes the fair share, unless few requests have arrived since the last time.
  void update_fair_share();

 private:
  boost::unordered_flat_map<SaleId, std::uint32_t> counts_;
  std::size_t total_count_ = 0;
  std::size_t admitted_count_ = 0;
  std::size_t answer_count_ = 0;
  // The largest count of a quiet sale, and the total_count_ from which it is outdated.
  std::uint32_t fair_count_ = 0;
  std::size_t next_update_count_ = 0;
  // Of the congestion.
  TimePoint start_time_;
  TimePoint decay_time_;
};

}  // namespace tallytree
