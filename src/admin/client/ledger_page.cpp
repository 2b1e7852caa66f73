#include "admin/client/ledger_page.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/json/basic_parser_impl.hpp>
#include <stdexcept>

namespace tallytree {
namespace {

using boost::json::error_code;
using Text = boost::json::string_view;

constexpr std::array<std::pair<std::string_view, std::string PageRow::*>, 7> kTextFields = {
    {{"key", &PageRow::key},
     {"granted_at", &PageRow::granted_at},
     {"delivery", &PageRow::delivery},
     {"status", &PageRow::status},
     {"returned_at", &PageRow::returned_at},
     {"expires_at", &PageRow::expires_at},
     {"voided_at", &PageRow::voided_at}}};

// Fills one PageRow after the other from the events of Boost.JSON's parser. Building a document
// would cost several times as much. Ignores unknown fields.
class PageHandler {
 public:
  // NOLINTBEGIN(readability-identifier-naming): Boost.JSON defines these names.
  static constexpr std::size_t max_array_size = SIZE_MAX;
  static constexpr std::size_t max_object_size = SIZE_MAX;
  static constexpr std::size_t max_string_size = SIZE_MAX;
  static constexpr std::size_t max_key_size = SIZE_MAX;
  // NOLINTEND(readability-identifier-naming)

  PageHandler(PageRange range, const RowVisitor& visit_row)
      : range_(std::move(range)), visit_row_(visit_row) {}

  // Returns the last number that the page covers, or nullopt if it is not a valid page of the
  // range.
  [[nodiscard]] std::optional<std::uint64_t> find_last_number() const {
    const std::uint64_t last = std::min(next_after_, range_.last);
    const bool is_complete = is_contiguous_ && last == range_.after + dense_count_;
    return has_rows_ && last > range_.after && (range_.is_sparse || is_complete)
               ? std::optional(last)
               : std::nullopt;
  }

  bool on_object_begin(error_code& /*error*/) {
    if (++depth_ == kRowDepth) {
      row_.seat = row_.position = 0;
      row_.is_voided = false;
      for (const auto& [name, field] : kTextFields) {
        (row_.*field).clear();
      }
    }
    return true;
  }
  bool on_object_end(std::size_t /*size*/, error_code& /*error*/) {
    if (depth_-- == kRowDepth && is_in_rows_) {
      finish_row();
    }
    return true;
  }
  bool on_array_begin(error_code& /*error*/) {
    ++depth_;
    has_rows_ = has_rows_ || is_in_rows_;
    return true;
  }
  bool on_array_end(std::size_t /*size*/, error_code& /*error*/) {
    --depth_;
    return true;
  }
  bool on_key(Text text, std::size_t size, error_code& /*error*/) {
    // Only a name with an escape sequence has parts, and the known names have none.
    const std::string_view name = size == text.size() ? std::string_view(text) : "";
    text_ = nullptr;
    number_ = nullptr;
    if (depth_ == 1) {
      is_in_rows_ = name == (range_.is_waitlist ? "positions" : "seats");
      number_ = name == "next_after" ? &next_after_ : nullptr;
    } else if (depth_ == kRowDepth) {
      const auto* match =
          std::ranges::find(kTextFields, name, &decltype(kTextFields)::value_type::first);
      text_ = match == kTextFields.end() ? nullptr : &(row_.*match->second);
      number_ = name == "seat" ? &row_.seat : name == "position" ? &row_.position : nullptr;
    }
    is_voided_field_ = depth_ == kRowDepth && name == "voided";
    return true;
  }
  bool on_string_part(Text text, std::size_t /*size*/, error_code& /*error*/) {
    if (text_ != nullptr) {
      text_->append(text.data(), text.size());
    }
    return true;
  }
  bool on_string(Text text, std::size_t size, error_code& error) {
    return on_string_part(text, size, error);
  }
  bool on_int64(std::int64_t number, Text /*text*/, error_code& /*error*/) {
    if (number_ != nullptr) {
      *number_ = static_cast<std::uint64_t>(std::max<std::int64_t>(number, 0));
    }
    return true;
  }
  bool on_bool(bool value, error_code& /*error*/) {
    row_.is_voided = is_voided_field_ ? value : row_.is_voided;
    return true;
  }
  bool on_null(error_code& /*error*/) {
    next_after_ = number_ == &next_after_ ? range_.last : next_after_;
    return true;
  }
  static bool on_document_begin(error_code& /*error*/) { return true; }
  static bool on_document_end(error_code& /*error*/) { return true; }
  static bool on_key_part(Text /*text*/, std::size_t /*size*/, error_code& /*error*/) {
    return true;
  }
  static bool on_number_part(Text /*text*/, error_code& /*error*/) { return true; }
  static bool on_uint64(std::uint64_t /*number*/, Text /*text*/, error_code& /*error*/) {
    return true;
  }
  static bool on_double(double /*number*/, Text /*text*/, error_code& /*error*/) { return true; }
  static bool on_comment_part(Text /*text*/, error_code& /*error*/) { return true; }
  static bool on_comment(Text /*text*/, error_code& /*error*/) { return true; }

 private:
  // The page, its array and the row.
  static constexpr int kRowDepth = 3;

  void finish_row() {
    const std::uint64_t number = range_.is_waitlist ? row_.position : row_.seat;
    if (number <= range_.last) {
      // The row of an offer repeats its seat.
      dense_count_ += range_.is_waitlist || row_.position == 0 ? 1 : 0;
      is_contiguous_ = is_contiguous_ && number == range_.after + dense_count_;
      visit_row_(row_);
    }
  }

  PageRange range_;
  const RowVisitor& visit_row_;
  int depth_ = 0;
  bool is_in_rows_ = false;
  bool has_rows_ = false;
  // Where the value of the current field goes.
  std::string* text_ = nullptr;
  std::uint64_t* number_ = nullptr;
  bool is_voided_field_ = false;
  PageRow row_;
  std::uint64_t next_after_ = 0;
  std::uint64_t dense_count_ = 0;
  bool is_contiguous_ = true;
};

}  // namespace

HttpRequest create_page_request(const PageRange& range) {
  return {.target = fmt::format("{}/{}?after={}&limit={}{}", range.sale_path,
                                range.is_waitlist ? "waitlist" : "seats", range.after,
                                std::min(kMaxPageSize, range.last - range.after), range.filter)};
}

void read_page(std::string_view body, PageRange& range, const RowVisitor& visit_row) {
  boost::json::basic_parser<PageHandler> parser({}, range, visit_row);
  error_code error;
  parser.write_some(false, body.data(), body.size(), error);
  const std::optional<std::uint64_t> last = parser.handler().find_last_number();
  if (error || !last) {
    throw std::runtime_error(
        fmt::format("GET {} returned {}", create_page_request(range).target,
                    error ? "invalid JSON: " + error.message() : "an incomplete page"));
  }
  range.after = *last;
}

std::string fetch_document(const ExportSource& source, const std::string& target,
                           Duration timeout) {
  const HttpRequest request{.target = target};
  HttpResponse response = source(request, timeout);
  check_success(request, response);
  return std::move(response.body);
}

void fetch_page(const ExportSource& source, PageRange& range, const RowVisitor& visit_row) {
  read_page(fetch_document(source, create_page_request(range).target, kPageTimeout), range,
            visit_row);
}

}  // namespace tallytree
