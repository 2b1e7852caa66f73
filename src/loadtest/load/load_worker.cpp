#include "loadtest/load/load_worker.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <thread>

#include "loadtest/load/cpu_time.h"
#include "loadtest/load/retry_delay.h"

namespace tallytree {
namespace {

constexpr Duration kCheckInterval = 20ms;
// The 2 s of promise 3, and a margin so that the history can show a late alarm.
constexpr Duration kAlarmTimeout = 2500ms;
constexpr std::size_t kMaxLeavingClientCount = 2000;

// Returns a count that the thread's requests exceed only through retries.
std::size_t estimate_request_count(const Scenario& scenario,
                                   const std::vector<ConnectionAssignment>& assignments,
                                   double fraction) {
  double share = 0;
  for (const ConnectionAssignment& assignment : assignments) {
    share += assignment.share;
  }
  const double mean = count_requests(scenario.phases) * share * fraction;
  return static_cast<std::size_t>(mean * 1.01 + 6 * std::sqrt(mean));
}

double get_claims_per_request(const TrafficOptions& traffic) {
  return (1 - traffic.read_fraction) *
         (1 + traffic.double_click_fraction + traffic.leave_fraction * traffic.return_fraction);
}

}  // namespace

LoadWorker::LoadWorker(RunContext& run, const std::vector<ConnectionAssignment>& assignments,
                       std::uint16_t key_source, std::uint64_t seed)
    : thread_{run},
      scenario_(run.scenario),
      flush_interval_(to_run_time(scenario_.generator.flush_interval)),
      poll_interval_(to_run_time(scenario_.generator.poll_interval)),
      random_(seed),
      traffic_(scenario_, key_source),
      claims_(estimate_request_count(scenario_, assignments,
                                     get_claims_per_request(scenario_.traffic))),
      reads_(estimate_request_count(scenario_, assignments, scenario_.traffic.read_fraction)),
      channels_(create_channel_table("soldout:", run.sales)),
      send_timer_(thread_.loop, [this] { send_due_requests(); }),
      check_timer_(thread_.loop, [this] { run_periodic_checks(); }),
      end_time_(to_run_time(get_duration(scenario_.phases))) {
  thread_.loop.update_now();
  for (const ConnectionAssignment& assignment : assignments) {
    add_sender(claim_senders_, assignment, 1 - scenario_.traffic.read_fraction);
    add_sender(read_senders_, assignment, scenario_.traffic.read_fraction);
    if (assignment.has_subscription) {
      alarm_connections_.push_back(
          std::make_unique<AlarmConnection>(thread_, *assignment.gateway, channels_));
    }
  }
  if (scenario_.sales.hold_seconds != 0) {
    std::vector<const GatewayTarget*> gateways(assignments.size());
    std::transform(assignments.begin(), assignments.end(), gateways.begin(),
                   std::mem_fn(&ConnectionAssignment::gateway));
    double seat_count = 0;
    for (const HistorySale& sale : run.sales) {
      seat_count += sale.capacity;
    }
    const double granted_fraction = std::min(seat_count / count_requests(scenario_.phases), 1.0);
    checkout_clients_.emplace(thread_, gateways, random_,
                              estimate_request_count(scenario_, assignments, granted_fraction));
  }
}

template <typename Record>
void LoadWorker::add_sender(std::vector<Sender<Record>>& senders,
                            const ConnectionAssignment& assignment, double fraction) {
  if (fraction == 0) {
    return;
  }
  auto flush_phase = static_cast<RunTime>(assignment.flush_phase * flush_interval_);
  flush_phase -= flush_phase % std::max(poll_interval_, RunTime{1});
  senders.push_back({std::make_unique<RequestConnection<Record, LoadWorker>>(
                         thread_, *assignment.gateway, *this, scenario_.generator.protocol),
                     ArrivalProcess(scenario_.phases, assignment.share * fraction, random_),
                     flush_phase});
}

std::vector<std::string> LoadWorker::connect_all(Duration timeout) {
  std::vector<const GatewayConnection*> unconnected;
  const auto is_done = [&] {
    unconnected.clear();
    const auto add_senders = [&](const auto& senders) {
      for (const auto& sender : senders) {
        if (!sender.connection->is_connected()) {
          unconnected.push_back(sender.connection.get());
        }
      }
    };
    add_senders(claim_senders_);
    add_senders(read_senders_);
    for (const auto& connection : alarm_connections_) {
      if (!connection->is_subscribed()) {
        unconnected.push_back(connection.get());
      }
    }
    return unconnected.empty() || thread_.run.is_cancelled;
  };
  thread_.loop.run_until(is_done, timeout);
  std::vector<std::string> errors;
  errors.reserve(unconnected.size());
  for (const GatewayConnection* connection : unconnected) {
    errors.push_back(
        fmt::format("gateway-{}: {}", connection->get_gateway().index, connection->get_error()));
  }
  return errors;
}

void LoadWorker::run_schedule(RunClock clock) {
  prctl(PR_SET_TIMERSLACK, 1000UL);  // The default, 50 us, would delay every poll.
  // Affects only this thread on Linux. Otherwise it gets the same CPU share as one of the hundreds
  // of gateways that it drives. Without the privilege, the schedule lag shows the consequence.
  std::ignore = nice(scenario_.generator.nice_increment);
  thread_.clock = clock;
  thread_.loop.run_until([this] { return thread_.run.is_cancelled.load(); },
                         clock.start - thread_.loop.update_now());
  initial_cpu_seconds_ = read_cpu_seconds(CLOCK_THREAD_CPUTIME_ID).value_or(0);
  check_timer_.set_timeout(kCheckInterval);
  thread_.loop.run_until(
      [this] {
        wait_for_due_time();
        return is_finished_;
      },
      24h);
  publish_progress();
}

RunTime LoadWorker::find_due_time() const {
  return std::min(delayed_claims_.get_due_time(), next_send_at_);
}

// Runs between iterations. A thread with work in the next poll interval, or with connections that
// are being set up, sleeps outside epoll, so that no reply wakes it: the wakeup would cost the
// gateway and this thread more than the reply.
void LoadWorker::wait_for_due_time() {
  const RunTime due_at =
      poll_interval_ == 0 || single_claim_clients_.is_idle() ? find_due_time() : 0;
  if (due_at == kNoTime) {
    return;
  }
  if (poll_interval_ == 0 || due_at > thread_.clock.read_time() + poll_interval_) {
    send_timer_.set_deadline(thread_.clock.get_time_point(due_at));
    return;
  }
  const RunTime next_poll_at = last_send_at_ - last_send_at_ % poll_interval_ + poll_interval_;
  std::this_thread::sleep_until(thread_.clock.get_time_point(std::max(due_at, next_poll_at)));
  send_timer_.set_timeout(0s);
}

void LoadWorker::send_due_requests() {
  last_send_at_ = thread_.clock.read_time();
  delayed_claims_.take_due_items(last_send_at_, [this](const DelayedClaim& delayed) {
    Sender<ClaimRecord>* sender = select_sender(claim_senders_, delayed.previous_gateway);
    (sender == nullptr ? claim_senders_.front() : *sender).queued_records.push_back(delayed.claim);
  });
  next_send_at_ = flush_senders(claim_senders_);
  if (scenario_.generator.batch_size != 0) {
    for (const Sender<ClaimRecord>& sender : claim_senders_) {
      sender.connection->send_batches();
    }
  }
  next_send_at_ = std::min(next_send_at_, flush_senders(read_senders_));
}

template <typename Record>
RunTime LoadWorker::flush_senders(std::vector<Sender<Record>>& senders) {
  RunTime due_at = kNoTime;
  for (Sender<Record>& sender : senders) {
    if (sender.get_due_time() <= last_send_at_) {
      flush_sender(sender);
    }
    due_at = std::min(due_at, sender.get_due_time());
  }
  return due_at;
}

template <typename Record>
void LoadWorker::flush_sender(Sender<Record>& sender) {
  const RunTime now = last_send_at_;
  if constexpr (std::is_same_v<Record, ClaimRecord>) {
    for (const ClaimRecord& claim : sender.queued_records) {
      send_claim(sender, claim, now);
    }
    sender.queued_records.clear();
  }
  for (; sender.arrivals.get_next_time() <= now; sender.arrivals.draw_next_arrival(random_)) {
    send_arrival(sender, sender.arrivals.get_next_time(), now);
  }
  if (abandoned_claims_.has_unsent_records()) {
    Bytes requests;
    std::exchange(abandoned_claims_, {}).send_batches(thread_.run, requests);
    leaving_clients_.emplace_back(
        now, std::make_unique<LeavingClient>(thread_, sender.connection->get_gateway(), requests));
  }
  if (flush_interval_ > 0) {
    sender.next_flush_at =
        now + flush_interval_ - (now + flush_interval_ - sender.flush_phase) % flush_interval_;
  }
  ++progress_.write_count;
}

template <typename Record>
LoadWorker::Sender<Record>* LoadWorker::select_sender(std::vector<Sender<Record>>& senders,
                                                      GatewayIndex avoided_gateway) {
  Sender<Record>* selected = nullptr;
  std::size_t index = random_.draw_below(static_cast<std::uint32_t>(senders.size()));
  for (std::size_t step = 0; step < senders.size(); ++step) {
    Sender<Record>& sender = senders[index];
    index = index + 1 == senders.size() ? 0 : index + 1;
    if (sender.connection->is_connected()) {
      selected = &sender;
      if (sender.connection->get_gateway().index != avoided_gateway) {
        break;
      }
    }
  }
  return selected;
}

// Like a load balancer, routes around a gateway whose connection is down.
template <typename Record>
void LoadWorker::send_record(std::vector<Sender<Record>>& senders, Sender<Record>& sender,
                             Record& record) {
  const GatewayIndex gateway = sender.connection->get_gateway().index;
  Sender<Record>* route =
      sender.connection->is_connected() ? &sender : select_sender(senders, gateway);
  if constexpr (std::is_same_v<Record, ClaimRecord>) {
    if (random_.draw_boolean(scenario_.traffic.new_connection_fraction)) {
      single_claim_clients_.send_claim(
          (route != nullptr ? *route : sender).connection->get_gateway(), record);
      return;
    }
  }
  if (route != nullptr) {
    route->connection->send_request(record);
  } else {
    record.outcome = Outcome::kNotSent;
    record.completed_at = record.sent_at;
    handle_completion(record, gateway);
  }
}

void LoadWorker::send_arrival(Sender<ClaimRecord>& sender, RunTime scheduled_at, RunTime now) {
  const TrafficOptions& traffic = scenario_.traffic;
  const GatewayTarget& gateway = sender.connection->get_gateway();
  ClaimRecord claim = traffic_.draw_claim(random_, scheduled_at);
  if (random_.draw_boolean(traffic.double_click_fraction)) {
    repeat_claim(claim, random_.draw_below(to_run_time(traffic.double_click_delay)), gateway.index);
  }
  if (random_.draw_boolean(traffic.leave_fraction)) {
    abandon_claim(gateway, claim, now);
  } else {
    send_claim(sender, claim, now);
  }
}

void LoadWorker::send_arrival(Sender<ReadRecord>& sender, RunTime scheduled_at, RunTime now) {
  send_record(read_senders_, sender,
              reads_.append({.scheduled_at = scheduled_at,
                             .sent_at = now,
                             .sale = traffic_.draw_sale(random_, scheduled_at)}));
}

void LoadWorker::send_claim(Sender<ClaimRecord>& sender, const ClaimRecord& claim, RunTime now) {
  ClaimRecord& record = claims_.append(claim);
  record.sent_at = now;
  if (record.retry_count == 0) {
    record.first_gateway = sender.connection->get_gateway().index;
  }
  ++progress_.attempt_count;
  send_record(claim_senders_, sender, record);
}

void LoadWorker::abandon_claim(const GatewayTarget& gateway, const ClaimRecord& claim,
                               RunTime now) {
  ClaimRecord& record = claims_.append(claim);
  record.sent_at = record.completed_at = now;
  record.first_gateway = gateway.index;
  record.outcome = Outcome::kNotSent;
  ++progress_.attempt_count;
  if (leaving_clients_.size() < kMaxLeavingClientCount) {
    record.outcome = Outcome::kAbandoned;
    if (scenario_.generator.batch_size != 0) {
      abandoned_claims_.add_record(record);
    } else {
      Bytes request;
      thread_.run.encoder.append_request(claim, request);
      leaving_clients_.emplace_back(now,
                                    std::make_unique<LeavingClient>(thread_, gateway, request));
    }
  }
  if (random_.draw_boolean(scenario_.traffic.return_fraction)) {
    repeat_claim(claim, to_run_time(scenario_.traffic.return_delay), gateway.index);
  }
}

// Schedules a new request with the same key.
void LoadWorker::repeat_claim(ClaimRecord claim, RunTime delay, GatewayIndex previous_gateway) {
  claim.scheduled_at += delay;
  delayed_claims_.add_item(claim.scheduled_at, {previous_gateway, claim});
}

// Schedules the next attempt of the same request.
void LoadWorker::retry_claim(ClaimRecord& claim, GatewayIndex previous_gateway) {
  const RunTime delay = draw_retry_delay(scenario_.retry, claim, random_);
  DelayedClaim delayed{previous_gateway, claim};
  delayed.claim.seat = 0;
  ++delayed.claim.retry_count;
  delayed_claims_.add_item(claim.completed_at + delay, delayed);
  claim.is_retried = 1;
}

void LoadWorker::handle_completion(ClaimRecord& claim, GatewayIndex gateway, ByteView reply) {
  const bool is_granted = claim.outcome == Outcome::kGranted;
  if (claim.sale >= thread_.run.sales.size()) {
    throw_malformed_reply(fmt::format("a grant names the sale with index {}", claim.sale));
  }
  claim.seat -= is_granted ? scenario_.sales.first_seat - 1 : 0;
  if (is_granted || claim.outcome == Outcome::kSoldOut || claim.outcome == Outcome::kWaitlisted) {
    if (checkout_clients_ && claim.outcome != Outcome::kSoldOut) {
      checkout_clients_->start_checkout(claim, reply);
    }
    ++(is_granted ? progress_.granted_count : progress_.sold_out_count);
    std::atomic<bool>& is_sold_out = thread_.run.is_sold_out[claim.sale];
    if ((!is_granted ||
         claim.seat + claim.granted_quantity > thread_.run.sales[claim.sale].capacity) &&
        !is_sold_out.load(std::memory_order_relaxed)) {
      is_sold_out = true;
    }
    return;
  }
  ++(claim.outcome == Outcome::kCustomerLimit ? progress_.sold_out_count : progress_.error_count);
  if (is_transient(claim.outcome) && claim.retry_count + 1U < scenario_.retry.max_attempts &&
      claim.completed_at - claim.scheduled_at < to_run_time(scenario_.retry.deadline)) {
    retry_claim(claim, gateway);
  }
}

void LoadWorker::handle_completion(const ReadRecord& read, GatewayIndex /*gateway*/,
                                   ByteView /*reply*/) {
  ++(read.outcome == Outcome::kGranted ? progress_.read_count : progress_.error_count);
}

void LoadWorker::run_periodic_checks() {
  const RunTime now = thread_.clock.read_time();
  max_poll_delay_ = std::max(max_poll_delay_, now - std::exchange(last_check_at_, now));
  const RunTime timeout = to_run_time(scenario_.retry.timeout);
  for (Sender<ClaimRecord>& sender : claim_senders_) {
    sender.connection->check_timeout(now, timeout);
  }
  for (Sender<ReadRecord>& sender : read_senders_) {
    sender.connection->check_timeout(now, timeout);
  }
  if (checkout_clients_) {
    checkout_clients_->check_timeouts(now, timeout);
  }
  std::erase_if(leaving_clients_, [&](const auto& client) {
    return client.second->has_left() || now > client.first + timeout;
  });
  update_completion(now);
  publish_progress();
  check_timer_.set_timeout(kCheckInterval);
}

void LoadWorker::update_completion(RunTime now) {
  const auto is_idle = [](const auto& senders) {
    return std::all_of(senders.begin(), senders.end(),
                       [](const auto& sender) { return sender.connection->is_idle(); });
  };
  if (is_busy_ && now >= end_time_ && find_due_time() == kNoTime && leaving_clients_.empty() &&
      (!checkout_clients_ || checkout_clients_->is_idle()) && single_claim_clients_.is_idle() &&
      is_idle(claim_senders_) && is_idle(read_senders_)) {
    is_busy_ = false;
    --thread_.run.busy_thread_count;
  }
  if (thread_.run.busy_thread_count == 0) {
    alarm_deadline_ = std::min(alarm_deadline_, now + to_run_time(kAlarmTimeout));
    is_finished_ = now >= alarm_deadline_ ||
                   std::none_of(alarm_connections_.begin(), alarm_connections_.end(),
                                [](const auto& alarms) { return alarms->is_awaiting_alarm(); });
  }
  is_finished_ = is_finished_ || thread_.run.is_cancelled;
}

void LoadWorker::publish_progress() {
  progress_.cpu_seconds =
      read_cpu_seconds(CLOCK_THREAD_CPUTIME_ID).value_or(0) - initial_cpu_seconds_;
  progress_.alarm_count = 0;
  for (const auto& connection : alarm_connections_) {
    progress_.alarm_count += connection->get_alarm_count();
  }
  const std::lock_guard lock(progress_mutex_);
  published_progress_ = progress_;
}

LoadProgress LoadWorker::get_progress() const {
  const std::lock_guard lock(progress_mutex_);
  return published_progress_;
}

void LoadWorker::move_records_to(History& history) {
  for (std::vector<ClaimRecord>& segment : claims_.take_segments()) {
    history.claims.push_back(std::move(segment));
  }
  for (std::vector<ReadRecord>& segment : reads_.take_segments()) {
    history.reads.push_back(std::move(segment));
  }
  for (const auto& connection : alarm_connections_) {
    history.subscriptions.push_back(connection->take_records(last_check_at_));
  }
  for (std::vector<HoldRecord>& segment :
       checkout_clients_ ? checkout_clients_->take_records() : Segments<HoldRecord>()) {
    history.holds.push_back(std::move(segment));
  }
  RunTime& poll_delay = history.generators.back().max_poll_delay;
  poll_delay = std::max(poll_delay, max_poll_delay_);
}

}  // namespace tallytree
