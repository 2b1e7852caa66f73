// Measures the root's CPU time for each kind of work, with scripted shards, and combiners, of
// which one has gateways. All nodes run in one thread on virtual time. A line gives nanoseconds per
// item and node, which include the fixed cost of the commits and frames.
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <CLI/CLI.hpp>

#include <algorithm>
#include <deque>
#include <functional>
#include <random>
#include <stdexcept>

#include "gateway_clients.h"
#include "scripted_shard.h"
#include "virtual_host.h"

namespace tallytree::bench {
namespace {

constexpr std::uint16_t kGatewayCount = 20;
constexpr Duration kStepInterval = 250us;
constexpr Duration kReportInterval = 3ms;
constexpr Duration kMaxPhaseTail = 60s;

struct Options {
  int shard_count = 32;
  int combiner_count = 1;
  int sale_count = 1000;
  int ledgers_per_report = 100;
  int report_count = 200;
};

class Benchmark {
 public:
  explicit Benchmark(const Options& options) : options_(options) {
    for (std::uint16_t index = 0; index < kDefaultReplicaCount; ++index) {
      add_host({Role::kRoot, 0, index});
    }
    for (int shard = 0; shard < options.shard_count; ++shard) {
      add_host({Role::kShard, static_cast<std::uint8_t>(shard), 0}, {},
               [this](const TreeConfig& config, Environment& environment) {
                 auto node = std::make_unique<ScriptedShard>(config, environment);
                 shards_.push_back(node.get());
                 return node;
               });
    }
    const NodeId combiner{Role::kCombiner, 0, 0};
    for (int index = 0; index < options.combiner_count; ++index) {
      add_host({Role::kCombiner, 0, static_cast<std::uint16_t>(index)});
    }
    for (std::uint16_t index = 0; index < kGatewayCount; ++index) {
      clients_.emplace_back(add_host({Role::kGateway, 0, index}, {combiner}), state_, now_);
    }
    for (auto& [id, host] : hosts_) {
      for (const NodeId peer : list_dialed_peers(host.get_config())) {
        if (peer.role != Role::kShard) {
          host.connect_peer(hosts_.at(peer));
          hosts_.at(peer).connect_peer(host);
        }
      }
      if (ReplicaNode* replica = host.find_replica()) {
        replica->request_bootstrap(now_);
      }
    }
    run_steps(3s);
  }

  // Throws std::runtime_error if the root leaves an item unanswered.
  void run_phases() {
    const std::uint64_t pair_count =
        std::uint64_t{1} * shards_.size() * options_.ledgers_per_report * options_.report_count;
    const auto capacity = static_cast<SeatCount>(shards_.size() * options_.report_count + 1);
    const auto add_key = [](ScriptedShard& shard, SaleId sale_id) { shard.add_keys(sale_id, 1); };
    using Counts = ScriptedShard::Counts;

    measure_phase("creation", options_.sale_count, [&] { create_sales(capacity); });
    measure_phase("block", pair_count, [&] { send_reports(add_key, &Counts::allocated_indexes); });
    measure_phase("change", pair_count,
                  [&] { send_reports(&ScriptedShard::add_change, &Counts::acknowledged_changes); });
    measure_phase("seal_and_alarm", sale_ids_.size(), [&] {
      for (const SaleId sale_id : sale_ids_) {
        shards_[sale_id.get_value() % shards_.size()]->add_keys(sale_id, capacity + 1);
      }
      wait_for_records([](const SaleRecord& record) { return record.has_alarm_fired; });
    });
    // The returns go to the same sales as these positions.
    const auto position_random = random_;
    const std::vector<SaleId> position_order = sale_ids_;
    measure_phase("position", pair_count,
                  [&] { send_reports(add_key, &Counts::allocated_indexes); });
    random_ = position_random;
    sale_ids_ = position_order;
    measure_phase("first_offer", sale_ids_.size(), [&] {
      for (const SaleId sale_id : sale_ids_) {
        shards_.front()->return_seat(sale_id);
      }
      wait_for_records([](const SaleRecord& record) { return record.offered_position > 0; });
    });
    measure_phase("transfer", pair_count,
                  [&] { send_reports(&ScriptedShard::return_seat, &Counts::assignments); });
  }

 private:
  VirtualHost& add_host(NodeId id, std::vector<NodeId> parents = {},
                        const VirtualHost::NodeFactory& create_node = {}) {
    const TreeConfig config{id, std::move(parents),
                            static_cast<std::uint8_t>(options_.shard_count)};
    return hosts_.try_emplace(id, config, now_, hosts_.size(), create_node).first->second;
  }

  void run_steps(Duration duration) {
    for (auto& [id, host] : hosts_) {
      if (id.role == Role::kShard) {
        host.request_step();
      }
    }
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += kStepInterval;
      for (auto& [id, host] : hosts_) {
        host.run_step({});
      }
    }
  }

  void wait_until(const std::function<bool()>& condition) {
    for (const TimePoint deadline = now_ + kMaxPhaseTail; !condition(); run_steps(1ms)) {
      if (now_ >= deadline) {
        throw std::runtime_error("the root has not answered every item of this phase");
      }
    }
  }

  // Waits until a shard has every sale, and each satisfies `is_match`.
  void wait_for_records(bool (*is_match)(const SaleRecord&)) {
    wait_until([&] {
      return std::ranges::count_if(shards_.front()->get_directory().get_records(),
                                   [&](const auto& entry) { return is_match(*entry.second); }) ==
             options_.sale_count;
    });
    // Lets the combiners and gateways receive them too.
    run_steps(10ms + 1us * options_.sale_count * options_.combiner_count);
  }

  void create_sales(SeatCount capacity) {
    for (int index = 0; index < options_.sale_count; ++index) {
      clients_[index % clients_.size()].create_sale(
          fmt::format("benchmark-sale-{}", index),
          {.capacity = capacity, .hold_seconds = 600, .waitlist_capacity = kMaxWaitlistCapacity});
    }
    wait_for_records([](const SaleRecord& /*record*/) { return true; });
    for (const auto& [version, record] : shards_.front()->get_directory().get_records()) {
      sale_ids_.push_back(record->id);
    }
  }

  // Each shard calls `add_item` for the random sales of each report. Waits until the sum of the
  // shards' `count` has grown by the number of those calls.
  void send_reports(const std::function<void(ScriptedShard&, SaleId)>& add_item,
                    std::uint64_t ScriptedShard::Counts::*count) {
    const auto sum_counts = [&] {
      std::uint64_t sum = 0;
      for (const ScriptedShard* shard : shards_) {
        sum += shard->get_counts().*count;
      }
      return sum;
    };
    std::uint64_t expected_sum = sum_counts();
    for (int report = 0; report < options_.report_count; ++report) {
      for (ScriptedShard* shard : shards_) {
        for (int index = 0; index < options_.ledgers_per_report; ++index, ++expected_sum) {
          std::swap(sale_ids_[index], sale_ids_[index + random_() % (sale_ids_.size() - index)]);
          add_item(*shard, sale_ids_[index]);
        }
      }
      run_steps(kReportInterval);
    }
    wait_until([&] { return sum_counts() == expected_sum; });
  }

  void measure_phase(std::string_view name, std::uint64_t item_count,
                     const std::function<void()>& run_phase) {
    for (auto& [id, host] : hosts_) {
      host.take_cpu_time();
    }
    const TimePoint start_time = now_;
    run_phase();
    fmt::print("{:<15} items={} duration_ms={}", name, item_count, (now_ - start_time) / 1ms);
    // The sum of the CPU times, and the number of nodes.
    std::map<std::string, std::pair<Duration, int>> totals;
    for (auto& [id, host] : hosts_) {
      if (id.role != Role::kShard && (id.role != Role::kCombiner || id.index == 0)) {
        auto& [cpu_time, node_count] =
            totals[id.role != Role::kRoot        ? std::string(format_role(id.role))
                   : host.get_node().is_leader() ? "root_leader"
                                                 : "root_follower"];
        cpu_time += host.take_cpu_time();
        ++node_count;
      }
    }
    for (const auto& [role, total] : totals) {
      fmt::print(" {}_ns={}", role, total.first / 1ns / total.second / item_count);
    }
    fmt::print("\n");
  }

  Options options_;
  TimePoint now_ = TimePoint() + 1h;
  std::map<NodeId, VirtualHost> hosts_;
  std::vector<ScriptedShard*> shards_;
  ClientState state_;
  std::deque<GatewayClients> clients_;
  std::vector<SaleId> sale_ids_;
  std::mt19937_64 random_{static_cast<std::uint64_t>(options_.sale_count)};
};

int run_main(int argument_count, char** arguments) {
  Options options;
  CLI::App app("Prints the root's CPU nanoseconds per block, change, transfer and sale.");
  app.option_defaults()->always_capture_default();
  app.add_option("--shards", options.shard_count)->check(CLI::Range(1, 32));
  app.add_option("--combiners", options.combiner_count)->check(CLI::Range(1, 100));
  app.add_option("--sales", options.sale_count)->check(CLI::Range(1, 10'000));
  app.add_option("--ledgers-per-report", options.ledgers_per_report, "Limited to --sales")
      ->check(CLI::Range(1, 10'000));
  app.add_option("--reports", options.report_count, "Per shard and phase")
      ->check(CLI::Range(1, 10'000));
  CLI11_PARSE(app, argument_count, arguments);
  options.ledgers_per_report = std::min(options.ledgers_per_report, options.sale_count);
  spdlog::set_level(spdlog::level::off);
  Benchmark(options).run_phases();
  return 0;
}

}  // namespace
}  // namespace tallytree::bench

int main(int argc, char** argv) { return tallytree::bench::run_main(argc, argv); }
