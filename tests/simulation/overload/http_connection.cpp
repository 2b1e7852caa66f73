#include "simulation/overload/http_connection.h"

#include <algorithm>
#include <tuple>

namespace tallytree::simulation {
namespace {

// No gateway of this simulation fails.
constexpr GatewayProcess kGatewayProcess;

ChangeHold create_change(const ClientRequest& request) {
  return {request.claim.sale, request.claim.key,
          request.action == KeyAction::kConfirm ? HoldAction::kConfirm : HoldAction::kRelease,
          request.expires_at};
}

}  // namespace

HttpConnection::HttpConnection(Context& context, Checker& checker, const OverloadPlan& plan,
                               ServerHost& gateway, const CompletionHandler& handle_completions)
    : context_(context),
      checker_(checker),
      plan_(plan),
      gateway_(gateway),
      handle_completions_(handle_completions) {}

void HttpConnection::connect_socket(bool is_single_use) {
  is_single_use_ = is_single_use;
  socket_ = gateway_.get_kernel().connect_client(shared_from_this());
}

bool HttpConnection::queue_request(ClientRequest& request) {
  queued_requests_.push_back(&request);
  return queued_requests_.size() == 1;
}

void HttpConnection::write_requests() {
  const auto get_batch_key = [](const ClientRequest* request) {
    return std::tie(request->claim.sale, request->action);
  };
  std::vector<ClientRequest*> requests = std::exchange(queued_requests_, {});
  const std::ptrdiff_t max_count = plan_.policy.uses_batches ? kMaxBatchSize : 1;
  if (plan_.policy.uses_batches) {
    std::ranges::stable_sort(requests, {}, get_batch_key);
  }
  for (auto begin = requests.begin(); begin != requests.end();) {
    const auto end = std::find_if(
        begin, begin + std::min(max_count, requests.end() - begin),
        [&](const ClientRequest* other) { return get_batch_key(other) != get_batch_key(*begin); });
    write_request({std::exchange(begin, end), end});
  }
  schedule_timeout();
}

void HttpConnection::write_request(std::span<ClientRequest* const> requests) {
  HttpRequest& http_request = requests_.emplace_back(HttpRequest{context_.get_time()});
  std::vector<KeyRequest> keys;
  for (ClientRequest* request : requests) {
    keys.push_back({request->claim.key, request->claim.quantity, request->expires_at});
    http_request.attempts.push_back(
        {request, request->action == KeyAction::kClaim
                      ? checker_.begin_claim(request->claim)
                      : StartedClaim{.start = checker_.begin_operation(create_change(*request))}});
  }
  const ClientRequest& first = *requests.front();
  const ClientPolicy& policy = plan_.policy;
  gateway_.get_kernel().write_request(
      socket_,
      encode_request(first.action, first.claim.sale, keys, policy.uses_batches,
                     policy.states_timeout ? std::optional(policy.timeout) : std::nullopt));
}

void HttpConnection::handle_output(ByteView data, TrueTime arrival_time) {
  ByteView input = output_.append(data);
  std::vector<std::vector<KeyReply>> responses;
  Duration cost{};
  for (; written_count_ < requests_.size(); ++written_count_) {
    const std::vector<Attempt>& attempts = requests_[written_count_].attempts;
    std::vector<KeyReply> replies = parse_response(input, attempts.front().request->action);
    if (replies.empty()) {
      break;
    }
    // A saturated gateway refuses a whole batch with one error.
    if (replies.size() == 1 && replies.front().status == Status::kOverloaded) {
      replies.resize(attempts.size(), KeyReply(replies.front()));
    }
    require(replies.size() == attempts.size(), "a reply has {} results, expected {}",
            replies.size(), attempts.size());
    for (std::size_t index = 0; index < replies.size(); ++index) {
      check_reply(attempts[index], replies[index]);
      cost += replies[index].status == Status::kOverloaded ? plan_.gateway_costs.refused_key
                                                           : plan_.gateway_costs.served_key;
    }
    responses.push_back(std::move(replies));
  }
  output_.erase(0, output_.size() - input.size());
  gateway_.charge_cpu(cost * plan_.scale);
  if (is_open()) {
    context_.scheduler.schedule_at(arrival_time,
                                   [self = shared_from_this(), responses = std::move(responses)] {
                                     self->receive_replies(responses);
                                   });
  }
}

void HttpConnection::check_reply(const Attempt& attempt, const KeyReply& reply) {
  const ClientRequest& request = *attempt.request;
  if (request.action != KeyAction::kClaim) {
    return checker_.check_operation(create_change(request), attempt.started.start,
                                    reply.status == Status::kOk
                                        ? OperationResult{reply.status, reply.state}
                                        : OperationResult{reply.status});
  }
  if (reply.status != Status::kGranted) {
    return checker_.check_claim(attempt.started, {.status = reply.status});
  }
  const ClaimState& state = reply.state;
  const Duration hold_duration =
      (state.expires_at.value_or(state.granted_at) - state.granted_at) * 1us;
  checker_.check_claim(attempt.started,
                       {.status = reply.status,
                        .quantity = state.quantity,
                        .seat = state.seats.at(0).get_value(),
                        .granted_at = state.granted_at,
                        .hold_seconds = static_cast<std::uint32_t>(hold_duration / 1s)});
  checker_.record_write(attempt.started, &kGatewayProcess);
}

void HttpConnection::receive_replies(const std::vector<std::vector<KeyReply>>& responses) {
  if (!is_open()) {
    return;
  }
  std::vector<Completion> completions;
  for (const std::vector<KeyReply>& replies : responses) {
    for (std::size_t index = 0; index < replies.size(); ++index) {
      completions.push_back({requests_.front().attempts[index].request, replies[index]});
    }
    requests_.pop_front();
    --written_count_;
  }
  handle_completions_(completions);
  if (is_single_use_ && requests_.empty()) {
    close_connection();
  }
}

void HttpConnection::schedule_timeout() {
  if (!is_open() || requests_.empty() || std::exchange(is_timeout_scheduled_, true)) {
    return;
  }
  const TrueTime write_time = requests_.front().write_time;
  context_.scheduler.schedule_at(
      write_time + plan_.policy.timeout, [connection = weak_from_this(), write_time] {
        if (const auto self = connection.lock(); self && self->is_open()) {
          self->is_timeout_scheduled_ = false;
          if (!self->requests_.empty() && self->requests_.front().write_time == write_time) {
            self->close_connection();
          }
          self->schedule_timeout();
        }
      });
}

void HttpConnection::close_connection(const std::optional<KeyReply>& reply) {
  close_time_ = context_.get_time();
  if (socket_) {
    gateway_.get_kernel().close_client(std::exchange(socket_, nullptr));
  }
  std::vector<Completion> completions;
  for (const HttpRequest& request : requests_) {
    for (const Attempt& attempt : request.attempts) {
      completions.push_back({attempt.request, reply});
    }
  }
  handle_completions_(completions);
}

void HttpConnection::handle_close() {
  for (; written_count_ < requests_.size(); ++written_count_) {
    for (const Attempt& attempt : requests_[written_count_].attempts) {
      check_reply(attempt, {Status::kUnavailable});
    }
  }
  if (is_open()) {
    close_connection(KeyReply{Status::kUnavailable});
  }
}

}  // namespace tallytree::simulation
