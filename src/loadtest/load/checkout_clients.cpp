#include "loadtest/load/checkout_clients.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <stdexcept>

namespace tallytree {
namespace {

// That of the gateways' retry_after_ms.
constexpr Duration kRetryDelay = 50ms;

}  // namespace

CheckoutClients::CheckoutClients(ThreadContext& thread,
                                 const std::vector<const GatewayTarget*>& gateways,
                                 FastRandom& random, std::size_t expected_request_count)
    : thread_(thread),
      scenario_(thread.run.scenario),
      random_(random),
      end_time_(to_run_time(get_duration(scenario_.phases))),
      records_(expected_request_count),
      offers_(*this, *gateways.front()),
      waitlists_(thread.run.sales.size()),
      send_timer_(thread.loop, [this] { send_due_requests(); }) {
  for (const GatewayTarget* gateway : gateways) {
    connections_.push_back(std::make_unique<RequestConnection<HoldRecord, CheckoutClients>>(
        thread, *gateway, *this,
        scenario_.generator.batch_size == 0 ? ClientProtocol::kResp
                                            : scenario_.generator.protocol));
  }
}

void CheckoutClients::start_checkout(const ClaimRecord& claim, ByteView reply) {
  if (claim.key_source == kHotKeySource || scenario_.sales.hold_seconds == 0) {
    return;
  }
  HoldRecord record{
      .key_index = claim.key_index, .key_source = claim.key_source, .sale = claim.sale};
  if (claim.outcome == Outcome::kGranted) {
    record.expires_at = find_expiry_time(reply);
    decide_payment(record, claim.completed_at);
    return;
  }
  Waitlist& waitlist = waitlists_[claim.sale];
  waitlist.entries.push(
      {std::min(claim.seat + claim.quantity - 1, scenario_.sales.waitlist_capacity), record});
  handle_offers(claim.sale, waitlist.offered_position);
}

void CheckoutClients::handle_completion(HoldRecord& record, GatewayIndex /*gateway*/,
                                        ByteView /*reply*/) {
  if (is_transient(record.outcome) && record.retry_count + 1U < scenario_.retry.max_attempts) {
    record.is_retried = true;
    HoldRecord retry = record;
    retry.is_retried = false;
    ++retry.retry_count;
    schedule_request(retry, record.completed_at + to_run_time(kRetryDelay * retry.retry_count));
  } else if (record.action == HoldRecord::Action::kLookUp && record.outcome == Outcome::kGranted &&
             is_expirable(record.status)) {
    decide_payment(record, record.completed_at);
  }
}

void CheckoutClients::check_timeouts(RunTime now, RunTime timeout) {
  for (const auto& connection : connections_) {
    connection->check_timeout(now, timeout);
  }
}

bool CheckoutClients::is_idle() const {
  return requests_.is_empty() &&
         std::all_of(connections_.begin(), connections_.end(),
                     [](const auto& connection) { return connection->is_idle(); });
}

WallTime CheckoutClients::find_expiry_time(ByteView reply) {
  const std::size_t last_index = reply.rfind('Z');
  if (last_index == ByteView::npos || last_index + 1 < kTimestampSize) {
    return 0;
  }
  const ByteView text = reply.substr(last_index + 1 - kTimestampSize, kTimestampSize);
  const std::size_t hash = boost::hash<ByteView>()(text.substr(text.size() - sizeof(std::size_t)));
  ParsedTime& cached = expiry_times_.at(hash % expiry_times_.size());
  if (text != ByteView(cached.text.data(), cached.text.size())) {
    text.copy(cached.text.data(), cached.text.size());
    cached.time = parse_timestamp(text).value_or(0);
  }
  return cached.time;
}

void CheckoutClients::decide_payment(HoldRecord record, RunTime now) {
  const CheckoutOptions& options = scenario_.checkout;
  // A function of the key, so that both clicks of a double click decide alike.
  FastRandom key_random((std::uint64_t{record.key_source} << 32U) | record.key_index);
  const double draw = key_random.draw_fraction();
  if (draw < options.expiry_fraction) {
    return;
  }
  using enum HoldRecord::Action;
  const bool is_release = draw < options.expiry_fraction + options.release_fraction;
  record.action = is_release ? kRelease : record.expires_at == 0 ? kLookUp : kConfirm;
  record.retry_count = 0;
  record.scheduled_at =
      now + (record.action == kLookUp ? 0 : key_random.draw_below(to_run_time(options.max_delay)));
  if (record.scheduled_at < end_time_) {
    schedule_request(record, record.scheduled_at);
  }
}

void CheckoutClients::handle_offers(SaleIndex sale, SeatCount position) {
  Waitlist& waitlist = waitlists_[sale];
  const bool has_due_entry = !waitlist.entries.empty() && waitlist.entries.top().rank <= position;
  if (position <= waitlist.offered_position && !has_due_entry) {
    return;
  }
  const RunTime now = thread_.clock.read_reply_time();
  if (position > waitlist.offered_position) {
    waitlist.offered_position = position;
    records_.append({.completed_at = now,
                     .key_index = position,
                     .sale = sale,
                     .action = HoldRecord::Action::kOfferEvent,
                     .outcome = Outcome::kGranted});
  }
  for (; !waitlist.entries.empty() && waitlist.entries.top().rank <= position;
       waitlist.entries.pop()) {
    HoldRecord lookup = waitlist.entries.top().record;
    lookup.scheduled_at = now;
    if (now < end_time_) {
      schedule_request(lookup, now);
    }
  }
}

void CheckoutClients::schedule_request(HoldRecord record, RunTime due_at) {
  record.outcome = Outcome::kTimedOut;
  requests_.add_item(due_at, record);
  // Requests leave together, once per flush interval.
  const TimePoint deadline =
      thread_.clock.get_time_point(due_at) + scenario_.generator.flush_interval;
  if (deadline < send_timer_.get_deadline()) {
    send_timer_.set_deadline(deadline);
  }
}

void CheckoutClients::send_due_requests() {
  const RunTime now = thread_.clock.read_time();
  const auto connection_count = static_cast<std::uint32_t>(connections_.size());
  std::uint32_t connection_index = 0;
  std::uint32_t request_count = 0;
  requests_.take_due_items(now, [&](const HoldRecord& request) {
    if (request_count++ % std::max(scenario_.generator.batch_size, 1U) == 0) {
      connections_[connection_index]->send_batches();
      connection_index = random_.draw_below(connection_count);
    }
    HoldRecord& record = records_.append(request);
    record.sent_at = now;
    if (auto& connection = *connections_[connection_index]; connection.is_connected()) {
      connection.send_request(record);
    } else {
      record.outcome = Outcome::kNotSent;
      record.completed_at = now;
      handle_completion(record, connection.get_gateway().index, {});
    }
  });
  connections_[connection_index]->send_batches();
  if (!requests_.is_empty()) {
    send_timer_.set_deadline(thread_.clock.get_time_point(requests_.get_due_time()) +
                             scenario_.generator.flush_interval);
  }
}

void CheckoutClients::OfferConnection::handle_connect() {
  get_output() += encode_subscription(channels_);
}

void CheckoutClients::OfferConnection::handle_replies(ByteView& input) {
  RespReply reply;
  while (parse_resp_reply(input, reply)) {
    const auto channel = channels_.find(std::string(reply.elements[1].text));
    if (reply.head.type != '*' || channel == channels_.end()) {
      throw std::runtime_error(
          fmt::format("gateway-{} answered the subscription to offers with {:?}",
                      get_gateway().index, reply.head.text));
    }
    if (reply.elements[0].text == "message") {
      owner_.handle_offers(channel->second,
                           static_cast<SeatCount>(std::stoul(std::string(reply.elements[2].text))));
    }
  }
}

}  // namespace tallytree
