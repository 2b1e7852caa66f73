#include "loadtest/check/ledger_rows.h"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>

#include "admin/client/concurrent_tasks.h"
#include "server/api/timestamp.h"

namespace tallytree {
namespace {

// A page waits for several round trips in the cluster, but a gateway collects only a few at once.
constexpr std::size_t kConnectionsPerGateway = 6;
constexpr std::size_t kMaxConnectionCount = 48;

// Consecutive rows often share a time.
class TimeParser {
 public:
  std::optional<WallTime> parse_time(const std::string& text) {
    if (text != text_) {
      text_ = text;
      time_ = parse_timestamp(text);
    }
    return time_;
  }

 private:
  std::string text_;
  std::optional<WallTime> time_;
};

// The rows of one source.
class RowCollector {
 public:
  RowCollector(const RowSource& source, const KeyParser& key_parser)
      : source_(source), key_parser_(key_parser) {
    rows_.reserve(source.range.is_waitlist ? 0 : source.row_count);
    holders_.reserve(source.ledger->holds ? source.row_count : 0);
  }

  void add_row(const PageRow& row) {
    const std::optional<KeyId> key = key_parser_.parse_key(row.key);
    const auto seat = static_cast<SeatCount>(row.seat == 0 ? 0 : row.seat - source_.seat_offset);
    if (row.position == 0) {
      rows_.push_back(
          {seat, key.value_or(KeyId()), parse_delivery(row.delivery), !key, row.is_voided});
    }
    if (source_.ledger->holds) {
      holders_.push_back({seat, static_cast<SeatCount>(row.position), key.value_or(KeyId()), !key,
                          parse_status(row.status),
                          grant_times_.parse_time(row.granted_at).value_or(0),
                          return_times_.parse_time(row.returned_at).value_or(0),
                          expiry_times_.parse_time(row.expires_at), row.is_voided});
    }
  }

  void append_to_ledger() const {
    ExportedLedger& ledger = *source_.ledger;
    ledger.rows.insert(ledger.rows.end(), rows_.begin(), rows_.end());
    if (ledger.holds) {
      auto& target = source_.range.is_waitlist ? ledger.holds->waitlist : ledger.holds->holders;
      target.insert(target.end(), holders_.begin(), holders_.end());
    }
  }

 private:
  static DeliveryState parse_delivery(std::string_view name) {
    return name == "acknowledged" ? DeliveryState::kAcknowledged
           : name == "gap"        ? DeliveryState::kGap
                                  : DeliveryState::kUnconfirmed;
  }

  static HoldStatus parse_status(std::string_view name) {
    const auto* match = std::ranges::find(kHoldStatusNames, name);
    if (match == kHoldStatusNames.end()) {
      throw std::runtime_error(fmt::format("an exported row has the unknown status {:?}", name));
    }
    return static_cast<HoldStatus>(match - kHoldStatusNames.begin());
  }

  const RowSource& source_;
  const KeyParser& key_parser_;
  TimeParser grant_times_;
  TimeParser return_times_;
  TimeParser expiry_times_;
  std::vector<LedgerRow> rows_;
  std::vector<HolderRow> holders_;
};

// Each group has about one full page of rows, and fits into one pipeline.
std::vector<std::span<const RowSource>> group_sources(std::span<const RowSource> sources) {
  std::vector<std::span<const RowSource>> groups;
  while (!sources.empty()) {
    std::size_t size = 0;
    for (std::uint64_t row_count = 0;
         size < std::min(sources.size(), ClusterClient::kMaxPipelineSize) &&
         row_count < kMaxPageSize;
         ++size) {
      // A page costs as much as about this many rows.
      row_count += sources[size].row_count + kMaxPageSize / 16;
    }
    groups.push_back(sources.first(size));
    sources = sources.subspan(size);
  }
  return groups;
}

std::vector<RowCollector> download_group(const ClusterClient& client, const KeyParser& key_parser,
                                         std::span<const RowSource> sources) {
  std::vector<RowCollector> collectors;
  std::vector<std::pair<std::size_t, PageRange>> ranges;
  for (const RowSource& source : sources) {
    ranges.emplace_back(collectors.size(), source.range);
    collectors.emplace_back(source, key_parser);
  }
  // A page can end before its range does.
  while (!ranges.empty()) {
    std::vector<HttpRequest> requests;
    requests.reserve(ranges.size());
    for (const auto& [index, range] : ranges) {
      requests.push_back(create_page_request(range));
    }
    const std::vector<std::string> bodies = client.call_pipeline(requests, kPageTimeout);
    auto body = bodies.begin();
    for (auto& [index, range] : ranges) {
      read_page(*body++, range, std::bind_front(&RowCollector::add_row, &collectors[index]));
    }
    std::erase_if(ranges,
                  [](const auto& entry) { return entry.second.after == entry.second.last; });
  }
  return collectors;
}

}  // namespace

void download_rows(const ClusterClient& client, const KeyParser& key_parser,
                   std::span<const RowSource> sources) {
  const std::vector<std::span<const RowSource>> groups = group_sources(sources);
  const std::size_t gateway_count = list_nodes(client.get_cluster(), Role::kGateway).size();
  // A group's rows wait here for those of the earlier groups.
  std::vector<std::vector<RowCollector>> results(groups.size());
  std::size_t appended_count = 0;
  std::mutex mutex;
  run_concurrently(
      groups.size(), std::min(kConnectionsPerGateway * gateway_count, kMaxConnectionCount),
      [&](std::size_t index) {
        std::vector<RowCollector> collectors = download_group(client, key_parser, groups[index]);
        const std::lock_guard lock(mutex);
        results[index] = std::move(collectors);
        for (; appended_count < results.size() && !results[appended_count].empty();
             ++appended_count) {
          for (const RowCollector& collector :
               std::exchange(results[appended_count], std::vector<RowCollector>())) {
            collector.append_to_ledger();
          }
        }
      });
}

}  // namespace tallytree
