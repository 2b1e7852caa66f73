#include "loadtest/load/batch_reply_parser.h"

#include <charconv>

namespace tallytree {
namespace {

// Returns the text that follows `label` in `body`.
ByteView get_text_after(ByteView body, ByteView label) {
  const std::size_t index = body.find(label);
  if (index == ByteView::npos) {
    throw_malformed_reply(body);
  }
  return body.substr(index + label.size());
}

void skip_character(ByteView& text, char expected) {
  if (!text.starts_with(expected)) {
    throw_malformed_reply(text);
  }
  text.remove_prefix(1);
}

SeatCount take_number(ByteView& text, char separator) {
  skip_character(text, separator);
  SeatCount number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc{}) {
    throw_malformed_reply(text);
  }
  text.remove_prefix(static_cast<std::size_t>(end - text.data()));
  return number;
}

void copy_fields(const ClaimRecord& fields, SeatCount number, ClaimRecord& claim) {
  claim.outcome = fields.outcome;
  claim.granted_quantity = fields.granted_quantity;
  claim.seat = number != 0 ? number : fields.seat;
}

void copy_fields(const HoldRecord& fields, SeatCount /*number*/, HoldRecord& record) {
  record.outcome = fields.outcome;
  record.status = fields.status;
  record.seat_checksum = fields.seat_checksum;
  record.expires_at = fields.expires_at != 0 ? fields.expires_at : record.expires_at;
}

}  // namespace

template <typename Record>
bool BatchReplyParser<Record>::parse_batch(ClientProtocol protocol, ByteView& input,
                                           std::span<Record* const> records) {
  texts_.clear();
  if (protocol == ClientProtocol::kResp) {
    return parse_resp_batch(input, records);
  }
  HttpReply reply;
  if (!parse_http_reply(input, reply)) {
    return false;
  }
  read_outcomes(reply.is_success ? get_text_after(reply.body, R"("outcomes":[)") : reply.body);
  if (reply.is_success) {
    read_results(get_text_after(reply.body, R"("results":)"), records);
  } else {
    for (Record* record : records) {
      set_result(*record, 0, 0);
    }
  }
  return true;
}

template <typename Record>
bool BatchReplyParser<Record>::parse_resp_batch(ByteView& input, std::span<Record* const> records) {
  // An error of the whole batch is parsed once for each record.
  const bool is_refused = input.starts_with('-');
  if (offsets_.empty()) {
    if (input.find('\n') == ByteView::npos) {
      return false;
    }
    if (ByteView header = input; !is_refused && take_number(header, '*') != records.size()) {
      throw_malformed_reply(input);
    }
    offsets_.push_back(input.find('\n') + 1);
  }
  while (offsets_.size() <= records.size()) {
    ByteView remainder = input.substr(is_refused ? 0 : offsets_.back());
    if (!parse_resp_element(remainder, *records[offsets_.size() - 1])) {
      return false;
    }
    offsets_.push_back(input.size() - remainder.size());
  }
  for (std::size_t index = 0; index < records.size(); ++index) {
    texts_.push_back(input.substr(offsets_[index], offsets_[index + 1] - offsets_[index]));
  }
  input.remove_prefix(offsets_.back());
  offsets_.clear();
  return true;
}

template <typename Record>
void BatchReplyParser<Record>::read_outcomes(ByteView text) {
  outcomes_.clear();
  while (text.starts_with('{')) {
    const ByteView object = text.substr(0, text.find('}'));
    ParsedOutcome& outcome = outcomes_.emplace_back();
    outcome.expiry_text = read_outcome(object, outcome.fields);
    text.remove_prefix(object.size());
    skip_character(text, '}');
    text.remove_prefix(text.starts_with(',') ? 1 : 0);
  }
}

template <typename Record>
void BatchReplyParser<Record>::read_results(ByteView text, std::span<Record* const> records) {
  for (std::size_t index = 0; index < records.size(); ++index) {
    skip_character(text, index == 0 ? '[' : ',');
    const SeatCount outcome_index = take_number(text, '[');
    set_result(*records[index], outcome_index, text.starts_with(',') ? take_number(text, ',') : 0);
    if (text.starts_with(',')) {
      // A claim with a sale list starts with its first sale.
      records[index]->sale += static_cast<SaleIndex>(take_number(text, ','));
    }
    skip_character(text, ']');
  }
  skip_character(text, ']');
}

template <typename Record>
void BatchReplyParser<Record>::set_result(Record& record, std::size_t outcome_index,
                                          SeatCount number) {
  if (outcome_index >= outcomes_.size()) {
    throw_malformed_reply("an index in results exceeds the size of outcomes");
  }
  copy_fields(outcomes_[outcome_index].fields, number, record);
  texts_.push_back(outcomes_[outcome_index].expiry_text);
}

template class BatchReplyParser<ClaimRecord>;
template class BatchReplyParser<HoldRecord>;

}  // namespace tallytree
