#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "io/net/event_loop.h"

namespace tallytree::net {

// Keeps the last addresses of each DNS name, so that a slow or failed lookup delays no connection
// to a host that has not moved. Not thread-safe.
class AddressCache {
 public:
  struct Entry {
    // Numeric, IPv4 first. Empty until a lookup has succeeded.
    std::vector<std::string> addresses;
    // Empty unless the last lookup has failed.
    std::string error;
    bool is_lookup_pending = false;
  };

  explicit AddressCache(EventLoop& loop) : loop_(loop) {}

  // Returns the result of the earlier lookups of `host`, and starts another on a thread unless one
  // is pending. An IP address needs none.
  const Entry& refresh_entry(const std::string& host);

 private:
  EventLoop& loop_;
  // Each entry is shared with its pending lookup, which cannot be canceled.
  std::map<std::string, std::shared_ptr<Entry>> entries_;
};

}  // namespace tallytree::net
