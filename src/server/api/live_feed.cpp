#include "server/api/live_feed.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "protocol/tree/grant_table.h"
#include "protocol/tree/sale_directory.h"
#include "server/api/http_replies.h"
#include "server/pipeline/text.h"

namespace tallytree {
namespace {

// `entries` are pairs in ascending order of their first member, a sale name. Returns the first and
// the end iterator of those whose name starts with `prefix`.
template <class Entries>
auto find_prefix_range(const Entries& entries, std::string_view prefix) {
  const auto first = std::partition_point(entries.begin(), entries.end(),
                                          [&](const auto& entry) { return entry.first < prefix; });
  return std::pair(first, std::partition_point(first, entries.end(), [&](const auto& entry) {
                     return entry.first.starts_with(prefix);
                   }));
}

}  // namespace

// Events in ascending order of sale name.
class LiveFeed::EventBatch {
 public:
  // Returns the buffer for the next events, which are about the sale `name`. `name` must outlive
  // this object.
  [[nodiscard]] Bytes& begin_sale(std::string_view name) {
    offsets_.emplace_back(name, text_.size());
    return text_;
  }
  [[nodiscard]] ByteView get_events(std::string_view prefix) const {
    const auto get_offset = [this](auto entry) {
      return entry == offsets_.end() ? text_.size() : entry->second;
    };
    const auto [first, end] = find_prefix_range(offsets_, prefix);
    return ByteView(text_).substr(get_offset(first), get_offset(end) - get_offset(first));
  }

 private:
  Bytes text_;
  std::vector<std::pair<std::string_view, std::size_t>> offsets_;
};

void LiveFeed::Sale::update_record(const SaleRecord& record) {
  id = record.id;
  has_alarm_fired = record.has_alarm_fired;
  const SeatCount new_capacity = record.settings.capacity;
  const SeatCount new_granted = std::max(granted, get_min_granted_count(record));
  has_new_count = has_new_count || new_capacity != capacity || new_granted != granted;
  capacity = new_capacity;
  granted = new_granted;
  has_new_offers = has_new_offers || record.offered_position > offered_position;
  offered_position = std::max(offered_position, record.offered_position);
}

void LiveFeed::Sale::append_event(std::string_view name, std::optional<SaleState> new_state,
                                  Bytes& output) const {
  const SaleState state = new_state.value_or(watcher.get_announced_state());
  const std::string_view state_name = format_sale_state(state);
  TextBuffer<256> buffer;
  buffer << "event: " << (new_state ? state_name : "remaining") << "\ndata: {\"sale\":\"" << name
         << R"(","sale_id":)" << id.get_value() << R"(,"state":")" << state_name << "\"";
  // The record of a sale that is long deleted lacks its settings.
  if (state != SaleState::kDeleted && capacity != 0) {
    buffer << R"(,"capacity":)" << capacity << R"(,"remaining":)" << get_remaining();
  }
  buffer << "}\n\n";
  output.append(buffer.get_text());
}

void LiveFeed::Sale::append_state_events(std::string_view name, Bytes& output) const {
  const SaleState state = watcher.get_announced_state();
  if (has_alarm_fired && state != SaleState::kSoldOut) {
    append_event(name, SaleState::kSoldOut, output);
  }
  append_event(name, state, output);
}

void LiveFeed::Sale::append_offered_event(std::string_view name, Bytes& output) const {
  if (offered_position != 0) {
    output += format_offered_event(name, id, offered_position);
  }
}

LiveFeed::Handle LiveFeed::add_subscriber(std::string_view prefix, std::uint64_t last_event_id,
                                          http::Connection& connection) {
  return subscribers_.insert(subscribers_.end(), {std::string(prefix), last_event_id, &connection});
}

bool LiveFeed::confirm_subscriber(Handle subscriber, const ClientPort& port) {
  if (!std::exchange(has_sales_, true)) {
    load_sales(port);
  }
  if (!assign_weight(*subscriber)) {
    return false;
  }
  subscriber->phase = Phase::kAwaitingSnapshot;
  return true;
}

void LiveFeed::remove_subscriber(Handle subscriber) {
  total_weight_ -= subscriber->weight;
  subscribers_.erase(subscriber);
  if (subscribers_.empty()) {
    TALLYTREE_ASSERT(total_weight_ == 0);
    *this = LiveFeed();
  }
}

void LiveFeed::end_streams() {
  for (Subscriber& subscriber : subscribers_) {
    if (subscriber.phase != Phase::kUnconfirmed) {
      end_stream(subscriber);
    }
  }
}

bool LiveFeed::queue_change(const SaleRecord& record) {
  if (has_sales_) {
    queued_changes_.push_back(record);
  }
  return has_sales_;
}

bool LiveFeed::write_events(const GrantTable* grants) {
  if (grants != nullptr) {
    apply_grants(*grants);
  }
  const std::uint64_t previous_event_id = event_id_;
  EventBatch changes;
  if (apply_changes(changes)) {
    reassign_weights();
    if (grants != nullptr) {
      apply_grants(*grants);
    }
  }
  const EventBatch new_counts = format_new_counts();
  bool has_lagging_subscriber = false;
  for (Subscriber& subscriber : subscribers_) {
    Bytes text = select_events(subscriber, changes, new_counts);
    if (subscriber.phase == Phase::kAwaitingSnapshot && grants != nullptr) {
      text = format_snapshot(subscriber);
      subscriber.phase = Phase::kCurrent;
    } else if (event_id_ != previous_event_id && !text.empty()) {
      text += fmt::format("id: {}\n\n", event_id_);
    }
    if (!text.empty()) {
      subscriber.connection->add_reply(subscriber.connection->encode_events(text));
    }
    has_lagging_subscriber = has_lagging_subscriber || subscriber.phase == Phase::kLagging;
  }
  queued_changes_.clear();
  return has_lagging_subscriber;
}

void LiveFeed::load_sales(const ClientPort& port) {
  SaleMap::sequence_type sales;
  port.visit_sales([this, &sales](const SaleRecord& record) {
    Sale sale;
    sale.watcher.list_new_states(record);
    (void)sale.watcher.take_pause_change(record);
    sale.update_record(record);
    if (record.state == SaleState::kDeleted) {
      retain_deletion(record, sale);
    } else {
      sales.emplace_back(record.name, sale);
    }
  });
  sales_.adopt_sequence(std::move(sales));
}

bool LiveFeed::apply_changes(EventBatch& events) {
  std::stable_sort(queued_changes_.begin(), queued_changes_.end(),
                   [](const auto& left, const auto& right) { return left.name < right.name; });
  bool has_other_sales = false;
  for (const SaleRecord& record : queued_changes_) {
    const auto [entry, is_new] = sales_.try_emplace(record.name);
    Sale& sale = entry->second;
    if (sale.watcher.is_outdated(record)) {
      continue;
    }
    sale.update_record(record);
    for (const SaleState state : sale.watcher.list_new_states(record)) {
      sale.append_event(record.name, state, events.begin_sale(record.name));
      sale.has_new_count = false;
    }
    if (sale.watcher.take_pause_change(record)) {
      events.begin_sale(record.name) += format_pause_event(
          record.name, sale.id, sale.watcher.get_announced_state(), sale.watcher.is_holds_paused());
    }
    if (record.state == SaleState::kDeleted) {
      retain_deletion(record, sale);
      sales_.erase(entry);
    }
    has_other_sales = has_other_sales || is_new || record.state == SaleState::kDeleted;
  }
  return has_other_sales;
}

void LiveFeed::retain_deletion(const SaleRecord& record, const Sale& sale) {
  event_id_ = std::max(event_id_, record.version + 1);
  deletions_.insert(std::ranges::upper_bound(deletions_, record.version, {}, &Deletion::version),
                    {record.version, record.name, sale});
  if (deletions_.size() > SaleDirectory::kRetainedDeletionCount) {
    deletions_.pop_front();
  }
}

void LiveFeed::apply_grants(const GrantTable& grants) {
  for (auto& [name, sale] : sales_) {
    const SeatCount previous_remaining = sale.get_remaining();
    sale.granted = std::max(sale.granted, grants.get_granted(sale.id));
    sale.has_new_count = sale.has_new_count || sale.get_remaining() != previous_remaining;
  }
}

LiveFeed::EventBatch LiveFeed::format_new_counts() {
  EventBatch events;
  for (auto& [name, sale] : sales_) {
    if (std::exchange(sale.has_new_count, false)) {
      sale.append_event(name, std::nullopt, events.begin_sale(name));
    }
    if (std::exchange(sale.has_new_offers, false)) {
      sale.append_offered_event(name, events.begin_sale(name));
    }
  }
  return events;
}

// A slow client skips counts and offered positions, and gets all of them once it has caught up.
Bytes LiveFeed::select_events(Subscriber& subscriber, const EventBatch& changes,
                              const EventBatch& new_counts) const {
  if (subscriber.phase != Phase::kCurrent && subscriber.phase != Phase::kLagging) {
    return {};
  }
  Bytes text(changes.get_events(subscriber.prefix));
  const ByteView counts = new_counts.get_events(subscriber.prefix);
  if (subscriber.connection->has_unwritten_output()) {
    subscriber.phase = counts.empty() ? subscriber.phase : Phase::kLagging;
  } else if (std::exchange(subscriber.phase, Phase::kCurrent) == Phase::kCurrent) {
    text += counts;
  } else {
    for (auto [entry, end] = find_prefix_range(sales_, subscriber.prefix); entry != end; ++entry) {
      entry->second.append_event(entry->first, std::nullopt, text);
      entry->second.append_offered_event(entry->first, text);
    }
  }
  return text;
}

Bytes LiveFeed::format_snapshot(const Subscriber& subscriber) const {
  Bytes text;
  for (const auto& [version, name, sale] : deletions_) {
    if (subscriber.last_event_id != 0 && version >= subscriber.last_event_id &&
        name.starts_with(subscriber.prefix)) {
      sale.append_state_events(name, text);
    }
  }
  for (auto [entry, end] = find_prefix_range(sales_, subscriber.prefix); entry != end; ++entry) {
    const auto& [name, sale] = *entry;
    sale.append_state_events(name, text);
    if (sale.watcher.is_holds_paused()) {
      text += format_pause_event(name, sale.id, sale.watcher.get_announced_state(), true);
    }
    sale.append_offered_event(name, text);
  }
  return text.append(fmt::format("event: synchronized\ndata: {{}}\nid: {}\n\n", event_id_));
}

bool LiveFeed::assign_weight(Subscriber& subscriber) {
  const auto [first, end] = find_prefix_range(sales_, subscriber.prefix);
  const auto weight = std::max<std::size_t>(end - first, 1);
  subscriber.weight = total_weight_ + weight <= kMaxTotalWeight ? weight : 0;
  total_weight_ += subscriber.weight;
  return subscriber.weight != 0;
}

void LiveFeed::reassign_weights() {
  total_weight_ = 0;
  for (Subscriber& subscriber : subscribers_) {
    if (subscriber.weight != 0 && !assign_weight(subscriber)) {
      end_stream(subscriber);
    }
  }
}

void LiveFeed::end_stream(Subscriber& subscriber) {
  total_weight_ -= std::exchange(subscriber.weight, 0);
  subscriber.phase = Phase::kEnded;
  subscriber.connection->close_after_replies();
}

}  // namespace tallytree
