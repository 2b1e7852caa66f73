#include "admin/client/seat_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/json/serialize.hpp>
#include <cctype>
#include <utility>

namespace tallytree {
namespace {

bool is_letter(unsigned char character) { return std::isalpha(character) != 0; }

// Returns whether `word` can be part of a spreadsheet's boolean, date, time or number.
bool is_literal_word(std::string word, bool follows_digits) {
  constexpr std::array<std::string_view, 12> kMonths = {
      "january", "february", "march",     "april",   "may",      "june",
      "july",    "august",   "september", "october", "november", "december"};
  constexpr std::array<std::string_view, 6> kSuffixes = {"e", "t", "a", "p", "am", "pm"};
  constexpr std::size_t kMinMonthSize = 3;
  for (char& character : word) {
    character = static_cast<char>(std::tolower(static_cast<unsigned char>(character)));
  }
  const auto is_abbreviated_month = [&word](std::string_view month) {
    return word.size() >= kMinMonthSize && month.starts_with(word);
  };
  return word == "true" || word == "false" ||
         std::any_of(kMonths.begin(), kMonths.end(), is_abbreviated_month) ||
         (follows_digits && std::find(kSuffixes.begin(), kSuffixes.end(), word) != kSuffixes.end());
}

// Returns whether a spreadsheet keeps `key` as text: it starts with a letter or a digit, and has a
// word that no literal has. No literal or formula starts with a brace and then a letter or a digit,
// as the keys of a tour do.
bool is_plain_text(std::string_view key) {
  const std::size_t first_index = key.starts_with('{') ? 1 : 0;
  if (key.size() <= first_index ||
      std::isalnum(static_cast<unsigned char>(key[first_index])) == 0) {
    return false;
  }
  if (first_index != 0) {
    return true;
  }
  const auto* word_start = std::find_if(key.begin(), key.end(), is_letter);
  while (word_start != key.end()) {
    const auto* word_end = std::find_if_not(word_start, key.end(), is_letter);
    if (!is_literal_word({word_start, word_end}, word_start != key.begin())) {
      return true;
    }
    word_start = std::find_if(word_end, key.end(), is_letter);
  }
  return false;
}

// A spreadsheet that splits on another separator than the comma ignores the quotes, and starts a
// cell after each separator in a key. Returns whether `character` needs an apostrophe in case
// `previous` is that separator. The apostrophe is escaped too, so that the key can be recovered.
bool needs_inner_apostrophe(unsigned char previous, char character) {
  const bool starts_formula = std::string_view("=+-@").find(character) != std::string_view::npos &&
                              character != static_cast<char>(previous);
  return std::isalnum(previous) == 0 && (starts_formula || character == '\'');
}

void append_csv_key(std::string& output, std::string_view key) {
  const bool needs_quotes = key.find_first_of("\",; ") != std::string_view::npos;
  output += needs_quotes ? "\"" : "";
  output += is_plain_text(key) ? "" : "'";
  for (std::size_t index = 0; index < key.size(); ++index) {
    output += index > 0 && needs_inner_apostrophe(key[index - 1], key[index]) ? "'" : "";
    output.append(key[index] == '"' ? 2 : 1, key[index]);
  }
  output += needs_quotes ? "\"" : "";
}

// Writes the fields of one line.
class LineWriter {
 public:
  // Starts with `sale` unless it is empty.
  LineWriter(std::string& output, SeatFormat format, std::string_view sale = {})
      : output_(output), is_csv_(format == SeatFormat::kCsv) {
    if (!sale.empty()) {
      add_key(sale, "sale");
    }
  }

  // 0 is null.
  LineWriter& add_number(std::string_view name, std::uint64_t number) {
    const fmt::format_int text(number);
    return add_literal(name, number == 0 ? get_null() : std::string_view(text.data(), text.size()));
  }
  // `text` needs no escaping. An empty string is null.
  LineWriter& add_text(std::string_view name, std::string_view text) {
    if (is_csv_ || text.empty()) {
      return add_literal(name, text.empty() ? get_null() : text);
    }
    add_literal(name, "\"");
    output_.append(text).push_back('"');
    return *this;
  }
  LineWriter& add_key(std::string_view key, std::string_view name = "key") {
    add_literal(name, is_csv_ ? "" : boost::json::serialize(boost::json::string_view(key)));
    if (is_csv_) {
      append_csv_key(output_, key);
    }
    return *this;
  }
  LineWriter& add_hold(const ExportedHold& hold, std::string_view number_name) {
    return add_text("status", hold.status)
        .add_number(number_name, hold.number)
        .add_text("returned_at", hold.returned_at);
  }
  LineWriter& add_literal(std::string_view name, std::string_view literal) {
    output_ += std::exchange(has_field_, true) ? "," : is_csv_ ? "" : "{";
    if (!is_csv_) {
      output_.append("\"").append(name).append("\":");
    }
    output_ += literal;
    return *this;
  }
  void end_line() { output_ += is_csv_ ? "\n" : "}\n"; }

 private:
  [[nodiscard]] std::string_view get_null() const { return is_csv_ ? "" : "null"; }

  std::string& output_;
  bool is_csv_;
  bool has_field_ = false;
};

}  // namespace

std::string get_seat_header(SeatFormat format, bool has_holds, bool has_void_times) {
  return format == SeatFormat::kCsv ? fmt::format("seat,key,granted_at,delivery,voided{}{}\n",
                                                  has_holds ? ",status,position,returned_at" : "",
                                                  has_void_times ? ",voided_at" : "")
                                    : "";
}

std::string_view get_waitlist_header(SeatFormat format) {
  return format == SeatFormat::kCsv ? "position,key,granted_at,status,seat,returned_at\n" : "";
}

void append_seat_row(std::string& output, const ExportRow& row, SeatFormat format) {
  LineWriter line(output, format, row.sale);
  line.add_number("seat", row.seat).add_key(row.key).add_text("granted_at", row.granted_at);
  line.add_text("delivery", row.delivery).add_literal("voided", row.is_voided ? "true" : "false");
  if (row.hold) {
    line.add_hold(*row.hold, "position");
  }
  if (row.voided_at) {
    line.add_text("voided_at", *row.voided_at);
  }
  if (row.expires_at) {
    line.add_text("expires_at", *row.expires_at);
  }
  line.end_line();
}

void append_unsold_row(std::string& output, std::uint64_t seat, SeatFormat format,
                       std::string_view sale) {
  LineWriter(output, format, sale).add_number("seat", seat).end_line();
}

void append_waitlist_row(std::string& output, const WaitlistRow& row, SeatFormat format) {
  LineWriter line(output, format);
  line.add_number("position", row.position).add_key(row.key).add_text("granted_at", row.granted_at);
  line.add_hold(row.hold, "seat").end_line();
}

}  // namespace tallytree
