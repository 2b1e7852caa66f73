// Measures the protocol logic's CPU time per granted claim, by role. All nodes run in one thread on
// virtual time, so batch sizes do not depend on the machine's load. Sockets, TLS, disks and the
// client protocols are not included. Each shard gets its share of the full on-sale: 100 gateways,
// 5 combiners and by default 375,000 claims per second. The time of the confirmations, releases,
// expiries and reads counts towards the claims.
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <CLI/CLI.hpp>

#include <cmath>
#include <deque>
#include <random>
#include <string>

#include "gateway_clients.h"
#include "virtual_host.h"

namespace tallytree::bench {
namespace {

constexpr int kGatewaysPerShard = 100;
constexpr int kGatewaysPerCombiner = 20;
constexpr Duration kStepInterval = 250us;
constexpr int kStepsPerClientWrite = 16;
constexpr Duration kClientWriteInterval = kStepsPerClientWrite * kStepInterval;
// With --gaps: a window of claims is retried at once, as after an outage.
constexpr int kStepsPerRetry = 1600;
constexpr Duration kSettleDuration = 1s;
constexpr Duration kCheckoutDelay = 400ms;
// The digits of the highest ClaimId::key_number.
constexpr std::size_t kMinKeySize = 10;

struct Options {
  int shard_count = 2;
  int sale_count = 1000;
  double zipf_exponent = 1;
  int duration_ms = 3000;
  int claims_per_write = 15;
  int max_quantity = 1;
  std::size_t key_size = 36;
  std::uint32_t hold_seconds = 0;
  int confirm_percent = 70;
  int release_percent = 10;
  int reads_per_second = 0;
  bool has_gaps = false;
  std::uint32_t customer_count = 0;
};

// Draws the index of a sale.
std::discrete_distribution<std::uint16_t> create_zipf_distribution(const Options& options) {
  std::vector<double> weights;
  for (int rank = 1; rank <= options.sale_count; ++rank) {
    weights.push_back(std::pow(rank, -options.zipf_exponent));
  }
  return {weights.begin(), weights.end()};
}

class Benchmark {
 public:
  explicit Benchmark(const Options& options) : options_(options) {
    const int gateway_count = options.shard_count * kGatewaysPerShard;
    const int combiner_count = gateway_count / kGatewaysPerCombiner;
    for (int index = 0; index < static_cast<int>(kDefaultReplicaCount); ++index) {
      add_host(create_id(Role::kRoot, index));
      for (int shard = 0; shard < options.shard_count; ++shard) {
        add_host(create_id(Role::kShard, index, shard));
      }
    }
    for (int index = 0; index < combiner_count; ++index) {
      add_host(create_id(Role::kCombiner, index));
    }
    for (int index = 0; index < gateway_count; ++index) {
      VirtualHost& host = add_host(create_id(Role::kGateway, index),
                                   {create_id(Role::kCombiner, index % combiner_count)});
      clients_.emplace_back(host, state_, now_);
    }
    for (auto& [id, host] : hosts_) {
      for (const NodeId peer : list_dialed_peers(host.get_config())) {
        host.connect_peer(hosts_.at(peer));
        hosts_.at(peer).connect_peer(host);
      }
    }
  }

  // Returns false unless every request succeeded, and the sales count the expected holds.
  bool run_phases() {
    for (auto& [id, host] : hosts_) {
      if (ReplicaNode* replica = host.find_replica()) {
        replica->request_bootstrap(now_);
      }
    }
    run_idle_steps();
    if (options_.customer_count > 0) {
      clients_.front().create_tour();
      run_idle_steps();
    }
    create_sales();
    run_idle_steps();
    // Expiries reach their steady rate after one hold duration.
    run_claim_steps(has_expiries() ? options_.hold_seconds * 1s : 0s);
    const std::uint64_t first_claim_count = requested_.claims;
    take_cpu_times();
    run_claim_steps(options_.duration_ms * 1ms);
    const std::map<std::string, Duration> cpu_times = take_cpu_times();
    const std::uint64_t claim_count = requested_.claims - first_claim_count;
    run_idle_steps(kSettleDuration + (has_expiries() ? options_.hold_seconds * 1s : 0s));

    const Counts completed = state_.completed;
    fmt::print("claims={} granted={} confirmed={} released={} reads={}", requested_.claims,
               completed.claims, completed.confirmations, completed.releases, completed.reads);
    for (const auto& [name, cpu_time] : cpu_times) {
      fmt::print(" {}_ns={}", name, cpu_time / 1ns / claim_count);
    }
    fmt::print("\n");
    if (completed != requested_) {
      fmt::print(stderr, "expected granted={} confirmed={} released={} reads={}\n",
                 requested_.claims, requested_.confirmations, requested_.releases,
                 requested_.reads);
      return false;
    }
    return options_.hold_seconds == 0 || check_holds();
  }

 private:
  static NodeId create_id(Role role, int index, int shard = 0) {
    return {role, static_cast<std::uint8_t>(shard), static_cast<std::uint16_t>(index)};
  }

  [[nodiscard]] bool has_expiries() const {
    return options_.confirm_percent + options_.release_percent < 100;
  }

  VirtualHost& add_host(NodeId id, std::vector<NodeId> parents = {}) {
    const TreeConfig config{id, std::move(parents),
                            static_cast<std::uint8_t>(options_.shard_count)};
    return hosts_.try_emplace(id, config, now_, hosts_.size()).first->second;
  }

  void create_sales() {
    const SaleSettings settings{.capacity = kMaxCapacity,
                                .max_quantity = static_cast<Quantity>(options_.max_quantity),
                                .hold_seconds = options_.hold_seconds};
    for (int index = 0; index < options_.sale_count; ++index) {
      state_.sale_names.push_back(fmt::format("benchmark-sale-{}", index));
      clients_[index % clients_.size()].create_sale(state_.sale_names.back(), settings);
    }
  }

  // One in kStepsPerClientWrite gateways gets a write, with `claim_count` new claims.
  void run_step(int claim_count) {
    for (std::size_t index = step_count_++ % kStepsPerClientWrite; index < clients_.size();
         index += kStepsPerClientWrite) {
      GatewayClients& clients = clients_[index];
      for (int count = 0; count < claim_count; ++count) {
        clients.queue_claim(draw_claim());
      }
      clients.queue_checkouts();
      clients.write_requests(claim_count > 0);
    }
    now_ += kStepInterval;
    for (auto& [id, host] : hosts_) {
      if (id.role != Role::kGateway) {
        host.run_step({});
      }
    }
    for (GatewayClients& clients : clients_) {
      clients.run_step();
    }
  }

  void run_idle_steps(Duration duration = kSettleDuration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      run_step(0);
    }
  }

  ClaimId draw_claim() {
    ClaimId claim{static_cast<std::uint32_t>(++requested_.claims), draw_sale_index_(random_),
                  options_.has_gaps ? Outcome::kDisconnect : Outcome::kKeep,
                  static_cast<std::uint8_t>(1 + random_() % options_.max_quantity)};
    if (options_.hold_seconds == 0) {
      return claim;
    }
    const auto percent = static_cast<int>(random_() % 100);
    HoldStatus final_status = HoldStatus::kExpired;
    if (percent < options_.confirm_percent) {
      claim.outcome = Outcome::kConfirm;
      final_status = HoldStatus::kConfirmed;
      ++requested_.confirmations;
    } else if (percent < options_.confirm_percent + options_.release_percent) {
      claim.outcome = Outcome::kRelease;
      final_status = HoldStatus::kReleased;
      ++requested_.releases;
    }
    expected_holds_[final_status] += claim.quantity;
    return claim;
  }

  void run_claim_steps(Duration duration) {
    const auto step_count = duration / kStepInterval;
    std::int64_t read_count = 0;
    for (int step = 1; step <= step_count; ++step) {
      for (; read_count < step * kStepInterval * options_.reads_per_second / 1s; ++read_count) {
        clients_[++requested_.reads % clients_.size()].queue_read(draw_sale_index_(random_));
      }
      run_step(options_.claims_per_write);
      if (options_.has_gaps && (step % kStepsPerRetry == 0 || step == step_count)) {
        run_retry_steps();
      }
    }
  }

  void run_retry_steps() {
    run_idle_steps(kSettleDuration / 10);
    for (GatewayClients& clients : clients_) {
      clients.queue_retries();
    }
    run_idle_steps(kSettleDuration / 4);
  }

  // Reads every sale, and compares the sums of their seats with expected_holds_.
  bool check_holds() {
    state_.read_holds = {};
    for (int index = 0; index < options_.sale_count; ++index) {
      clients_[index % clients_.size()].queue_read(index);
    }
    run_idle_steps();
    const auto format_holds = [](const HoldCounts& holds) {
      return fmt::format("{} confirmed, {} released and {} expired", holds[HoldStatus::kConfirmed],
                         holds[HoldStatus::kReleased], holds[HoldStatus::kExpired]);
    };
    if (state_.read_holds != expected_holds_) {
      fmt::print(stderr, "the sales have {} seats, expected {}\n", format_holds(state_.read_holds),
                 format_holds(expected_holds_));
    }
    return state_.read_holds == expected_holds_;
  }

  // Returns the sum over the nodes of each role since the previous call.
  std::map<std::string, Duration> take_cpu_times() {
    std::map<std::string, Duration> cpu_times;
    for (auto& [id, host] : hosts_) {
      cpu_times[host.update_role_name()] += host.take_cpu_time();
    }
    return cpu_times;
  }

  Options options_;
  TimePoint now_ = TimePoint() + 1h;
  std::map<NodeId, VirtualHost> hosts_;
  ClientState state_{.key_size = options_.key_size,
                     .customer_count = options_.customer_count,
                     .checkout_delay = kCheckoutDelay};
  std::deque<GatewayClients> clients_;
  std::mt19937_64 random_{static_cast<std::uint64_t>(options_.sale_count)};
  std::discrete_distribution<std::uint16_t> draw_sale_index_ = create_zipf_distribution(options_);
  std::size_t step_count_ = 0;
  Counts requested_;
  HoldCounts expected_holds_;
};

int run_main(int argument_count, char** arguments) {
  Options options;
  CLI::App app("Prints the protocol logic's CPU nanoseconds per claim, by role.");
  app.option_defaults()->always_capture_default();
  app.add_option("--shards", options.shard_count)->check(CLI::Range(1, 32));
  app.add_option("--sales", options.sale_count)->check(CLI::Range(1, 10'000));
  app.add_option("--zipf", options.zipf_exponent, "The skew of the sales' popularity; 0 is uniform")
      ->check(CLI::Range(0.0, 4.0));
  app.add_option("--duration-ms", options.duration_ms, "Virtual time of the measurement")
      ->check(CLI::Range(10, 60'000));
  app.add_option("--claims-per-write", options.claims_per_write,
                 fmt::format("Each gateway gets one write in {} ms", kClientWriteInterval / 1ms))
      ->check(CLI::Range(1, 200));
  app.add_option("--max-quantity", options.max_quantity, "Quantities are uniform from 1 to this")
      ->check(CLI::Range(1, 10));
  CLI::Option* key_size =
      app.add_option("--key-size", options.key_size)->check(CLI::Range(kMinKeySize, kMaxKeySize));
  app.add_option("--customers", options.customer_count,
                 "Put the sales in a tour whose limits no customer reaches; 0 is no tour")
      ->excludes(key_size);
  CLI::Option* holds = app.add_option("--hold-seconds", options.hold_seconds,
                                      "Holds that are neither confirmed nor released expire")
                           ->check(CLI::Range(1, 600));
  app.add_option("--confirm-percent", options.confirm_percent)
      ->check(CLI::Range(0, 100))
      ->needs(holds);
  app.add_option("--release-percent", options.release_percent, "Limited to the unconfirmed holds")
      ->check(CLI::Range(0, 100))
      ->needs(holds);
  app.add_option("--reads-per-second", options.reads_per_second, "Over all gateways")
      ->check(CLI::Range(0, 1'000'000));
  app.add_flag("--gaps", options.has_gaps, "Every claim becomes a gap and is then retried")
      ->excludes(holds);
  CLI11_PARSE(app, argument_count, arguments);
  spdlog::set_level(spdlog::level::off);
  return Benchmark(options).run_phases() ? 0 : 1;
}

}  // namespace
}  // namespace tallytree::bench

int main(int argc, char** argv) { return tallytree::bench::run_main(argc, argv); }
