#include "admin/client/host_resolver.h"

#include <fmt/core.h>

#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <thread>

#include "base/ip_address.h"
#include "io/net/address.h"

namespace tallytree {

namespace asio = boost::asio;

namespace {

// The default of resolv.conf, after which a lookup asks the next name server.
constexpr Duration kNameServerTimeout = 5s;
// A call waits this long for a lookup before it uses the name's previous addresses.
constexpr Duration kRefreshTimeout = 100ms;

}  // namespace

asio::awaitable<HostResolver::Addresses> HostResolver::resolve_host(std::string host,
                                                                    std::uint16_t port) {
  if (is_ip_address(host)) {
    co_return Addresses(1, {asio::ip::make_address(host), port});
  }
  Lookup& lookup = lookups_.contains(host) ? lookups_.at(host) : start_lookup(host);
  boost::system::error_code cancellation;
  // NOLINTNEXTLINE(clang-analyzer-core.CallAndMessage): the analyzer misreads coroutine frames.
  co_await lookup.timer.async_wait(asio::redirect_error(asio::use_awaitable, cancellation));
  Addresses addresses = lookup.result.addresses;
  if (addresses.empty()) {
    throw net::NetworkError(lookup.result.error);
  }
  for (asio::ip::tcp::endpoint& address : addresses) {
    address.port(port);
  }
  co_return addresses;
}

HostCache::Result HostCache::look_up_host(const std::string& host) {
  Result result;
  try {
    for (const net::SocketAddress& address : net::resolve_endpoint({host, 0})) {
      result.addresses.emplace_back(asio::ip::make_address(address.get_endpoint().host), 0);
    }
  } catch (const std::runtime_error& error) {
    result.error = error.what();
  }
  return result;
}

HostCache::History HostCache::request_lookup(const std::string& host, Callback callback) {
  const std::lock_guard lock(mutex_);
  const auto [entry, is_new] = entries_.try_emplace(host);
  if (entry->second.callbacks.empty()) {
    // getaddrinfo cannot be canceled, so nothing waits for this thread.
    std::thread([cache = shared_from_this(), host] {
      cache->finish_lookup(host, look_up_host(host));
    }).detach();
  }
  entry->second.callbacks.push_back(std::move(callback));
  return {is_new, entry->second.addresses};
}

void HostCache::finish_lookup(const std::string& host, const Result& result) {
  std::unique_lock lock(mutex_);
  Entry& entry = entries_.at(host);
  entry.addresses = result.addresses;
  const std::vector<Callback> callbacks = std::exchange(entry.callbacks, {});
  lock.unlock();
  for (const Callback& callback : callbacks) {
    callback(result);
  }
}

HostResolver::Lookup& HostResolver::start_lookup(const std::string& host) {
  Lookup pending{asio::steady_timer(*context_),
                 {.error = fmt::format("cannot resolve host '{}': Timed out", host)}};
  Lookup& lookup = lookups_.emplace(host, std::move(pending)).first->second;
  const HostCache::History history = cache_->request_lookup(
      host, [weak_context = std::weak_ptr(context_), &lookup](const HostCache::Result& result) {
        if (const auto context = weak_context.lock()) {
          asio::post(*context, [&lookup, result] {
            lookup.result = result;
            lookup.timer.expires_after(Duration::zero());
          });
        }
      });
  lookup.result.addresses = history.addresses;
  const Duration timeout = history.is_first_request ? timeout_ + kNameServerTimeout : timeout_;
  lookup.timer.expires_after(history.addresses.empty() ? timeout : kRefreshTimeout);
  return lookup;
}

}  // namespace tallytree
