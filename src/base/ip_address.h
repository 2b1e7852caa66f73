#pragma once

#include <arpa/inet.h>

#include <string>

namespace tallytree {

// Accepts IPv4 and IPv6 addresses, the latter without brackets.
[[nodiscard]] inline bool is_ip_address(const std::string& host) {
  in6_addr address{};
  return inet_pton(AF_INET, host.c_str(), &address) == 1 ||
         inet_pton(AF_INET6, host.c_str(), &address) == 1;
}

}  // namespace tallytree
