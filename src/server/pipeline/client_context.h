// The limits, counters and services that all client connections of a node share.
#pragma once

#include <array>
#include <cstdint>

#include "base/metrics/histogram.h"
#include "io/net/event_loop.h"
#include "protocol/gateway/client_port.h"
#include "server/pipeline/client_limits.h"
#include "server/pipeline/request_merger.h"

namespace tallytree {

using ConnectionId = std::uint32_t;

// Totals since the process started.
struct ClientStatistics {
  std::uint64_t accepted_connection_count = 0;
  std::uint64_t refused_connection_count = 0;
  std::uint64_t evicted_connection_count = 0;
  std::uint64_t shed_connection_count = 0;
  // Indexed by Status.
  std::array<std::uint64_t, static_cast<std::size_t>(Status::kUnavailable) + 1> claim_counts{};
  // From the arrival of a claim to its completion.
  metrics::Histogram claim_latency;
};

// Owned by ClientServer. Not thread-safe.
struct ClientContext {
  net::EventLoop& loop;
  ClientLimits limits;
  // Null on a node that is not a gateway.
  ClientPort* port = nullptr;
  ClientStatistics statistics;
  // The total length of all connections' reply queues.
  std::size_t in_flight_count = 0;
  // kRequestTimeout after the last claim that got kOverloaded.
  TimePoint overload_end_time;
  // kMaxQueueDelay after a connection last stopped reading during an overload. By then the requests
  // for which it waits have their replies.
  TimePoint throttle_end_time;
  // Empty except while a connection submits requests.
  RequestMerger merger;
};

}  // namespace tallytree
