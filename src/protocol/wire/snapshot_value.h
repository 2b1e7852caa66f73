// Stores a value of any size in snapshot pieces of bounded size.
#pragma once

#include <utility>
#include <vector>

#include "protocol/wire/codec.h"

namespace tallytree {

inline constexpr std::size_t kValuePieceSize = std::size_t{1} << 20U;

// Returns the encoding of `values` in consecutive pieces, which share one buffer.
template <class... T>
[[nodiscard]] std::vector<SharedBytes> encode_in_pieces(const T&... values) {
  const SharedBytes whole = share_bytes(encode(values...));
  std::vector<SharedBytes> pieces;
  for (std::size_t offset = 0; offset < whole.view.size(); offset += kValuePieceSize) {
    pieces.push_back(whole);
    pieces.back().view = whole.view.substr(offset, kValuePieceSize);
  }
  return pieces;
}

// Joins the pieces of encode_in_pieces.
class PieceJoiner {
 public:
  void expect_pieces(std::uint32_t piece_count) { missing_piece_count_ = piece_count; }
  [[nodiscard]] bool is_expecting_piece() const { return missing_piece_count_ > 0; }

  // Returns the value with its last piece. Precondition: is_expecting_piece.
  template <class T>
  [[nodiscard]] std::optional<T> add_piece(ByteView piece) {
    encoding_.append(piece);
    if (--missing_piece_count_ > 0) {
      return std::nullopt;
    }
    const Bytes encoding = std::exchange(encoding_, {});
    return decode<T>(encoding);
  }

 private:
  std::uint32_t missing_piece_count_ = 0;
  Bytes encoding_;
};

}  // namespace tallytree
