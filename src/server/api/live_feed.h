#pragma once

#include <boost/container/flat_map.hpp>
#include <deque>
#include <list>
#include <string>
#include <vector>

#include "protocol/gateway/client_port.h"
#include "server/api/state_watcher.h"
#include "server/http/connection.h"

namespace tallytree {

// Writes the states, remaining seats and offered positions of all sales with a name prefix to event
// streams. An event is formatted once, and a subscriber gets one slice of the events in name order.
// An event id is a directory version: the subscriber has every deletion below it. Holds no sale
// while it has no subscriber. Not thread-safe.
class LiveFeed {
 public:
  // Bounds the output of one update. A subscriber's weight is its number of sales, and at least 1.
  static constexpr std::size_t kMaxTotalWeight = 200'000;

  enum class Phase : std::uint8_t { kUnconfirmed, kAwaitingSnapshot, kCurrent, kLagging, kEnded };
  struct Subscriber {
    std::string prefix;
    std::uint64_t last_event_id = 0;
    http::Connection* connection = nullptr;
    Phase phase = Phase::kUnconfirmed;
    std::size_t weight = 0;
  };
  using Handle = std::list<Subscriber>::iterator;

  // The subscriber gets nothing before confirm_subscriber. `connection` must outlive it. Unless
  // `last_event_id` is 0, its snapshot starts with the retained deletions that it has missed.
  [[nodiscard]] Handle add_subscriber(std::string_view prefix, std::uint64_t last_event_id,
                                      http::Connection& connection);
  // The root must just have confirmed the sales of `port`. Returns false, and leaves
  // the subscriber unconfirmed, if it would exceed kMaxTotalWeight.
  [[nodiscard]] bool confirm_subscriber(Handle subscriber, const ClientPort& port);
  void remove_subscriber(Handle subscriber);
  [[nodiscard]] bool has_subscribers() const { return !subscribers_.empty(); }
  // Finishes the connection of each confirmed subscriber.
  void end_streams();

  // Takes effect in the next write_events. Returns false if no subscriber needs it.
  bool queue_change(const SaleRecord& record);
  // `grants` is nullptr while the gateway has no synchronized table. Returns true if a subscriber
  // lags, and so needs a later call even if nothing changes.
  [[nodiscard]] bool write_events(const GrantTable* grants);

 private:
  struct Sale {
    // Applies `record`, which is not outdated.
    void update_record(const SaleRecord& record);
    // Appends the event named after `new_state`, or the event `remaining` for nullopt.
    void append_event(std::string_view name, std::optional<SaleState> new_state,
                      Bytes& output) const;
    // Appends the alarm, if that has fired, and the current state.
    void append_state_events(std::string_view name, Bytes& output) const;
    // Appends nothing before the sale's first offer.
    void append_offered_event(std::string_view name, Bytes& output) const;
    [[nodiscard]] SeatCount get_remaining() const { return capacity - std::min(granted, capacity); }

    SaleId id = 0;
    StateWatcher watcher;
    bool has_alarm_fired = false;
    SeatCount capacity = 0;
    SeatCount granted = 0;
    // True if `capacity` or `granted` has changed since the last event.
    bool has_new_count = false;
    SeatCount offered_position = 0;
    // True if `offered_position` has increased since the last event `offered`.
    bool has_new_offers = false;
  };
  using SaleMap = boost::container::flat_map<std::string, Sale, std::less<>>;
  struct Deletion {
    std::uint64_t version = 0;
    std::string name;
    Sale sale;
  };
  class EventBatch;

  void load_sales(const ClientPort& port);
  // Returns true if a sale was added or removed.
  bool apply_changes(EventBatch& events);
  void retain_deletion(const SaleRecord& record, const Sale& sale);
  void apply_grants(const GrantTable& grants);
  [[nodiscard]] EventBatch format_new_counts();
  // Returns the events for `subscriber`, and advances its phase.
  [[nodiscard]] Bytes select_events(Subscriber& subscriber, const EventBatch& changes,
                                    const EventBatch& new_counts) const;
  [[nodiscard]] Bytes format_snapshot(const Subscriber& subscriber) const;
  // Returns false, and sets the weight to 0, if it would exceed kMaxTotalWeight.
  bool assign_weight(Subscriber& subscriber);
  void reassign_weights();
  void end_stream(Subscriber& subscriber);

  // Oldest first.
  std::list<Subscriber> subscribers_;
  std::size_t total_weight_ = 0;
  // True from the first confirmation until the last subscriber is removed.
  bool has_sales_ = false;
  SaleMap sales_;
  // The same deletions as the gateway's directory retains.
  std::deque<Deletion> deletions_;
  // Exceeds the version of every deletion so far.
  std::uint64_t event_id_ = 1;
  std::vector<SaleRecord> queued_changes_;
};

}  // namespace tallytree
