// The CPU cost of the client protocols alone: real sockets in front of a port that completes every
// claim in the same loop iteration. items_per_second is per CPU second of the server's thread.
#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

#include "protocol/wire/frames.h"
#include "server/api/http_replies.h"
#include "support/api_server.h"
#include "support/customer_tokens.h"

namespace tallytree {
namespace {

constexpr int kConnectionCount = 8;
// The keys in each batch if there are several sales.
constexpr std::size_t kSmallBatchSize = 2;
// So many that none reaches its rate limit.
constexpr std::int64_t kCustomerCount = 200'000;

enum class Protocol : std::uint8_t { kResp, kHttp, kTracedHttp, kCustomerHttp, kHttpBatch };

class ImmediatePort : public ClientPort {
 public:
  void submit_batch(RequestToken first_token, const KeyBatch& batch, TimePoint) override {
    for (std::size_t offset = 0; offset < batch.elements.size(); offset += kMaxRequestRunCount) {
      const std::size_t count = std::min(kMaxRequestRunCount, batch.elements.size() - offset);
      const ElementMask elements = create_mask(0, count);
      if (refusal_handler == nullptr) {
        sets_.emplace_back(first_token + offset, elements);
        continue;
      }
      refusal_handler->complete_claims(first_token + offset, elements, refusals_);
      written_count += std::popcount(elements);
    }
  }
  void submit_operation(RequestToken, Operation, TimePoint) override { TALLYTREE_ASSERT(false); }
  void report_delivery(const Delivery&, bool is_written) override {
    written_count += is_written ? 1 : 0;
  }
  [[nodiscard]] const SaleRecord* find_sale(std::string_view) const override { return &sale_; }
  [[nodiscard]] const TourRecord* find_tour(std::string_view) const override { return &tour_; }

  void grant_claims(ClientHandler& handler) {
    result_.granted_at += 1000;
    for (const auto& [token, elements] : sets_) {
      grants_.clear();
      visit_bits(elements, [this](unsigned /*index*/) {
        grants_.push_back(result_);
        ++result_.seat;
      });
      handler.complete_claims(token, elements, grants_);
    }
    sets_.clear();
  }

  std::int64_t written_count = 0;
  // If set, every claim is refused at once.
  ClientHandler* refusal_handler = nullptr;

 private:
  SaleRecord sale_ = [] {
    SaleRecord sale;
    sale.tour = "world";
    sale.settings.hold_seconds = 600;
    return sale;
  }();
  TourRecord tour_{.settings = {.max_per_customer = 4}};
  std::vector<std::pair<RequestToken, ElementMask>> sets_;
  std::vector<ClaimResult> grants_;
  std::vector<ClaimResult> refusals_{kMaxRequestRunCount,
                                     {.status = Status::kOverloaded, .retry_after_ms = 350}};
  ClaimResult result_{Status::kGranted, 1, 1'000'000, 1'800'000'000'000'000};
};

Bytes encode_http_request(std::string_view path, std::string_view fields, std::string_view body,
                          std::string_view token = kClientToken) {
  return fmt::format(
      "POST /v1/sales/{} HTTP/1.1\r\nHost: 127.0.0.1:8080\r\nAuthorization: Bearer {}\r\n"
      "{}Content-Length: {}\r\n\r\n{}",
      path, token, fields, body.size(), body);
}

Bytes encode_claims(Protocol protocol, std::int64_t count, std::int64_t sale_count,
                    std::int64_t first_customer) {
  Bytes requests;
  std::vector<std::string> keys;
  for (std::int64_t index = 0; index < count; ++index) {
    const std::string sale = fmt::format("stadium-{}", index * 7 % sale_count);
    const std::string key = fmt::format("3f2b8c1e-9d4a-4b7e-8a15-{:012x}", index);
    if (protocol == Protocol::kResp) {
      requests += fmt::format("*3\r\n$10\r\nSALE.CLAIM\r\n${}\r\n{}\r\n$36\r\n{}\r\n", sale.size(),
                              sale, key);
    } else if (protocol == Protocol::kHttpBatch) {
      keys.push_back(key);
      if (sale_count > 1 ? keys.size() == kSmallBatchSize : index == count - 1) {
        requests += encode_http_request(
            sale + "/batch/claim", "",
            fmt::format(R"({{"keys":["{}"]}})", fmt::join(std::exchange(keys, {}), R"(",")")));
      }
    } else if (protocol == Protocol::kCustomerHttp) {
      const std::string customer = fmt::format("{:016x}", first_customer + index);
      requests += encode_http_request(
          sale + "/claims", fmt::format("Idempotency-Key: {{{}}}{}\r\n", customer, key), "",
          sign_token(fmt::format(R"({{"sub":"{}","aud":"world","exp":9000000000}})", customer)));
    } else {
      Bytes fields = fmt::format("Idempotency-Key: {}\r\n", key);
      if (protocol == Protocol::kTracedHttp) {
        fields += fmt::format("Traceparent: 00-{0:032x}-{0:016x}-01\r\n", index);
      }
      requests += encode_http_request(sale + "/claims", fields, "");
    }
  }
  return requests;
}

void receive_replies(const net::Socket& socket, char terminator, std::int64_t count) {
  std::array<char, 65536> buffer;
  while (count > 0) {
    const ssize_t size = recv(socket.get_descriptor(), buffer.data(), buffer.size(), 0);
    TALLYTREE_ASSERT(size > 0);
    count -= std::count(buffer.begin(), buffer.begin() + size, terminator);
  }
}

void run_clients(Protocol protocol, std::uint16_t port, const std::vector<Bytes>& writes,
                 std::int64_t depth, const std::atomic<bool>& is_stopped) {
  std::vector<net::Socket> sockets;
  for (int index = 0; index < kConnectionCount; ++index) {
    sockets.push_back(connect_to_loopback(port));
    if (protocol == Protocol::kResp) {
      const Bytes command = "AUTH " + kClientToken + "\r\n";
      send(sockets.back().get_descriptor(), command.data(), command.size(), 0);
      receive_replies(sockets.back(), '\n', 1);
    }
  }
  const std::int64_t batch_count = std::ranges::count(writes.front(), '{');
  std::size_t write_count = 0;
  while (!is_stopped) {
    for (const net::Socket& socket : sockets) {
      const Bytes& requests = writes[write_count++ % writes.size()];
      send(socket.get_descriptor(), requests.data(), requests.size(), 0);
    }
    for (const net::Socket& socket : sockets) {
      if (protocol == Protocol::kHttpBatch) {
        // One for each result, and one for each of the two arrays of a batch.
        receive_replies(socket, ']', depth + 2 * batch_count);
      } else {
        receive_replies(socket, protocol == Protocol::kResp ? '\n' : '}', depth);
      }
    }
  }
}

void serve_claims(benchmark::State& state, Protocol protocol) {
  const std::int64_t depth = state.range(0);
  ImmediatePort port;
  ApiServer server(port);
  port.refusal_handler = state.range(2) == 0 ? nullptr : &server.service;
  const net::BatchHook hook(server.loop, [&] { port.grant_claims(server.service); });
  server.http_server.get_signing_keys().add_key("shop", kSigningKey);
  std::vector<Bytes> writes;
  for (std::int64_t index = 0; index < (protocol == Protocol::kCustomerHttp ? kCustomerCount : 1);
       index += depth) {
    writes.push_back(encode_claims(protocol, depth, state.range(1), index));
  }
  std::atomic<bool> is_stopped = false;
  std::thread client([&] {
    run_clients(protocol, protocol == Protocol::kResp ? server.resp_port : server.http_port, writes,
                depth, is_stopped);
  });
  for ([[maybe_unused]] const auto iteration : state) {
    const std::int64_t target_count = port.written_count + 100 * depth;
    TALLYTREE_ASSERT(server.loop.run_until([&] { return port.written_count >= target_count; }, 9s));
  }
  state.SetItemsProcessed(port.written_count);
  is_stopped = true;
  server.loop.run_until([&] { return server.clients.get_connection_count() == 0; }, 9s);
  client.join();
}

void format_seats(benchmark::State& state) {
  std::vector<std::string> keys;
  SeatPage page;
  keys.reserve(100'000);
  for (SeatCount index = 0; index < keys.capacity(); ++index) {
    keys.push_back(fmt::format("3f2b8c1e-9d4a-4b7e-8a15-{:012x}", index));
    page.rows.push_back(
        {SeatNumber(1'000'000 + index), keys.back(), 1'800'000'000'000'000 + index / 100});
  }
  for ([[maybe_unused]] const auto iteration : state) {
    benchmark::DoNotOptimize(http::encode_response({.body = format_seat_page(page)}, {}));
  }
  state.SetItemsProcessed(state.iterations() * static_cast<std::int64_t>(page.rows.size()));
}

void add_arguments(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgNames({"depth", "sales", "refused"});
  benchmark->Args({1, 1, 0})->Args({16, 1, 0})->Args({256, 1, 0})->Args({256, 1000, 0});
  benchmark->Args({256, 1, 1});
}

BENCHMARK_CAPTURE(serve_claims, resp, Protocol::kResp)->Apply(add_arguments);
BENCHMARK_CAPTURE(serve_claims, http, Protocol::kHttp)->Apply(add_arguments);
BENCHMARK_CAPTURE(serve_claims, traced_http, Protocol::kTracedHttp)->Apply(add_arguments);
BENCHMARK_CAPTURE(serve_claims, customer_http, Protocol::kCustomerHttp)
    ->Args({1, 1, 0})
    ->Args({16, 1, 0});
BENCHMARK_CAPTURE(serve_claims, http_batch, Protocol::kHttpBatch)->Apply(add_arguments);
BENCHMARK(format_seats);

}  // namespace
}  // namespace tallytree
