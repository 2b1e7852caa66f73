#pragma once

#include <span>
#include <vector>

#include "loadtest/load/reply_parser.h"

namespace tallytree {

// Parses the batch replies of one connection. `Record` is ClaimRecord or HoldRecord.
template <typename Record>
class BatchReplyParser {
 public:
  // As parse_reply, for the reply to `records`. After an incomplete reply, which may have set some
  // records, the next call must have the same `records` and an `input` that starts alike.
  [[nodiscard]] bool parse_batch(ClientProtocol protocol, ByteView& input,
                                 std::span<Record* const> records);
  // Returns the part of the last reply that has the expires_at of a granted element, if it has one.
  [[nodiscard]] ByteView get_element_text(std::size_t index) const { return texts_[index]; }

 private:
  struct ParsedOutcome {
    Record fields;
    ByteView expiry_text;
  };

  bool parse_resp_batch(ByteView& input, std::span<Record* const> records);
  void read_outcomes(ByteView text);
  void read_results(ByteView text, std::span<Record* const> records);
  void set_result(Record& record, std::size_t outcome_index, SeatCount number);

  // The offset in the current RESP reply of each element, through the first that is not parsed.
  std::vector<std::size_t> offsets_;
  std::vector<ParsedOutcome> outcomes_;
  std::vector<ByteView> texts_;
};

}  // namespace tallytree
