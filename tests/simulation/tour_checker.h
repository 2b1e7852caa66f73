#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "simulation/hold_checker.h"

namespace tallytree::simulation {

// A run has at most this one tour.
inline constexpr const char* kTourName = "tour";

// Returns `name` as a key of customer number `customer` if `sale` is in the tour.
[[nodiscard]] std::string format_key(const SaleHistory& sale, std::size_t customer,
                                     std::string_view name);

// Checks the limits per customer. A reply can show at once that a limit is exceeded, but only the
// final ledgers show that a refusal was needless; see FinalAudit::check_tour. Every method throws
// Violation.
class TourChecker {
 public:
  struct CustomerKey {
    const SaleHistory* sale = nullptr;
    const KeyHistory* key = nullptr;
  };
  // A limit that is disabled is kNoLimit.
  struct Limits {
    std::uint64_t seat_count = 0;
    std::uint64_t claim_count = 0;
  };
  static constexpr std::uint64_t kNoLimit = UINT64_MAX;
  // A claim that got kCustomerLimit.
  struct Refusal {
    CustomerKey claim;
    Quantity quantity = 0;
    Step start = 0;
    Step end = 0;
    // The lowest that can have applied.
    Limits limits;
  };
  using CustomerMap = std::map<std::string, std::vector<CustomerKey>, std::less<>>;

  // `step` is the Checker's.
  TourChecker(Context& context, const Step& step, HoldChecker& holds)
      : context_(context), step_(step), holds_(holds) {}

  // By tag.
  [[nodiscard]] const CustomerMap& get_customers() const { return customers_; }
  [[nodiscard]] const std::vector<Refusal>& get_refusals() const { return refusals_; }

  // Also for the tour's creation. Every edit sets both limits.
  void begin_edit(std::uint32_t max_seat_count, std::uint32_t max_claim_count);
  void end_edit(Step start, Status status);
  // Must be called for the first claim of each key of the tour.
  void add_key(const CustomerKey& claim);
  void check_claim(const CustomerKey& claim, Quantity quantity, Step start, Status status);

  // Returns whether the requests of the key's customer are together above any limit so far.
  [[nodiscard]] bool may_exceed_limits(const KeyHistory& key) const;
  // Returns the seats or positions that a reply has shown for the key.
  [[nodiscard]] SeatCount count_shown_seats(const CustomerKey& claim) const;
  // Returns those of them that nothing can have returned by now.
  [[nodiscard]] SeatCount count_kept_seats(const CustomerKey& claim) const;

 private:
  struct Edit {
    Limits limits;
    Step start = 0;
    // Even if its outcome is unknown, the edit cannot undo one that starts after this step.
    Step end = kNoStep;
    bool is_confirmed = false;
  };

  // Returns the lowest and the highest limits that can have applied from `start` until now.
  [[nodiscard]] std::pair<Limits, Limits> find_limit_range(Step start) const;
  void check_limits(const KeyHistory& key) const;

  Context& context_;
  const Step& step_;
  HoldChecker& holds_;
  std::vector<Edit> edits_;
  CustomerMap customers_;
  std::vector<Refusal> refusals_;
};

}  // namespace tallytree::simulation
