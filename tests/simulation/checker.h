#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "simulation/context.h"
#include "simulation/tour_checker.h"

namespace tallytree::simulation {

struct Claim {
  std::string sale;
  std::string key;
  Quantity quantity = 1;
  ClaimOptions options;
  // Set by the first attempt, so that a retry needs no lookup. Reset it with `sale` or `key`.
  mutable const KeyHistory* history = nullptr;
};

// A claim that has entered a gateway.
struct StartedClaim {
  SaleHistory* sale = nullptr;
  KeyHistory* key = nullptr;
  Step start = 0;
  Quantity quantity = 1;
  ClaimOptions options;
};

// Returns a claim of `key` with `options`, as far as `quantity` allows them.
[[nodiscard]] Claim create_retry(const SaleHistory& sale, const KeyHistory& key, Quantity quantity,
                                 ClaimOptions options);

// Returns nullptr if `operation` names no sale.
[[nodiscard]] const std::string* find_sale_name(const Operation& operation);

// Checks every completion against the product's promises, at the moment it happens. It sees
// requests where they enter and leave a gateway, which is the tightest interval a client can see.
// After a data loss it checks only seats, refusals, voids and `granted`. Every method throws
// Violation.
class Checker {
 public:
  // `get_root_wall_time` returns the highest wall time that two root replicas have read.
  // `get_shard_wall_time` is for the HoldChecker.
  Checker(Context& context, std::function<WallTime()> get_root_wall_time,
          std::function<WallTime()> get_shard_wall_time);

  void add_sale(const std::string& name, const SaleSettings& settings, bool is_in_tour = false);
  [[nodiscard]] const std::map<std::string, SaleHistory>& get_sales() const { return sales_; }
  [[nodiscard]] HoldChecker& get_holds() { return holds_; }
  [[nodiscard]] const TourChecker& get_tours() const { return tours_; }

  // For a request that another class checks.
  [[nodiscard]] Step create_step() { return ++step_; }
  // Declares that no earlier pause or resume request can still take effect.
  void declare_quiescence();
  // Every wall clock is correct, and each leader has received its followers' readings.
  void declare_clock_agreement() { clock_agreement_.record_step(++step_); }
  // From now on, one root replica's wall clock is wrong, and nothing else. `round_trip` bounds the
  // time from a root leader's frame until it receives a follower's echo of that frame.
  void declare_wrong_clock(Duration round_trip) { wrong_clock_round_trip_ = round_trip; }

  // In claim_checker.cpp.
  [[nodiscard]] StartedClaim begin_claim(const Claim& claim);
  // `is_filtered` means that the gateway refused the claim without asking the shard.
  void check_claim(const StartedClaim& claim, const ClaimResult& result, bool is_filtered = false);
  // Records a reply with seats that `writer` wrote. If `writer` is null, the outcome is unknown.
  void record_write(const StartedClaim& claim, const GatewayProcess* writer);
  void record_departure(const StartedClaim& claim);

  // In operation_checker.cpp.
  [[nodiscard]] Step begin_operation(const Operation& operation);
  void check_operation(const Operation& operation, Step start, const OperationResult& result);
  // Checks a record that a gateway has received, including the alarm.
  void check_sale_change(const SaleRecord& record);
  // Checks a count of a gateway's GrantTable.
  void check_grant_count(const std::string& sale, SeatCount granted);

 private:
  // Returns true if `status` is one that any request can get, after checking that it is justified.
  bool check_common_status(SaleHistory& sale, Step start, Status status);
  void check_refusal(const StartedClaim& claim, Status status);
  void record_grant(SaleHistory& sale, KeyHistory& key, const ClaimResult& result);
  void record_seat(SaleHistory& sale, KeyHistory& key, SeatCount seat,
                   bool may_be_declined = false);
  // Returns nullopt if most clocks may have been wrong.
  [[nodiscard]] std::optional<Duration> get_grant_time_tolerance(const KeyHistory& key) const;
  void check_grant_time(const SaleHistory& sale, const KeyHistory& key, WallTime granted_at) const;
  // Precondition: `key` has a seat or a position.
  void check_closing_time(const SaleHistory& sale, const KeyHistory& key) const;
  void record_granted_count(SaleHistory& sale, SeatCount granted);
  void record_sell_out(SaleHistory& sale, std::optional<SeatCount> capacity = std::nullopt);
  void record_open(SaleHistory& sale);
  void record_close(SaleHistory& sale);
  void record_sale_id(SaleHistory& sale, SaleId id);

  void check_result(const CreateSale& request, Step start, const OperationResult& result);
  void check_result(const EditSale& request, Step start, const OperationResult& result);
  void check_result(const ControlSale& request, Step start, const OperationResult& result);
  void check_result(const ControlTour& request, Step start, const OperationResult& result);
  void check_result(const ResolveSale& request, Step start, const OperationResult& result);
  void check_result(const ReadSale& request, Step start, const OperationResult& result);
  void check_result(const ListSales& request, Step start, const OperationResult& result);
  void check_result(const LookUpKey& request, Step start, const OperationResult& result);
  void check_result(const VoidKey& request, Step start, const OperationResult& result);
  void check_result(const ListSeats& request, Step start, const OperationResult& result);
  void check_result(const ChangeHold& request, Step start, const OperationResult& result);
  // Passes the result to the HoldChecker, if the operation is on a sale with holds.
  void check_hold_result(const Operation& operation, Step start, const OperationResult& result);
  void check_key_result(SaleHistory& sale, KeyHistory& key, Step start,
                        const OperationResult& result);
  void check_result_after_loss(const Operation& operation, Step start,
                               const OperationResult& result);
  // `status` answers a claim or lookup of `key`.
  void check_void_after_loss(const SaleHistory& sale, KeyHistory& key, Step start, Status status);
  void check_reading(SaleHistory& sale, Step start, const SaleReading& reading);
  void check_state(SaleHistory& sale, Step start, SaleState state);
  void check_capacity(SaleHistory& sale, Step start, SaleState state, SeatCount capacity);
  void check_record(SaleHistory& sale, Step start, const SaleRecord& record);
  void check_winners_informed(const SaleHistory& sale) const;
  void check_row(SaleHistory& sale, Step start, const SeatRow& row);

  Context& context_;
  std::function<WallTime()> get_root_wall_time_;
  std::map<std::string, SaleHistory> sales_;
  // The names of the sales, by that of their tour.
  std::map<std::string, std::set<std::string>> tour_sales_;
  Step step_ = 0;
  Fact clock_agreement_;
  std::optional<Duration> wrong_clock_round_trip_;
  HoldChecker holds_;
  TourChecker tours_{context_, step_, holds_};
};

}  // namespace tallytree::simulation
