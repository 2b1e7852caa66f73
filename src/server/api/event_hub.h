#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <list>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "io/net/event_loop.h"
#include "protocol/wire/sale.h"
#include "server/api/availability_cache.h"
#include "server/api/live_feed.h"
#include "server/api/root_monitor.h"
#include "server/pipeline/client_connection.h"

namespace tallytree {

// Passes sale changes to the subscribers of each sale name, to the live feeds and to the tours'
// availability. While the gateway is cut off from the root, it finishes the feeds and the
// connections that still await an alarm, so that their clients move to another gateway. Must be
// owned by a shared_ptr. Not thread-safe.
class EventHub : public std::enable_shared_from_this<EventHub> {
 public:
  static constexpr std::size_t kMaxSubscriptionCount = 200'000;

  // May receive a version that the subscriber has already seen. Must not end a subscription.
  using Callback = std::function<void(const SaleRecord&)>;
  // The subscription ends when the last copy is destroyed.
  using Subscription = std::shared_ptr<void>;

  // Like Subscription.
  using Feed = std::shared_ptr<LiveFeed::Handle>;
  // What a subscriber awaits. kAlarm gets only versions whose alarm has fired. kOffers gets every
  // version, and awaits the alarm and the close of a sale with holds too.
  enum class Topic : std::uint8_t { kAlarm, kOffers };

  // `clients` must outlive this object.
  explicit EventHub(ClientServer& clients);

  [[nodiscard]] bool can_subscribe(std::size_t count) const {
    return subscription_count_ + count <= kMaxSubscriptionCount;
  }
  // The sale need not exist. Returns null unless can_subscribe(1). `connection` must outlive the
  // subscription.
  [[nodiscard]] Subscription add_subscription(std::string_view sale, ClientConnection& connection,
                                              Callback callback, Topic topic = Topic::kAlarm);
  // See LiveFeed::add_subscriber and LiveFeed::confirm_subscriber.
  [[nodiscard]] Feed add_feed(std::string_view prefix, std::uint64_t last_event_id,
                              http::Connection& connection);
  [[nodiscard]] bool confirm_feed(const Feed& feed);
  // Adds one reply to `connection`: encode_document(TourRecord, AvailabilityCache::Document), or
  // encode_error(Status). It waits for the root only if the cache cannot answer.
  template <class DocumentEncoder, class ErrorEncoder>
  void serve_availability(std::string_view tour_name, ClientConnection& connection,
                          const DocumentEncoder& encode_document,
                          const ErrorEncoder& encode_error) {
    const TourRecord* tour = clients_.get_port().find_tour(tour_name);
    if (auto* document = find_availability(tour, false)) {
      return connection.add_large_reply(encode_document(*tour, *document));
    }
    connection.submit_exclusive_operation(
        ResolveTour{std::string(tour_name)},
        [this, encode_document, encode_error](const OperationResult& result) {
          const auto* record = std::get_if<TourRecord>(&result.value);
          if (auto* document = find_availability(record, record != nullptr)) {
            return encode_document(*record, *document);
          }
          return encode_error(record == nullptr ? result.status : Status::kUnavailable);
        });
  }
  [[nodiscard]] bool needs_grants() const { return has_feeds() || availability_.is_active(); }
  void handle_grant_update();
  // Notifies the subscribers after the seats completed so far have been written.
  void publish_record(const SaleRecord& record);
  // The same for a version that changes only offered_position.
  void publish_offers(const SaleRecord& record);
  // Takes the result of an operation whose token is RootMonitor::kProbeToken.
  void complete_probe(const OperationResult& result);

 private:
  struct Subscriber {
    ClientConnection* connection;
    Callback callback;
  };
  struct NameHash {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    std::size_t operator()(std::string_view name) const { return hash_sale_lock(name); }
  };
  // By sale name. No list is empty.
  using SubscriberTable =
      boost::unordered_flat_map<std::string, std::list<Subscriber>, NameHash, std::equal_to<>>;
  struct Notification {
    Topic topic = Topic::kAlarm;
    SaleRecord record;
  };

  [[nodiscard]] bool has_feeds() const { return live_feed_.has_subscribers(); }
  void update_feeds() { ordering_task_.schedule(); }
  // Counts as a request. `tour` may be nullptr. `is_confirmed` says that the root has just
  // confirmed the directory.
  [[nodiscard]] AvailabilityCache::Document* find_availability(const TourRecord* tour,
                                                               bool is_confirmed);
  [[nodiscard]] SubscriberTable& get_subscribers(Topic topic) {
    return subscribers_.at(static_cast<std::size_t>(topic));
  }
  void queue_notification(Topic topic, const SaleRecord& record);
  void notify_subscribers();
  void finish_waiting_connections();

  ClientServer& clients_;
  RootMonitor root_monitor_;
  // By Topic.
  std::array<SubscriberTable, 2> subscribers_;
  std::size_t subscription_count_ = 0;
  std::vector<Notification> notifications_;
  LiveFeed live_feed_;
  AvailabilityCache availability_;
  // Set while a feed's client lags.
  net::Timer catch_up_timer_;
  // Runs in the same phase as the tasks that encode replies, and schedules `notification_task_`.
  net::DeferredTask ordering_task_;
  // Runs in the phase that writes those replies, so its events leave in a later one.
  net::DeferredTask notification_task_;
};

// Returns whether this gateway has the alarm of `sale`. True is final; false may be stale.
[[nodiscard]] bool has_alarm_fired(const ClientPort& port, std::string_view sale);

}  // namespace tallytree
