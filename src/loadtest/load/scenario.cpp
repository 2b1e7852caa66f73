#include "loadtest/load/scenario.h"

#include <fmt/format.h>

#include <algorithm>

#include "loadtest/check/key_text.h"
#include "loadtest/load/scenario_override.h"
#include "protocol/gateway/sale_list.h"
#include "protocol/wire/tour.h"
#include "server/config/cluster_config.h"
#include "server/config/text_file.h"
#include "server/config/toml_reader.h"

namespace tallytree {
namespace {

// RunTime overflows after 71 minutes, and a key index after 2^32 keys.
constexpr double kMaxSeconds = 3600;
constexpr double kMaxRequestCount = 2e9;
constexpr double kMaxRate = 1e8;

template <typename Integer>
void read_integer(const TomlReader& table, std::string_view key, std::int64_t min_value,
                  std::int64_t max_value, Integer& value) {
  value = static_cast<Integer>(table.get_integer(key, min_value, max_value, value));
}

void read_number(const TomlReader& table, std::string_view key, double max_value, double& value) {
  value = table.get_number(key, 0, max_value, value);
}

void read_milliseconds(const TomlReader& table, std::string_view key, double min_value,
                       double max_value, Duration& value) {
  value = std::chrono::round<Duration>(table.get_number(key, min_value, max_value, value / 1.0ms) *
                                       1.0ms);
}

// Returns the index of the value of `key` in `choices`.
std::size_t read_choice(const TomlReader& table, std::string_view key,
                        const std::vector<std::string_view>& choices) {
  const std::string value = table.get_string(key);
  const auto choice = std::find(choices.begin(), choices.end(), value);
  if (choice == choices.end()) {
    table.throw_error(
        key, fmt::format("'{}' must be one of {}, got '{}'", key, fmt::join(choices, ", "), value));
  }
  return static_cast<std::size_t>(choice - choices.begin());
}

void read_cluster(const TomlReader& table, Scenario& scenario) {
  table.check_keys({"gateways", "peak_rate", "shards", "root_replicas", "shard_replicas",
                    "combiners", "upper_combiners", "routing", "parents", "pacing",
                    "hedge_delay_ms", "commit_interval_us", "tls_on_loopback", "own_addresses"});
  scenario.has_own_addresses = table.get_boolean("own_addresses", false);
  PlanOptions& plan = scenario.cluster;
  plan.tls_on_loopback = table.get_boolean("tls_on_loopback", false);
  plan.tuning = read_tree_tuning(table);
  read_integer(table, "gateways", 1, 10'000, plan.gateway_count);
  read_number(table, "peak_rate", kMaxRate, plan.peak_rate);
  read_integer(table, "shards", 0, kMaxShardCount, plan.shard_count);
  read_integer(table, "root_replicas", kDefaultReplicaCount, kMaxReplicaCount,
               plan.root_replica_count);
  read_integer(table, "shard_replicas", kDefaultReplicaCount, kMaxReplicaCount,
               plan.shard_replica_count);
  read_integer(table, "parents", 0, 16, plan.parent_count);
  if (table.has_key("combiners") || table.has_key("upper_combiners")) {
    plan.combiner_counts = {static_cast<std::uint32_t>(table.get_integer("combiners", 0, 1000))};
  }
  if (table.has_key("upper_combiners")) {
    plan.combiner_counts.push_back(
        static_cast<std::uint32_t>(table.get_integer("upper_combiners", 1, 1000)));
  }
  if (table.has_key("routing")) {
    const std::optional<Routing> routing = parse_routing(table.get_string("routing"));
    if (!routing) {
      table.throw_error("routing", fmt::format("'routing' must be tree or pyramid, got '{}'",
                                               table.get_string("routing")));
    }
    plan.routing = *routing;
  }
}

void read_sales(const TomlReader& table, SaleOptions& sales) {
  table.check_keys({"count", "capacity", "skew", "max_quantity", "hold_seconds",
                    "waitlist_capacity", "first_seat", "capacity_ratio", "openings",
                    "opening_interval_ms"});
  read_integer(table, "count", 1, kMaxLiveSaleCount, sales.count);
  sales.capacity = static_cast<SeatCount>(table.get_integer("capacity", 1, kMaxCapacity));
  read_number(table, "skew", 4, sales.skew);
  read_integer(table, "max_quantity", 1, 16, sales.max_quantity);
  read_integer(table, "hold_seconds", 0, kMaxHoldSeconds, sales.hold_seconds);
  read_integer(table, "waitlist_capacity", 0, kMaxWaitlistCapacity, sales.waitlist_capacity);
  read_integer(table, "first_seat", 1, kMaxCapacity, sales.first_seat);
  sales.capacity_ratio = table.get_number("capacity_ratio", 1, 1e6, sales.capacity_ratio);
  read_integer(table, "openings", 1, sales.count, sales.opening_count);
  read_milliseconds(table, "opening_interval_ms", 1, 1000 * kMaxSeconds, sales.opening_interval);
}

void read_tour(const TomlReader& table, Scenario& scenario) {
  table.check_keys({"max_per_customer", "max_claims_per_customer", "bot_fraction", "bots",
                    "waitlist_fraction", "min_quantity_fraction", "best_available_fraction",
                    "list_size"});
  TourTraffic& tour = scenario.tour;
  tour.is_enabled = true;
  read_integer(table, "max_per_customer", 0, kMaxCustomerLimit, tour.max_per_customer);
  tour.max_claims_per_customer = tour.max_per_customer == 0 ? 0 : kDefaultClaimLimit;
  read_integer(table, "max_claims_per_customer", 0, kMaxCustomerLimit,
               tour.max_claims_per_customer);
  read_number(table, "bot_fraction", 1, tour.bot_fraction);
  read_integer(table, "bots", 1, 100'000'000, tour.bot_count);
  read_number(table, "waitlist_fraction", 1, tour.waitlist_fraction);
  read_number(table, "min_quantity_fraction", 1, tour.min_quantity_fraction);
  read_number(table, "best_available_fraction", 1, tour.best_available_fraction);
  read_integer(table, "list_size", 1, kMaxSaleListCount, tour.list_size);
  if (tour.min_quantity_fraction != 0 && scenario.sales.hold_seconds == 0 &&
      scenario.sales.waitlist_capacity == 0) {
    table.throw_error(
        "min_quantity_fraction",
        "'min_quantity_fraction' needs sales.hold_seconds or sales.waitlist_capacity");
  }
}

void read_checkout(const TomlReader& table, CheckoutOptions& checkout) {
  table.check_keys({"release_fraction", "expiry_fraction", "max_delay_ms"});
  read_number(table, "release_fraction", 1, checkout.release_fraction);
  read_number(table, "expiry_fraction", 1, checkout.expiry_fraction);
  read_milliseconds(table, "max_delay_ms", 0, 600'000, checkout.max_delay);
}

void read_traffic(const TomlReader& table, TrafficOptions& traffic) {
  table.check_keys({"gateway_skew", "read_fraction", "hot_keys", "hot_key_fraction",
                    "double_click_fraction", "double_click_delay_ms", "leave_fraction",
                    "return_fraction", "return_delay_ms", "new_connection_fraction",
                    "resumption_fraction", "linger_ms", "max_key_bytes"});
  read_number(table, "gateway_skew", 4, traffic.gateway_skew);
  read_number(table, "read_fraction", 1, traffic.read_fraction);
  read_integer(table, "hot_keys", 1, 1000, traffic.hot_key_count);
  read_number(table, "hot_key_fraction", 1, traffic.hot_key_fraction);
  read_number(table, "double_click_fraction", 1, traffic.double_click_fraction);
  read_milliseconds(table, "double_click_delay_ms", 0, 60'000, traffic.double_click_delay);
  read_number(table, "leave_fraction", 1, traffic.leave_fraction);
  read_number(table, "return_fraction", 1, traffic.return_fraction);
  read_milliseconds(table, "return_delay_ms", 0, 60'000, traffic.return_delay);
  read_integer(table, "max_key_bytes", kKeyTextSize, kMaxKeySize, traffic.max_key_size);
  read_number(table, "new_connection_fraction", 1, traffic.new_connection_fraction);
  read_number(table, "resumption_fraction", 1, traffic.resumption_fraction);
  read_milliseconds(table, "linger_ms", 0, 3'600'000, traffic.linger_time);
}

void read_retry(const TomlReader& table, RetryOptions& retry) {
  table.check_keys(
      {"max_attempts", "backoff_ms", "timeout_ms", "deadline_ms", "ignore_retry_after"});
  read_integer(table, "max_attempts", 1, 32, retry.max_attempts);
  read_milliseconds(table, "backoff_ms", 0, 1000, retry.backoff);
  read_milliseconds(table, "timeout_ms", 1, 10'000, retry.timeout);
  read_milliseconds(table, "deadline_ms", 0, 120'000, retry.deadline);
  retry.ignores_retry_after = table.get_boolean("ignore_retry_after", false);
}

void read_generator(const TomlReader& table, GeneratorOptions& generator) {
  table.check_keys({"protocol", "threads", "connections_per_gateway", "flush_interval_ms",
                    "poll_interval_ms", "max_lag_ms", "nice", "batch_size", "unordered_replies",
                    "consume_changes"});
  if (table.has_key("protocol")) {
    generator.protocol =
        static_cast<ClientProtocol>(read_choice(table, "protocol", {"resp", "http"}));
  }
  read_integer(table, "threads", 0, 64, generator.thread_count);
  read_integer(table, "connections_per_gateway", 1, 10'000, generator.connections_per_gateway);
  read_integer(table, "batch_size", 0, 1000, generator.batch_size);
  generator.consumes_changes = table.get_boolean("consume_changes", false);
  generator.has_unordered_replies = table.get_boolean("unordered_replies", false);
  if (generator.has_unordered_replies &&
      (generator.protocol != ClientProtocol::kResp || generator.batch_size != 0)) {
    table.throw_error("unordered_replies",
                      "'unordered_replies' needs protocol = \"resp\" and batch_size = 0");
  }
  read_milliseconds(table, "flush_interval_ms", 0, 100, generator.flush_interval);
  read_milliseconds(table, "poll_interval_ms", 0, 10, generator.poll_interval);
  read_milliseconds(table, "max_lag_ms", 0, 60'000, generator.max_lag);
  read_integer(table, "nice", -20, 19, generator.nice_increment);
}

std::vector<LoadPhase> read_phases(const TomlReader& root) {
  std::vector<LoadPhase> phases;
  for (const TomlReader& table : root.get_tables("phase")) {
    table.check_keys({"seconds", "rate", "end_rate"});
    LoadPhase& phase = phases.emplace_back();
    phase.seconds = table.get_number("seconds", 0.001, kMaxSeconds);
    phase.start_rate = table.get_number("rate", 0, kMaxRate);
    phase.end_rate = table.get_number("end_rate", 0, kMaxRate, phase.start_rate);
  }
  if (get_duration(phases) > kMaxSeconds * 1s || count_requests(phases) > kMaxRequestCount) {
    root.throw_error("phase", fmt::format("the phases exceed {} seconds or {} requests",
                                          kMaxSeconds, kMaxRequestCount));
  }
  if (phases.empty()) {
    root.throw_error("phase", "a scenario needs at least one [[phase]] table");
  }
  return phases;
}

CoreList read_core_list(const TomlReader& table, std::string_view key) {
  if (!table.has_key(key)) {
    return {};
  }
  const std::string text = table.get_string(key);
  const std::optional<CoreList> cores = parse_core_list(text);
  if (!cores) {
    table.throw_error(
        key, fmt::format("'{}' must be a list of cores such as '0-7,16', got '{}'", key, text));
  }
  return *cores;
}

void read_cores(const TomlReader& table, CoreOptions& cores) {
  table.check_keys({"nodes", "root", "shard", "combiner", "gateway", "generator"});
  cores.generator = read_core_list(table, "generator");
  for (const Role role : {Role::kRoot, Role::kShard, Role::kCombiner, Role::kGateway}) {
    const std::string_view key = table.has_key(format_role(role)) ? format_role(role) : "nodes";
    if (table.has_key(key)) {
      cores.roles[role] = read_core_list(table, key);
    }
  }
}

// Reads the keys that depend on fault.action.
void read_fault_arguments(const TomlReader& table, ScheduledFault& fault) {
  if (fault.action == FaultAction::kStarve) {
    table.check_keys({"at_seconds", "action", "duration_seconds", "threads", "cores"});
    fault.thread_count = static_cast<std::uint32_t>(table.get_integer("threads", 1, 1000));
    fault.cores = read_core_list(table, "cores");
    return;
  }
  if (fault.action == FaultAction::kSlowSync) {
    table.check_keys({"at_seconds", "action", "duration_seconds", "target", "delay_ms"});
    fault.sync_delay = table.get_integer("delay_ms", 1, 10'000) * 1ms;
  } else if (fault.action == FaultAction::kCut) {
    table.check_keys({"at_seconds", "action", "duration_seconds", "target", "shard"});
    fault.shard = static_cast<std::uint8_t>(table.get_integer("shard", 0, kMaxShardCount - 1));
  } else {
    table.check_keys({"at_seconds", "action", "duration_seconds", "target"});
  }
  fault.target = table.get_string("target");
  if (!parse_node_id(fault.target)) {
    read_choice(
        table, "target",
        {"combiner", "gateway", "shard_leader", "shard_follower", "root_leader", "root_follower",
         "shards", "roots", "shard_leader_machine", "root_leader_machine"});
  }
}

ScheduledFault read_fault(const TomlReader& table, Duration load_duration) {
  table.check_keys({"at_seconds", "action", "duration_seconds", "target", "threads", "cores",
                    "delay_ms", "shard"});
  ScheduledFault fault;
  fault.start = std::chrono::round<Duration>(
      table.get_number("at_seconds", 0, std::chrono::duration<double>(load_duration).count()) *
      1.0s);
  fault.action = static_cast<FaultAction>(
      read_choice(table, "action", {kFaultActionNames.begin(), kFaultActionNames.end()}));
  read_fault_arguments(table, fault);
  fault.duration =
      std::chrono::round<Duration>(table.get_number("duration_seconds", 0, kMaxSeconds, 0) * 1.0s);
  return fault;
}

Scenario read_scenario(const TomlReader& root) {
  root.check_keys({"cluster", "sales", "tour", "checkout", "traffic", "retry", "generator", "cores",
                   "phase", "fault"});
  Scenario scenario;
  scenario.phases = read_phases(root);
  scenario.cluster.peak_rate = std::max(1.0, get_peak_rate(scenario.phases));
  if (!root.has_key("sales")) {
    root.throw_error("sales", "a scenario needs a [sales] table with a capacity");
  }
  const auto read_table = [&root](std::string_view key, auto read, auto& options) {
    if (const std::optional<TomlReader> table = root.get_table(key)) {
      read(*table, options);
    }
  };
  read_table("cluster", read_cluster, scenario);
  read_table("sales", read_sales, scenario.sales);
  if (get_opening_time(scenario, scenario.sales.opening_count - 1) >
      get_duration(scenario.phases)) {
    root.throw_error("sales", "the last of sales.openings is after the end of the last phase");
  }
  read_table("tour", read_tour, scenario);
  read_table("checkout", read_checkout, scenario.checkout);
  read_table("traffic", read_traffic, scenario.traffic);
  read_table("retry", read_retry, scenario.retry);
  read_table("generator", read_generator, scenario.generator);
  read_table("cores", read_cores, scenario.cores);
  for (const TomlReader& table : root.get_tables("fault")) {
    scenario.faults.push_back(read_fault(table, get_duration(scenario.phases)));
  }
  return scenario;
}

}  // namespace

Scenario parse_scenario(const std::string& text, const std::string& source_name,
                        const std::vector<std::string>& overrides) {
  // The original text goes first, so that its errors have its line numbers.
  Scenario scenario = read_scenario(TomlReader::parse_text(text, source_name));
  if (overrides.empty()) {
    return scenario;
  }
  return read_scenario(
      TomlReader::parse_text(apply_overrides(text, overrides), source_name + " after --set"));
}

Scenario load_scenario(const std::filesystem::path& path,
                       const std::vector<std::string>& overrides) {
  return parse_scenario(read_text_file(path), path.string(), overrides);
}

Duration get_duration(const std::vector<LoadPhase>& phases) {
  double seconds = 0;
  for (const LoadPhase& phase : phases) {
    seconds += phase.seconds;
  }
  return std::chrono::round<Duration>(seconds * 1.0s);
}

Duration get_opening_time(const Scenario& scenario, std::uint32_t group) {
  const auto first_load = std::ranges::find_if(scenario.phases, [](const LoadPhase& phase) {
    return phase.start_rate + phase.end_rate > 0;
  });
  return get_duration({scenario.phases.begin(), first_load}) +
         group * scenario.sales.opening_interval;
}

double count_requests(const std::vector<LoadPhase>& phases) {
  double request_count = 0;
  for (const LoadPhase& phase : phases) {
    request_count += phase.seconds * (phase.start_rate + phase.end_rate) / 2;
  }
  return request_count;
}

double get_peak_rate(const std::vector<LoadPhase>& phases) {
  double rate = 0;
  for (const LoadPhase& phase : phases) {
    rate = std::max({rate, phase.start_rate, phase.end_rate});
  }
  return rate;
}

}  // namespace tallytree
