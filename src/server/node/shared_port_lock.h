#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "io/net/socket.h"

namespace tallytree {

// Reserves the ports of `client_port` for one cluster's gateways, until it is destroyed.
// SO_REUSEPORT alone lets any process of the account listen there and take a share of the clients.
class SharedPortLock {
 public:
  // `endpoint` has a numeric address and `client_port`. Throws ConfigError if a gateway of another
  // cluster has one of the ports on that address.
  SharedPortLock(const net::Endpoint& endpoint, std::string_view cluster_id);

 private:
  // Each scope, such as a port of an address, is a range of the file with one byte per cluster.
  void lock_scope(const std::string& scope) const;
  [[nodiscard]] bool has_other_cluster(const std::string& scope) const;

  // The file of the network namespace, which exactly the processes with the same ports have in
  // common. It needs no writable directory, and the kernel drops the locks of a process that exits.
  net::Socket file_;
  std::int64_t cluster_index_;
};

}  // namespace tallytree
