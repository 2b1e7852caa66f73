#include "simulation/best_available_trial.h"

#include <algorithm>
#include <deque>
#include <memory>
#include <utility>

namespace tallytree::simulation {
namespace {

constexpr const char* kTour = "lists";
constexpr const char* kActor = "auditor";
constexpr std::size_t kSaleCount = 5;
constexpr int kKeyCount = 40;
constexpr Quantity kMaxClaimQuantity = 2;
constexpr Duration kRetryDelay = 50ms;
constexpr int kMaxAttemptCount = 20;

bool is_definite(Status status) { return status < Status::kIndeterminate; }

// The clients of one gateway. A request gets no result if that gateway fails.
class GatewayClients final : public ClientHandler {
 public:
  // A claim's result has a ClaimResult.
  using Callback = std::function<void(const OperationResult&)>;

  explicit GatewayClients(GatewayHost& host) : host_(host) {}

  void submit_claim(const BatchElement& claim, Callback callback) {
    host_.call_port([&](ClientPort& port, TimePoint now) {
      callbacks_.push_back(std::move(callback));
      port.submit_batch(callbacks_.size() - 1, {KeyAction::kClaim, {&claim, 1}}, now);
    });
  }
  void submit_operation(const Operation& operation, Callback callback) {
    host_.call_port([&](ClientPort& port, TimePoint now) {
      callbacks_.push_back(std::move(callback));
      port.submit_operation(callbacks_.size() - 1, operation, now);
    });
  }

 private:
  void complete_claim(RequestToken token, const ClaimResult& result) override {
    if (result.status == Status::kGranted) {
      host_.call_port([&](ClientPort& port, TimePoint /*now*/) {
        port.report_delivery(result.delivery, true);
      });
    }
    complete_operation(token, {result.status, result});
  }
  void complete_operation(RequestToken token, const OperationResult& result) override {
    require(callbacks_.at(token) != nullptr, "{} completes #{} twice", host_.get_id(), token);
    std::exchange(callbacks_[token], nullptr)(result);
  }
  void handle_sale_change(const SaleRecord& /*record*/) override {}

  GatewayHost& host_;
  // By token.
  std::deque<Callback> callbacks_;
};

class BestAvailableTrial {
 public:
  BestAvailableTrial(Context& context, Cluster& cluster)
      : context_(context), random_(context.random), has_holds_(random_.draw_chance(70)) {
    for (GatewayHost* host : cluster.get_gateways()) {
      host->replace_client_handler(gateways_.emplace_back(std::make_shared<GatewayClients>(*host)));
    }
  }

  void create_sales() {
    run_operation(CreateTour{kTour, {.max_per_customer = random_.draw_element({0U, 3U})}, kActor});
    for (std::size_t index = 0; index < kSaleCount; ++index) {
      const SaleSettings settings{.capacity = random_.draw_element<SeatCount>({1, 3, 6, 30}),
                                  .max_quantity = kMaxClaimQuantity,
                                  .hold_seconds = has_holds_ ? kMaxHoldSeconds : 0,
                                  .waitlist_capacity = has_holds_ ? kMaxWaitlistCapacity : 0};
      const Sale& sale = sales_.emplace_back(Sale{fmt::format("section{}", index)});
      run_operation(
          CreateSale{.sale = sale.name, .settings = settings, .actor = kActor, .tour = kTour});
    }
  }

  // Schedules the requests of the next scenario.duration.
  void start_clients() {
    for (int index = 0; index < kKeyCount; ++index) {
      Key& key = add_key(index);
      const Duration time = draw_time();
      schedule_attempt(time, key);
      schedule_attempt(time + random_.draw_skewed_duration(200ms), key);
      schedule_attempt(std::max(time, draw_time()), key);
      if (random_.draw_chance(10)) {
        schedule_void(time + random_.draw_skewed_duration(20ms), key);
      }
    }
    for (Sale& sale : sales_) {
      if (random_.draw_chance(30)) {
        const Duration time = draw_time();
        schedule_control(time, sale, SaleAction::kPause);
        schedule_control(time + random_.draw_skewed_duration(1s), sale, SaleAction::kResume);
      }
      if (random_.draw_chance(25)) {
        const Duration time = draw_time();
        schedule_control(time, sale, SaleAction::kClose);
        if (random_.draw_chance(60)) {
          schedule_control(time + random_.draw_duration(0ns, 300ms), sale, SaleAction::kDelete);
        }
      }
    }
  }

  // Repeats every claim, and compares all results with the sales' final states and ledgers.
  void check_keys() {
    for (Key& key : keys_) {
      repeat_request([&](GatewayClients& gateway, const Callback& callback) {
        submit_attempt(gateway, key, callback);
      });
    }
    for (Sale& sale : sales_) {
      const OperationResult result = run_operation(ResolveSale{sale.name});
      const auto* record = std::get_if<SaleRecord>(&result.value);
      sale.has_seats = record != nullptr && is_unfinished(get_seat_state(*record));
    }
    for (const Key& key : keys_) {
      for (std::size_t index = 0; index < key.sales.size(); ++index) {
        const Sale& sale = *key.sales[index];
        require(!sale.has_seats || !(key.is_refused || (key.grant && index < key.grant->first)),
                "{} has passed {}, which has seats", key.name, sale.name);
        require(!has_live_seats(sale, key) || (key.grant && key.grant->first == index) ||
                    (key.is_void_requested && !key.is_voided),
                "{} has seats in {} that no reply names, or that outlive its void", key.name,
                sale.name);
      }
    }
  }

 private:
  using Callback = GatewayClients::Callback;

  struct Sale {
    std::string name;
    bool is_deletion_requested = false;
    // Set by check_keys.
    bool has_seats = false;
  };
  struct Key {
    std::string name;
    std::vector<const Sale*> sales;
    std::string sale_list;
    Quantity quantity = 1;
    Quantity min_quantity = 1;
    // The index in `sales`, and the first seat.
    std::optional<std::pair<std::size_t, SeatCount>> grant;
    // With kSoldOut or kClosed.
    bool is_refused = false;
    bool is_release_requested = false;
    bool is_void_requested = false;
    bool is_voided = false;
  };

  [[nodiscard]] Duration draw_time() { return draw_busy_time(random_, context_.scenario); }
  [[nodiscard]] GatewayClients& draw_gateway() { return *random_.draw_element(gateways_); }

  Key& add_key(int number) {
    Key& key = keys_.emplace_back(Key{fmt::format("{{{}}}{}", number % (kKeyCount / 2), number)});
    key.quantity = static_cast<Quantity>(random_.draw_integer(1, kMaxClaimQuantity));
    key.min_quantity = has_holds_ && random_.draw_chance(50) ? key.quantity : 1;
    std::vector<std::string_view> names;
    for (int count = random_.draw_integer(2, 8); count > 0; --count) {
      const Sale& sale = sales_[random_.draw_index(kSaleCount)];
      if (std::ranges::count(key.sales, &sale) == 0) {
        key.sales.push_back(&sale);
        names.emplace_back(sale.name);
      }
    }
    key.sale_list = fmt::format("{}/{}", kTour, fmt::join(names, ","));
    return key;
  }

  void schedule_attempt(Duration delay, Key& key) {
    context_.scheduler.schedule_after(delay, [this, &key] {
      submit_attempt(draw_gateway(), key, [](const OperationResult& /*result*/) {});
    });
  }

  void submit_attempt(GatewayClients& gateway, Key& key, const Callback& callback) {
    context_.trace_event("{} claims {}", key.name, key.sale_list);
    gateway.submit_claim({.sale = key.sale_list,
                          .key = key.name,
                          .quantity = key.quantity,
                          .min_quantity = key.min_quantity,
                          .has_sale_list = true},
                         [this, &key, previous = key, callback](const OperationResult& result) {
                           check_result(key, previous, std::get<ClaimResult>(result.value));
                           callback(result);
                         });
  }

  // `previous` is a copy of `key` from the start of the attempt.
  void check_result(Key& key, const Key& previous, const ClaimResult& result) {
    const Status status = result.status;
    context_.trace_event("{} gets {}, seat {}", key.name, status, result.seat);
    context_.statistics.record_event(fmt::format("list.{}", status));
    if (status == Status::kGranted) {
      const std::pair<std::size_t, SeatCount> grant(result.sale_index.value(), result.seat);
      require(key.grant.value_or(grant) == grant, "{} has a second grant in {}", key.name,
              key.sales.at(grant.first)->name);
      require(!previous.is_voided, "{} has passed the void of its list", key.name);
      require(result.quantity >= key.min_quantity, "{} got too few seats", key.name);
      key.grant = grant;
      if (!previous.grant && has_holds_ && random_.draw_chance(25)) {
        schedule_release(key);
      }
    }
    key.is_refused |= status == Status::kSoldOut || status == Status::kClosed;
    require(!key.is_refused || !key.grant, "{} has both a grant and a final refusal", key.name);
    require(!previous.grant || status == Status::kGranted || !is_definite(status) ||
                (status == Status::kReleased && key.is_release_requested) ||
                (status == Status::kVoided && key.is_void_requested) ||
                (status == Status::kUnknownSale &&
                 (key.sales[key.grant->first]->is_deletion_requested || key.is_release_requested)),
            "{} has a grant and got {}", key.name, status);
  }

  void schedule_release(Key& key) {
    context_.scheduler.schedule_after(random_.draw_skewed_duration(100ms), [this, &key] {
      key.is_release_requested = true;
      draw_gateway().submit_operation(
          ChangeHold{key.sales[key.grant->first]->name, key.name, HoldAction::kRelease},
          [](const OperationResult& /*result*/) {});
    });
  }

  void schedule_void(Duration delay, Key& key) {
    context_.scheduler.schedule_after(delay, [this, &key] {
      key.is_void_requested = true;
      draw_gateway().submit_operation(
          VoidListedKey{key.sale_list, key.name, kActor},
          [&key](const OperationResult& result) { key.is_voided = result.status == Status::kOk; });
    });
  }

  void schedule_control(Duration delay, Sale& sale, SaleAction action) {
    context_.scheduler.schedule_after(delay, [this, &sale, action] {
      context_.trace_event("{} gets action {}", sale.name, static_cast<int>(action));
      sale.is_deletion_requested |= action == SaleAction::kDelete;
      draw_gateway().submit_operation(ControlSale{sale.name, action, kActor},
                                      [](const OperationResult& /*result*/) {});
    });
  }

  [[nodiscard]] bool has_live_seats(const Sale& sale, const Key& key) {
    const OperationResult result = run_operation(LookUpKey{sale.name, key.name});
    const auto* state = std::get_if<ClaimState>(&result.value);
    return state != nullptr ? !is_returned(state->status) : result.status == Status::kGranted;
  }

  OperationResult run_operation(const Operation& operation) {
    return repeat_request([&](GatewayClients& gateway, const Callback& callback) {
      gateway.submit_operation(operation, callback);
    });
  }

  // Returns the first definite result.
  OperationResult repeat_request(
      const std::function<void(GatewayClients&, const Callback&)>& submit_request) {
    for (int count = 0; count < kMaxAttemptCount; ++count) {
      const auto reply = std::make_shared<std::optional<OperationResult>>();
      submit_request(draw_gateway(), [reply](const OperationResult& result) { *reply = result; });
      if (context_.scheduler.run_until([&reply] { return reply->has_value(); },
                                       2 * GatewayHost::kRequestTimeout) &&
          is_definite(reply->value().status)) {
        return reply->value();
      }
      context_.scheduler.run_for(kRetryDelay);
    }
    throw Violation("no progress: a request of best available has no definite answer");
  }

  Context& context_;
  Random& random_;
  bool has_holds_;
  std::vector<std::shared_ptr<GatewayClients>> gateways_;
  std::deque<Sale> sales_;
  std::deque<Key> keys_;
};

}  // namespace

void check_best_available(Context& context, Cluster& cluster, FaultInjector& faults) {
  context.trace_event("the trial of best available starts");
  BestAvailableTrial trial(context, cluster);
  trial.create_sales();
  trial.start_clients();
  faults.start_faults();
  context.scheduler.run_for(context.scenario.duration);
  faults.stop_faults();
  cluster.wait_until_healthy();
  // Every scheduled request has then started and ended.
  context.scheduler.run_for(2 * GatewayHost::kRequestTimeout);
  trial.check_keys();
}

}  // namespace tallytree::simulation
