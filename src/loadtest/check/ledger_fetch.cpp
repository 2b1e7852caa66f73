#include "loadtest/check/ledger_fetch.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <thread>
#include <utility>

#include "admin/client/concurrent_tasks.h"
#include "admin/client/ledger_export.h"
#include "loadtest/check/key_text.h"
#include "server/api/timestamp.h"

namespace tallytree {
namespace {

constexpr int kMaxExportCount = 5;
constexpr std::size_t kMaxConcurrentSaleCount = 8;
constexpr Duration kOfferTimeout = 3s;
constexpr Duration kOfferPollInterval = 20ms;

std::string_view take_last_field(std::string_view& line) {
  const std::size_t separator = line.rfind(',');
  const std::string_view field = line.substr(separator + 1);
  line = line.substr(0, separator);
  return field;
}

// Returns 0 for an empty field.
SeatCount parse_number(std::string_view field) {
  SeatCount number = 0;
  std::from_chars(field.data(), field.data() + field.size(), number);
  return number;
}

// `line` is number,key, and only a foreign key can contain a comma.
LedgerRow parse_number_and_key(std::string_view line, const KeyParser& key_parser) {
  std::string_view key_text = line.substr(line.find(',') + 1);
  key_text.remove_prefix(key_text.starts_with('\'') ? 1 : 0);
  const std::optional<KeyId> key = key_parser.parse_key(key_text);
  return {.seat = parse_number(line), .key = key.value_or(KeyId{}), .is_foreign = !key};
}

// Removes the fields status,number,returned_at. The number is returned as the position.
HolderRow take_hold_fields(std::string_view& line) {
  HolderRow row{.returned_at = parse_timestamp(take_last_field(line)).value_or(0)};
  row.position = parse_number(take_last_field(line));
  const auto* name =
      std::find(kHoldStatusNames.begin(), kHoldStatusNames.end(), take_last_field(line));
  if (name == kHoldStatusNames.end()) {
    throw std::runtime_error("an exported row has an unknown status");
  }
  row.status = static_cast<HoldStatus>(name - kHoldStatusNames.begin());
  return row;
}

// `line` is seat,key,granted_at,delivery,voided, and then the fields of a sale with holds.
void add_seat_row(std::string_view line, const KeyParser& key_parser, SeatCount offset,
                  ExportedLedger& ledger) {
  const auto expires_at = ledger.holds ? parse_timestamp(take_last_field(line)) : std::nullopt;
  HolderRow holder = ledger.holds ? take_hold_fields(line) : HolderRow();
  const bool is_voided = take_last_field(line) == "true";
  const std::string_view delivery = take_last_field(line);
  const std::string_view granted_at = take_last_field(line);
  LedgerRow row = parse_number_and_key(line, key_parser);
  row.seat -= offset;
  row.is_voided = is_voided;
  if (delivery != "acknowledged") {
    row.delivery = delivery == "gap" ? DeliveryState::kGap : DeliveryState::kUnconfirmed;
  }
  if (holder.position == 0) {
    ledger.rows.push_back(row);
  }
  if (ledger.holds) {
    ledger.holds->holders.push_back({row.seat, holder.position, row.key, row.is_foreign,
                                     holder.status, parse_timestamp(granted_at).value_or(0),
                                     holder.returned_at, expires_at, is_voided});
  }
}

// `line` is position,key,granted_at,status,seat,returned_at.
HolderRow parse_waitlist_row(std::string_view line, const KeyParser& key_parser, SeatCount offset) {
  const HolderRow fields = take_hold_fields(line);
  const WallTime granted_at = parse_timestamp(take_last_field(line)).value_or(0);
  const LedgerRow row = parse_number_and_key(line, key_parser);
  return {fields.position - (fields.position == 0 ? 0 : offset),
          row.seat,
          row.key,
          row.is_foreign,
          fields.status,
          granted_at,
          fields.returned_at};
}

// Returns a sink that calls `handle_line` with each line of an export but its header.
template <class LineHandler>
ExportSink create_line_sink(LineHandler handle_line) {
  return [handle_line, is_header = true](std::string_view text, std::uint64_t /*last_seat*/,
                                         std::uint64_t /*granted*/) mutable {
    while (!text.empty()) {
      const std::size_t line_size = text.find('\n');
      if (!std::exchange(is_header, false)) {
        handle_line(text.substr(0, line_size));
      }
      text.remove_prefix(line_size + 1);
    }
  };
}

class Reading {
 public:
  Reading(const ClusterClient& client, const std::string& sale)
      : fields_(client.call_api({.target = format_sale_path(sale)}).as_object()) {}

  friend bool operator==(const Reading&, const Reading&) = default;

  [[nodiscard]] SeatCount get_count(std::string_view name) const {
    return fields_.at(name).to_number<SeatCount>();
  }
  [[nodiscard]] bool is_closed() const { return fields_.at("state") == "closed"; }
  [[nodiscard]] bool has_holds() const { return fields_.contains("hold_seconds"); }
  // Returns the time within which the first waiting entry, whatever its quantity, is offered.
  // Returns nullopt if it need not be, or only after too long a time to wait for.
  [[nodiscard]] std::optional<Duration> find_offer_timeout() const {
    if (is_closed() || get_count("waiting") == 0 || get_count("returned") == 0) {
      return std::nullopt;
    }
    if (get_count("returned") >= get_count("max_quantity")) {
      return kOfferTimeout;
    }
    const Duration hold_duration = get_count("hold_seconds") * 1s;
    return hold_duration > 0s && hold_duration <= kOfferTimeout && fields_.at("paused_at").is_null()
               ? std::optional(hold_duration + kOfferTimeout)
               : std::nullopt;
  }

 private:
  boost::json::object fields_;
};

bool are_offers_stalled(const ClusterClient& client, const std::string& sale,
                        const Reading& first) {
  const TimePoint deadline =
      std::chrono::steady_clock::now() + first.find_offer_timeout().value_or(Duration());
  for (Reading reading = first;
       reading.find_offer_timeout() &&
       reading.get_count("through_position") == first.get_count("through_position");
       reading = Reading(client, sale)) {
    if (std::chrono::steady_clock::now() > deadline) {
      return true;
    }
    std::this_thread::sleep_for(kOfferPollInterval);
  }
  return false;
}

// A delayed copy of a claim makes its gap unconfirmed until the gateway reports the gap again,
// which can happen between two equal reads.
bool may_have_revoked_gaps(const ExportedLedger& ledger) {
  const auto count_rows = [&ledger](DeliveryState state) {
    return static_cast<SeatCount>(std::ranges::count(ledger.rows, state, &LedgerRow::delivery));
  };
  const SeatCount gap_count = count_rows(DeliveryState::kGap);
  return gap_count < ledger.gaps &&
         gap_count + count_rows(DeliveryState::kUnconfirmed) >= ledger.gaps;
}

// A claim of a client that left can still be in flight, so the export needs equal reads around it.
ExportedLedger fetch_ledger(const ClusterClient& client, const std::string& sale,
                            const KeyParser& key_parser) {
  for (int export_count = 0; export_count < kMaxExportCount; ++export_count) {
    const Reading first(client, sale);
    ExportedLedger ledger{.granted = first.get_count("granted"), .gaps = first.get_count("gaps")};
    ledger.rows.reserve(ledger.granted);
    if (first.has_holds()) {
      ledger.holds = {.hold_seconds = first.get_count("hold_seconds"),
                      .waitlist_capacity = first.get_count("waitlist_capacity"),
                      .offered_position = first.get_count("through_position"),
                      .is_stalled = are_offers_stalled(client, sale, first)};
    }
    const SeatCount offset = first.get_count("first_seat") - 1;
    export_ledger(client, {.sale = sale, .has_expiry_column = true},
                  create_line_sink([&](std::string_view line) {
                    add_seat_row(line, key_parser, offset, ledger);
                  }));
    if (ledger.holds) {
      export_waitlist(
          client, {.sale = sale}, create_line_sink([&](std::string_view line) {
            ledger.holds->waitlist.push_back(parse_waitlist_row(line, key_parser, offset));
          }));
    }
    const Reading last(client, sale);
    ledger.is_closed = last.is_closed();
    if (ledger.holds) {
      ledger.holds->seat_offset = offset;
      ledger.holds->capacity = last.get_count("capacity");
    }
    if (ledger.holds && first == last) {
      ledger.holds->live_count =
          ledger.granted + last.get_count("added") - last.get_count("returned");
    }
    // A difference that remains in the last export is returned, and reported as a violation.
    if (last.get_count("granted") == ledger.granted && last.get_count("gaps") == ledger.gaps &&
        (export_count + 1 == kMaxExportCount || !may_have_revoked_gaps(ledger))) {
      return ledger;
    }
  }
  throw std::runtime_error(
      fmt::format("sale {} changed during each of {} exports; stop its clients or pause it", sale,
                  kMaxExportCount));
}

}  // namespace

std::vector<ExportedLedger> fetch_ledgers(const ClusterClient& client, const History& history) {
  const KeyParser key_parser(history.run_id);
  std::vector<ExportedLedger> ledgers(history.sales.size());
  run_concurrently(ledgers.size(), kMaxConcurrentSaleCount, [&](std::size_t sale) {
    ledgers[sale] = fetch_ledger(client, history.sales[sale].name, key_parser);
  });
  return ledgers;
}

}  // namespace tallytree
