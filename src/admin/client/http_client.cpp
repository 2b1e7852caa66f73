#include "admin/client/http_client.h"

#include <fmt/core.h>

#include <atomic>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <cctype>
#include <map>
#include <mutex>
#include <sstream>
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

// The requests of one connection, and the responses that have arrived.
struct Pipeline {
  const HttpEndpoint& endpoint;
  std::span<const HttpRequest> requests;
  std::span<HttpResponse> responses;
  std::size_t response_count = 0;
  bool was_sent = false;
};

Request create_request(const HttpEndpoint& endpoint, const HttpRequest& source,
                       const std::string& token, bool is_last) {
  Request request(http::string_to_verb(source.method), source.target, kHttpVersion);
  request.set(http::field::host, format_authority(endpoint));
  request.set(http::field::authorization, "Bearer " + token);
  if (source.sale_version) {
    request.set("Sale-Version", std::to_string(*source.sale_version));
  }
  for (const auto& [name, value] : source.headers) {
    request.set(name, value);
  }
  if (!source.body.empty()) {
    request.set(http::field::content_type, "application/json");
    request.body() = source.body;
  }
  // The server then closes first, so that polling does not exhaust this host's ephemeral ports.
  request.keep_alive(!is_last);
  request.prepare_payload();
  return request;
}

std::string encode_requests(const Pipeline& pipeline, const std::string& token) {
  std::ostringstream text;
  for (const HttpRequest& request : pipeline.requests) {
    text << create_request(pipeline.endpoint, request, token,
                           &request == &pipeline.requests.back());
  }
  return std::move(text).str();
}

template <typename Stream>
asio::awaitable<void> exchange_messages(Stream& stream, const std::string& text, Duration timeout,
                                        Pipeline& pipeline) {
  pipeline.was_sent = true;
  // NOLINTNEXTLINE(clang-analyzer-core.NullDereference): the analyzer misreads coroutine frames.
  co_await asio::async_write(stream, asio::buffer(text), use_awaitable);
  beast::flat_buffer buffer;
  buffer.reserve(kReadBufferSize);
  for (HttpResponse& response : pipeline.responses) {
    http::response_parser<http::string_body> parser;
    parser.body_limit(kMaxBodySize);
    co_await http::async_read_header(stream, buffer, parser, use_awaitable);
    const auto& consume_stream = pipeline.requests[pipeline.response_count].consume_stream;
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
    response = {parser.get().result_int(), std::move(parser.get().body()),
                std::chrono::steady_clock::now()};
    ++pipeline.response_count;
    beast::get_lowest_layer(stream).expires_after(timeout);
  }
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

  asio::awaitable<void> run_pipeline(Pipeline& pipeline, Duration timeout, HostResolver& resolver) {
    const HttpEndpoint& endpoint = pipeline.endpoint;
    const std::string text = encode_requests(pipeline, token);
    beast::tcp_stream stream(co_await asio::this_coro::executor);
    const auto addresses = co_await resolver.resolve_host(endpoint.host, endpoint.port);
    stream.expires_after(timeout);
    co_await stream.async_connect(addresses, use_awaitable);
    if (!endpoint.uses_tls) {
      co_await exchange_messages(stream, text, timeout, pipeline);
      co_return;
    }
    stream.socket().set_option(asio::ip::tcp::no_delay(true));
    asio::ssl::stream<beast::tcp_stream&> tls_stream(stream, get_tls_context(endpoint.ca_file));
    expect_server_name(tls_stream.native_handle(), endpoint);
    co_await tls_stream.async_handshake(asio::ssl::stream_base::client, use_awaitable);
    co_await exchange_messages(tls_stream, text, timeout, pipeline);
  }

  // Runs pipelines on this thread, taking their indexes from the shared `next_index`.
  void run_pipelines(std::span<Pipeline> pipelines, Duration timeout, std::size_t max_open_count,
                     std::atomic<std::size_t>& next_index) {
    const auto context = std::make_shared<asio::io_context>(1);
    const auto work_guard = asio::make_work_guard(*context);
    HostResolver resolver(context, host_cache, timeout);
    std::size_t open_count = 0;
    while (true) {
      // A call starts only while this thread has no other work, so that its timeout measures the
      // server and not this thread's backlog.
      context->poll();
      const std::size_t index = open_count < max_open_count ? next_index++ : pipelines.size();
      if (index < pipelines.size()) {
        ++open_count;
        asio::co_spawn(
            *context, run_pipeline(pipelines[index], timeout, resolver),
            [&open_count, &pipeline = pipelines[index]](const std::exception_ptr& error) {
              --open_count;
              if (error) {
                std::ranges::fill(pipeline.responses.subspan(pipeline.response_count),
                                  convert_error(pipeline.endpoint, error, pipeline.was_sent));
              }
            });
      } else if (open_count > 0) {
        context->run_one();
      } else {
        return;
      }
    }
  }

  void run_all(std::span<Pipeline> pipelines, Duration timeout) {
    // An unusable ca_file is an error of the command, not of each server.
    for (const Pipeline& pipeline : pipelines) {
      if (pipeline.endpoint.uses_tls) {
        get_tls_context(pipeline.endpoint.ca_file);
      }
    }
    const std::size_t thread_count =
        std::clamp<std::size_t>(std::min<std::size_t>(pipelines.size() / kCallsPerThread,
                                                      std::thread::hardware_concurrency()),
                                1, kMaxThreadCount);
    std::atomic<std::size_t> next_index = 0;
    run_concurrently(thread_count, thread_count, [&](std::size_t /*index*/) {
      run_pipelines(pipelines, timeout, kMaxConnectionCount / thread_count, next_index);
    });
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
  std::vector<Pipeline> pipelines;
  pipelines.reserve(calls.size());
  for (const HttpCall& call : calls) {
    pipelines.push_back({call.endpoint, {&call.request, 1}, {&responses[pipelines.size()], 1}});
  }
  state_->run_all(pipelines, timeout);
  return responses;
}

std::vector<HttpResponse> HttpClient::send_pipeline(const HttpEndpoint& endpoint,
                                                    std::span<const HttpRequest> requests,
                                                    Duration timeout) const {
  std::vector<HttpResponse> responses(requests.size());
  Pipeline pipeline{endpoint, requests, responses};
  state_->run_all({&pipeline, 1}, timeout);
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
