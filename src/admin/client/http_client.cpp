#include "admin/client/http_client.h"

#include <fmt/core.h>

#include <atomic>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <cctype>
#include <map>
#include <mutex>
#include <thread>

#include "admin/client/concurrent_tasks.h"
#include "admin/client/host_resolver.h"
#include "base/ip_address.h"
#include "io/net/socket.h"
#include "io/net/tls_context.h"

namespace tallytree {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = boost::beast::http;
using asio::use_awaitable;

// Stays below the default limit of 1,024 open files.
constexpr std::size_t kMaxConnectionCount = 512;
// A TLS handshake takes about 1 ms of CPU time; see journal/status-polling.md.
constexpr std::size_t kCallsPerThread = 64;
constexpr std::size_t kMaxThreadCount = 4;
// A ledger page has up to 100,000 rows with escaped keys of up to 510 bytes.
constexpr std::uint64_t kMaxBodySize = std::uint64_t{128} << 20U;
constexpr std::size_t kReadBufferSize = std::size_t{64} << 10U;
constexpr unsigned kHttpVersion = 11;

using Request = http::request<http::string_body>;

std::string format_authority(const HttpEndpoint& endpoint) {
  return net::format_endpoint({endpoint.host, endpoint.port});
}

Request create_request(const HttpCall& call, const std::string& token) {
  Request request(http::string_to_verb(call.request.method), call.request.target, kHttpVersion);
  request.set(http::field::host, format_authority(call.endpoint));
  request.set(http::field::authorization, "Bearer " + token);
  if (call.request.sale_version) {
    request.set("Sale-Version", std::to_string(*call.request.sale_version));
  }
  for (const auto& [name, value] : call.request.headers) {
    request.set(name, value);
  }
  if (!call.request.body.empty()) {
    request.set(http::field::content_type, "application/json");
    request.body() = call.request.body;
  }
  // The server then closes first, so that polling does not exhaust this host's ephemeral ports.
  request.keep_alive(false);
  request.prepare_payload();
  return request;
}

template <typename Stream>
asio::awaitable<HttpResponse> exchange_messages(
    Stream& stream, const Request& request, const std::function<bool(std::string&)>& consume_stream,
    Duration timeout, bool& was_sent) {
  was_sent = true;
  // NOLINTNEXTLINE(clang-analyzer-core.NullDereference): the analyzer misreads coroutine frames.
  co_await http::async_write(stream, request, use_awaitable);
  beast::flat_buffer buffer;
  buffer.reserve(kReadBufferSize);
  http::response_parser<http::string_body> parser;
  parser.body_limit(kMaxBodySize);
  co_await http::async_read_header(stream, buffer, parser, use_awaitable);
  const bool is_stream = consume_stream && parser.get().result() == http::status::ok;
  if (is_stream) {
    parser.body_limit(boost::none);
  }
  while (!parser.is_done()) {
    beast::get_lowest_layer(stream).expires_after(timeout);
    co_await http::async_read_some(stream, buffer, parser, use_awaitable);
    if (is_stream && !consume_stream(parser.get().body())) {
      break;
    }
  }
  co_return HttpResponse{parser.get().result_int(), std::move(parser.get().body()),
                         std::chrono::steady_clock::now()};
}

void expect_server_name(SSL* connection, const HttpEndpoint& endpoint) {
  std::string name = endpoint.tls_name.empty() ? endpoint.host : endpoint.tls_name;
  const bool is_success =
      is_ip_address(name)
          ? X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(connection), name.c_str()) == 1
          : SSL_set1_host(connection, name.c_str()) == 1 &&
                SSL_ctrl(connection, SSL_CTRL_SET_TLSEXT_HOSTNAME, TLSEXT_NAMETYPE_host_name,
                         name.data()) == 1;
  if (!is_success) {
    throw std::runtime_error(fmt::format("invalid TLS server name '{}'", name));
  }
}

struct ClientTls {
  explicit ClientTls(const std::filesystem::path& ca_file)
      : context({.role = net::TlsRole::kClient, .ca_file = ca_file}),
        adapter(context.get_handle()) {
    SSL_CTX_up_ref(context.get_handle());
  }

  // Owns the OpenSSL library context, which must outlive `adapter`.
  net::TlsContext context;
  asio::ssl::context adapter;
};

HttpResponse convert_error(const HttpEndpoint& endpoint, const std::exception_ptr& exception,
                           bool was_sent) {
  std::string cause;
  bool has_timed_out = false;
  try {
    std::rethrow_exception(exception);
  } catch (const boost::system::system_error& error) {
    has_timed_out = error.code() == beast::error::timeout;
    cause = has_timed_out ? "Timed out" : error.code().message();
  } catch (const std::runtime_error& error) {
    cause = error.what();
  }
  return {.body = fmt::format("{}: {}", format_url(endpoint), cause),
          .was_sent = was_sent,
          .has_timed_out = has_timed_out};
}

}  // namespace

struct HttpClient::State {
  // Loads the certificates on first use, because a plaintext cluster needs none.
  asio::ssl::context& get_tls_context(const std::filesystem::path& ca_file) {
    const std::lock_guard lock(mutex);
    return tls_contexts.try_emplace(ca_file, ca_file).first->second.adapter;
  }

  asio::awaitable<HttpResponse> run_call(const HttpCall& call, Duration timeout,
                                         HostResolver& resolver, bool& was_sent) {
    const HttpEndpoint& endpoint = call.endpoint;
    const Request request = create_request(call, token);
    beast::tcp_stream stream(co_await asio::this_coro::executor);
    const auto addresses = co_await resolver.resolve_host(endpoint.host, endpoint.port);
    stream.expires_after(timeout);
    co_await stream.async_connect(addresses, use_awaitable);
    if (!endpoint.uses_tls) {
      co_return co_await exchange_messages(stream, request, call.request.consume_stream, timeout,
                                           was_sent);
    }
    stream.socket().set_option(asio::ip::tcp::no_delay(true));
    asio::ssl::stream<beast::tcp_stream&> tls_stream(stream, get_tls_context(endpoint.ca_file));
    expect_server_name(tls_stream.native_handle(), endpoint);
    co_await tls_stream.async_handshake(asio::ssl::stream_base::client, use_awaitable);
    co_return co_await exchange_messages(tls_stream, request, call.request.consume_stream, timeout,
                                         was_sent);
  }

  // Runs calls on this thread, taking their indexes from the shared `next_index`.
  void run_calls(std::span<const HttpCall> calls, Duration timeout, std::size_t max_open_count,
                 std::span<HttpResponse> responses, std::atomic<std::size_t>& next_index) {
    const auto context = std::make_shared<asio::io_context>(1);
    const auto work_guard = asio::make_work_guard(*context);
    HostResolver resolver(context, host_cache, timeout);
    std::size_t open_count = 0;
    while (true) {
      // A call starts only while this thread has no other work, so that its timeout measures the
      // server and not this thread's backlog.
      context->poll();
      const std::size_t index = open_count < max_open_count ? next_index++ : calls.size();
      if (index < calls.size()) {
        ++open_count;
        responses[index].was_sent = false;
        asio::co_spawn(
            *context, run_call(calls[index], timeout, resolver, responses[index].was_sent),
            [&, index](const std::exception_ptr& error, HttpResponse response) {
              --open_count;
              responses[index] =
                  error ? convert_error(calls[index].endpoint, error, responses[index].was_sent)
                        : std::move(response);
            });
      } else if (open_count > 0) {
        context->run_one();
      } else {
        return;
      }
    }
  }

  std::string token;
  std::shared_ptr<HostCache> host_cache = std::make_shared<HostCache>();
  std::mutex mutex;
  std::map<std::filesystem::path, ClientTls> tls_contexts;  // Guarded by mutex.
};

HttpClient::HttpClient(std::string token) : state_(std::make_shared<State>()) {
  state_->token = std::move(token);
}

std::vector<HttpResponse> HttpClient::send_requests(std::span<const HttpCall> calls,
                                                    Duration timeout) const {
  std::vector<HttpResponse> responses(calls.size());
  // An unusable ca_file is an error of the command, not of each server.
  for (const HttpCall& call : calls) {
    if (call.endpoint.uses_tls) {
      state_->get_tls_context(call.endpoint.ca_file);
    }
  }
  const std::size_t thread_count = std::clamp<std::size_t>(
      std::min<std::size_t>(calls.size() / kCallsPerThread, std::thread::hardware_concurrency()), 1,
      kMaxThreadCount);
  std::atomic<std::size_t> next_index = 0;
  run_concurrently(thread_count, thread_count, [&](std::size_t /*index*/) {
    state_->run_calls(calls, timeout, kMaxConnectionCount / thread_count, responses, next_index);
  });
  return responses;
}

std::string format_url(const HttpEndpoint& endpoint) {
  return (endpoint.uses_tls ? "https://" : "http://") + format_authority(endpoint);
}

std::string encode_path_segment(std::string_view text) {
  std::string segment;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    if (std::isalnum(byte) != 0 ||
        std::string_view("-._~:").find(character) != std::string_view::npos) {
      segment += character;
    } else {
      segment += fmt::format("%{:02X}", byte);
    }
  }
  return segment;
}

}  // namespace tallytree
