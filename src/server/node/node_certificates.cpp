#include "server/node/node_certificates.h"

#include <fmt/format.h>

#include "io/net/certificate_check.h"
#include "io/net/socket.h"

namespace tallytree {

NodeCertificates load_node_certificates(const ClusterConfig& cluster, const NodeConfig& node,
                                        bool has_client_tls) {
  const NodeId id = node.id;
  const std::string name = format_node_id(id);
  const std::filesystem::path& directory = cluster.secrets_directory;
  net::TlsConfig config{net::TlsRole::kPeer, directory / "ca.crt", directory / (name + ".crt"),
                        directory / (name + ".key")};
  const bool has_client_certificate =
      has_client_tls && id.role == Role::kGateway && !cluster.client_certificate_file.empty();
  // The digests come first, so that a file replaced during the load is reported as not loaded.
  SecretDigests digests = {
      {kAuthoritiesKind, compute_pem_digest(config.ca_file).value_or("")},
      {kNodeCertificateKind, compute_pem_digest(config.certificate_file).value_or("")}};
  if (has_client_certificate) {
    digests[kClientCertificateKind] =
        compute_pem_digest(cluster.client_certificate_file).value_or("");
  }
  NodeCertificates certificates{.peer = net::TlsContext(config), .digests = std::move(digests)};
  if (const std::string certified = certificates.peer.get_certificate_name(); certified != name) {
    throw net::NetworkError(
        fmt::format("the certificate {} has the common name {:?}, expected {:?}",
                    config.certificate_file.string(), certified, name));
  }
  if (const auto error = net::find_peer_certificate_error(certificates.peer, node.host)) {
    throw net::NetworkError(fmt::format("peers that trust {} would refuse the certificate {}: {}",
                                        config.ca_file.string(), config.certificate_file.string(),
                                        *error));
  }
  certificates.peer_expiry = net::get_chain_expiry(certificates.peer);
  if (has_client_tls) {
    config.role = net::TlsRole::kServer;
    if (has_client_certificate) {
      config.certificate_file = cluster.client_certificate_file;
      config.key_file = cluster.client_key_file;
    }
    const net::TlsContext& client = certificates.client.emplace(config);
    if (const auto error = net::find_server_certificate_error(client)) {
      throw net::NetworkError(fmt::format("clients would refuse the certificate {}: {}",
                                          config.certificate_file.string(), *error));
    }
    certificates.client_expiry = net::get_chain_expiry(client);
  }
  return certificates;
}

void check_shared_authority(const NodeCertificates& current, const NodeCertificates& next) {
  // Each step of a CA rotation keeps either the certificate or the trusted CAs.
  if (!net::is_issuer_trusted(next.peer, current.peer) &&
      !net::is_issuer_trusted(current.peer, next.peer)) {
    throw net::NetworkError(
        "ca.crt and the node certificate share no CA with those in use, so peers would refuse "
        "them; replace a CA with `secrets add-ca`, or restart every node");
  }
}

}  // namespace tallytree
