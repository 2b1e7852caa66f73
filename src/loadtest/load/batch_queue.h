#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "loadtest/load/batch_reply_parser.h"
#include "loadtest/load/run_context.h"

namespace tallytree {

// Divides the requests of one connection into batches, and matches the replies to them.
template <typename Record>
class BatchQueue {
 public:
  // `record` must keep its address until it completes.
  void add_record(Record& record) { unsent_.push_back(&record); }
  [[nodiscard]] bool has_unsent_records() const { return !unsent_.empty(); }
  // Returns nullptr if no batch is in flight.
  [[nodiscard]] const Record* find_oldest_record() const {
    return batches_.empty() ? nullptr : batches_.front().front();
  }

  // Encodes the added records as the fewest batches that generator.batch_size allows.
  void send_batches(const RunContext& run, Bytes& output) {
    if (!std::is_sorted(unsent_.begin(), unsent_.end(), is_in_earlier_group)) {
      std::stable_sort(unsent_.begin(), unsent_.end(), is_in_earlier_group);
    }
    const std::ptrdiff_t max_size = run.scenario.generator.batch_size;
    for (auto begin = unsent_.begin(); begin != unsent_.end();) {
      const auto end = std::upper_bound(begin, begin + std::min(max_size, unsent_.end() - begin),
                                        *begin, is_in_earlier_group);
      run.encoder.append_batch(batches_.emplace_back(begin, end), output);
      begin = end;
    }
    unsent_.clear();
  }

  // Removes the complete replies from `input`, and calls complete(record, text) for each element.
  template <typename Callback>
  void read_replies(ClientProtocol protocol, ByteView& input, const Callback& complete) {
    for (; !batches_.empty() && parser_.parse_batch(protocol, input, batches_.front());
         batches_.pop_front()) {
      std::size_t index = 0;
      for (Record* record : batches_.front()) {
        complete(*record, parser_.get_element_text(index++));
      }
    }
  }

  // Gives `outcome` to every record in flight, and calls complete(record, {}).
  template <typename Callback>
  void fail_batches(Outcome outcome, const Callback& complete) {
    parser_ = {};
    for (; !batches_.empty(); batches_.pop_front()) {
      for (Record* record : batches_.front()) {
        if constexpr (std::is_same_v<Record, ClaimRecord>) {
          // A partial reply may have set these.
          record->seat = record->granted_quantity = 0;
        }
        record->outcome = outcome;
        complete(*record, ByteView());
      }
    }
  }

 private:
  static bool is_in_earlier_group(const Record* left, const Record* right) {
    if constexpr (std::is_same_v<Record, HoldRecord>) {
      return std::pair(left->sale, left->action) < std::pair(right->sale, right->action);
    } else {
      return left->sale < right->sale;
    }
  }

  std::vector<Record*> unsent_;
  std::deque<std::vector<Record*>> batches_;
  BatchReplyParser<Record> parser_;
};

}  // namespace tallytree
