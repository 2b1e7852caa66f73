#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "simulation/cluster.h"

namespace tallytree::simulation {

// The clients and operators. Each picks a random gateway for every attempt, and retries with the
// same key until it has a final answer or leaves.
class Workload {
 public:
  // `handle_last_claim` is called when the claims of a sale first cover its capacity, and
  // `handle_deletion` before the first attempt to delete a sale.
  Workload(Context& context, Cluster& cluster, Scheduler::Action handle_last_claim,
           Scheduler::Action handle_deletion);

  [[nodiscard]] TourSettings draw_tour_settings();
  // Schedules the requests of the next scenario.duration.
  void start_clients();
  // Schedules new keys, and retries of known ones, on a sale with at least one claim.
  void add_late_claims(const SaleHistory& sale, int count);
  // Schedules a lookup of each key that can have a hold or a void.
  void add_late_lookups(const SaleHistory& sale, Duration delay);
  // Returns the number of clients and operators that have no final answer yet.
  [[nodiscard]] std::size_t get_unfinished_count() const { return unfinished_count_; }
  // Returns true if every request that is still retried is a claim.
  [[nodiscard]] bool has_only_claims() const { return unfinished_operation_count_ == 0; }

 private:
  struct Client {
    const SaleHistory& sale;
    Claim claim;
  };

  struct SalePlan {
    std::string name;
    // 0 selects a number that suits the mode.
    int key_count = 0;
    bool has_holds = false;
    bool has_control = false;
  };

  static constexpr const char* kActor = "operator";
  // A large sale has about this many clients that act. The holds of the others expire.
  static constexpr std::size_t kActiveClientCount = 200;
  // The number of sales whose last claim or deletion causes a fault.
  static constexpr std::size_t kFaultSaleCount = 3;
  // The number of sales whose seats are listed during the faults. A gateway collects only a few
  // pages at a time, so those of hundreds of sales would miss their deadline without a fault.
  static constexpr std::size_t kListedSaleCount = 20;

  [[nodiscard]] static CreateSale create_request(const SaleHistory& sale,
                                                 const SaleSettings& settings);
  void add_sale(const SalePlan& plan);
  void add_claims(const std::vector<Claim>& claims, Quantity max_quantity);
  void add_queries(const std::vector<Claim>& claims);
  void add_edits(const std::string& sale, SaleSettings settings);
  void add_listing(Duration delay, const ListSeats& request);
  void add_sale_control(const std::string& sale);
  void add_requests_after_deletion(const std::string& sale);

  // In hold_workload.cpp.
  void draw_hold_settings(SaleSettings& settings, SeatCount demand);
  void add_hold_requests(const std::vector<Claim>& claims);
  // Follows a reply with a seat or a position.
  void start_checkout(const SaleHistory& sale, const std::string& key);
  void continue_checkout(const LookUpKey& lookup, const ClaimState& state);

  // In tour_workload.cpp.
  void add_tour_edits();
  // With Scenario::has_tour, draws the customer and the options.
  [[nodiscard]] Claim draw_claim(const SaleHistory& sale, const std::string& name,
                                 Quantity quantity = 1);
  [[nodiscard]] ClaimOptions draw_options(const SaleHistory& sale, Quantity quantity);
  // Follows kCustomerLimit.
  void continue_refused_customer(const Claim& claim);

  // In many_sales_workload.cpp.
  void add_many_sales();
  void add_short_sale();
  // Follows a final reply. Deletes a closed short-lived sale, and adds its successor.
  void continue_short_sale(const ControlSale& request, Status status);
  // Sends one request to each of many sales at the same time, so that they share log entries.
  void add_fan_out(int number);
  // Returns true for about `sample_size` of many sales, and for each of a few.
  [[nodiscard]] bool draw_sale_sample(std::size_t sample_size);

  void schedule_claim(Duration delay, const Claim& claim);
  void schedule_attempt(Duration delay, const Client& client);
  void submit_attempt(const Client& client, GatewayHost* gateway);
  void finish_attempt(const Client& client, std::optional<Status> status);
  // `repeat_count` more requests follow, each as soon as the previous one completes.
  void schedule_operation(Duration delay, const Operation& operation, int repeat_count = 0);
  void submit_operation(const Operation& operation, int repeat_count);

  // Submits a request to a gateway, or fails it if that is null.
  using Submitter = std::function<void(GatewayHost*)>;
  // Calls `submit` at once, or with the other requests of its batch.
  void submit_key_request(KeyAction action, Submitter submit);
  void submit_batch(const std::vector<Submitter>& requests);

  [[nodiscard]] GatewayHost* draw_gateway();
  [[nodiscard]] Duration draw_time() {
    return short_lifetime_ ? random_.draw_duration(0ns, *short_lifetime_)
                           : draw_busy_time(random_, context_.scenario);
  }
  [[nodiscard]] Duration draw_backoff() { return 1ms + random_.draw_skewed_duration(1s); }

  Context& context_;
  Random& random_;
  Cluster& cluster_;
  Scheduler::Action handle_last_claim_;
  Scheduler::Action handle_deletion_;
  // Callbacks refer to these, and so fit in a std::function without an allocation.
  std::deque<Client> clients_;
  std::size_t customer_count_ = 0;
  TrueTime client_end_time_{};
  TrueTime checkout_end_time_{};
  // Set while add_sale schedules the requests of a short-lived sale.
  std::optional<Duration> short_lifetime_;
  // By name, whether the short-lived sale has a successor.
  std::map<std::string, bool> short_sales_;
  std::map<KeyAction, std::vector<Submitter>> open_batches_;
  std::size_t unfinished_count_ = 0;
  std::size_t unfinished_operation_count_ = 0;
};

}  // namespace tallytree::simulation
