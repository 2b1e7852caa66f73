// Two writers with the same methods, so that a document's fields are listed once for both
// protocols. Names and texts need no escaping.
#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <string_view>
#include <utility>

#include "protocol/wire/sale.h"
#include "server/api/timestamp.h"
#include "server/http/json_text.h"
#include "server/pipeline/text.h"
#include "server/resp/reply_writer.h"

namespace tallytree {

// Appends one JSON object, which has at least one field, to `output`.
class JsonDocumentWriter {
 public:
  explicit JsonDocumentWriter(Bytes& output) : output_(output) {}

  [[gnu::always_inline]] void add_text(std::string_view name, std::string_view text) {
    add_field(name, "\"", text, "\"");
  }
  [[gnu::always_inline]] void add_number(std::string_view name,
                                         std::optional<std::uint64_t> number) {
    number ? add_field(name, *number) : add_field(name, "null");
  }
  [[gnu::always_inline]] void add_time(std::string_view name, std::optional<WallTime> time) {
    time ? add_text(name, format_timestamp(*time)) : add_number(name, std::nullopt);
  }
  void add_boolean(std::string_view name, bool value) { add_field(name, value ? "true" : "false"); }
  void add_true(std::string_view name) { add_boolean(name, true); }
  void add_key(std::string_view name, std::string_view key) {
    add_field(name);
    buffer_.move_text(output_);
    http::append_json_string(key, output_);
  }
  void add_seats(std::string_view name, std::span<const SeatNumber> seats) {
    add_field(name, "[");
    for (const SeatNumber& seat : seats) {
      buffer_ << (&seat == seats.data() ? "" : ",") << seat.get_value();
      buffer_.move_long_text(output_);
    }
    buffer_ << "]";
  }
  void finish_document() { (buffer_ << "}").move_text(output_); }

 private:
  template <class... Piece>
  [[gnu::always_inline]] void add_field(std::string_view name, const Piece&... value) {
    buffer_.append_pieces(std::string_view(std::exchange(is_empty_, false) ? "{" : ",", 1), "\"",
                          name, "\":", value...);
  }

  Bytes& output_;
  TextBuffer<1024> buffer_;
  bool is_empty_ = true;
};

// Appends one RESP map to `output`.
class RespDocumentWriter {
 public:
  RespDocumentWriter(Bytes& output, resp::Version version)
      : output_(output), version_(version), begin_index_(output.size()) {}

  [[gnu::always_inline]] void add_text(std::string_view name, std::string_view text) {
    add_field(name, "$", text.size(), "\r\n", text, "\r\n");
  }
  [[gnu::always_inline]] void add_number(std::string_view name,
                                         std::optional<std::uint64_t> number) {
    if (number) {
      add_field(name, ":", *number, "\r\n");
    } else {
      version_ == resp::Version::kResp3 ? add_field(name, "_\r\n") : add_field(name, "$-1\r\n");
    }
  }
  [[gnu::always_inline]] void add_time(std::string_view name, std::optional<WallTime> time) {
    time ? add_text(name, format_timestamp(*time)) : add_number(name, std::nullopt);
  }
  void add_boolean(std::string_view name, bool value) { add_number(name, value ? 1 : 0); }
  void add_true(std::string_view name) { add_boolean(name, true); }
  void add_key(std::string_view name, std::string_view key) { add_text(name, key); }
  void add_seats(std::string_view name, std::span<const SeatNumber> seats) {
    add_field(name, "*", seats.size(), "\r\n");
    for (const SeatNumber seat : seats) {
      buffer_.append_pieces(":", seat.get_value(), "\r\n");
      buffer_.move_long_text(output_);
    }
  }
  void finish_document() {
    const auto moved_size = static_cast<std::ptrdiff_t>(output_.size() - begin_index_);
    resp::ReplyWriter(output_, version_).add_map_header(field_count_);
    if (const auto begin = output_.begin() + static_cast<std::ptrdiff_t>(begin_index_);
        moved_size != 0) {
      std::rotate(begin, begin + moved_size, output_.end());
    }
    buffer_.move_text(output_);
  }

 private:
  template <class... Piece>
  [[gnu::always_inline]] void add_field(std::string_view name, const Piece&... value) {
    ++field_count_;
    buffer_.append_pieces("$", name.size(), "\r\n", name, "\r\n", value...);
  }

  Bytes& output_;
  resp::Version version_;
  std::size_t begin_index_;
  std::size_t field_count_ = 0;
  TextBuffer<1024> buffer_;
};

}  // namespace tallytree
