#include "loadtest/benchmark/node_monitor.h"

#include <fmt/format.h>

#include <fstream>

#include "loadtest/load/cpu_time.h"

namespace tallytree {
namespace {

constexpr Duration kSampleInterval = 500ms;
// The status requests of one interval are spread over this many groups, to avoid a burst.
constexpr std::size_t kGroupCount = 10;
constexpr Duration kStatusTimeout = 100ms;

double read_peak_resident_mb(pid_t pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  double size_kib = 0;
  for (std::string word; status >> word;) {
    if (word == "VmHWM:") {
      status >> size_kib;
    }
  }
  return size_kib * 1024 / 1e6;
}

std::optional<double> read_process_cpu_seconds(std::optional<pid_t> pid) {
  clockid_t clock{};
  return pid && clock_getcpuclockid(*pid, &clock) == 0 ? read_cpu_seconds(clock) : std::nullopt;
}

template <typename Number>
void raise_maximum(Number& maximum, Number value) {
  maximum = std::max(maximum, value);
}

// A shorter interval counts as a whole one, so that it cannot magnify a burst.
double get_elapsed_seconds(TimePoint previous_time, TimePoint now) {
  return std::chrono::duration<double>(std::max(now - previous_time, kSampleInterval)).count();
}

}  // namespace

double NodeMonitor::CounterSample::update_value(TimePoint new_time, double new_value) {
  const double increase = new_value >= value ? new_value - value : new_value;
  value = new_value;
  return std::exchange(time, new_time) == kNever ? 0 : increase;
}

void NodeMonitor::sample_periodically(const std::vector<NodeId>& polled_nodes,
                                      const BackgroundTask::SleepFunction& sleep_until) {
  TimePoint time = std::chrono::steady_clock::now();
  for (std::size_t step = 0; sleep_until(time); ++step) {
    const std::size_t group = step % kGroupCount;
    if (group == 0) {
      sample_cpu();
    }
    const std::size_t begin = polled_nodes.size() * group / kGroupCount;
    const std::size_t end = polled_nodes.size() * (group + 1) / kGroupCount;
    sample_status(std::span(polled_nodes).subspan(begin, end - begin), kStatusTimeout);
    time += kSampleInterval / static_cast<int>(kGroupCount);
  }
  sample_cpu();
}

void NodeMonitor::sample_cpu() {
  std::map<Role, double> core_counts;
  const std::lock_guard lock(mutex_);
  for (const NodeConfig& node : cluster_.get_config().nodes) {
    if (const auto seconds = read_process_cpu_seconds(cluster_.get_supervisor().get_pid(node.id))) {
      const TimePoint now = std::chrono::steady_clock::now();
      CounterSample& sample = cpu_samples_[node.id];
      const double elapsed_seconds = get_elapsed_seconds(sample.time, now);
      const double cpu_seconds = sample.update_value(now, *seconds);
      RoleUsage& usage = usage_[node.id.role];
      usage.cpu_seconds += cpu_seconds;
      raise_maximum(usage.max_core_count, cpu_seconds / elapsed_seconds);
      core_counts[node.id.role] += cpu_seconds / elapsed_seconds;
    }
  }
  for (const auto& [role, core_count] : core_counts) {
    raise_maximum(usage_[role].peak_core_count, core_count);
  }
}

void NodeMonitor::sample_status(std::span<const NodeId> nodes, Duration timeout) {
  const std::vector<NodeReport> reports = poll_nodes(cluster_.get_client(), nodes, timeout);
  const std::lock_guard lock(mutex_);
  for (const NodeReport& report : reports) {
    if (report.is_reachable) {
      const double byte_count = report.fields.at("bytes_sent").to_number<double>() +
                                report.fields.at("bytes_received").to_number<double>();
      CounterSample& sample = byte_samples_[report.id];
      const double elapsed_seconds = get_elapsed_seconds(sample.time, report.received_at);
      RoleUsage& usage = usage_[report.id.role];
      raise_maximum(usage.max_bytes_per_second,
                    sample.update_value(report.received_at, byte_count) / elapsed_seconds);
      raise_maximum(usage.max_messages_per_second, report.peak_messages_per_second);
      record_progress(report);
    }
  }
}

void NodeMonitor::record_progress(const NodeReport& report) {
  if (report.id.role == Role::kCombiner || report.id.role == Role::kShard) {
    claim_counts_[report.id].push_back(
        {report.received_at, report.fields.at("claims_received").to_number<std::uint64_t>()});
  }
  if (is_replica(report.id)) {
    const auto terms =
        terms_.try_emplace({report.id.role, report.id.shard, 0}, report.term, report.term).first;
    raise_maximum(terms->second.second, report.term);
  }
}

std::vector<ClaimCountSample> NodeMonitor::get_claim_counts(NodeId id) const {
  const std::lock_guard lock(mutex_);
  const auto samples = claim_counts_.find(id);
  return samples == claim_counts_.end() ? std::vector<ClaimCountSample>() : samples->second;
}

std::uint64_t NodeMonitor::count_elections() const {
  const std::lock_guard lock(mutex_);
  std::uint64_t count = 0;
  for (const auto& [group, terms] : terms_) {
    count += terms.second - terms.first;
  }
  return count;
}

void NodeMonitor::sample_peaks(std::span<const NodeId> nodes) {
  sample_status(nodes, nodes.size() == 1 ? kStatusTimeout : 5s);
  const std::lock_guard lock(mutex_);
  for (const NodeId id : nodes) {
    if (const std::optional<pid_t> pid = cluster_.get_supervisor().get_pid(id)) {
      raise_maximum(usage_[id.role].max_resident_mb, read_peak_resident_mb(*pid));
    }
  }
}

std::vector<RoleUsage> NodeMonitor::get_usage() const {
  const std::lock_guard lock(mutex_);
  std::vector<RoleUsage> roles;
  for (const auto& [role, usage] : usage_) {
    roles.push_back(usage);
    roles.back().role = format_role(role);
    roles.back().node_count = list_nodes(cluster_.get_config(), role).size();
  }
  return roles;
}

}  // namespace tallytree
