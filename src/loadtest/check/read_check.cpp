// Promise 4.
#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "loadtest/check/check_context.h"

namespace tallytree {
namespace {

// Counts the times before a limit. Successive limits are close, so each search starts at the
// previous result.
class SortedTimes {
 public:
  explicit SortedTimes(std::vector<RunTime> times) : times_(std::move(times)) {
    boost::sort::pdqsort(times_.begin(), times_.end());
  }

  std::size_t count_before(std::int64_t limit) {
    std::size_t begin = cursor_;
    std::size_t end = cursor_;
    for (std::size_t step = 1; begin > 0 && times_[begin - 1] >= limit; step *= 2) {
      end = begin;
      begin -= std::min(step, begin);
    }
    for (std::size_t step = 1; end < times_.size() && times_[end] < limit; step *= 2) {
      begin = end;
      end = std::min(end + step, times_.size());
    }
    const RunTime* data = times_.data();
    cursor_ = static_cast<std::size_t>(std::lower_bound(data + begin, data + end, limit) - data);
    return cursor_;
  }

 private:
  std::vector<RunTime> times_;
  std::size_t cursor_ = 0;
};

template <typename Element, typename Select>
std::vector<RunTime> select_times(const std::vector<Element>& elements, Select select) {
  std::vector<RunTime> times(elements.size());
  std::transform(elements.begin(), elements.end(), times.begin(), select);
  return times;
}

// Element i of the result is the first reply with a seat above i.
std::vector<RunTime> find_first_replies_above(const std::vector<SeatTimes>& seats) {
  std::vector<RunTime> times(seats.size() + 1, kNoTime);
  for (std::size_t index = seats.size(); index-- > 0;) {
    times[index] = std::min(times[index + 1], seats[index].received_at);
  }
  return times;
}

// Element i of the result is the latest first attempt of the keys that hold seats 1 to i.
std::vector<RunTime> find_last_sends_up_to(const std::vector<SeatTimes>& seats) {
  std::vector<RunTime> times(seats.size() + 1, 0);
  for (std::size_t index = 0; index < seats.size(); ++index) {
    times[index + 1] = std::max(times[index], seats[index].first_sent_at);
  }
  return times;
}

class SaleReadChecker {
 public:
  SaleReadChecker(CheckContext& context, SaleIndex sale)
      : context_(context),
        sale_(context.history.sales[sale]),
        ledger_(context.ledgers[sale]),
        evidence_(context.sales[sale]),
        received_times_(
            select_times(evidence_.seats, [](const SeatTimes& seat) { return seat.received_at; })),
        deliverable_times_(select_times(evidence_.seats,
                                        [](const SeatTimes& seat) { return seat.deliverable_at; })),
        first_replies_above_(find_first_replies_above(evidence_.seats)),
        last_sends_up_to_(find_last_sends_up_to(evidence_.seats)),
        first_reads_above_(evidence_.seats.size() + 1, kNoTime) {}

  void check_all(const std::vector<const ReadRecord*>& reads) {
    for (const ReadRecord* read : reads) {
      if (read->count > 0 && read->count <= evidence_.seats.size()) {
        RunTime& time = first_reads_above_[read->count - 1];
        time = std::min(time, read->completed_at);
      }
    }
    for (std::size_t count = evidence_.seats.size(); count-- > 0;) {
      first_reads_above_[count] =
          std::min(first_reads_above_[count], first_reads_above_[count + 1]);
    }
    for (const ReadRecord* read : reads) {
      check_read(*read);
    }
  }

 private:
  template <typename Describe>
  void report_read(Violation violation, const ReadRecord& read, Describe describe) {
    add_violation(context_.result, violation, [&] {
      return fmt::format(
          "sale {}: the read from {} to {} us returned count {}, granted {}, gaps {}, unconfirmed "
          "{}, but {}",
          sale_.name, read.sent_at, read.completed_at, read.count, read.granted, read.gaps,
          read.unconfirmed, describe());
    });
  }

  void check_read(const ReadRecord& read) {
    if (std::uint64_t{read.count} + read.gaps != read.granted || read.unconfirmed > read.count) {
      report_read(Violation::kReadInconsistent, read, [] { return "these fields contradict"; });
      return;
    }
    if (read.granted > evidence_.seats.size()) {
      report_read(Violation::kReadTooHigh, read,
                  [&] { return fmt::format("the ledger has {} seats", evidence_.seats.size()); });
      return;
    }
    check_lower_bound(read);
    check_upper_bound(read);
    if (is_before(context_, first_reads_above_[read.count], read.sent_at)) {
      report_read(Violation::kReadDecreased, read, [&] {
        return fmt::format("a higher count arrived at {} us", first_reads_above_[read.count]);
      });
    }
    if (read.state == ReadRecord::State::kSoldOut && read.granted != sale_.capacity) {
      report_read(Violation::kEarlyAlarm, read, [] { return "its state is sold_out"; });
    }
    // The close ends the state sold_out only in a sale with holds.
    const bool shows_alarm =
        read.state == ReadRecord::State::kSoldOut ||
        (read.state == ReadRecord::State::kClosed && ledger_.holds && ledger_.is_closed);
    if (!shows_alarm && is_before(context_, evidence_.first_alarm_at, read.sent_at)) {
      report_read(Violation::kReadInconsistent, read, [&] {
        return fmt::format("its state is not sold_out after the alarm at {} us",
                           evidence_.first_alarm_at);
      });
    }
  }

  void check_lower_bound(const ReadRecord& read) {
    const std::size_t received_count =
        received_times_.count_before(std::int64_t{read.sent_at} - context_.clock_uncertainty);
    if (read.count < received_count) {
      report_read(Violation::kReadTooLow, read,
                  [&] { return fmt::format("clients had received {} seats", received_count); });
    } else if (is_before(context_, first_replies_above_[read.granted], read.sent_at)) {
      report_read(Violation::kReadTooLow, read, [&] {
        return fmt::format("a higher seat arrived at {} us", first_replies_above_[read.granted]);
      });
    }
  }

  void check_upper_bound(const ReadRecord& read) {
    const std::size_t deliverable_count = deliverable_times_.count_before(
        std::int64_t{read.completed_at} + context_.clock_uncertainty + 1);
    if (read.count - read.unconfirmed > deliverable_count) {
      report_read(Violation::kReadTooHigh, read, [&] {
        return fmt::format("gateways can have written at most {} seats", deliverable_count);
      });
    } else if (is_before(context_, read.completed_at, last_sends_up_to_[read.granted])) {
      report_read(Violation::kReadTooHigh, read, [&] {
        return fmt::format("it includes a key first sent at {} us",
                           last_sends_up_to_[read.granted]);
      });
    }
  }

  CheckContext& context_;
  const HistorySale& sale_;
  const ExportedLedger& ledger_;
  const SaleEvidence& evidence_;
  SortedTimes received_times_;
  SortedTimes deliverable_times_;
  std::vector<RunTime> first_replies_above_;
  std::vector<RunTime> last_sends_up_to_;
  // Element i is the first reply to a read with a count above i.
  std::vector<RunTime> first_reads_above_;
};

}  // namespace

void check_reads(CheckContext& context) {
  auto reads_by_sale = group_by_sale(context, context.history.reads);
  check_concurrently(context, reads_by_sale.size(), [&](CheckContext& part, std::size_t sale) {
    std::vector<const ReadRecord*>& reads = reads_by_sale[sale];
    std::erase_if(reads, [](const ReadRecord* read) { return read->outcome != Outcome::kGranted; });
    part.result.read_count = reads.size();
    if (!reads.empty()) {
      SaleReadChecker(part, static_cast<SaleIndex>(sale)).check_all(reads);
    }
  });
}

}  // namespace tallytree
