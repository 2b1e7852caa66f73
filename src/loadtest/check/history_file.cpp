#include "loadtest/check/history_file.h"

#include <fmt/format.h>

#include <bit>
#include <boost/describe/class.hpp>
#include <boost/json.hpp>
#include <cerrno>
#include <fstream>
#include <system_error>

namespace tallytree {

BOOST_DESCRIBE_STRUCT(FaultRecord, (), (action, node, began_at, ended_at))
BOOST_DESCRIBE_STRUCT(HistorySale, (), (name, capacity, hold_seconds))
BOOST_DESCRIBE_STRUCT(TourTraffic, (),
                      (is_enabled, max_per_customer, max_claims_per_customer, bot_fraction,
                       bot_count, waitlist_fraction, min_quantity_fraction, best_available_fraction,
                       list_size))
BOOST_DESCRIBE_STRUCT(UsageRecord, (), (sent_at, received_at, sample))
BOOST_DESCRIBE_STRUCT(NodeUsage, (), (node, records))
BOOST_DESCRIBE_STRUCT(TraceRecord, (), (gateway, durations))
BOOST_DESCRIBE_STRUCT(GeneratorRecord, (),
                      (index, thread_count, cpu_seconds, peak_core_count, write_count,
                       max_poll_delay, usage))
// The JSON header. The records follow it in binary form.
BOOST_DESCRIBE_STRUCT(History, (),
                      (run_id, start_time, duration, peak_began_at, peak_ended_at, flush_interval,
                       max_schedule_lag, generator_count, has_own_sales, sales, tour, generators,
                       faults, stage_names, traces))

namespace {

static_assert(std::endian::native == std::endian::little);
constexpr std::string_view kSignature = "tallytree history 2\n";
constexpr std::string_view kVersion1Signature = "tallytree history 1\n";
constexpr std::size_t kVersion1HoldRecordSize = 32;

template <typename Value>
void write_array(std::ostream& file, const Value* values, std::size_t count) {
  file.write(static_cast<const char*>(static_cast<const void*>(values)),
             static_cast<std::streamsize>(count * sizeof(Value)));
}

void read_bytes(std::istream& file, void* output, std::size_t size) {
  if (!file.read(static_cast<char*>(output), static_cast<std::streamsize>(size))) {
    throw std::runtime_error("the file is truncated");
  }
}

template <typename Record>
void write_section(std::ostream& file, const Segments<Record>& segments) {
  std::uint64_t record_count = 0;
  for (const std::vector<Record>& segment : segments) {
    record_count += segment.size();
  }
  write_array(file, &record_count, 1);
  for (const std::vector<Record>& segment : segments) {
    write_array(file, segment.data(), segment.size());
  }
}

template <typename Record>
Segments<Record> read_section(std::istream& file, std::uintmax_t file_size, std::size_t sale_count,
                              std::size_t record_size = sizeof(Record)) {
  std::uint64_t record_count = 0;
  read_bytes(file, &record_count, sizeof(record_count));
  if (record_count > file_size / record_size) {
    throw std::runtime_error("the file is truncated");
  }
  Segments<Record> segments(1);
  segments[0].resize(record_count);
  if (record_size == sizeof(Record)) {
    read_bytes(file, segments[0].data(), record_count * record_size);
  } else {
    for (Record& record : segments[0]) {
      read_bytes(file, &record, record_size);
    }
  }
  for (const Record& record : segments[0]) {
    if (record.sale >= sale_count) {
      throw std::runtime_error(
          fmt::format("a record names sale index {} of {} sales", record.sale, sale_count));
    }
    if constexpr (requires { record.outcome; }) {
      if (static_cast<std::size_t>(record.outcome) >= kOutcomeCount) {
        throw std::runtime_error("a record has an invalid outcome");
      }
    }
    if constexpr (requires { record.status; }) {
      if (record.status > HoldStatus::kVoided) {
        throw std::runtime_error("a record has an invalid status");
      }
    }
  }
  return segments;
}

History parse_history(std::istream& file, std::uintmax_t file_size) {
  std::string signature(kSignature.size(), '\0');
  file.read(signature.data(), static_cast<std::streamsize>(signature.size()));
  if (signature != kSignature && signature != kVersion1Signature) {
    throw std::runtime_error("not a history file of format version 1 or 2");
  }
  std::string header;
  std::getline(file, header);
  boost::json::value fields = boost::json::parse(header);
  for (boost::json::value& sale : fields.at("sales").as_array()) {
    sale.as_object().emplace("hold_seconds", 0);
  }
  for (boost::json::value& generator : fields.at("generators").as_array()) {
    generator.as_object().emplace("usage", boost::json::array());
  }
  fields.as_object().emplace("stage_names", boost::json::array());
  fields.as_object().emplace("traces", boost::json::array());
  fields.as_object().emplace("tour", boost::json::value_from(TourTraffic()));
  auto history = boost::json::value_to<History>(fields);
  if (history.tour.list_size == 0) {
    throw std::runtime_error("the tour's list_size is 0");
  }
  for (const TraceRecord& trace : history.traces) {
    if (trace.durations.size() != history.stage_names.size()) {
      throw std::runtime_error(fmt::format("a trace has {} durations for {} stages",
                                           trace.durations.size(), history.stage_names.size()));
    }
  }
  if (history.sales.empty()) {
    throw std::runtime_error("the history is empty, because its run did not finish");
  }
  history.claims = read_section<ClaimRecord>(file, file_size, history.sales.size());
  history.reads = read_section<ReadRecord>(file, file_size, history.sales.size());
  history.subscriptions = read_section<SubscriptionRecord>(file, file_size, history.sales.size());
  if (file.peek() != std::istream::traits_type::eof()) {
    history.holds = read_section<HoldRecord>(
        file, file_size, history.sales.size(),
        signature == kSignature ? sizeof(HoldRecord) : kVersion1HoldRecordSize);
  }
  return history;
}

}  // namespace

void write_history(const std::filesystem::path& path, const History& history) {
  std::ofstream file(path, std::ios::binary);
  file << kSignature << boost::json::value_from(history) << '\n';
  write_section(file, history.claims);
  write_section(file, history.reads);
  write_section(file, history.subscriptions);
  if (!history.holds.empty()) {
    write_section(file, history.holds);
  }
  file.close();
  if (!file) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
  }
}

History read_history(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) {
    throw std::system_error(errno, std::generic_category(), "cannot open " + path.string());
  }
  try {
    return parse_history(file, std::filesystem::file_size(path));
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format("{}: {}", path.string(), error.what()));
  }
}

}  // namespace tallytree
