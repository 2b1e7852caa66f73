#pragma once

#include <functional>
#include <limits>

#include "io/net/event_loop.h"
#include "protocol/gateway/client_port.h"
#include "server/pipeline/client_server.h"

namespace tallytree {

// Returns whether `result`, that of a ResolveSale, shows that this gateway's directory has every
// change that the root committed before the operation.
[[nodiscard]] inline bool is_directory_confirmed(const OperationResult& result) {
  return result.status != Status::kUnavailable && result.status != Status::kOverloaded;
}

// Detects a gateway that no longer receives sale changes, wherever the path to the root's majority
// is broken, by confirming its directory periodically. Not thread-safe.
class RootMonitor {
 public:
  // The token of every probe. A client request would need the last id of a connection and a reply.
  static constexpr RequestToken kProbeToken = std::numeric_limits<RequestToken>::max();

  // Probes while `is_needed` returns true. Calls `handle_outage` once no probe has succeeded for
  // kRequestTimeout, and after each further failed one. `clients` must outlive this object.
  RootMonitor(ClientServer& clients, std::function<bool()> is_needed,
              std::function<void()> handle_outage);

  // Must be called whenever `is_needed` may have become true.
  void start_probing();
  void complete_probe(const OperationResult& result);

 private:
  void send_probe();
  void cancel_outage();

  ClientServer& clients_;
  std::function<bool()> is_needed_;
  std::function<void()> handle_outage_;
  net::Timer probe_timer_;
  // True while probe_timer_ is set or a probe is in flight.
  bool is_probing_ = false;
  // Expires kRequestTimeout after unconfirmed_since_. A probe's own timeout varies with the load.
  net::Timer outage_timer_;
  // The start of the first probe since the last successful one, or kNever.
  TimePoint unconfirmed_since_ = kNever;
};

}  // namespace tallytree
