#include "protocol/tree/message_budget.h"

#include <algorithm>

namespace tallytree {
namespace {

constexpr double kNanosecondsPerSecond = 1e9;
constexpr double kRootReportRate = 0.5 * kMessageBudget;
constexpr double kMaxCombinerParentRate = 0.4 * kMessageBudget;
constexpr double kMaxBackupFraction = 0.1;

double get_replication_rate(std::uint32_t replica_count) {
  return (replica_count - 1) * get_link_rate(kRaftInterval);
}

}  // namespace

double get_link_rate(Duration interval) {
  return 2 * kNanosecondsPerSecond / static_cast<double>(interval.count());
}

Duration divide_rate(double rate, std::size_t link_count) {
  const double nanoseconds = 2 * kNanosecondsPerSecond * static_cast<double>(link_count) / rate;
  return std::max(kMinLinkInterval, Duration(static_cast<Duration::rep>(nanoseconds)));
}

LinkShare divide_among_children(double rate, std::size_t active_count, std::size_t backup_count) {
  const Duration backup_interval =
      std::max(kBackupInterval, divide_rate(kMaxBackupFraction * rate, backup_count));
  const double backup_rate = static_cast<double>(backup_count) * get_link_rate(backup_interval);
  return {divide_rate(rate - backup_rate, std::max<std::size_t>(active_count, 1)), backup_interval};
}

Duration get_report_interval(std::size_t shard_count) {
  return divide_rate(kRootReportRate, shard_count);
}

double get_shard_child_rate(std::size_t shard_count, GroupSizes sizes) {
  return kMessageBudget - get_replication_rate(sizes.shard) -
         get_link_rate(get_report_interval(shard_count));
}

double get_root_shard_rate(std::size_t shard_count, GroupSizes sizes) {
  const double backup_rate = (sizes.shard - 1) * get_link_rate(kBackupInterval);
  // divide_among_children slows the followers' links down to their fraction of the result.
  return std::min(static_cast<double>(shard_count) *
                      (get_link_rate(get_report_interval(shard_count)) + backup_rate),
                  kRootReportRate / (1 - kMaxBackupFraction));
}

double get_root_child_rate(std::size_t shard_count, GroupSizes sizes) {
  return kMessageBudget - get_replication_rate(sizes.root) -
         get_root_shard_rate(shard_count, sizes);
}

Duration get_min_parent_interval(std::size_t parent_count) {
  return divide_rate(kMaxCombinerParentRate, parent_count);
}

}  // namespace tallytree
