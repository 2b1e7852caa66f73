#pragma once

#include <ctime>
#include <optional>

#include "io/net/tls_context.h"
#include "server/auth/secret_digests.h"
#include "server/config/cluster_config.h"

namespace tallytree {

// The TLS contexts of one node.
struct NodeCertificates {
  net::TlsContext peer;
  // For http_port and resp_port; not set if they are plaintext.
  std::optional<net::TlsContext> client;
  // That of the peer certificate includes its CA's.
  std::time_t peer_expiry = 0;
  std::optional<std::time_t> client_expiry;
  SecretDigests digests;
};

// Throws net::NetworkError if a file is unusable, or if peers or clients would refuse it.
[[nodiscard]] NodeCertificates load_node_certificates(const ClusterConfig& cluster,
                                                      const NodeConfig& node, bool has_client_tls);

// Throws net::NetworkError if `next` belongs to another cluster: it shares no CA with `current`.
void check_shared_authority(const NodeCertificates& current, const NodeCertificates& next);

}  // namespace tallytree
