#include "loadtest/load/report_format.h"

#include <fmt/format.h>
#include <unistd.h>

#include <boost/describe/class.hpp>
#include <boost/json.hpp>
#include <cmath>

#include "server/config/text_file.h"

namespace tallytree {

BOOST_DESCRIBE_STRUCT(LatencySummary, (), (count, failed_count, p50_ms, p99_ms, p999_ms, max_ms))
BOOST_DESCRIBE_STRUCT(FaultReport, (),
                      (action, node, at_ms, backlog_clear_ms, recovery_ms, recovery_goodput,
                       earlier_p99_ms, later_p99_ms))
BOOST_DESCRIBE_STRUCT(OverloadReport, (),
                      (load_goodput, attempt_p99_ms, max_refusal_ms, peak_undelivered_count,
                       alarm_recovery_ms, late_sold_out_p99_ms))
BOOST_DESCRIBE_STRUCT(LoadReport, (),
                      (granted, waitlisted, sold_out, checkout, reads, alarm_delay, schedule_lag,
                       stall_ms, offered_rate, achieved_rate, goodput, attempt_count, retry_count,
                       errors, faults, overload, is_valid, flush_interval_ms, max_schedule_lag_ms,
                       generator_thread_count, generator_cpu_seconds, generator_peak_core_count,
                       generator_write_count))
BOOST_DESCRIBE_STRUCT(TimelineRow, (), (time_ms, granted_count, backlog, latency))
BOOST_DESCRIBE_STRUCT(CheckResult, (),
                      (examples, is_history_complete, claim_count, read_count, seat_count, capacity,
                       gap_count, unconfirmed_count, returned_count, offer_count, offer_p99_ms,
                       offer_event_p99_ms, limit_refusal_count, later_sale_grant_count))

namespace {

constexpr const char* kClearLine = "\r\x1b[K";

std::string format_latency_row(std::string_view name, const LatencySummary& summary) {
  if (summary.count == 0) {
    return "";
  }
  return fmt::format("{:<12} {:>11} {:>9} {:>9.2f} {:>9.2f} {:>9.2f} {:>9.2f}\n", name,
                     summary.count, summary.failed_count, summary.p50_ms, summary.p99_ms,
                     summary.p999_ms, summary.max_ms);
}

std::string format_overload_report(const OverloadReport& report) {
  std::string text = fmt::format(
      "under load   goodput {:.0f}/s; granted p99 per attempt {:.1f} ms; slowest refusal {:.1f} "
      "ms; up to {} gaps and unconfirmed in a read\n",
      report.load_goodput, report.attempt_p99_ms, report.max_refusal_ms,
      report.peak_undelivered_count);
  if (report.alarm_recovery_ms > 0 || report.late_sold_out_p99_ms > 0) {
    text += fmt::format(
        "after alarm  overload ended after {:.0f} ms; from 1 s on, sold-out p99 {:.2f} ms\n",
        report.alarm_recovery_ms, report.late_sold_out_p99_ms);
  }
  return text;
}

void replace_infinities(boost::json::value& value) {
  if (value.is_double() && !std::isfinite(value.get_double())) {
    value = nullptr;
  } else if (boost::json::object* fields = value.if_object()) {
    for (boost::json::key_value_pair& field : *fields) {
      replace_infinities(field.value());
    }
  } else if (boost::json::array* elements = value.if_array()) {
    for (boost::json::value& element : *elements) {
      replace_infinities(element);
    }
  }
}

void write_json_file(const std::filesystem::path& path, boost::json::value value) {
  replace_infinities(value);
  write_text_file(path, boost::json::serialize(value) + "\n", FileAccess::kWorldReadable,
                  FileSync::kBuffered);
}

}  // namespace

std::string format_load_report(const LoadReport& report) {
  std::string text = fmt::format("{:<12} {:>11} {:>9} {:>9} {:>9} {:>9} {:>9}\n", "", "count",
                                 "failed", "p50 ms", "p99 ms", "p99.9 ms", "max ms");
  text += format_latency_row("granted", report.granted);
  text += format_latency_row("waitlisted", report.waitlisted);
  text += format_latency_row("sold out", report.sold_out);
  text += format_latency_row("checkout", report.checkout);
  text += format_latency_row("reads", report.reads);
  text += format_latency_row("alarm delay", report.alarm_delay);
  text += format_latency_row("schedule lag", report.schedule_lag);
  text += fmt::format(
      "\nrate         {:.0f}/s achieved of {:.0f}/s offered at peak; goodput {:.0f}/s overall\n"
      "attempts     {}, of which {} retries",
      report.achieved_rate, report.offered_rate, report.goodput, report.attempt_count,
      report.retry_count);
  for (const auto& [outcome, count] : report.errors) {
    text += fmt::format(", {} {}", count, outcome);
  }
  text += fmt::format("\nstall        {:.1f} ms\n", report.stall_ms);
  for (const FaultReport& fault : report.faults) {
    text += fmt::format("fault        {} {} at {:.3f} s; backlog cleared after {:.0f} ms\n",
                        fault.action, fault.node, fault.at_ms / 1000, fault.backlog_clear_ms);
    text += fmt::format("recovery     {:.0f} ms after its end", fault.recovery_ms);
    text += fault.recovery_ms > 0
                ? fmt::format(", at a goodput of {:.0f}/s\n", fault.recovery_goodput)
                : "\n";
    text += fmt::format("worst second p99 {:.1f} ms before the fault, {:.1f} ms after its end\n",
                        fault.earlier_p99_ms, fault.later_p99_ms);
  }
  text += format_overload_report(report.overload);
  text += fmt::format(
      "generator    {} threads, {:.1f} cores at peak, {:.1f} CPU seconds, {} writes, flush "
      "interval {} ms\n",
      report.generator_thread_count, report.generator_peak_core_count, report.generator_cpu_seconds,
      report.generator_write_count, report.flush_interval_ms);
  if (!report.is_valid) {
    text += fmt::format(
        "INVALID      the generator sent over 1% of the requests more than {} ms behind schedule\n",
        report.max_schedule_lag_ms);
  }
  return text;
}

boost::json::object convert_to_json(const LoadReport& report) {
  return boost::json::value_from(report).as_object();
}

boost::json::object convert_to_json(const CheckResult& result) {
  boost::json::object fields = boost::json::value_from(result).as_object();
  fields["violation_count"] = count_violations(result);
  return fields;
}

void write_report_files(const ReportFiles& files, boost::json::object report,
                        const History& history) {
  if (!files.json_path.empty()) {
    write_json_file(files.json_path, std::move(report));
  }
  if (!files.timeline_path.empty()) {
    write_json_file(files.timeline_path, boost::json::value_from(create_timeline(history)));
  }
}

ProgressDisplay::ProgressDisplay(Duration duration)
    : duration_seconds_(std::chrono::duration<double>(duration).count()),
      is_terminal_(isatty(STDERR_FILENO) == 1) {}

ProgressDisplay::~ProgressDisplay() {
  static_cast<void>(std::fputs(is_terminal_ && previous_time_ != 0 ? "\n" : "", stderr));
}

void ProgressDisplay::print_progress(RunTime now, const LoadProgress& progress) {
  if (now <= previous_time_ + (is_terminal_ ? 0 : kRunTimePerSecond)) {
    return;
  }
  const std::uint64_t count = progress.attempt_count + progress.read_count;
  const double rate =
      static_cast<double>(count - previous_count_) * kRunTimePerSecond / (now - previous_time_);
  previous_time_ = now;
  previous_count_ = count;
  fmt::print(
      stderr,
      "{}{:5.1f}/{:.0f} s {:8.0f}/s  replies: {} granted, {} sold out, {} errors; {} alarms{}",
      is_terminal_ ? kClearLine : "", static_cast<double>(now) / kRunTimePerSecond,
      duration_seconds_, rate, progress.granted_count, progress.sold_out_count,
      progress.error_count, progress.alarm_count, is_terminal_ ? "" : "\n");
}

void ProgressDisplay::print_event(const std::string& message) const {
  fmt::print(stderr, "{}{}\n", is_terminal_ ? kClearLine : "", message);
}

}  // namespace tallytree
