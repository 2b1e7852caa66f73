#include "loadtest/load/trace_fetch.h"

#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/json/value_to.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <numeric>

#include "loadtest/load/alarm_connection.h"

namespace tallytree {
namespace {

struct GatewayTrace {
  const TraceDocument* document = nullptr;
  // On the gateway's clock.
  WallTime started_at = 0;
  // The nodes' stages, and then reply_order.
  std::vector<RunTime> durations;
  const ClaimRecord* claim = nullptr;
  std::size_t claim_count = 0;

  // The time in both sockets.
  [[nodiscard]] std::int64_t get_socket_time() const {
    return std::int64_t{claim->completed_at} - claim->sent_at -
           std::reduce(durations.begin(), durations.end(), std::int64_t{0});
  }
  // The first includes the offset of the gateway's clock, and the second its negative.
  [[nodiscard]] std::int64_t get_request_delay() const { return started_at - claim->sent_at; }
  [[nodiscard]] std::int64_t get_reply_delay() const {
    return get_socket_time() - get_request_delay();
  }
};

// By sale and seat.
using TraceMap = boost::unordered_flat_map<std::pair<SaleIndex, SeatCount>, GatewayTrace>;

TraceMap parse_traces(const History& history, std::span<const TraceDocument> documents,
                      SeatCount seat_offset) {
  const ChannelTable sales = create_channel_table("", history.sales);
  TraceMap traces;
  for (const TraceDocument& document : documents) {
    for (const boost::json::value& fields : document.body.at("traces").as_array()) {
      const auto sale = sales.find(std::string(fields.at("sale").as_string()));
      if (sale == sales.end() || fields.at("reply_order_us").is_null()) {
        continue;
      }
      GatewayTrace trace{&document, fields.at("started_at_us").to_number<WallTime>(),
                         boost::json::value_to<std::vector<RunTime>>(fields.at("durations_us"))};
      trace.durations.push_back(fields.at("reply_order_us").to_number<RunTime>());
      traces.try_emplace({sale->second, fields.at("seat").to_number<SeatCount>() - seat_offset},
                         std::move(trace));
    }
  }
  return traces;
}

// Assumes that a host's fastest request and its fastest reply took equally long, as NTP does.
std::map<std::string, std::int64_t> estimate_clock_offsets(const TraceMap& traces) {
  std::map<std::string, std::pair<std::int64_t, std::int64_t>> min_delays;
  for (const auto& [key, trace] : traces) {
    auto& [request_delay, reply_delay] =
        min_delays
            .try_emplace(trace.document->host, trace.get_request_delay(), trace.get_reply_delay())
            .first->second;
    request_delay = std::min(request_delay, trace.get_request_delay());
    reply_delay = std::min(reply_delay, trace.get_reply_delay());
  }
  std::map<std::string, std::int64_t> offsets;
  for (const auto& [host, delays] : min_delays) {
    offsets[host] = (delays.first - delays.second) / 2;
  }
  return offsets;
}

TraceRecord create_record(GatewayTrace trace, std::int64_t clock_offset) {
  // On one machine, the client can read a reply before the gateway's write has returned.
  trace.durations.back() -=
      static_cast<RunTime>(std::max<std::int64_t>(-trace.get_socket_time(), 0));
  const std::int64_t socket_time = trace.get_socket_time();
  const std::int64_t request_time =
      std::clamp<std::int64_t>(trace.get_request_delay() - clock_offset, 0, socket_time);
  const RunTime wait = trace.claim->sent_at - trace.claim->scheduled_at;
  const bool is_retry = trace.claim->retry_count != 0;
  TraceRecord record{
      trace.document->gateway,
      {is_retry ? wait : 0, is_retry ? 0 : wait, static_cast<RunTime>(request_time)}};
  record.durations.insert(record.durations.end(), trace.durations.begin(), trace.durations.end());
  record.durations.push_back(static_cast<RunTime>(socket_time - request_time));
  return record;
}

}  // namespace

void add_traces(History& history, std::span<const TraceDocument> documents, SeatCount seat_offset) {
  TraceMap traces = parse_traces(history, documents, seat_offset);
  if (traces.empty()) {
    return;
  }
  visit_records(history.claims, [&traces](const ClaimRecord& claim) {
    const auto entry =
        claim.outcome == Outcome::kGranted ? traces.find({claim.sale, claim.seat}) : traces.end();
    // A record does not name the gateway of a retry.
    if (entry != traces.end() &&
        (claim.retry_count != 0 || claim.first_gateway == entry->second.document->gateway)) {
      entry->second.claim = &claim;
      ++entry->second.claim_count;
    }
  });
  // A trace that is longer than the attempt belongs to another one.
  boost::unordered::erase_if(traces, [](const auto& entry) {
    const GatewayTrace& trace = entry.second;
    return trace.claim_count != 1 || trace.get_socket_time() + trace.durations.back() < 0;
  });
  history.stage_names = {"earlier_attempts", "generator_wait", "request_socket"};
  for (const boost::json::value& name : documents.front().body.at("stages").as_array()) {
    history.stage_names.emplace_back(name.as_string());
  }
  history.stage_names.insert(history.stage_names.end(), {"reply_order", "reply_socket"});
  const std::map<std::string, std::int64_t> offsets = estimate_clock_offsets(traces);
  for (const auto& [key, trace] : traces) {
    history.traces.push_back(create_record(trace, offsets.at(trace.document->host)));
  }
}

void fetch_traces(const ClusterClient& client, const Scenario& scenario, const LoadPlan& plan,
                  History& history) {
  std::vector<NodeId> ids;
  ids.reserve(plan.gateways.size());
  for (const GatewayTarget& gateway : plan.gateways) {
    ids.push_back({Role::kGateway, 0, gateway.index});
  }
  const std::vector<HttpResponse> responses = client.send_to_nodes(ids, {.target = "/v1/traces"});
  std::vector<TraceDocument> documents;
  for (std::size_t index = 0; index < ids.size(); ++index) {
    if (is_success(responses[index])) {
      documents.push_back({ids[index].index, plan.gateways[index].http_endpoint.host,
                           boost::json::parse(responses[index].body)});
    }
  }
  add_traces(history, documents, scenario.sales.first_seat - 1);
}

}  // namespace tallytree
