#pragma once

#include <boost/json/value.hpp>
#include <span>
#include <string>

#include "admin/client/cluster_client.h"
#include "loadtest/load/load_generator.h"

namespace tallytree {

struct TraceDocument {
  GatewayIndex gateway = 0;
  // The gateways of one host share a clock.
  std::string host;
  // Of GET /v1/traces.
  boost::json::value body;
};

// Matches the traces with the claims of `history`, and adds them to it with the stages that only a
// client sees. Omits a trace unless exactly one claim matches. `seat_offset` is first_seat - 1.
void add_traces(History& history, std::span<const TraceDocument> documents, SeatCount seat_offset);
// Calls add_traces for those gateways of `plan` that return their traces.
void fetch_traces(const ClusterClient& client, const Scenario& scenario, const LoadPlan& plan,
                  History& history);

}  // namespace tallytree
