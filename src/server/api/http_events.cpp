#include "server/api/http_events.h"

#include <fmt/format.h>

#include "server/api/errors.h"
#include "server/api/http_replies.h"
#include "server/api/http_requests.h"
#include "server/api/offer_watcher.h"

namespace tallytree {
namespace {

// With an id, an EventSource sends Last-Event-ID when it reconnects.
constexpr ByteView kStreamId = "id: 1\n\n";
// It also reconnects after `deleted`. Without an id it then gets 404, and stops.
constexpr ByteView kEmptyStreamId = "id:\n\n";

// Turns the versions of one sale's record into events.
class SaleWatcher {
 public:
  // A final state is announced even if it precedes the subscription.
  explicit SaleWatcher(const SaleRecord& record)
      : states_(is_unfinished(get_seat_state(record)) ? record.state : SaleState::kOpen) {}

  // Returns an empty string if the change is not visible to clients.
  Bytes format_events(const SaleRecord& record) {
    Bytes text;
    for (const SaleState state : states_.list_new_states(record)) {
      text += format_state_event(record, state);
    }
    if (states_.take_pause_change(record)) {
      text += format_pause_event(record.name, record.id, states_.get_announced_state(),
                                 states_.is_holds_paused());
    }
    if (offers_.take_new_offers(record) && record.state != SaleState::kDeleted) {
      text += format_offered_event(record.name, record.id, record.offered_position);
    }
    if (record.state == SaleState::kDeleted && !text.empty()) {
      text += kEmptyStreamId;
    }
    return text;
  }

 private:
  StateWatcher states_;
  OfferWatcher offers_;
};

struct StreamOptions {
  http::ResponseStyle style;
  bool is_http_1_0 = false;
  http::StreamHeaders headers;
};

// Returns the response to a request that starts no stream: HEAD, a false precondition, or a
// required heartbeat interval that is not available.
std::optional<Bytes> encode_streamless_response(const StreamOptions& options,
                                                const http::Connection& connection) {
  if (options.style.precondition != http::PreconditionResult::kTrue) {
    return http::encode_response({}, options.style);
  }
  const std::optional<Duration> interval = options.headers.heartbeat_interval;
  if (options.headers.is_interval_required &&
      connection.select_heartbeat_interval(interval) != interval) {
    return http::encode_response(
        http::create_problem_response(
            {429, "overloaded",
             "this gateway has too many streams with short heartbeat intervals"}),
        options.style);
  }
  if (options.style.is_head) {
    return connection.encode_event_stream_header(!options.is_http_1_0, options.style.persistence,
                                                 interval);
  }
  return std::nullopt;
}

Bytes encode_subscription_refusal(const StreamOptions& options) {
  return http::encode_response(
      http::create_problem_response({429, "overloaded", kTooManySubscriptions}), options.style);
}

// The token may have been revoked while the root confirmed the request.
void finish_if_revoked(http::Connection& connection) {
  if (connection.get_credential()->is_revoked()) {
    connection.close_after_replies();
  }
}

// Returns the start of the response.
Bytes begin_stream(const SaleRecord& record, const StreamOptions& options,
                   http::Connection& connection, EventHub& events) {
  if (auto response = encode_streamless_response(options, connection)) {
    return *std::move(response);
  }
  SaleWatcher watcher(record);
  const Bytes first_events =
      fmt::format(": state {}\n\n{}{}", format_sale_state(get_seat_state(record)), kStreamId,
                  watcher.format_events(record));
  EventHub::Subscription subscription = events.add_subscription(
      record.name, connection,
      [watcher, &connection](const SaleRecord& change) mutable {
        if (const Bytes text = watcher.format_events(change); !text.empty()) {
          connection.add_reply(connection.encode_events(text));
        }
        if (change.state == SaleState::kDeleted) {
          connection.close_after_replies();
        }
      },
      EventHub::Topic::kOffers);
  if (subscription == nullptr) {
    return encode_subscription_refusal(options);
  }
  const Bytes header = connection.begin_event_stream(options.is_http_1_0, std::move(subscription),
                                                     options.headers.heartbeat_interval);
  if (record.state == SaleState::kDeleted) {
    connection.close_after_replies();
  }
  return header + connection.encode_events(first_events);
}

}  // namespace

void serve_event_stream(const http::Request& request, http::Connection& connection,
                        const ClientPort& port, EventHub& events) {
  const std::string_view sale = get_sale_name(request);
  const StreamOptions options{request.style, request.is_http_1_0, request.stream_headers};
  const SaleRecord* known_record = port.find_sale(sale);
  // Only the alarm is served from the local copy, which may be stale, and only if no
  // earlier request can be a deletion.
  if (known_record != nullptr && !connection.has_pending_operation() &&
      known_record->state == SaleState::kSoldOut && !has_holds(known_record->settings)) {
    connection.add_reply(begin_stream(*known_record, options, connection, events));
    return;
  }
  connection.submit_exclusive_operation(
      ResolveSale{std::string(sale)}, [options, name = std::string(sale), &connection, &port,
                                       &events](const OperationResult& result) {
        const SaleRecord* local_record = port.find_sale(name);
        // The sale may have sold out and been deleted while the client had no stream.
        if (options.headers.last_event_id && local_record != nullptr &&
            local_record->state == SaleState::kDeleted) {
          return begin_stream(*local_record, options, connection, events);
        }
        const auto* record = std::get_if<SaleRecord>(&result.value);
        if (result.status != Status::kOk || record == nullptr) {
          return http::encode_response(create_error_response(result.status), options.style);
        }
        // A later version may have been published while the operation was in flight.
        if (local_record != nullptr && local_record->version > record->version) {
          record = local_record;
        }
        if (record->state == SaleState::kDeleted) {
          return http::encode_response(create_error_response(Status::kUnknownSale), options.style);
        }
        finish_if_revoked(connection);
        return begin_stream(*record, options, connection, events);
      });
}

void serve_live_feed(const http::Request& request, http::Connection& connection, EventHub& events) {
  // The feed exists before the operation, so that the subscription to the grants travels with it.
  connection.submit_exclusive_operation(
      ResolveSale{},
      [feed = events.add_feed(parse_feed_prefix(request),
                              request.stream_headers.last_event_id.value_or(0), connection),
       options = StreamOptions{request.style, request.is_http_1_0, request.stream_headers},
       &connection, &events](const OperationResult& result) {
        if (!is_directory_confirmed(result)) {
          return http::encode_response(create_error_response(result.status), options.style);
        }
        if (auto response = encode_streamless_response(options, connection)) {
          return *std::move(response);
        }
        if (!events.confirm_feed(feed)) {
          return encode_subscription_refusal(options);
        }
        finish_if_revoked(connection);
        return connection.begin_event_stream(options.is_http_1_0, feed,
                                             options.headers.heartbeat_interval);
      });
}

}  // namespace tallytree
