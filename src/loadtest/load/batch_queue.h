#pragma once

#include <algorithm>
#include <array>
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
  void add_record(Record& record) { unsent_.at(get_action_index(record)).push_back(&record); }
  [[nodiscard]] bool has_unsent_records() const {
    return !std::ranges::all_of(unsent_, std::ranges::empty);
  }
  // Returns nullptr if no batch is in flight.
  [[nodiscard]] const Record* find_oldest_record() const {
    return batches_.empty() ? nullptr : batches_.front().front();
  }

  // Encodes the added records as the fewest batches that generator.batch_size allows.
  void send_batches(const RunContext& run, Bytes& output) {
    const std::ptrdiff_t max_size = run.scenario.generator.batch_size;
    for (std::vector<Record*>& records : unsent_) {
      for (auto begin = records.begin(); begin != records.end();) {
        const auto end = begin + std::min(max_size, records.end() - begin);
        run.encoder.append_batch(batches_.emplace_back(begin, end), output);
        begin = end;
      }
      records.clear();
    }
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
  // Lookups, confirmations and releases each have their own batches.
  static constexpr std::size_t kActionCount = std::is_same_v<Record, HoldRecord> ? 3 : 1;

  static std::size_t get_action_index(const Record& record) {
    if constexpr (std::is_same_v<Record, HoldRecord>) {
      return static_cast<std::size_t>(record.action);
    } else {
      return 0;
    }
  }

  std::array<std::vector<Record*>, kActionCount> unsent_;
  std::deque<std::vector<Record*>> batches_;
  BatchReplyParser<Record> parser_;
};

}  // namespace tallytree
