#include "server/api/event_hub.h"

#include <utility>

#include "protocol/wire/timing.h"

namespace tallytree {

EventHub::EventHub(ClientServer& clients)
    : clients_(clients),
      root_monitor_(
          clients, [this] { return subscription_count_ != 0 || needs_grants(); },
          [this] { finish_waiting_connections(); }),
      catch_up_timer_(clients.get_loop(), [this] { update_feeds(); }),
      ordering_task_(clients.get_loop(), [this] { notification_task_.schedule(); }),
      notification_task_(
          clients.get_loop(), [this] { notify_subscribers(); }, net::Phase::kWrite) {}

EventHub::Subscription EventHub::add_subscription(std::string_view sale,
                                                  ClientConnection& connection, Callback callback,
                                                  Topic topic) {
  if (!can_subscribe(1)) {
    return nullptr;
  }
  root_monitor_.start_probing();
  std::list<Subscriber>& subscribers = get_subscribers(topic)[std::string(sale)];
  const auto entry = subscribers.insert(subscribers.end(), {&connection, std::move(callback)});
  ++subscription_count_;
  return {this, [hub = shared_from_this(), name = std::string(sale), topic, entry](void*) {
            SubscriberTable& table = hub->get_subscribers(topic);
            const auto position = table.find(name);
            position->second.erase(entry);
            if (position->second.empty()) {
              table.erase(position);
            }
            --hub->subscription_count_;
          }};
}

EventHub::Feed EventHub::add_feed(std::string_view prefix, std::uint64_t last_event_id,
                                  http::Connection& connection) {
  return {new LiveFeed::Handle(live_feed_.add_subscriber(prefix, last_event_id, connection)),
          [hub = shared_from_this()](const LiveFeed::Handle* handle) {
            hub->live_feed_.remove_subscriber(*handle);
            delete handle;
          }};
}

bool EventHub::confirm_feed(const Feed& feed) {
  root_monitor_.start_probing();
  update_feeds();
  return live_feed_.confirm_subscriber(*feed, clients_.get_port());
}

AvailabilityCache::Document* EventHub::find_availability(const TourRecord* tour,
                                                         bool is_confirmed) {
  const TimePoint now = clients_.get_loop().get_now();
  availability_.record_request(now);
  root_monitor_.start_probing();
  if (is_confirmed) {
    availability_.set_confirmed(true);
  }
  return tour == nullptr ? nullptr : availability_.find_document(*tour, clients_.get_port(), now);
}

void EventHub::handle_grant_update() {
  availability_.record_change();
  update_feeds();
}

void EventHub::complete_probe(const OperationResult& result) {
  availability_.expire_documents(clients_.get_loop().get_now());
  root_monitor_.complete_probe(result);
}

void EventHub::publish_record(const SaleRecord& record) {
  // The alarm is the only event of that topic.
  if (record.has_alarm_fired) {
    queue_notification(Topic::kAlarm, record);
  }
  publish_offers(record);
}

void EventHub::publish_offers(const SaleRecord& record) {
  if (record.tour_id != 0 || record.state == SaleState::kDeleted) {
    availability_.record_change();
  }
  if (live_feed_.queue_change(record)) {
    update_feeds();
  }
  queue_notification(Topic::kOffers, record);
}

void EventHub::queue_notification(Topic topic, const SaleRecord& record) {
  if (const SubscriberTable& table = get_subscribers(topic);
      !table.empty() && table.contains(record.name)) {
    notifications_.push_back({topic, record});
    ordering_task_.schedule();
  }
}

void EventHub::notify_subscribers() {
  for (const auto& [topic, record] : std::exchange(notifications_, {})) {
    const SubscriberTable& table = get_subscribers(topic);
    if (const auto position = table.find(record.name); position != table.end()) {
      for (const Subscriber& subscriber : position->second) {
        subscriber.callback(record);
      }
    }
  }
  if (has_feeds() && live_feed_.write_events(clients_.get_port().find_grants())) {
    catch_up_timer_.set_timeout(kGrantSampleInterval);
  }
}

void EventHub::finish_waiting_connections() {
  availability_.set_confirmed(false);
  live_feed_.end_streams();
  for (const Topic topic : {Topic::kAlarm, Topic::kOffers}) {
    for (const auto& [sale, subscribers] : get_subscribers(topic)) {
      if (!has_alarm_fired(clients_.get_port(), sale) ||
          (topic == Topic::kOffers && has_holds(clients_.get_port().find_sale(sale)->settings))) {
        for (const Subscriber& subscriber : subscribers) {
          subscriber.connection->close_after_replies();
        }
      }
    }
  }
}

bool has_alarm_fired(const ClientPort& port, std::string_view sale) {
  const SaleRecord* record = port.find_sale(sale);
  return record != nullptr && record->has_alarm_fired;
}

}  // namespace tallytree
