// What clients have observed of holds and the waitlist.
#pragma once

#include <array>
#include <map>
#include <set>
#include <string>

#include "simulation/history.h"

namespace tallytree::simulation {

// A key's first grant or its waitlist entry.
struct Holder {
  [[nodiscard]] Fact& get_fact(HoldStatus status) {
    return statuses.at(static_cast<std::size_t>(status));
  }
  [[nodiscard]] const Fact& get_fact(HoldStatus status) const {
    return statuses.at(static_cast<std::size_t>(status));
  }

  std::string key;
  // The first position; 0 for a first grant.
  SeatCount position = 0;
  // 0 until a reply has shown it.
  Quantity quantity = 0;
  // By position.
  std::map<SeatCount, SeatCount> offered_seats;
  std::optional<WallTime> expires_at;
  // By HoldStatus.
  std::array<Fact, kHoldStatusNames.size()> statuses;
  // The latest start of a request that found the key with live seats, or waiting.
  Step last_live_start = 0;
  Step last_waiting_start = 0;
  std::set<WallTime> accepted_expiries;
  // The start and end of each release that can have an effect. A pending one ends at kNoStep.
  std::map<Step, Step> releases;
  // The seats of which this is a holder.
  std::set<SeatCount> seats;
};

struct SeatHolder {
  Holder* holder = nullptr;
  Fact seen;
};

struct HoldHistory {
  std::map<std::string, Holder, std::less<>> holders;
  // By seat, then by the position that got it; the first grant has position 0.
  std::map<SeatCount, std::map<SeatCount, SeatHolder>> seats;
  std::map<SeatCount, Holder*> positions;
  Watermark position_count;
  Watermark offered_position;
  // A read has returned the state kClosed.
  Fact closed;
  Fact waitlist_full;
};

}  // namespace tallytree::simulation
