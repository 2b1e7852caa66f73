#include "loadtest/load/usage_poller.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/value_to.hpp>
#include <list>

#include "loadtest/load/gateway_connection.h"
#include "loadtest/load/reply_parser.h"

namespace tallytree {
namespace {

constexpr Duration kMinPollInterval = 200ms;
// A longer run has a longer interval, which bounds the size of its history.
constexpr int kMaxPollCount = 600;
constexpr Duration kStopCheckInterval = 20ms;
constexpr Duration kLastPollTimeout = 300ms;

std::int64_t to_microseconds(TimePoint time) { return time.time_since_epoch() / 1us; }

// Has at most one request in flight. The records' times are those of the steady clock.
class UsageConnection final : public GatewayConnection {
 public:
  UsageConnection(ThreadContext& thread, const PolledNode& node, TimePoint first_poll_time,
                  Duration interval)
      : GatewayConnection(thread, node.target, ClientProtocol::kHttp),
        usage_{format_node_id(node.id)},
        poll_time_(first_poll_time),
        interval_(interval),
        poll_timer_(thread.loop, [this] { send_request(); }) {}

  void send_request() {
    if (is_connected() && !sent_at_) {
      get_output() += fmt::format(
          "GET /v1/usage HTTP/1.1\r\nHost: tallytree\r\nAuthorization: Bearer {}\r\n\r\n",
          get_thread().run.token);
      sent_at_ = to_microseconds(std::chrono::steady_clock::now());
    }
  }
  [[nodiscard]] bool is_idle() const { return !sent_at_; }
  [[nodiscard]] NodeUsage take_usage() { return std::move(usage_); }

 private:
  void handle_connect() override { schedule_request(); }
  void handle_disconnect(Outcome /*outcome*/) override { sent_at_.reset(); }

  void handle_replies(ByteView& input) override {
    const std::int64_t received_at = to_microseconds(std::chrono::steady_clock::now()) + 1;
    for (HttpReply reply; parse_http_reply(input, reply); sent_at_.reset()) {
      if (reply.is_success && sent_at_) {
        usage_.records.push_back(
            {*sent_at_, received_at,
             boost::json::value_to<metrics::UsageSample>(boost::json::parse(reply.body))});
      }
      schedule_request();
    }
  }

  void schedule_request() {
    while (poll_time_ <= get_thread().loop.get_now()) {
      poll_time_ += interval_;
    }
    poll_timer_.set_deadline(poll_time_);
  }

  NodeUsage usage_;
  TimePoint poll_time_;
  Duration interval_;
  std::optional<std::int64_t> sent_at_;
  net::Timer poll_timer_;
};

std::vector<NodeUsage> poll_nodes(RunContext& run, std::span<const PolledNode> nodes,
                                  const std::atomic<bool>& is_stopping) {
  ThreadContext thread{run};
  const TimePoint now = thread.loop.update_now();
  const Duration interval =
      std::max(kMinPollInterval, get_duration(run.scenario.phases) / kMaxPollCount);
  std::list<UsageConnection> connections;
  for (const PolledNode& node : nodes) {
    // Evenly spread requests do not wait for each other, which would lengthen their round trips.
    connections.emplace_back(
        thread, node, now + interval * std::ssize(connections) / std::ssize(nodes), interval);
  }
  while (!thread.loop.run_until([&] { return is_stopping.load(); }, kStopCheckInterval)) {
  }
  std::ranges::for_each(connections, &UsageConnection::send_request);
  thread.loop.run_until([&] { return std::ranges::all_of(connections, &UsageConnection::is_idle); },
                        kLastPollTimeout);
  std::vector<NodeUsage> usage(connections.size());
  std::ranges::transform(connections, usage.begin(), &UsageConnection::take_usage);
  return usage;
}

}  // namespace

UsagePoller::UsagePoller(RunContext& run, std::span<const PolledNode> nodes)
    : result_(std::async(std::launch::async, poll_nodes, std::ref(run), nodes,
                         std::cref(is_stopping_))) {}

std::vector<NodeUsage> UsagePoller::finish_polling(RunClock clock) {
  is_stopping_ = true;
  std::vector<NodeUsage> nodes = result_.get();
  for (NodeUsage& usage : nodes) {
    for (UsageRecord& record : usage.records) {
      record.sent_at -= to_microseconds(clock.start);
      record.received_at -= to_microseconds(clock.start);
    }
  }
  return nodes;
}

}  // namespace tallytree
