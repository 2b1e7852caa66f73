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

  // Must follow list_new_states.
  [[nodiscard]] SaleState get_announced_state() const { return state_.value_or(SaleState::kOpen); }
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
    // Between the last seat and the alarm, a close is not announced yet, and a pause does not end.
    const SaleState pending_state =
        state_ == SaleState::kPaused ? SaleState::kPaused : SaleState::kSealed;
    if (const SaleState state = is_alarm_pending(record) ? pending_state : get_seat_state(record);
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
    const bool is_paused = record.paused_at && state_ != SaleState::kPaused;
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
