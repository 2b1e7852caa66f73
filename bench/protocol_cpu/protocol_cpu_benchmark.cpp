// Measures the protocol logic's CPU time per granted claim, by role. All nodes run in one thread on
// virtual time, so batch sizes do not depend on the machine's load. Sockets, TLS, disks and the
// client protocols are not included. Each shard gets its share of the full on-sale: 100 gateways,
// 5 combiners and 375,000 claims per second.
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <CLI/CLI.hpp>

#include <array>
#include <deque>
#include <string>

#include "protocol/gateway/gateway.h"
#include "virtual_host.h"

namespace tallytree::bench {
namespace {

constexpr int kGatewaysPerShard = 100;
constexpr int kGatewaysPerCombiner = 20;
constexpr Duration kStepInterval = 250us;
constexpr int kStepsPerClientWrite = 16;
constexpr int kClaimsPerClientWrite = 15;
constexpr std::size_t kKeySize = 36;
// With --gaps: a window of claims is retried at once, as after an outage.
constexpr int kStepsPerRetry = 1600;
constexpr Duration kSettleDuration = 1s;

struct Options {
  int shard_count = 2;
  int sale_count = 1000;
  int duration_ms = 3000;
  bool has_gaps = false;
};

// The clients of one gateway.
struct Clients final : ClientHandler {
  struct Claim {
    const std::string* sale;
    std::array<char, kKeySize> key;
    bool is_client_disconnected = false;
  };

  Clients(VirtualHost& gateway_host, Gateway& gateway_node)
      : host(gateway_host), gateway(gateway_node) {
    gateway.set_client_handler(*this);
  }

  void complete_claim(RequestToken token, const ClaimResult& result) override {
    if (result.status == Status::kGranted) {
      const bool is_written = token == 0;
      granted_count += is_written ? 1 : 0;
      gateway.report_delivery(result.delivery, is_written);
    }
  }
  void complete_operation(RequestToken /*token*/, const OperationResult& /*result*/) override {}
  void handle_sale_change(const SaleRecord& /*record*/) override {}

  void submit_claims(TimePoint now) {
    for (const Claim& claim : claims) {
      gateway.submit_claim(claim.is_client_disconnected ? 1 : 0, *claim.sale,
                           {claim.key.data(), kKeySize}, 1, now);
      if (claim.is_client_disconnected) {
        retries.push_back({claim.sale, claim.key});
      }
    }
    claims.clear();
  }

  VirtualHost& host;
  Gateway& gateway;
  std::vector<Claim> claims;
  std::vector<Claim> retries;
  std::uint64_t granted_count = 0;
};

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
      clients_.emplace_back(host, dynamic_cast<Gateway&>(host.get_node()));
    }
    for (auto& [id, host] : hosts_) {
      for (const NodeId peer : list_dialed_peers(host.get_config())) {
        host.connect_peer(hosts_.at(peer));
        hosts_.at(peer).connect_peer(host);
      }
    }
  }

  // Returns false unless every claim was granted.
  bool run_phases() {
    for (auto& [id, host] : hosts_) {
      if (ReplicaNode* replica = host.find_replica()) {
        replica->request_bootstrap(now_);
      }
    }
    run_idle_steps();
    create_sales();
    run_idle_steps();
    take_cpu_times();
    const std::uint64_t claim_count = run_claim_steps();
    const std::map<std::string, Duration> cpu_times = take_cpu_times();
    run_idle_steps();
    std::uint64_t granted_count = 0;
    for (const Clients& clients : clients_) {
      granted_count += clients.granted_count;
    }
    fmt::print("claims={} granted={}", claim_count, granted_count);
    for (const auto& [name, cpu_time] : cpu_times) {
      fmt::print(" {}_ns={}", name, cpu_time / 1ns / claim_count);
    }
    fmt::print("\n");
    return granted_count == claim_count;
  }

 private:
  static NodeId create_id(Role role, int index, int shard = 0) {
    return {role, static_cast<std::uint8_t>(shard), static_cast<std::uint16_t>(index)};
  }

  VirtualHost& add_host(NodeId id, std::vector<NodeId> parents = {}) {
    const TreeConfig config{id, std::move(parents),
                            static_cast<std::uint8_t>(options_.shard_count)};
    return hosts_.try_emplace(id, config, now_, hosts_.size()).first->second;
  }

  void create_sales() {
    for (int index = 0; index < options_.sale_count; ++index) {
      Clients& clients = clients_[index % clients_.size()];
      const std::string& name = sale_names_.emplace_back(fmt::format("benchmark-sale-{}", index));
      clients.gateway.submit_operation(0, CreateSale{name, {kMaxCapacity}}, now_);
      clients.host.request_step();
    }
  }

  void run_step() {
    now_ += kStepInterval;
    for (auto& [id, host] : hosts_) {
      if (id.role != Role::kGateway) {
        host.run_step({});
      }
    }
    for (Clients& clients : clients_) {
      clients.host.run_step([this, &clients] { clients.submit_claims(now_); });
    }
  }

  void run_idle_steps(Duration duration = kSettleDuration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      run_step();
    }
  }

  // Returns the number of claims. The popularity of the sales follows Zipf's law.
  std::uint64_t run_claim_steps() {
    std::vector<double> weights;
    for (int rank = 1; rank <= options_.sale_count; ++rank) {
      weights.push_back(1.0 / rank);
    }
    std::discrete_distribution<std::size_t> draw_sale(weights.begin(), weights.end());
    std::mt19937_64 random(options_.sale_count);
    std::uint64_t claim_count = 0;
    const auto step_count = options_.duration_ms * 1ms / kStepInterval;
    for (int step = 0; step < step_count; ++step) {
      for (std::size_t index = step % kStepsPerClientWrite; index < clients_.size();
           index += kStepsPerClientWrite) {
        Clients& clients = clients_[index];
        for (int count = 0; count < kClaimsPerClientWrite; ++count) {
          clients.claims.push_back({&sale_names_[draw_sale(random)], {}, options_.has_gaps});
          fmt::format_to_n(clients.claims.back().key.data(), kKeySize, "{:0{}}", ++claim_count,
                           kKeySize);
        }
        if (!clients.gateway.can_defer_clients()) {
          clients.host.request_step();
        }
      }
      run_step();
      if (options_.has_gaps && ((step + 1) % kStepsPerRetry == 0 || step + 1 == step_count)) {
        run_retry_steps();
      }
    }
    return claim_count;
  }

  void run_retry_steps() {
    for (Clients& clients : clients_) {
      clients.host.request_step();
    }
    run_idle_steps(kSettleDuration / 10);
    for (Clients& clients : clients_) {
      clients.claims = std::exchange(clients.retries, {});
      clients.host.request_step();
    }
    run_idle_steps(kSettleDuration / 4);
  }

  // Returns the sum over the nodes of each role since the previous call.
  std::map<std::string, Duration> take_cpu_times() {
    std::map<std::string, Duration> cpu_times;
    for (auto& [id, host] : hosts_) {
      std::string name(format_role(id.role));
      if (const auto replica = host.get_node().get_status().replica) {
        name += replica->state == RaftState::kLeader ? "_leader" : "_followers";
      }
      cpu_times[name] += host.take_cpu_time();
    }
    return cpu_times;
  }

  Options options_;
  TimePoint now_ = TimePoint() + 1h;
  std::map<NodeId, VirtualHost> hosts_;
  std::deque<Clients> clients_;
  std::vector<std::string> sale_names_;
};

int run_main(int argument_count, char** arguments) {
  Options options;
  CLI::App app("Prints the protocol logic's CPU nanoseconds per claim, by role.");
  app.add_option("--shards", options.shard_count)->check(CLI::Range(1, 8));
  app.add_option("--sales", options.sale_count)->check(CLI::Range(1, 10'000));
  app.add_option("--duration-ms", options.duration_ms, "Virtual time with claims")
      ->check(CLI::Range(10, 60'000));
  app.add_flag("--gaps", options.has_gaps, "Every claim becomes a gap and is then retried");
  CLI11_PARSE(app, argument_count, arguments);
  spdlog::set_level(spdlog::level::off);
  return Benchmark(options).run_phases() ? 0 : 1;
}

}  // namespace
}  // namespace tallytree::bench

int main(int argc, char** argv) { return tallytree::bench::run_main(argc, argv); }
