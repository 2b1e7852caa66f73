#include "loadtest/check/clock_alignment.h"

#include <algorithm>
#include <functional>

namespace tallytree {
namespace {

// The first and the last records are those without load, whose round trips are shortest.
constexpr std::size_t kEndRecordCount = 5;
// A larger offset means that the node's machine has rebooted, and would overflow a RunTime.
constexpr std::int64_t kMaxOffset = 600 * std::int64_t{kRunTimePerSecond};

// Bounds a node's clock minus a generator's.
struct OffsetRange {
  std::int64_t lower = 0;
  std::int64_t upper = 0;

  [[nodiscard]] std::int64_t get_width() const { return upper - lower; }
  [[nodiscard]] std::int64_t get_middle() const { return lower + get_width() / 2; }
  void include_range(const OffsetRange& other) {
    *this = {std::min(lower, other.lower), std::max(upper, other.upper)};
  }
};

// Returns a range for the whole run, which includes the drift between its two ends.
OffsetRange bound_offset(const std::vector<UsageRecord>& records) {
  std::vector<OffsetRange> ranges;
  ranges.reserve(records.size());
  for (const auto& [sent_at, received_at, sample] : records) {
    ranges.push_back(
        {sample.clock_us + sample.handling_us - received_at, sample.clock_us - sent_at});
  }
  const std::size_t end_count = std::min(kEndRecordCount, (ranges.size() + 1) / 2);
  const auto find_narrowest = [](std::span<const OffsetRange> candidates) {
    return std::ranges::min(candidates, {}, &OffsetRange::get_width);
  };
  OffsetRange bound = find_narrowest(std::span(ranges).first(end_count));
  bound.include_range(find_narrowest(std::span(ranges).last(end_count)));
  for (const OffsetRange& range : ranges) {
    if (range.upper < bound.lower || range.lower > bound.upper) {
      bound.include_range(range);
    }
  }
  return bound;
}

// Returns one range per history, or none if `node` has not answered each generator.
std::vector<OffsetRange> bound_offsets(std::span<const History> histories,
                                       const std::string& node) {
  std::vector<OffsetRange> offsets;
  for (const History& history : histories) {
    const std::vector<NodeUsage>& nodes = history.generators.at(0).usage;
    const auto usage = std::ranges::find(nodes, node, &NodeUsage::node);
    if (usage == nodes.end() || usage->records.empty()) {
      return {};
    }
    offsets.push_back(bound_offset(usage->records));
  }
  return offsets;
}

// Each generator's error is half of its range, and those of two generators add up.
std::int64_t compute_uncertainty(std::vector<OffsetRange> offsets) {
  std::ranges::sort(offsets, std::greater(), &OffsetRange::get_width);
  return offsets.size() < 2 ? 0 : (offsets[0].get_width() + offsets[1].get_width()) / 2 + 2;
}

void delay_records(History& history, RunTime delay) {
  const auto delay_fields = [delay](auto& segments, auto... fields) {
    for (auto& segment : segments) {
      for (auto& record : segment) {
        ((record.*fields += record.*fields == kNoTime ? 0 : delay), ...);
      }
    }
  };
  const auto delay_requests = [&]<typename Record>(Segments<Record>& segments) {
    delay_fields(segments, &Record::scheduled_at, &Record::sent_at, &Record::completed_at);
  };
  delay_requests(history.claims);
  delay_requests(history.reads);
  delay_requests(history.holds);
  delay_fields(history.subscriptions, &SubscriptionRecord::subscribed_at,
               &SubscriptionRecord::ended_at, &SubscriptionRecord::alarm_at);
  for (NodeUsage& usage : history.generators.at(0).usage) {
    for (UsageRecord& record : usage.records) {
      record.sent_at += delay;
      record.received_at += delay;
    }
  }
}

}  // namespace

std::optional<ClockAlignment> align_clocks(std::span<History> histories) {
  std::vector<OffsetRange> offsets;
  for (const NodeUsage& usage : histories.front().generators.at(0).usage) {
    std::vector<OffsetRange> candidates = bound_offsets(histories, usage.node);
    if (offsets.empty() ||
        (!candidates.empty() && compute_uncertainty(candidates) < compute_uncertainty(offsets))) {
      offsets = std::move(candidates);
    }
  }
  if (offsets.empty()) {
    return std::nullopt;
  }
  std::vector<std::int64_t> middles(offsets.size());
  std::ranges::transform(offsets, middles.begin(), &OffsetRange::get_middle);
  std::ranges::sort(middles);
  const std::int64_t uncertainty = compute_uncertainty(offsets);
  if (middles.back() - middles.front() + uncertainty > kMaxOffset) {
    return std::nullopt;
  }
  // The common clock is that of the generator that started first, so no time becomes negative.
  const auto median_delay = static_cast<RunTime>(middles[middles.size() / 2] - middles.front());
  for (std::size_t index = 0; index < histories.size(); ++index) {
    History& history = histories[index];
    delay_records(history, static_cast<RunTime>(offsets[index].get_middle() - middles.front()));
    history.start_time -= median_delay;
    history.duration += median_delay;
    history.peak_began_at += median_delay;
    history.peak_ended_at += median_delay;
  }
  return ClockAlignment{static_cast<RunTime>(middles.back() - middles.front()),
                        static_cast<RunTime>(uncertainty)};
}

}  // namespace tallytree
