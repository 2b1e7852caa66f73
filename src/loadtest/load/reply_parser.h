// Parsers for the replies of a gateway. They do not allocate, and they accept only the forms that
// a gateway sends: RESP 2, and HTTP/1.1 with Content-Length and a flat JSON
// object. A general HTTP and JSON parser would cost more CPU per reply than the server does.
//
// Each function parses one reply at the start of `input`. If the reply is complete, it removes the
// reply from `input` and returns true. It throws std::runtime_error for a malformed reply.
#pragma once

#include <array>

#include "base/bytes.h"
#include "loadtest/check/history.h"
#include "loadtest/load/scenario.h"

namespace tallytree {

// The first line of a RESP value, and its content if it is a bulk string.
struct RespToken {
  char type = 0;
  // An integer's value, or the size of an array or bulk string, which is -1 for null.
  std::int64_t number = 0;
  ByteView text;
};

// An array's elements follow in `elements`; a scalar has none.
struct RespReply {
  RespToken head;
  std::array<RespToken, 64> elements;
};

[[nodiscard]] bool parse_resp_reply(ByteView& input, RespReply& reply);

// Parses what precedes a reply after CLIENT UNORDERED.
[[nodiscard]] bool parse_reply_tag(ByteView& input, std::uint32_t& tag);

// These set the outcome and the reply's fields in the record.
[[nodiscard]] bool parse_reply(ClientProtocol protocol, ByteView& input, ClaimRecord& claim);
[[nodiscard]] bool parse_reply(ClientProtocol protocol, ByteView& input, ReadRecord& read);
// Precondition: `protocol` is kResp.
[[nodiscard]] bool parse_reply(ClientProtocol protocol, ByteView& input, HoldRecord& record);
// As parse_reply, for one element of the reply to a batch, whose error is a bulk string.
[[nodiscard]] bool parse_resp_element(ByteView& input, ClaimRecord& claim);
[[nodiscard]] bool parse_resp_element(ByteView& input, HoldRecord& record);

struct HttpReply {
  bool is_success = false;
  bool is_accepted = false;
  ByteView body;
};

[[nodiscard]] bool parse_http_reply(ByteView& input, HttpReply& reply);

// These set the outcome and the reply's fields from an element of a batch reply's `outcomes`, or
// from a problem document. They return the text of a grant's expires_at, or an empty view.
ByteView read_outcome(ByteView object, ClaimRecord& claim);
ByteView read_outcome(ByteView object, HoldRecord& record);

[[noreturn]] void throw_malformed_reply(ByteView input);

}  // namespace tallytree
