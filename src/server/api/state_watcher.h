#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>
#include <utility>

#include "protocol/wire/sale.h"

namespace tallytree {

// Turns the versions of one sale's record into the states that its subscribers are told.
class StateWatcher {
 public:
  // `known_state` is not announced again.
  explicit StateWatcher(std::optional<SaleState> known_state = std::nullopt)
      : state_(known_state) {}

  // A close between the last seat and the alarm is announced after the alarm.
  [[nodiscard]] static SaleState get_announced_state(const SaleRecord& record) {
    return is_alarm_pending(record) ? SaleState::kSealed : get_seat_state(record);
  }
  [[nodiscard]] bool is_outdated(const SaleRecord& record) const {
    return record.version < version_;
  }
  // The alarm is listed once, even if no record in state kSoldOut was seen.
  boost::container::static_vector<SaleState, 2> list_new_states(const SaleRecord& record) {
    boost::container::static_vector<SaleState, 2> states;
    if (is_outdated(record)) {
      return states;
    }
    version_ = record.version;
    if (record.has_alarm_fired && !std::exchange(has_alarm_fired_, true)) {
      state_ = states.emplace_back(SaleState::kSoldOut);
    }
    if (const SaleState state = get_announced_state(record);
        !state_ || format_sale_state(state) != format_sale_state(*state_)) {
      state_ = states.emplace_back(state);
    }
    return states;
  }
  // Returns true if is_holds_paused has changed. Must follow list_new_states.
  [[nodiscard]] bool take_pause_change(const SaleRecord& record) {
    if (is_outdated(record) || record.state >= SaleState::kDeleted) {
      return false;
    }
    const bool is_paused = record.paused_at && get_seat_state(record) != SaleState::kPaused;
    return std::exchange(is_holds_paused_, is_paused) != is_paused;
  }
  // Returns whether the sale has a pause that its state does not show, after the last seat or the
  // close.
  [[nodiscard]] bool is_holds_paused() const { return is_holds_paused_; }

 private:
  std::optional<SaleState> state_;
  std::uint64_t version_ = 0;
  bool has_alarm_fired_ = false;
  bool is_holds_paused_ = false;
};

}  // namespace tallytree
