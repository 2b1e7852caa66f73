#include "server/node/shared_port_lock.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <functional>

#include "io/net/system_call.h"
#include "server/config/cluster_config.h"
#include "server/config/config_error.h"

namespace tallytree {
namespace {

// Both the number of scopes and the size of each.
constexpr std::int64_t kIndexCount = std::int64_t{1} << 31U;

std::int64_t hash_to_index(std::string_view text) {
  return static_cast<std::int64_t>(std::hash<std::string_view>()(text) % kIndexCount);
}

// An IPv4-mapped address shares its ports with the IPv4 address. `host` is in canonical form.
std::string_view unmap_address(std::string_view host) {
  constexpr std::string_view kPrefix = "::ffff:";
  const bool is_mapped = host.starts_with(kPrefix) && host.find('.') != std::string_view::npos;
  return is_mapped ? host.substr(kPrefix.size()) : host;
}

// The size 0 would mean the rest of the file.
bool is_range_locked(const net::Socket& file, std::int64_t offset, std::int64_t size) {
  struct flock range = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = offset, .l_len = size};
  return size != 0 && fcntl(file.get_descriptor(), F_OFD_GETLK, &range) == 0 &&
         range.l_type != F_UNLCK;
}

}  // namespace

SharedPortLock::SharedPortLock(const net::Endpoint& endpoint, std::string_view cluster_id)
    : file_(open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC)),
      cluster_index_(hash_to_index(cluster_id)) {
  const std::string_view host = unmap_address(endpoint.host);
  const bool is_wildcard = host == "0.0.0.0" || host == "::";
  for (const std::uint16_t port : get_shared_ports(endpoint.port)) {
    const auto format_scope = [port](std::string_view address) {
      return fmt::format("{} {}", address, port);
    };
    const std::string own_scope = format_scope(is_wildcard ? "wildcard" : host);
    // Of two gateways that start together, at least one sees the other's lock.
    lock_scope(own_scope);
    lock_scope(format_scope("any"));
    if (has_other_cluster(own_scope) ||
        has_other_cluster(format_scope(is_wildcard ? "any" : "wildcard"))) {
      throw ConfigError(fmt::format(
          "a gateway of another cluster uses {}; give one of the clusters another client_port",
          net::format_endpoint({endpoint.host, port})));
    }
  }
}

void SharedPortLock::lock_scope(const std::string& scope) const {
  const struct flock range = {.l_type = F_RDLCK,
                              .l_whence = SEEK_SET,
                              .l_start = hash_to_index(scope) * kIndexCount + cluster_index_,
                              .l_len = 1};
  if (fcntl(file_.get_descriptor(), F_OFD_SETLK, &range) != 0) {
    spdlog::warn("cannot lock /proc/self/ns/net, so another cluster could use client_port: {}",
                 net::describe_error(errno));
  }
}

bool SharedPortLock::has_other_cluster(const std::string& scope) const {
  const std::int64_t offset = hash_to_index(scope) * kIndexCount;
  return is_range_locked(file_, offset, cluster_index_) ||
         is_range_locked(file_, offset + cluster_index_ + 1, kIndexCount - cluster_index_ - 1);
}

}  // namespace tallytree
