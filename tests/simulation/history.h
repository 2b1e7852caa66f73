// What clients have requested and observed, in one total order.
#pragma once

#include <algorithm>
#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <limits>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/prefetch.h"
#include "protocol/gateway/client_port.h"
#include "protocol/wire/claim_options.h"
#include "simulation/key_table.h"
#include "simulation/scheduler.h"

namespace tallytree::simulation {

// Numbers the starts and completions of all requests at all gateways. The largest run has about
// 10^7.
using Step = std::uint32_t;
inline constexpr Step kNoStep = std::numeric_limits<Step>::max();

// In elements of a sequence that refer to KeyHistory objects.
inline constexpr std::size_t kPrefetchDistance = 8;

// A condition that stays true once it is observed.
class Fact {
 public:
  void record_step(Step step) { step_ = std::min(step_, step); }
  [[nodiscard]] Step get_step() const { return step_; }
  [[nodiscard]] bool is_known() const { return step_ != kNoStep; }
  [[nodiscard]] bool is_known_before(Step step) const { return step_ < step; }

 private:
  Step step_ = kNoStep;
};

// A running maximum with its past values.
class Watermark {
 public:
  // Precondition: `step` is not below that of an earlier call.
  void raise_value(Step step, SeatCount value) {
    if (value > get_value()) {
      values_.emplace_back(step, value);
    }
  }
  [[nodiscard]] SeatCount get_value() const { return values_.back().second; }
  [[nodiscard]] SeatCount get_value_before(Step step) const {
    return std::prev(std::ranges::lower_bound(values_, step, {}, &Entry::first))->second;
  }

 private:
  using Entry = std::pair<Step, SeatCount>;

  std::vector<Entry> values_{{0, 0}};
};

// One process of one gateway.
struct GatewayProcess {
  // True if the process ended without a complete drain, and so may have lost receipts.
  bool has_failed = false;
};

// Allocates nothing for its first element.
template <typename Value>
using SmallSet = boost::container::small_flat_set<Value, 1>;

struct KeyHistory {
  struct Grant {
    SeatCount seat = 0;
    Quantity quantity = 0;
    WallTime granted_at = 0;
  };

  // Prefetches the members that every claim uses.
  void prefetch_claim_members() const { prefetch_members(claim_time, grant); }
  [[nodiscard]] bool has_mixed_options() const { return options.size() > 1; }

  TrueTime claim_time = TrueTime::max();
  SmallSet<Quantity> quantities;
  Fact claimed;
  int pending_claim_count = 0;
  // The last completion of a claim with a status other than not_open, customer_limit and no_holds.
  Step last_effective_step = 0;
  // From such a refusal that no other claim of the key can outlive, until the next claim starts.
  bool is_excluded = false;
  Fact granted;
  std::optional<Grant> grant;

  std::string key;
  SmallSet<SeatCount> seats;  // From grants and from seat pages.
  Fact refused;               // sold_out, closed or a final no_seat.
  // The same, without a sold_out that only its options can have caused.
  Fact refused_position;
  // The distinct options of all claims, and their summary.
  boost::container::small_vector<ClaimOptions, 1> options;
  bool may_skip_waitlist = false;
  Quantity max_min_quantity = 1;
  Fact void_requested;
  Fact admin_void_requested;
  Fact voided;
  // A reply has shown seats that only an admin can void.
  Fact confirmed;

  // A client may have received the seats: a complete write, or one with an unknown outcome.
  Fact exposed;
  Fact acknowledged;
  Fact abandoned;  // The client of a reply with seats had left.
  boost::container::small_vector<const GatewayProcess*, 2> writers;
};

// One pause or resume request.
struct Toggle {
  bool is_pause = false;
  Step start = 0;
  // Even if its outcome is unknown, the request cannot undo one that starts after this step.
  Step end = kNoStep;
  bool is_confirmed = false;
};

struct SaleHistory {
  // Returns whether the pause and resume requests allow the sale to be paused (or, if `is_paused`
  // is false, not paused) at some step from `start` until now.
  [[nodiscard]] bool allows_pause_state(bool is_paused, Step start) const {
    return std::any_of(toggles.begin(), toggles.end(), [&](const Toggle& cause) {
      const auto is_overriding = [&](const Toggle& other) {
        return other.is_pause != is_paused && other.is_confirmed && cause.end < other.start &&
               other.end < start;
      };
      return cause.is_pause == is_paused &&
             std::none_of(toggles.begin(), toggles.end(), is_overriding);
    });
  }
  [[nodiscard]] bool is_finished_before(Step step) const {
    return sold_out.is_known_before(step) || closed.is_known_before(step);
  }
  // Returns true if `seat` can be among the last ones, and those can be too few for `key`.
  [[nodiscard]] bool may_decline_seat(const KeyHistory& key, SeatCount seat) const {
    return !key.grant && key.max_min_quantity > 1 &&
           seat + key.max_min_quantity > min_capacity.get_value() + 1;
  }
  // For a scan in seat order: prefetches a later seat's history, and the key of a closer one.
  void prefetch_owners_after(SeatCount seat) const {
    const std::size_t index = std::size_t{seat} + kPrefetchDistance;
    if (index + kPrefetchDistance >= seat_owners.size()) {
      return;
    }
    if (const KeyHistory* owner = seat_owners[index + kPrefetchDistance]) {
      prefetch_object(*owner);
    }
    if (const KeyHistory* owner = seat_owners[index]) {
      prefetch_address(owner->key.data());
    }
  }

  std::string name;
  // The highest capacities and hold_seconds that the sale can have by now, and the earliest times
  // that any request can have set.
  SaleSettings settings;
  bool is_in_tour = false;
  // Of any claim.
  Quantity max_min_quantity = 1;
  bool has_edit = false;
  // Without the seats that are added after the last one.
  std::set<SeatCount> requested_capacities;
  // With them.
  SeatCount max_capacity = 0;
  std::set<std::uint32_t> requested_hold_seconds;
  // The value of the only edit of hold_seconds, once that has succeeded in the opened sale.
  std::uint32_t edited_hold_seconds = 0;
  Fact hold_edit;
  // The only edit of closes_at has succeeded.
  Fact closing_edit;
  // The sale's first capacity, and then those that were seen after its opening.
  Watermark min_capacity;
  SaleId id = 0;

  Fact create_requested;
  Fact created;
  Fact open_requested;
  Fact opened;
  std::vector<Toggle> toggles{{false, 0, 0, true}};
  Fact sold_out;  // Any evidence that the last seat is granted.
  TrueTime sold_out_time{};
  Fact alarm;
  Fact close_requested;
  Fact closed;
  std::optional<SeatCount> final_granted;
  Fact delete_requested;
  // The deletion requests that have not got kInvalidState, and so may have taken effect.
  int possible_deletion_count = 0;
  Fact deleted;

  KeyTable<KeyHistory> keys;
  // Indexed by seat. Null, or past the end, for a seat whose key is unknown.
  std::vector<const KeyHistory*> seat_owners;
  // The sum of each claimed key's largest quantity.
  SeatCount requested_count = 0;
  Watermark granted_count;
  Watermark exposed_count;
  SeatCount acknowledged_count = 0;
  Watermark read_count;
};

}  // namespace tallytree::simulation
