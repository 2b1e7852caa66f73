#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

#include "base/time.h"

namespace tallytree {

// Shares the lookups of a name between the attempts of a command. While one name server is silent,
// each lookup takes longer than an attempt may. Must be owned by a shared_ptr. Thread-safe.
class HostCache : public std::enable_shared_from_this<HostCache> {
 public:
  using Addresses = std::vector<boost::asio::ip::tcp::endpoint>;

  struct Result {
    Addresses addresses;
    std::string error;
  };
  struct History {
    bool is_first_request = false;
    // The result of the last finished lookup.
    Addresses addresses;
  };
  using Callback = std::function<void(const Result&)>;

  // Starts a lookup unless one is pending. `callback` runs on that lookup's thread.
  [[nodiscard]] History request_lookup(const std::string& host, Callback callback);

 private:
  struct Entry {
    Addresses addresses;
    // Is not empty while a lookup is pending.
    std::vector<Callback> callbacks;
  };

  static Result look_up_host(const std::string& host);
  void finish_lookup(const std::string& host, const Result& result);

  std::mutex mutex_;
  std::map<std::string, Entry> entries_;  // Guarded by mutex_.
};

// Resolves each name once, concurrently with the others and within a timeout. Asio's resolver has
// one thread and no timeout, so one slow name would delay all others. Not thread-safe.
class HostResolver {
 public:
  using Addresses = HostCache::Addresses;

  // `context` must not run after the destruction of this object. The first lookup of a name in
  // `cache` may exceed `timeout` by the time that a silent name server costs.
  HostResolver(std::shared_ptr<boost::asio::io_context> context, std::shared_ptr<HostCache> cache,
               Duration timeout)
      : context_(std::move(context)), cache_(std::move(cache)), timeout_(timeout) {}

  // Returns at least one address, or throws net::NetworkError.
  [[nodiscard]] boost::asio::awaitable<Addresses> resolve_host(std::string host,
                                                               std::uint16_t port);

 private:
  struct Lookup {
    // Expires at the timeout, or when the result arrives.
    boost::asio::steady_timer timer;
    HostCache::Result result;
  };

  Lookup& start_lookup(const std::string& host);

  // The lookup threads, which outlive this object after a timeout, have weak pointers to it.
  std::shared_ptr<boost::asio::io_context> context_;
  std::shared_ptr<HostCache> cache_;
  Duration timeout_;
  std::map<std::string, Lookup> lookups_;
};

}  // namespace tallytree
