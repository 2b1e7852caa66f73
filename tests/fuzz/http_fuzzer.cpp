// The HTTP parser must return the same requests however the input is split. The first input byte
// is the size of each delivery.
#include <fmt/format.h>

#include "base/invariant.h"
#include "fuzzer.h"
#include "server/http/request_parser.h"

namespace tallytree::fuzz {
namespace {

std::string describe_request(const http::Request& request) {
  TALLYTREE_ASSERT(request.body.size() <= http::kMaxBodySize);
  return fmt::format("{} {} {} {}\n{}\n{}\n{}\n{}\n{}\n{}", static_cast<int>(request.method),
                     static_cast<int>(request.style.persistence), request.style.is_head,
                     request.is_http_1_0, request.path, request.query, request.authorization,
                     request.origin, request.idempotency_key.value_or("(none)"), request.body);
}

std::vector<std::string> parse_requests(ByteView input, std::size_t delivery_size) {
  std::vector<std::string> requests;
  http::RequestParser parser;
  std::size_t start = 0;
  for (std::size_t end = 0; end < input.size();) {
    end = std::min(input.size(), end + delivery_size);
    const SharedBytes buffer = copy_exactly(input.substr(start, end - start));
    for (ByteView unparsed = buffer.view; !unparsed.empty();) {
      const http::ParseResult result = parser.parse_request(unparsed);
      if (result.status == http::ParseStatus::kError) {
        TALLYTREE_ASSERT(parser.get_problem().status >= 400 && !parser.get_problem().code.empty());
        return requests;
      }
      TALLYTREE_ASSERT(result.consumed_size <= unparsed.size());
      unparsed.remove_prefix(result.consumed_size);
      start += result.consumed_size;
      if (result.status == http::ParseStatus::kIncomplete) {
        break;
      }
      if (result.status == http::ParseStatus::kComplete) {
        requests.push_back(describe_request(parser.get_request()));
      }
    }
  }
  return requests;
}

}  // namespace

std::vector<Bytes> create_seeds() {
  return {
      "\x01POST /v1/sales/a/claims HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer t\r\nOrigin: o\r\n"
      "Idempotency-Key: \"k\"\r\nContent-Length: 14\r\n\r\n{\"quantity\":2}"
      "GET /v1/sales?limit=1 HTTP/1.1\r\nHost: h\r\nConnection: close\r\n\r\n",
      "\x05PUT /v1/sales/a HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\n"
      "Transfer-Encoding: chunked\r\n\r\n2;x=y\r\n{}\r\n0\r\nTrailer: v\r\n\r\n",
      "\x01POST /a HTTP/1.1\r\nHost: h\r\nTraceparent: 1\r\nContent-Length: 1\r\n\r\na"
      "POST /b HTTP/1.1\r\nHost: h\r\nTraceparent: 2 3\r\nContent-Length: 2\r\n\r\nbc",
      "\x02\r\nHEAD http://h/healthz HTTP/1.0\r\nConnection: keep-alive\r\n\r\n"};
}

void run_input(ByteView input) {
  if (input.empty()) {
    return;
  }
  const ByteView stream = input.substr(1);
  // At most about 256 deliveries, since each one copies the unparsed bytes.
  const std::size_t delivery_size = 1 + static_cast<std::uint8_t>(input[0]) + stream.size() / 256;
  TALLYTREE_ASSERT(parse_requests(stream, delivery_size) == parse_requests(stream, stream.size()));
}

}  // namespace tallytree::fuzz
