// Promise 3.
#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>

#include "base/node_id.h"
#include "loadtest/check/check_context.h"

namespace tallytree {
namespace {

constexpr RunTime kMaxAlarmDelay = 2 * kRunTimePerSecond;

void check_early_alarm(CheckContext& context, const SubscriptionRecord& subscription) {
  const HistorySale& sale = context.history.sales[subscription.sale];
  SaleEvidence& evidence = context.sales[subscription.sale];
  if (evidence.seats.size() < sale.capacity ||
      is_before(context, subscription.alarm_at, evidence.last_winner_sent_at)) {
    add_violation(context.result, Violation::kEarlyAlarm, [&] {
      return fmt::format(
          "sale {}: gateway-{} fired at {} us; {} of {} seats are granted, one to a key first sent "
          "at {} us",
          sale.name, subscription.gateway, subscription.alarm_at, evidence.seats.size(),
          sale.capacity, evidence.last_winner_sent_at);
    });
    return;
  }
  evidence.first_alarm_at = std::min(evidence.first_alarm_at, subscription.alarm_at);
  evidence.sold_out_by = std::min(evidence.sold_out_by, subscription.alarm_at);
}

// Returns the end of the first `allowance` from `start` on in which `gateway` has no fault.
std::uint64_t find_alarm_deadline(const History& history, GatewayIndex gateway, RunTime start,
                                  std::uint64_t allowance) {
  for (const FaultRecord& fault : history.faults) {
    if (fault.began_at <= start + allowance && fault.ended_at > start &&
        parse_node_id(fault.node) == NodeId{Role::kGateway, 0, gateway}) {
      return find_alarm_deadline(history, gateway, fault.ended_at, allowance);
    }
  }
  return start + allowance;
}

// `poll_delay` covers an alarm that waited in a socket buffer while its generator was not running.
// The subscription owes the alarm until `end_time`.
void check_late_alarm(CheckContext& context, const SubscriptionRecord& subscription,
                      RunTime end_time, RunTime poll_delay) {
  const HistorySale& sale = context.history.sales[subscription.sale];
  const SaleEvidence& evidence = context.sales[subscription.sale];
  if (evidence.seats.size() < sale.capacity) {
    return;
  }
  const std::uint64_t deadline =
      find_alarm_deadline(context.history, subscription.gateway,
                          std::max(evidence.sold_out_by, subscription.subscribed_at),
                          std::uint64_t{kMaxAlarmDelay} + context.clock_uncertainty + poll_delay);
  const RunTime silent_until = std::min(subscription.alarm_at, end_time);
  if (silent_until > deadline) {
    add_violation(context.result, Violation::kLateAlarm, [&] {
      return fmt::format("sale {}: sold out by {} us, but gateway-{} had not fired by {} us",
                         sale.name, evidence.sold_out_by, subscription.gateway, silent_until);
    });
  }
}

}  // namespace

void check_alarms(CheckContext& context) {
  RunTime run_end_time = 0;
  boost::unordered_flat_map<std::pair<SaleIndex, GatewayIndex>, RunTime> last_end_times;
  visit_records(context.history.subscriptions, [&](const SubscriptionRecord& subscription) {
    run_end_time = std::max(run_end_time, subscription.ended_at);
    // kNoTime once the gateway has fired.
    RunTime& end_time = last_end_times[{subscription.sale, subscription.gateway}];
    end_time =
        subscription.alarm_at != kNoTime ? kNoTime : std::max(end_time, subscription.ended_at);
    if (subscription.alarm_at != kNoTime) {
      check_early_alarm(context, subscription);
    }
  });
  RunTime poll_delay = 0;
  for (const GeneratorRecord& generator : context.history.generators) {
    poll_delay = std::max(poll_delay, generator.max_poll_delay);
  }
  visit_records(context.history.subscriptions, [&](const SubscriptionRecord& subscription) {
    if (std::ranges::count(context.history.declared_failed_gateways, subscription.gateway) == 0) {
      // The generator subscribes again, so a gateway that accepts none has missed the alarm.
      const bool is_last =
          subscription.ended_at == last_end_times.at({subscription.sale, subscription.gateway});
      check_late_alarm(context, subscription, is_last ? run_end_time : subscription.ended_at,
                       poll_delay);
    }
  });
}

}  // namespace tallytree
