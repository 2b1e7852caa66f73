#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <functional>
#include <optional>

#include <vector>

#include "base/block_queue.h"
#include "protocol/shard/state/ledger.h"
#include "protocol/tree/downlink.h"

namespace tallytree {

// Reports the last entry of each ChangeHistory to the root, and delays the answers that can show a
// change until the root has committed it. A shard that loses such a change then finds out at its
// next Join. No answer waits while a report is older than kChangeReportTimeout, so confirmations
// continue without the root.
class ChangeReporter {
 public:
  // `combiners` must outlive this object.
  explicit ChangeReporter(Downlink& combiners) : combiners_(combiners) {}

  // Must be called before any answer shows the change.
  void record_change(SaleId sale_id) { changed_sales_.insert(sale_id); }
  // Like Downlink::send_answer, once the root has every change that is recorded by now.
  void send_answer(const Origin& origin, const Answer& answer, std::uint32_t count = 1);
  // Returns false while an answer with a large body would become kUnavailable.
  [[nodiscard]] bool has_answer_capacity() const {
    return body_size_ < Downlink::kMaxUnsentAnswerSize;
  }
  // Returns the number of answers that were sent although the root lacked a change.
  [[nodiscard]] std::uint64_t get_timeout_count() const { return timeout_count_; }

  // Records the changes that the root lacks. Returns the sales of which it has a change that
  // `ledgers` lack.
  [[nodiscard]] std::vector<SaleId> handle_join_reply(const JoinReply& reply,
                                                      const LedgerMap& ledgers);
  void handle_acknowledgement(const ChangeAcknowledgement& acknowledgement);
  // Returns the report that is due, which the caller discards if it has no session. `find_ledger`
  // returns nullptr for a sale that the report must omit.
  [[nodiscard]] std::optional<ChangeReport> take_report(
      const std::function<const Ledger*(SaleId)>& find_ledger, TimePoint now);
  // Returns the time of the next call.
  [[nodiscard]] TimePoint check_timeout(TimePoint now);

 private:
  struct PendingReport {
    std::uint64_t number = 0;
    TimePoint deadline;
  };
  struct DelayedAnswer {
    std::uint64_t report_number = 0;
    Origin origin;
    std::uint32_t count = 0;
    Status status = Status::kUnavailable;
    // The body is the next of bodies_.
    bool has_body = false;
    std::optional<Grant> grant;
  };

  // Sends the answers that wait for the reports up to `report_number`. Returns their number.
  std::uint64_t release_answers(std::uint64_t report_number);

  Downlink& combiners_;
  // Those of the report with next_report_number_.
  boost::unordered_flat_set<SaleId> changed_sales_;
  // ChangeReport::changes of the last take_report.
  Bytes report_changes_;
  std::uint64_t next_report_number_ = 1;
  // A new session acknowledges no report of an earlier one, so its first may be empty.
  bool needs_report_ = false;
  std::deque<PendingReport> pending_reports_;
  bool has_timed_out_ = false;
  BlockQueue<DelayedAnswer> answers_;
  std::deque<Bytes> bodies_;
  std::size_t body_size_ = 0;
  std::uint64_t timeout_count_ = 0;
};

}  // namespace tallytree
