#include "server/pipeline/client_limits.h"

#include <algorithm>

#include "io/net/stream.h"
#include "io/net/unauthenticated_pool.h"

namespace tallytree {
namespace {

// For a gateway's parents, event loop, log, and the files that a reload reads.
constexpr std::size_t kGatewayDescriptorReserve = 128;
// What OpenSSL keeps for an established connection between records, rounded up.
constexpr std::size_t kIdleTlsSessionSize = std::size_t{20} << 10U;

ClientLimits divide_descriptors(std::size_t descriptor_count) {
  ClientLimits limits;
  limits.reserved_connection_count =
      std::clamp<std::size_t>(descriptor_count / 4, 2, limits.reserved_connection_count);
  limits.max_connection_count =
      std::min(limits.max_connection_count,
               descriptor_count - std::min(descriptor_count, limits.reserved_connection_count));
  return limits;
}

}  // namespace

ClientLimits create_gateway_limits(const net::ResourceLimits& process_limits, bool has_tls) {
  const auto [descriptor_count, memory_size] = process_limits;
  ClientLimits limits = divide_descriptors(
      descriptor_count - std::min(kGatewayDescriptorReserve, descriptor_count / 2));
  const std::size_t connection_size =
      net::Stream::kBaseMemorySize + (has_tls ? kIdleTlsSessionSize : 0);
  // These four take at most 9/16 of the memory.
  limits.max_connection_count =
      std::min(limits.max_connection_count, memory_size / 4 / connection_size);
  limits.max_unauthenticated_memory_size =
      std::min(limits.max_unauthenticated_memory_size, memory_size / 8);
  limits.max_total_buffered_size = std::min(limits.max_total_buffered_size, memory_size / 8);
  limits.max_customer_memory_size = std::min(limits.max_customer_memory_size, memory_size / 16);
  return limits;
}

ClientLimits create_operator_limits(const net::ResourceLimits& process_limits) {
  const net::ResourceLimits port_limits = net::get_internal_port_limits(process_limits);
  ClientLimits limits = divide_descriptors(port_limits.descriptor_count);
  limits.max_unauthenticated_memory_size = port_limits.memory_size;
  limits.max_total_buffered_size = port_limits.memory_size;
  return limits;
}

}  // namespace tallytree
