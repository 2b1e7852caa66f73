#include "server/http/request_parser.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace tallytree::http {
namespace {

using Summaries = std::vector<std::string>;

// Passes `input` in parts of `part_size` bytes, and returns one line per request or error.
Summaries parse_requests(ByteView input, std::size_t part_size) {
  RequestParser parser;
  Summaries summaries;
  Bytes buffer;
  for (std::size_t offset = 0; offset < input.size(); offset += part_size) {
    buffer.append(input.substr(offset, part_size));
    for (ParseResult result{ParseStatus::kComplete};
         !buffer.empty() && result.status == ParseStatus::kComplete;) {
      result = parser.parse_request(buffer);
      if (result.status == ParseStatus::kError) {
        summaries.push_back(std::to_string(parser.get_problem().status));
        return summaries;
      }
      if (result.status == ParseStatus::kComplete) {
        const Request& request = parser.get_request();
        summaries.push_back(fmt::format("{}|{}|{}|{}|{}", request.path, request.query,
                                        request.authorization,
                                        request.idempotency_key.value_or("-"), request.body));
      }
      buffer.erase(0, result.consumed_size);
    }
  }
  return summaries;
}

void expect_requests(ByteView input, const Summaries& expected) {
  for (const std::size_t part_size : {1, 2, 3, 4, 5, 7, 11, 64, 150, 1 << 30}) {
    EXPECT_EQ(parse_requests(input, part_size), expected) << "part_size " << part_size;
  }
}

const std::string kPost = "POST /a HTTP/1.1\r\nHost: h\r\n";
const std::string kChunkedPost = kPost + "Transfer-Encoding: Chunked\r\n\r\n";

TEST(RequestParserTest, ParsesPipelinedRequestsWithoutCarryingFieldsOver) {
  expect_requests(kPost + "aUtHoRiZaTiOn:  t \r\nIDEMPOTENCY-KEY:k\r\ncontent-length: 2\r\n\r\n{}" +
                      "\r\nGET http://h:1/b?c=d HTTP/1.1\r\nhost: h\r\n\r\nGET / HTTP/1.0\r\n\r\n",
                  {"/a||t|k|{}", "/b|c=d||-|", "/|||-|"});
}

// Parsing byte by byte never uses the template, so it serves as the reference.
TEST(RequestParserTest, TemplateAgreesWithParserOnEveryOneByteChange) {
  const Bytes request =
      "POST /v1/sales/show/claims?q HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer token\r\n"
      "Idempotency-Key: 0123456789abcdefghij \r\nUser-Agent: a/1 (b)\r\nX-Empty:\r\n"
      "Connection: keep-alive\r\nContent-Length: 2\r\n\r\n{}";
  for (std::size_t index = 0; index < request.size(); ++index) {
    for (const char byte :
         {'\0', '\t', '\n', '\r', ' ', '!', '+', '1', '?', '~', '\x7F', '\x80', '\xFF'}) {
      for (const std::size_t replaced_size : {0, 1}) {
        const Bytes input = fmt::format("{0}{1}{0}{0}", request,
                                        Bytes(request).replace(index, replaced_size, 1, byte));
        ASSERT_EQ(parse_requests(input, input.size()), parse_requests(input, 1)) << input;
      }
    }
  }
}

// A template leaves the body in the input, whereas Beast's callbacks copy it.
TEST(RequestParserTest, UsesTemplatesForAlternatingRequestsWithVaryingValues) {
  RequestParser parser;
  for (const std::size_t size : {1, 20, 600}) {
    const Bytes value(size, 'v');
    for (const Bytes& header : {fmt::format("{}Traceparent: {}", kPost, value),
                                fmt::format("{}Idempotency-Key: {}", kPost, value),
                                fmt::format("PUT /{} HTTP/1.1\r\nHost: h", value)}) {
      const Bytes input =
          fmt::format("{0}\r\nAuthorization: Bearer {1}\r\nContent-Length: {2}\r\n\r\n{1}", header,
                      value, size);
      ASSERT_EQ(parser.parse_request(input).consumed_size, input.size());
      const Request& request = parser.get_request();
      EXPECT_EQ(request.authorization, "Bearer " + value);
      EXPECT_EQ(request.idempotency_key.has_value(), header.find("Key") != Bytes::npos);
      EXPECT_EQ(request.body, value);
      EXPECT_EQ(request.body.data() == &input[input.size() - size], size > 1);
    }
  }
}

TEST(RequestParserTest, EnforcesLimitsOnARequestThatFitsATemplate) {
  const auto create_request = [](std::size_t value_size, std::size_t body_size) {
    return fmt::format("{}X: {}\r\nContent-Length: {}\r\n\r\n{}", kPost, Bytes(value_size, 'x'),
                       body_size, Bytes(body_size, 'x'));
  };
  const Bytes first = create_request(1, 0);
  const std::size_t max_value_size = kMaxHeaderSize - first.size() + 1;
  expect_requests(first + create_request(max_value_size, 0), {"/a|||-|", "/a|||-|"});
  expect_requests(first + create_request(max_value_size + 1, 0), {"/a|||-|", "431"});
  expect_requests(first + create_request(1, kMaxBodySize + 1), {"/a|||-|", "413"});
}

TEST(RequestParserTest, DoesNotMatchATemplateInsideABody) {
  const Bytes inner = kPost + "\r\n";
  RequestParser parser;
  ASSERT_EQ(parser.parse_request(inner).status, ParseStatus::kComplete);
  ASSERT_EQ(
      parser.parse_request(fmt::format("{}Content-Length: {}\r\n\r\n", kPost, inner.size())).status,
      ParseStatus::kIncomplete);
  ASSERT_EQ(parser.parse_request(inner).status, ParseStatus::kComplete);
  EXPECT_EQ(parser.get_request().body, inner);
}

TEST(RequestParserTest, DecodesChunksAndIgnoresTrailers) {
  expect_requests(kChunkedPost + "2;x=y\r\nab\r\n1\r\nc\r\n0\r\nIdempotency-Key: k\r\n\r\n" +
                      kChunkedPost + "0\r\n\r\n",
                  {"/a|||-|abc", "/a|||-|"});
}

TEST(RequestParserTest, TreatsAHigherMinorVersionAsHttp11) {
  const Bytes fields = "Host: h\r\nIdempotency-Key: HTTP/1.2\r\nContent-Length: 2\r\n\r\n{}";
  expect_requests(
      "POST /a HTTP/1.2\r\n" + fields + "POST /b HTTP/1.9\r\n" + fields + kPost + "\r\n",
      {"/a|||HTTP/1.2|{}", "/b|||HTTP/1.2|{}", "/a|||-|"});
  expect_requests("GET / HTTP/1.2\r\n\r\n", {"400"});
  for (const std::string version : {"HTTP/1.20", "HTTP/1.x", "HTTP/2.2", "HTTP/0.9", "http/1.2"}) {
    expect_requests(fmt::format("POST /a {}\r\n{}", version, fields), {"400"});
  }
}

TEST(RequestParserTest, RefusesMalformedRequests) {
  for (const std::string& input :
       {std::string("*1\r\n$4\r\nPING\r\n\r\n"), std::string("GET / HTTP/2.0\r\n\r\n"),
        std::string("GET / HTTP/1.1\r\n\r\n"), kPost + "Host: h\r\n\r\n", kPost + "A : b\r\n\r\n",
        kPost + "Idempotency-Key: a\r\nIdempotency-Key: b\r\n\r\n", kChunkedPost + "x\r\n"}) {
    SCOPED_TRACE(input);
    expect_requests(input, {"400"});
  }
}

TEST(RequestParserTest, ChecksTheSyntaxOfHost) {
  const auto expect_host = [](const char* host, const char* expected) {
    SCOPED_TRACE(host);
    expect_requests(fmt::format("GET /a HTTP/1.1\r\nHost: {}\r\n\r\n", host), {expected});
  };
  for (const char* host : {"", "a_b-c.example.", "a:80", "a:", "10.0.0.1:7400", "%41", "[::1]",
                           "[2001:db8::1]:7400", "[fe80::1%25eth0]"}) {
    expect_host(host, "/a|||-|");
  }
  for (const char* host : {"a b", "a, b", "a/b", "user@a", "a:b", "a:1:2", "::1", "[::1", "[a]",
                           "[10.0.0.1]", "[::1]80", "%4", "%zz", "\xC3\xA9"}) {
    expect_host(host, "400");
  }
}

TEST(RequestParserTest, ChecksTheFormOfTheTarget) {
  const auto expect_target = [](const char* target, const char* expected) {
    SCOPED_TRACE(target);
    // The first request sets the template, which the second one matches.
    const char* fields = " HTTP/1.1\r\nHost: h\r\nIdempotency-Key: k\r\n\r\n";
    expect_requests(fmt::format("GET /a{0}GET {1}{0}", fields, target), {"/a|||k|", expected});
  };
  expect_target("HTTPS://[::1]:1/b?c", "/b|c||k|");
  expect_target("http://h", "/|||k|");
  expect_target("http://h?next=/v1/sales", "/|next=/v1/sales||k|");
  expect_target("/b?next=http://h/c", "/b|next=http://h/c||k|");
  for (const char* target : {"b", "*", "ftp://h/b", "://h/b", "http:///b", "http://:1/b",
                             "http://user@h/b", "b?://h/c"}) {
    expect_target(target, "400");
  }
  expect_requests("OPTIONS * HTTP/1.1\r\nHost: h\r\n\r\n", {"*|||-|"});
}

TEST(RequestParserTest, RefusesAmbiguousBodyLengths) {
  for (const char* headers :
       {"Content-Length: 1\r\nContent-Length: 2", "Content-Length: -1", "Transfer-Encoding: gzip",
        "Transfer-Encoding: gzip, chunked", "Content-Length: 1\r\nTransfer-Encoding: chunked",
        "Transfer-Encoding: chunked\r\nContent-Length: 1"}) {
    SCOPED_TRACE(headers);
    expect_requests(kPost + headers + "\r\n\r\n", {"400"});
  }
}

TEST(RequestParserTest, EnforcesHeaderLimit) {
  const Bytes prefix = kPost + "X: ";
  const Bytes value(kMaxHeaderSize - prefix.size() - 4, 'x');
  expect_requests(prefix + value + "\r\n\r\n", {"/a|||-|"});
  expect_requests(prefix + value + "x\r\n\r\n", {"431"});
  expect_requests("GET /" + Bytes(kMaxHeaderSize, 'x'), {"414"});
  expect_requests("GET /" + Bytes(kMaxHeaderSize, 'x') + " HTTP/1.1\r\nHost: h\r\n\r\n", {"414"});
}

TEST(RequestParserTest, EnforcesBodyLimits) {
  const Bytes body(kMaxBodySize, 'x');
  expect_requests(kPost + "Content-Length: 4096\r\n\r\n" + body, {"/a|||-|" + body});
  expect_requests(kPost + "Content-Length: 4097\r\n\r\n", {"413"});
  expect_requests(kChunkedPost + "1000\r\n" + body + "\r\n1\r\n", {"413"});
  expect_requests(kChunkedPost + "1;" + Bytes(kMaxBodySize + kMaxFramingSize, 'x'), {"413"});
}

TEST(RequestParserTest, AsksForContinueOnlyWhileTheBodyIsMissing) {
  const Bytes header = kPost + "Expect: 100-Continue\r\nContent-Length: 2\r\n\r\n";
  RequestParser parser;
  EXPECT_EQ(parser.parse_request(header).status, ParseStatus::kContinue);
  EXPECT_EQ(parser.parse_request("{}").status, ParseStatus::kComplete);
  EXPECT_EQ(parser.parse_request(header + "{}").status, ParseStatus::kComplete);
}

TEST(RequestParserTest, DerivesPersistenceFromVersionAndConnectionHeader) {
  const auto parse_persistence = [](const Bytes& input) {
    RequestParser parser;
    EXPECT_EQ(parser.parse_request(input + "\r\n").status, ParseStatus::kComplete);
    return parser.get_request().style.persistence;
  };
  EXPECT_EQ(parse_persistence(kPost), Persistence::kImplicit);
  EXPECT_EQ(parse_persistence(kPost + "Connection: TE, Close\r\n"), Persistence::kClose);
  EXPECT_EQ(parse_persistence("GET / HTTP/1.0\r\n"), Persistence::kClose);
  EXPECT_EQ(parse_persistence("GET / HTTP/1.0\r\nConnection: keep-alive\r\n"),
            Persistence::kKeepAlive);
}

TEST(RequestParserMemoryTest, KeepsALargeRequestOnlyWhileItIsIncomplete) {
  RequestParser parser;
  const Bytes header =
      "POST /" + Bytes(10'000, 'a') + " HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\n\r\n";
  ASSERT_EQ(parser.parse_request(header).status, ParseStatus::kIncomplete);
  EXPECT_GT(parser.release_memory(), 10'000);
  ASSERT_EQ(parser.parse_request("{}").status, ParseStatus::kComplete);
  EXPECT_EQ(parser.get_request().path.size(), 10'001);
  EXPECT_LT(parser.release_memory(), 1024);
}

}  // namespace
}  // namespace tallytree::http
