#include "loadtest/check/history.h"

#include <fmt/format.h>

#include <array>
#include <iterator>
#include <stdexcept>

#include "base/node_id.h"

namespace tallytree {
namespace {

template <typename Element>
void append_elements(std::vector<Element>& target, std::vector<Element>& source) {
  target.insert(target.end(), std::make_move_iterator(source.begin()),
                std::make_move_iterator(source.end()));
}

}  // namespace

std::vector<bool> find_failed_gateways(const History& history) {
  std::vector<bool> is_failed(std::size_t{std::numeric_limits<GatewayIndex>::max()} + 1);
  for (const FaultRecord& fault : history.faults) {
    const std::optional<NodeId> id = parse_node_id(fault.node);
    if (id && id->role == Role::kGateway) {
      is_failed[id->index] = true;
    }
  }
  for (const GatewayIndex gateway : history.declared_failed_gateways) {
    is_failed[gateway] = true;
  }
  return is_failed;
}

std::string_view format_outcome(Outcome outcome) {
  static constexpr std::array<std::string_view, kOutcomeCount> kNames = {
      "granted",      "sold_out",    "closed",     "voided",   "not_open",
      "overloaded",   "unavailable", "rejected",   "not_sent", "timed_out",
      "disconnected", "abandoned",   "waitlisted", "returned", "customer_limit"};
  return kNames.at(static_cast<std::size_t>(outcome));
}

void merge_history(History& target, History source) {
  if (target.run_id != source.run_id || target.start_time != source.start_time) {
    throw std::runtime_error(fmt::format("cannot merge histories of runs {:016x} and {:016x}",
                                         target.run_id, source.run_id));
  }
  if (target.sales != source.sales || target.tour != source.tour ||
      target.duration != source.duration || target.generator_count != source.generator_count) {
    throw std::runtime_error(
        "cannot merge histories whose sales, tour, duration or generator count differ");
  }
  for (const GeneratorRecord& existing : target.generators) {
    for (const GeneratorRecord& added : source.generators) {
      if (existing.index == added.index) {
        throw std::runtime_error(fmt::format("two histories come from generator {}", added.index));
      }
    }
  }
  append_elements(target.generators, source.generators);
  append_elements(target.faults, source.faults);
  if (target.stage_names.empty()) {
    target.stage_names = source.stage_names;
  }
  if (target.stage_names == source.stage_names) {
    append_elements(target.traces, source.traces);
  }
  append_elements(target.claims, source.claims);
  append_elements(target.reads, source.reads);
  append_elements(target.subscriptions, source.subscriptions);
  append_elements(target.holds, source.holds);
}

}  // namespace tallytree
