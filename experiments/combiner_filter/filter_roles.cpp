// The combiners answer new keys of a finished sale from its WinnerFilters, and the gateways do not.
// Replaces src/server/node/node_roles.cpp at link time.
#include "protocol/combiner/combiner.h"
#include "protocol/gateway/gateway.h"
#include "server/node/node_roles.h"

namespace tallytree {
namespace {

class FilteringCombiner final : public Combiner {
 public:
  using Combiner::Combiner;

  [[nodiscard]] TimePoint flush(TimePoint now) override {
    filters_.flush(now);
    const TimePoint deadline = Combiner::flush(now);
    return std::min(deadline, filters_.get_deadline(now));
  }

 private:
  // No child's connection has this key.
  static constexpr LinkKey kFilterLink = ~LinkKey{1};

  void handle_run(const ReceivedRun& run, TimePoint now) override {
    if (run.count_requests<ClaimRequest>() == 0) {
      Combiner::handle_run(run, now);
      return;
    }
    Origin origin = run.origin;
    for (const ByteView request : run.split_requests()) {
      if (const auto refusal = find_refusal(request)) {
        get_downlink().send_answer(origin, {*refusal});
      } else {
        const Bytes encoded = encode(request);
        ReceivedRun single{
            .origin = origin, .count = 1, .deadline = run.deadline, .requests = encoded};
        ++single.type_counts.at(static_cast<std::uint8_t>(request.front()));
        Combiner::handle_run(single, now);
      }
      ++origin.sequence;
    }
  }

  void handle_answer(const Origin& origin, ByteView request, const Answer& answer) override {
    if (origin.link == kFilterLink) {
      filters_.handle_answer(request, answer);
    } else {
      Combiner::handle_answer(origin, request, answer);
    }
  }

  void handle_sale_change(const SaleRecord& record) override {
    filters_.handle_sale_change(record);
  }

  [[nodiscard]] std::optional<Status> find_refusal(ByteView request) {
    if (!is_request_of_type<ClaimRequest>(request)) {
      return std::nullopt;
    }
    const auto claim = std::get<ClaimRequest>(decode<Request>(request));
    const SaleRecord* record = get_uplink().get_directory().find_by_id(claim.sale_id);
    return record == nullptr || !is_sealed(record->state)
               ? std::nullopt
               : filters_.find_refusal(*record, hash_claim_key(record->hash_key, claim.key));
  }

  FilterFetcher filters_{[this](LaneIndex lane, ByteView request, TimePoint now) {
    get_uplink().submit_request(lane, {.link = kFilterLink, .lane = lane}, request, now);
  }};
};

}  // namespace

std::unique_ptr<ProtocolNode> create_gateway_node(const TreeConfig& config,
                                                  Environment& environment, ClientServer& clients,
                                                  ClientHandler& handler) {
  auto gateway = std::make_unique<Gateway>(config, environment, FilterLimits{.budget_size = 0});
  gateway->set_client_handler(handler);
  clients.set_port(*gateway);
  return gateway;
}

std::unique_ptr<ProtocolNode> create_combiner_node(const TreeConfig& config,
                                                   Environment& environment) {
  return std::make_unique<FilteringCombiner>(config, environment);
}

}  // namespace tallytree
