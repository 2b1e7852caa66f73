#pragma once

#include <functional>

#include "simulation/context.h"
#include "simulation/hold_history.h"

namespace tallytree::simulation {

// The invariants of holds and the waitlist that can be checked at a completion; FinalAudit has the
// others. After a data loss it does not check the order of positions, and while
// Context::may_forget_changes not that a status is final. Every method throws Violation.
class HoldChecker {
 public:
  // `step` is the Checker's. `get_shard_wall_time` returns the highest wall time that two replicas
  // of one shard have read.
  HoldChecker(Context& context, const Step& step, std::function<WallTime()> get_shard_wall_time)
      : context_(context), step_(step), get_shard_wall_time_(std::move(get_shard_wall_time)) {}

  [[nodiscard]] const HoldHistory& get_history(const std::string& sale) { return sales_[sale]; }
  [[nodiscard]] const Holder* find_holder(const SaleHistory& sale, std::string_view key) const;
  // Returns true if the key has or may have lost its seats by now.
  [[nodiscard]] bool may_have_returned(const SaleHistory& sale, const Holder& holder) const;

  // Each `sale` has holds.
  void begin_change(const SaleHistory& sale, const ChangeHold& request);
  void check_claim(const SaleHistory& sale, const std::string& key, Step start,
                   ClaimOptions options, const ClaimResult& result);
  void check_change(const SaleHistory& sale, const ChangeHold& request, Step start,
                    const OperationResult& result);
  void check_lookup(const SaleHistory& sale, const std::string& key, Step start,
                    const OperationResult& result);
  void check_page(const SaleHistory& sale, const ListSeats& request, Step start,
                  const SeatPage& page);
  void check_reading(const SaleHistory& sale, Step start, const SaleReading& reading);
  void record_offered_position(const SaleHistory& sale, SeatCount position);

 private:
  Holder& get_holder(const SaleHistory& sale, std::string_view key);
  void check_state(const SaleHistory& sale, Holder& holder, Step start, const ClaimState& state);
  void record_entry(const SaleHistory& sale, Holder& holder, SeatCount position, Quantity quantity);
  void record_position(const SaleHistory& sale, Holder& holder, SeatCount position);
  void record_seat(const SaleHistory& sale, Holder& holder, SeatCount position, SeatCount seat);
  void record_status(const SaleHistory& sale, Holder& holder, Step start, HoldStatus status);
  void check_cause(const SaleHistory& sale, Holder& holder, HoldStatus status) const;
  void check_holders(const SaleHistory& sale, SeatCount seat);

  Context& context_;
  const Step& step_;
  std::function<WallTime()> get_shard_wall_time_;
  std::map<std::string, HoldHistory> sales_;
};

}  // namespace tallytree::simulation
