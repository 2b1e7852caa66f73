#include <array>

#include "server/api/claim_documents.h"
#include "server/api/errors.h"
#include "server/api/key_replies.h"

namespace tallytree {
namespace {

void append_error(const ClaimResult& claim, Bytes& output) {
  if (claim.status == Status::kWaitlisted) {
    (TextBuffer<32>() << "-WAITLISTED " << claim.seat << "\r\n").move_text(output);
  } else {
    thread_local ClaimErrorCache errors(encode_resp_error);
    output += errors.get_encoding(claim).text;
  }
}

// Writes the error's text as a bulk string. Some clients discard an array that contains an error,
// and with it the other keys' seats; phpredis converts every simple string to true.
void write_error_element(const ClaimResult& claim, resp::ReplyWriter& writer) {
  thread_local Bytes error;
  error.clear();
  append_error(claim, error);
  writer.add_string(ByteView(error).substr(1, error.size() - ByteView("-\r\n").size()));
}

// Omits `sale` if it is empty.
[[gnu::flatten]] void append_seat_range(ByteView sale, const ClaimResult& claim, Bytes& output) {
  const auto expires_at = compute_expiry_time(claim.granted_at, claim.hold_seconds);
  TextBuffer<256> text;
  text.append_pieces("*", (expires_at ? 3U : 2U) + (sale.empty() ? 0U : 1U), "\r\n");
  if (!sale.empty()) {
    const ByteView name = get_result_sale(sale, claim);
    text.append_pieces("$", name.size(), "\r\n", name, "\r\n");
  }
  text.append_pieces(":", claim.seat, "\r\n:", claim.quantity, "\r\n");
  if (expires_at) {
    text.append_pieces("$", kTimestampSize, "\r\n", format_timestamp(*expires_at), "\r\n");
  }
  text.move_text(output);
}

constexpr bool has_sale_names(RespShape shape) { return shape >= RespShape::kNamedSeatRange; }

template <RespShape kShape>
void append_reply(const BatchResults& results, Bytes& output) {
  const BatchEncoding& encoding = results.get_encoding();
  const auto version = static_cast<resp::Version>(encoding.style);
  resp::ReplyWriter writer(output, version);
  if (encoding.is_list) {
    writer.add_array_header(results.size());
  }
  Decoder sale_names = results.get_sale_names();
  for (ElementId index = 0; index < results.size(); ++index) {
    const KeyResult& result = results[index];
    const Status status = result.claim.status;
    const ByteView sale = has_sale_names(kShape) ? sale_names.read<ByteView>() : "";
    if (kShape == RespShape::kDocument && result.is_success()) {
      visit_success(results.get_action(), result, [&](const KeyResult& element) {
        write_claim(sale, element, RespDocumentWriter(output, version));
      });
    } else if (kShape == RespShape::kSeat && status == Status::kGranted) {
      writer.add_integer(result.claim.seat);
    } else if (status == Status::kGranted) {
      append_seat_range(sale, result.claim, output);
    } else if (kShape != RespShape::kDocument && status == Status::kSoldOut) {
      kShape == RespShape::kSeat ? writer.add_null() : writer.add_null_array();
    } else if (encoding.is_list) {
      write_error_element(result.claim, writer);
    } else {
      append_error(result.claim, output);
    }
  }
}

}  // namespace

BatchEncoding create_resp_encoding(RespShape shape, resp::Version version, bool is_list) {
  using enum RespShape;
  // By RespShape.
  static constexpr std::array kEncoders{append_reply<kSeat>, append_reply<kSeatRange>,
                                        append_reply<kNamedSeatRange>, append_reply<kDocument>};
  return {.append_reply = kEncoders[static_cast<std::size_t>(shape)],
          .style = static_cast<std::uint8_t>(version),
          .sale_names = has_sale_names(shape) ? SaleNames::kAll : SaleNames::kNone,
          .is_list = is_list};
}

}  // namespace tallytree
