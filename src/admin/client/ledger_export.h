#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "admin/client/ledger_page.h"
#include "admin/client/seat_format.h"

namespace tallytree {

struct ExportOptions {
  std::string sale;
  SeatFormat format = SeatFormat::kCsv;
  // Selects only the seats whose delivery is a gap or unconfirmed.
  bool is_gap_report = false;
  // Selects only the rows with one of these comma-separated statuses. All but "voided" need holds.
  // "unsold" alone selects the seats without a holder, which have only their number.
  std::string statuses;
  // Exports the surviving seats of a sale that stopped with data_loss, instead of throwing.
  bool accepts_data_loss = false;
  // Writes no header, and the columns of get_tour_header.
  bool is_tour_part = false;
};

struct ExportResult {
  std::uint64_t row_count = 0;
  // True if the sale stopped with data_loss. The output then has only the seats that survived.
  bool has_data_loss = false;
};

// Receives consecutive parts of the output on the calling thread, with the number of seats that the
// output covers so far and the number that it will cover, which is 0 after data loss.
using ExportSink =
    std::function<void(std::string_view text, std::uint64_t last_seat, std::uint64_t granted)>;

// Exports, in seat order, the seats that were granted when the call started. Throws
// std::runtime_error if a request keeps failing, or if a seat is missing without data loss.
ExportResult export_ledger(const ExportSource& source, const ExportOptions& options,
                           const ExportSink& write_output);

// Exports the waitlist in the order of its positions, which `write_output` gets in place of seats.
ExportResult export_waitlist(const ExportSource& source, const ExportOptions& options,
                             const ExportSink& write_output);

// Returns the text that precedes the rows of a tour. They start with `sale`, and in CSV have the
// columns of a sale with holds.
[[nodiscard]] std::string get_tour_header(const ExportOptions& options);

// Returns "/v1/<kind>s/<name>" for a "sale" or a "tour". Throws ConfigError if `name` is not valid.
[[nodiscard]] std::string format_resource_path(std::string_view kind, const std::string& name);
[[nodiscard]] inline std::string format_sale_path(const std::string& sale) {
  return format_resource_path("sale", sale);
}

}  // namespace tallytree
