#include "simulation/feed_consumer.h"

#include <algorithm>

#include "protocol/wire/packed_list.h"

namespace tallytree::simulation {
namespace {

using enum ChangeType;

constexpr Duration kMaxWait = 300ms;
constexpr Duration kReadTimeout = kMaxWait + 2 * GatewayHost::kRequestTimeout;
constexpr int kMaxCatchUpPageCount = 10'000;

std::string_view get_type_name(ChangeType type) {
  return kChangeTypeNames.at(static_cast<std::size_t>(type));
}

bool is_return(ChangeType type) { return type == kReleased || type == kExpired || type == kVoided; }

bool can_follow(const FeedKey& key, ChangeType type) {
  const ChangeType previous = key.types.back();
  const bool is_expirable = (previous == kGranted || previous == kOffered) && key.expires_at;
  switch (type) {
    case kOffered:
      return previous == kWaitlisted;
    case kConfirmed:
    case kExpired:
      return is_expirable;
    case kReleased:
      // A declined key is released even if its seats have no expiry.
      return is_expirable || previous == kWaitlisted || previous == kGranted;
    case kVoided:
      return previous != kVoided;
    default:
      return false;
  }
}

}  // namespace

HoldStatus FeedKey::get_status() const {
  if (has_type(kReleased) || has_type(kExpired)) {
    return has_type(kReleased) ? HoldStatus::kReleased : HoldStatus::kExpired;
  }
  if (types.back() == kVoided || types.back() == kWaitlisted) {
    return types.back() == kVoided ? HoldStatus::kVoided : HoldStatus::kWaiting;
  }
  if (types.back() == kConfirmed || !expires_at) {
    return HoldStatus::kConfirmed;
  }
  return position == 0 ? HoldStatus::kHeld : HoldStatus::kOffered;
}

FeedConsumer::FeedConsumer(Context& context, Cluster& cluster, std::uint64_t seed,
                           JournalStart start)
    : context_(context),
      cluster_(cluster),
      random_(seed),
      request_{.start = start},
      max_pause_(random_.draw_element<Duration>({20ms, 200ms, 2s})) {}

void FeedConsumer::start_reading(Duration delay) {
  is_reading_ = true;
  context_.scheduler.schedule_after(delay, [this] {
    if (!is_reading_) {
      return;
    }
    const auto& sales = cluster_.get_checker().get_sales();
    if (change_count_ == 0 && request_.prefix.empty() && !sales.empty() && random_.draw_chance(3)) {
      request_.prefix =
          std::next(sales.begin(), static_cast<int>(random_.draw_index(sales.size())))->first;
    }
    request_.limit = random_.draw_element<std::uint32_t>({1, 3, 20, 100'000});
    request_.max_wait = random_.draw_chance(50) ? 0ns : random_.draw_duration(0ns, kMaxWait);
    read_page();
  });
}

void FeedConsumer::stop_reading() {
  is_reading_ = false;
  require(context_.scheduler.run_until([this] { return !is_pending_; }, kReadTimeout),
          "a read of the change feed did not complete");
}

void FeedConsumer::catch_up() {
  request_.limit = 100'000;
  request_.max_wait = {};
  remaining_check_count_ = 1;
  has_more_ = true;
  for (int count = 0; has_more_; ++count) {
    require(count < kMaxCatchUpPageCount, "no progress: the change feed still has more");
    read_page();
    stop_reading();
  }
}

void FeedConsumer::read_page() {
  GatewayHost* gateway = random_.draw_element(cluster_.get_gateways());
  if (!gateway->accepts_requests()) {
    return handle_result(0, {Status::kUnavailable});
  }
  is_pending_ = true;
  gateway->read_changes(request_, [this, start = cluster_.get_checker().create_step()](
                                      const OperationResult& result) {
    is_pending_ = false;
    handle_result(start, result);
  });
}

void FeedConsumer::handle_result(Step start, const OperationResult& result) {
  context_.statistics.record_event(fmt::format("changes.{}", result.status));
  const bool is_small =
      context_.scenario.size_limits.journal_capacity < SizeLimits().journal_capacity;
  if (const auto* page = std::get_if<ChangePage>(&result.value)) {
    if (request_.start != JournalStart::kPosition) {
      is_complete_ =
          cluster_.get_checker().get_sales().empty() ||
          (request_.start == JournalStart::kOldest && !is_small && !context_.has_lost_data);
      first_step_ = is_complete_ ? 0 : cluster_.get_checker().create_step();
    }
    const std::uint64_t previous_count = change_count_;
    visit_packed_list<Change>(page->changes,
                              [this](const Change& change) { apply_change(change); });
    require(change_count_ - previous_count <= request_.limit, "a page exceeds its limit of {}",
            request_.limit);
    request_.start = JournalStart::kPosition;
    request_.after = page->next_after;
    has_more_ = page->has_more;
    if (!has_more_ && remaining_check_count_ > 0 && (!is_reading_ || random_.draw_chance(15))) {
      --remaining_check_count_;
      check_replies(start);
    }
  } else if (result.status == Status::kCursorExpired) {
    require(is_small || context_.has_lost_data, "a cursor has expired without a cause");
    request_.start = JournalStart::kLatest;
    is_complete_ = false;
    sales_.clear();
  } else {
    require(result.status == Status::kUnavailable || result.status == Status::kOverloaded ||
                (result.status == Status::kDataLoss && context_.has_lost_data),
            "a read of the change feed got {}", result.status);
  }
  if (is_reading_) {
    start_reading(1ms + random_.draw_skewed_duration(max_pause_));
  }
}

void FeedConsumer::apply_change(const Change& change) {
  const std::string name(change.sale);
  context_.trace_event("a consumer reads: {}/{} is {}", name, change.key,
                       get_type_name(change.type));
  context_.statistics.record_event(fmt::format("change.{}", get_type_name(change.type)));
  ++change_count_;
  const SaleHistory& history = cluster_.get_checker().get_sales().at(name);
  FeedSale& sale = sales_[name];
  require(matches_sale(name), "a change of {} does not match the prefix {}", name, request_.prefix);
  require(!sale.is_deleted, "a change of {} follows its deletion", name);
  if (change.type == kDeleted) {
    require(history.delete_requested.is_known(), "{} is deleted without a request", name);
    sale = {.is_deleted = true};
    return;
  }
  FeedKey& key = sale.keys[std::string(change.key)];
  check_order(change, key);
  std::vector<SeatCount> seats;
  visit_packed_list<SeatNumber>(change.seats, [&](SeatNumber seat) {
    seats.push_back(seat.get_value() - (history.settings.first_seat - 1));
  });
  const bool is_grant = change.type == kGranted || change.type == kOffered;
  require(
      key.types.empty() || (key.position == change.position && (is_grant || key.seats == seats)),
      "{}/{} has other seats or another position once it is {}", name, change.key,
      get_type_name(change.type));
  for (const SeatCount seat : seats) {
    const auto holder = sale.live_holders.find(seat);
    const bool is_free = holder == sale.live_holders.end();
    // A key that has returned its seats can still be voided, and a shard can have lost a return.
    require(is_free || (context_.has_lost_data && change.type != kGranted) ||
                (holder->second == &key ? !is_grant : change.type == kVoided),
            "seat {} of {} is {} by {} before its return", seat, name, get_type_name(change.type),
            change.key);
    if (is_grant) {
      sale.live_holders[seat] = &key;
    } else if (is_return(change.type) && !is_free && holder->second == &key) {
      sale.live_holders.erase(holder);
    }
  }
  if (is_grant) {
    key.granted_at = change.time;
    key.expires_at = change.expires_at;
  }
  key.types.push_back(change.type);
  key.seats = std::move(seats);
  key.position = change.position;
}

void FeedConsumer::check_order(const Change& change, const FeedKey& key) const {
  const KeyHistory& history =
      cluster_.get_checker().get_sales().at(std::string(change.sale)).keys.get_value(change.key);
  require(change.type != kVoided || history.void_requested.is_known(),
          "{}/{} is voided without a request", change.sale, change.key);
  if (key.types.empty()) {
    require(change.type == kGranted || change.type == kWaitlisted ||
                history.claimed.is_known_before(first_step_),
            "the first change of {}/{} is {}", change.sale, change.key, get_type_name(change.type));
  } else {
    require(can_follow(key, change.type), "{}/{} is {} after it was {}", change.sale, change.key,
            get_type_name(change.type), get_type_name(key.types.back()));
  }
}

void FeedConsumer::check_replies(Step start) {
  if (context_.has_lost_data) {
    return;
  }
  for (const auto& [name, sale] : cluster_.get_checker().get_sales()) {
    require(!is_complete_ || !matches_sale(name) || !sale.deleted.is_known_before(start) ||
                sales_[name].is_deleted,
            "the feed has no more, but lacks the deletion of {}", name);
    // A deletion erases the changes that the consumer has not read.
    if (matches_sale(name) && !sale.delete_requested.is_known()) {
      for (const KeyHistory* key : sale.keys.list_values()) {
        if (!key->claimed.is_known_before(first_step_)) {
          check_key(sale, *key, start);
        }
      }
    }
  }
}

void FeedConsumer::check_key(const SaleHistory& sale, const KeyHistory& history, Step start) {
  static const FeedKey kUnknownKey;
  const auto& keys = sales_[sale.name].keys;
  const auto entry = keys.find(history.key);
  const FeedKey& key = entry != keys.end() ? entry->second : kUnknownKey;
  const auto require_type = [&](bool is_expected, ChangeType type) {
    require(!is_expected || key.has_type(type), "the feed has no more, but {}/{} is not {} in it",
            sale.name, history.key, get_type_name(type));
  };
  if (history.granted.is_known_before(start) && history.grant) {
    require_type(true, kGranted);
    require(key.seats.front() == history.grant->seat &&
                key.seats.size() == history.grant->quantity &&
                key.granted_at == history.grant->granted_at,
            "{}/{} has another grant in the feed than in its reply", sale.name, history.key);
    require_type(history.voided.is_known_before(start), kVoided);
  }
  if (!has_holds(sale.settings)) {
    return;
  }
  const auto& holders = cluster_.get_checker().get_holds().get_history(sale.name).holders;
  if (const auto holder = holders.find(history.key); holder != holders.end()) {
    const auto was_seen = [&](HoldStatus status) {
      return holder->second.get_fact(status).is_known_before(start);
    };
    require_type(was_seen(HoldStatus::kWaiting), kWaitlisted);
    require_type(was_seen(HoldStatus::kOffered), kOffered);
    require_type(was_seen(HoldStatus::kConfirmed) && key.expires_at, kConfirmed);
    require_type(was_seen(HoldStatus::kReleased), kReleased);
    require_type(was_seen(HoldStatus::kExpired), kExpired);
  }
}

}  // namespace tallytree::simulation
