#include "simulation/stale_copies.h"

#include <algorithm>

#include "simulation/node_clock.h"

namespace tallytree::simulation {
namespace {

constexpr const char* kActor = "auditor";
// The first causes a failover, and the second also outlasts the request.
constexpr auto kFaultDurations = std::to_array<Duration>({500ms, 2500ms});
// Covers the delivery and the commit of a delayed copy.
constexpr Duration kDeliveryDuration = 200ms;
// After its first result; see docs/api.md.
constexpr Duration kBatchTimeout = 250ms;
constexpr Duration kRetryDelay = 10ms;
constexpr Duration kProgressTimeout = 10s;

bool is_definite(Status status) {
  return status != Status::kUnavailable && status != Status::kOverloaded;
}

class StaleCopyTrial {
 public:
  StaleCopyTrial(Context& context, Cluster& cluster)
      : context_(context),
        cluster_(cluster),
        first_gateway_(*cluster.get_gateways().front()),
        second_gateway_(*cluster.get_gateways().back()) {}

  // A release that has got no_seat must not release the key's later hold.
  void check_release() {
    const std::string sale = "stale_release";
    create_sale(sale, {.capacity = 1, .hold_seconds = 3600});
    schedule_fault(0ns);
    const Status status =
        run_with_retries(first_gateway_, ChangeHold{sale, "key", HoldAction::kRelease}).status;
    require(status == Status::kNoSeat, "the release of an unclaimed key got {}", status);
    check_later_hold(first_gateway_, sale);
  }

  // The same if a batch's timeout has answered the release, and only its retry has got no_seat.
  void check_expired_release() {
    const std::string sale = "expired_release";
    const ChangeHold release{sale, "key", HoldAction::kRelease};
    create_sale(sale, {.capacity = 1, .hold_seconds = 3600});
    schedule_fault(0ns);
    first_gateway_.submit_operation(release, [](const OperationResult& /*result*/) {});
    context_.scheduler.run_for(kBatchTimeout);
    first_gateway_.expire_pending_requests();
    const Status status = run_with_retries(second_gateway_, release).status;
    require(status == Status::kNoSeat, "the release of an unclaimed key got {}", status);
    check_later_hold(second_gateway_, sale);
  }

  // The only creator of a sale must not hear that it existed.
  void check_creation() {
    const Duration latency = create_sale("stale_sample", {.capacity = 1});
    const CreateSale creation{"stale_creation", {.capacity = 1}, kActor, SaleExistence::kForbidden};
    cluster_.get_checker().add_sale(creation.sale, creation.settings);
    schedule_fault(latency);
    const Status status = run_once(first_gateway_, creation).status;
    require(status == Status::kCreated || !is_definite(status), "the only creation got {}", status);
    wait_for_copies();
  }

  // `second_action` starts once a resume has taken effect or ended.
  void check_resume(SaleAction second_action) {
    const std::string sale = "stale_resume";
    const Duration latency = create_sale(sale, {.capacity = 1});
    run_with_retries(first_gateway_, ControlSale{sale, SaleAction::kPause, kActor});
    schedule_fault(latency);
    check_overwrite(ControlSale{sale, SaleAction::kResume, kActor},
                    ControlSale{sale, second_action, kActor}, sale,
                    [](const SaleRecord& record) { return record.state == SaleState::kOpen; });
  }

  void check_edit() {
    const std::string sale = "stale_edit";
    const WallTime closes_at = get_true_wall_time(context_.get_time() + 1000h);
    schedule_fault(create_sale(sale, {.capacity = 1}));
    check_overwrite(
        EditSale{sale, {.closes_at = closes_at}, kActor},
        EditSale{sale, {.closes_at = std::make_optional(std::optional<WallTime>())}, kActor}, sale,
        [](const SaleRecord& record) { return record.settings.closes_at.has_value(); });
  }

  // A resume of a tour or of its sale, followed by a pause of the tour or of the sale.
  void check_tour_resume() {
    const std::string tour = "stale_tour";
    const std::string sale = "stale_section";
    run_with_retries(first_gateway_, CreateTour{tour, {}, kActor});
    const Duration latency = create_sale(sale, {.capacity = 1}, tour);
    create_sale("stale_other_section", {.capacity = 1, .hold_seconds = 3600}, tour);
    const OperationResult pause =
        run_with_retries(first_gateway_, ControlTour{tour, SaleAction::kPause, kActor});
    require(std::ranges::count(std::get<TourReading>(pause.value).sales, SaleState::kPaused,
                               &SaleReading::state) == 2,
            "a pause of {} left a sale open", tour);
    const auto create_control = [&](bool is_tour, SaleAction action) {
      return is_tour ? Operation(ControlTour{tour, action, kActor})
                     : Operation(ControlSale{sale, action, kActor});
    };
    const bool is_tour_resume = context_.random.draw_chance(60);
    const bool is_tour_pause = !is_tour_resume || context_.random.draw_chance(50);
    schedule_fault(latency);
    check_overwrite(create_control(is_tour_resume, SaleAction::kResume),
                    create_control(is_tour_pause, SaleAction::kPause), sale,
                    [](const SaleRecord& record) { return record.state == SaleState::kOpen; });
    for (const SaleAction action : {SaleAction::kClose, SaleAction::kDelete}) {
      run_with_retries(second_gateway_, ControlTour{tour, action, kActor});
    }
    const Status status = run_with_retries(first_gateway_, LookUpKey{sale, "{a}1"}).status;
    require(status == Status::kUnknownSale, "a lookup in a deleted tour got {}", status);
  }

 private:
  // Claims a key whose release has got no_seat.
  void check_later_hold(GatewayHost& gateway, const std::string& sale) {
    for (std::optional<Status> claim; claim != Status::kGranted;) {
      claim.reset();
      gateway.submit_claim({sale, "key"}, [&claim](std::optional<Status> result) {
        claim = result.value_or(Status::kUnavailable);
      });
      wait_until([&claim] { return claim.has_value(); });
      context_.scheduler.run_for(claim == Status::kGranted ? 0ms : kRetryDelay);
    }
    wait_for_copies();
    const OperationResult lookup = run_with_retries(second_gateway_, LookUpKey{sale, "key"});
    require(std::get<ClaimState>(lookup.value).status == HoldStatus::kHeld,
            "a release that got no_seat took effect later");
  }

  // Sends `first` once. Sends `second`, which reverses its effect, once that shows or `first` ends.
  void check_overwrite(const Operation& first, const Operation& second, const std::string& sale,
                       const std::function<bool(const SaleRecord&)>& has_first_effect) {
    const auto read_first_effect = [&] {
      return has_first_effect(
          std::get<SaleRecord>(run_with_retries(second_gateway_, ResolveSale{sale}).value));
    };
    std::optional<Status> status;
    first_gateway_.submit_operation(
        first, [&status](const OperationResult& result) { status = result.status; });
    while (!status && !read_first_effect()) {
      context_.scheduler.run_for(kRetryDelay);
    }
    const Status second_status = run_with_retries(second_gateway_, second).status;
    require(second_status == Status::kOk, "the second request for {} got {}", sale, second_status);
    wait_until([&status] { return status.has_value(); });
    require(status == Status::kOk || !is_definite(*status), "a valid request for {} got {}", sale,
            *status);
    context_.statistics.record_event(fmt::format("stale.{}", *status));
    wait_for_copies();
    require(!read_first_effect(), "a request for {} took effect after the one that followed it",
            sale);
  }

  // Returns the latency of the request.
  Duration create_sale(const std::string& sale, const SaleSettings& settings,
                       const std::string& tour = {}) {
    cluster_.get_checker().add_sale(sale, settings);
    const TrueTime start_time = context_.get_time();
    run_with_retries(first_gateway_,
                     CreateSale{.sale = sale, .settings = settings, .actor = kActor, .tour = tour});
    return context_.get_time() - start_time;
  }

  // Returns first_gateway_, or a combiner on its path.
  [[nodiscard]] NodeHost& draw_child() {
    NodeHost* child = &first_gateway_;
    while (!child->get_config().parents.empty() && context_.random.draw_chance(40)) {
      const std::vector<NodeId> parents = child->get_status().active_parents;
      if (parents.empty()) {
        break;
      }
      child = *std::ranges::find(cluster_.get_hosts(), parents.front(), &NodeHost::get_id);
    }
    return *child;
  }

  // Within `max_delay`, starts to hold back the frames between one child and its active parents, or
  // all its parents. Upward that delays a request, and downward it repeats one that was applied.
  void schedule_fault(Duration max_delay) {
    Random& random = context_.random;
    const NodeHost& child = draw_child();
    const std::vector<NodeId> active_parents = child.get_status().active_parents;
    const bool has_all_parents = random.draw_chance(30);
    const Link::Side sender = random.draw_index(2);
    const Duration delay = random.draw_duration(0ns, max_delay);
    const Duration duration = kFaultDurations.at(random.draw_index(kFaultDurations.size()));
    fault_end_time_ = context_.get_time() + delay + duration;
    for (const auto& link : cluster_.get_links()) {
      if (link->get_node_id(0) == child.get_id() &&
          (has_all_parents || std::ranges::count(active_parents, link->get_node_id(1)) > 0)) {
        for (const int change : {1, -1}) {
          context_.scheduler.schedule_after(
              change > 0 ? delay : delay + duration, [link = link.get(), sender, change] {
                link->change_fault(sender, &Link::Faults::black_hole_count, change);
              });
        }
      }
    }
  }

  void wait_for_copies() {
    context_.scheduler.run_for(std::max<Duration>(fault_end_time_ - context_.get_time(), 0ns) +
                               kDeliveryDuration);
    cluster_.wait_until_healthy();
  }

  OperationResult run_once(GatewayHost& gateway, const Operation& operation) {
    std::optional<OperationResult> reply;
    gateway.submit_operation(operation,
                             [&reply](const OperationResult& result) { reply = result; });
    wait_until([&reply] { return reply.has_value(); });
    return reply.value();
  }

  OperationResult run_with_retries(GatewayHost& gateway, const Operation& operation) {
    while (true) {
      if (OperationResult result = run_once(gateway, operation); is_definite(result.status)) {
        return result;
      }
      context_.scheduler.run_for(kRetryDelay);
    }
  }

  void wait_until(const std::function<bool()>& condition) {
    const Duration timeout = fault_end_time_ + kProgressTimeout - context_.get_time();
    require(timeout > 0ns && context_.scheduler.run_until(condition, timeout),
            "no progress: a request has no definite answer {} after the fault", kProgressTimeout);
  }

  Context& context_;
  Cluster& cluster_;
  GatewayHost& first_gateway_;
  GatewayHost& second_gateway_;
  TrueTime fault_end_time_ = context_.get_time();
};

}  // namespace

void check_stale_copies(Context& context, Cluster& cluster) {
  context.trace_event("the trials of stale copies start");
  for (GatewayHost* gateway : cluster.get_gateways()) {
    gateway->set_availability_required(false);
  }
  StaleCopyTrial trial(context, cluster);
  trial.check_release();
  trial.check_creation();
  trial.check_resume(context.random.draw_element({SaleAction::kPause, SaleAction::kClose}));
  trial.check_edit();
  trial.check_expired_release();
  trial.check_tour_resume();
}

}  // namespace tallytree::simulation
