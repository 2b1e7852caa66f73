#include "loadtest/check/ledger_fetch.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <thread>

#include "admin/client/ledger_export.h"
#include "loadtest/check/ledger_rows.h"

namespace tallytree {
namespace {

constexpr int kMaxExportCount = 5;
constexpr Duration kOfferTimeout = 3s;
constexpr Duration kOfferPollInterval = 20ms;

class Reading {
 public:
  Reading() = default;
  explicit Reading(std::string_view body) : fields_(boost::json::parse(body).as_object()) {}

  friend bool operator==(const Reading&, const Reading&) = default;

  [[nodiscard]] SeatCount get_count(std::string_view name) const {
    return fields_.at(name).to_number<SeatCount>();
  }
  [[nodiscard]] bool is_closed() const { return fields_.at("state") == "closed"; }
  [[nodiscard]] bool has_holds() const { return fields_.contains("hold_seconds"); }
  // Returns the time within which the first waiting entry, whatever its quantity, is offered.
  // Returns nullopt if it need not be, or only after too long a time to wait for.
  [[nodiscard]] std::optional<Duration> find_offer_timeout() const {
    if (!has_holds() || is_closed() || get_count("waiting") == 0 || get_count("returned") == 0) {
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

// One attempt to export a sale.
struct SaleExport {
  std::string path;
  ExportedLedger* ledger = nullptr;
  // From before the rows.
  Reading first;
};

// Returns one reading per element of `exports`.
std::vector<Reading> read_sales(const ClusterClient& client, std::span<const SaleExport> exports) {
  std::vector<HttpRequest> requests;
  requests.reserve(exports.size());
  for (const SaleExport& sale : exports) {
    requests.push_back({.target = sale.path});
  }
  const std::vector<std::string> bodies = client.call_all(requests);
  return {bodies.begin(), bodies.end()};
}

ExportedLedger create_ledger(const Reading& first) {
  ExportedLedger ledger{.granted = first.get_count("granted"), .gaps = first.get_count("gaps")};
  ledger.rows.reserve(ledger.granted);
  if (first.has_holds()) {
    ExportedHolds& holds = ledger.holds.emplace();
    holds.hold_seconds = first.get_count("hold_seconds");
    holds.waitlist_capacity = first.get_count("waitlist_capacity");
    holds.offered_position = first.get_count("through_position");
    holds.seat_offset = first.get_count("first_seat") - 1;
    holds.holders.reserve(std::size_t{ledger.granted} + holds.offered_position);
  }
  return ledger;
}

// Waits until each sale that owes an offer has made one, or its timeout has passed.
void detect_stalled_offers(const ClusterClient& client, std::vector<SaleExport> exports) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  std::erase_if(exports, [](const SaleExport& sale) { return !sale.first.find_offer_timeout(); });
  while (!exports.empty()) {
    std::this_thread::sleep_for(kOfferPollInterval);
    const Duration elapsed = std::chrono::steady_clock::now() - start_time;
    const std::vector<Reading> readings = read_sales(client, exports);
    std::vector<SaleExport> waiting;
    for (std::size_t index = 0; index < exports.size(); ++index) {
      SaleExport& sale = exports[index];
      std::optional<ExportedHolds>& holds = sale.ledger->holds;
      if (holds && readings[index].find_offer_timeout() &&
          readings[index].get_count("through_position") == holds->offered_position) {
        holds->is_stalled = elapsed > sale.first.find_offer_timeout();
        if (!holds->is_stalled) {
          waiting.push_back(std::move(sale));
        }
      }
    }
    exports = std::move(waiting);
  }
}

std::vector<RowSource> list_seat_sources(std::span<const SaleExport> exports) {
  std::vector<RowSource> sources;
  for (const SaleExport& sale : exports) {
    const SeatCount offset = sale.first.get_count("first_seat") - 1;
    const auto add_source = [&](std::uint64_t after, std::uint64_t last, bool is_sparse) {
      sources.push_back({{sale.path, false, "", offset + after, offset + last, is_sparse},
                         offset,
                         is_sparse ? 0 : last - after,
                         sale.ledger});
    };
    const std::uint64_t granted = sale.ledger->granted;
    for (std::uint64_t after = 0; after < granted; after += kMaxPageSize) {
      add_source(after, std::min(after + kMaxPageSize, granted), false);
    }
    // An added seat has no row before its first offer.
    if (sale.ledger->holds && sale.first.get_count("added") != 0) {
      add_source(granted, granted + sale.first.get_count("added"), true);
    }
  }
  return sources;
}

std::vector<RowSource> list_waitlist_sources(std::span<const SaleExport> exports) {
  std::vector<RowSource> sources;
  for (const SaleExport& sale : exports) {
    if (sale.ledger->holds) {
      sources.push_back({{sale.path, true, "", 0, kMaxWaitlistCapacity, true},
                         sale.ledger->holds->seat_offset,
                         sale.first.get_count("positions"),
                         sale.ledger});
    }
  }
  return sources;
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

// Returns whether the export is final. A claim of a client that left can still be in flight, so it
// needs equal reads around it.
bool finish_export(const SaleExport& sale, const Reading& last, bool is_last_attempt) {
  ExportedLedger& ledger = *sale.ledger;
  ledger.is_closed = last.is_closed();
  if (ledger.holds) {
    ledger.holds->capacity = last.get_count("capacity");
    if (sale.first == last) {
      ledger.holds->live_count =
          ledger.granted + last.get_count("added") - last.get_count("returned");
    }
  }
  // A difference that remains in the last attempt is returned, and reported as a violation.
  return last.get_count("granted") == ledger.granted && last.get_count("gaps") == ledger.gaps &&
         (is_last_attempt || !may_have_revoked_gaps(ledger));
}

}  // namespace

std::vector<ExportedLedger> fetch_ledgers(const ClusterClient& client, const History& history) {
  const KeyParser key_parser(history.run_id);
  std::vector<ExportedLedger> ledgers(history.sales.size());
  std::vector<SaleExport> exports;
  for (const HistorySale& sale : history.sales) {
    exports.push_back({format_sale_path(sale.name), &ledgers[exports.size()]});
  }
  for (int export_count = 1; export_count <= kMaxExportCount && !exports.empty(); ++export_count) {
    std::vector<Reading> readings = read_sales(client, exports);
    for (std::size_t index = 0; index < exports.size(); ++index) {
      *exports[index].ledger = create_ledger(readings[index]);
      exports[index].first = std::move(readings[index]);
    }
    detect_stalled_offers(client, exports);
    download_rows(client, key_parser, list_seat_sources(exports));
    download_rows(client, key_parser, list_waitlist_sources(exports));
    readings = read_sales(client, exports);
    std::vector<SaleExport> changed;
    for (std::size_t index = 0; index < exports.size(); ++index) {
      if (!finish_export(exports[index], readings[index], export_count == kMaxExportCount)) {
        changed.push_back(std::move(exports[index]));
      }
    }
    exports = std::move(changed);
  }
  if (!exports.empty()) {
    throw std::runtime_error(fmt::format(
        "sale {} changed during each of {} exports; stop its clients or pause it",
        history.sales[static_cast<std::size_t>(exports.front().ledger - ledgers.data())].name,
        kMaxExportCount));
  }
  return ledgers;
}

}  // namespace tallytree
