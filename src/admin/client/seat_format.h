#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tallytree {

enum class SeatFormat : std::uint8_t { kCsv, kJsonLines };

// The further fields of a row in a sale with holds. 0 and an empty string stand for null.
struct ExportedHold {
  std::string_view status;
  // The position of a seat's row, or the seat of a position's row.
  std::uint64_t number = 0;
  std::string_view returned_at;
};

// One element of GET /v1/sales/{sale}/seats. All text is printable ASCII.
struct ExportRow {
  std::uint64_t seat = 0;
  std::string_view key;
  std::string_view granted_at;
  // Empty for an offer.
  std::string_view delivery;
  bool is_voided = false;
  std::optional<ExportedHold> hold;
  // Written if it is set. An empty string stands for null.
  std::optional<std::string_view> voided_at;
  // Likewise.
  std::optional<std::string_view> expires_at;
  // The first column, unless it is empty.
  std::string_view sale;
};

// One element of GET /v1/sales/{sale}/waitlist.
struct WaitlistRow {
  std::uint64_t position = 0;
  std::string_view key;
  std::string_view granted_at;
  ExportedHold hold;
};

// Returns the text that precedes the first row.
[[nodiscard]] std::string get_seat_header(SeatFormat format, bool has_holds,
                                          bool has_void_times = false);
[[nodiscard]] std::string_view get_waitlist_header(SeatFormat format);
// Appends one line. In CSV, a key that a spreadsheet would evaluate or convert to a number, date or
// boolean gets a leading apostrophe, as does a key that starts with one.
void append_seat_row(std::string& output, const ExportRow& row, SeatFormat format);
void append_unsold_row(std::string& output, std::uint64_t seat, SeatFormat format,
                       std::string_view sale = {});
void append_waitlist_row(std::string& output, const WaitlistRow& row, SeatFormat format);

}  // namespace tallytree
