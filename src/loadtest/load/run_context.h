#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "io/net/socket.h"
#include "io/net/tls_context.h"
#include "loadtest/check/history.h"
#include "loadtest/load/request_encoder.h"
#include "loadtest/load/scenario.h"

namespace tallytree {

struct GatewayTarget {
  GatewayIndex index = 0;
  net::Endpoint resp_endpoint;
  net::Endpoint http_endpoint;
  // Null for plain TCP.
  std::shared_ptr<const net::TlsConfig> tls;
  // The name that the certificate must be valid for; the host if empty.
  std::string tls_name;
  // This gateway's fraction of the scenario's rate.
  double share = 0;
};

// A node of any role whose usage a generator samples. `target` has no index and no share.
struct PolledNode {
  NodeId id;
  GatewayTarget target;
};

[[nodiscard]] inline RunTime to_run_time(Duration duration) {
  return static_cast<RunTime>(std::max(duration, Duration::zero()) / 1us);
}

[[nodiscard]] inline WallTime read_wall_time() {
  return std::chrono::system_clock::now().time_since_epoch() / 1us;
}

// Converts between the steady clock and RunTime. Every time before `start` is 0.
struct RunClock {
  TimePoint start = kNever;

  [[nodiscard]] RunTime read_time() const {
    return to_run_time(std::chrono::steady_clock::now() - start);
  }
  [[nodiscard]] RunTime read_reply_time() const { return read_time() + 1; }
  [[nodiscard]] TimePoint get_time_point(RunTime time) const { return start + time * 1us; }
};

// What the threads of one generator share. While they run, only the atomic members change.
struct RunContext {
  const Scenario& scenario;
  std::string token;
  std::vector<HistorySale> sales;
  RequestEncoder encoder;
  // By sale: whether a reply has shown that the alarm is due.
  std::vector<std::atomic<bool>> is_sold_out;
  // The threads that have requests to send or replies to wait for.
  std::atomic<std::size_t> busy_thread_count = 0;
  std::atomic<bool> is_cancelled = false;
};

}  // namespace tallytree
