// The snapshot pieces of a HoldLedger.
#pragma once

#include <vector>

#include "protocol/shard/ledger.h"
#include "protocol/wire/snapshot_value.h"

namespace tallytree {

// Precedes the pieces, which have no tags: first sequences of Returns, then one value.
struct HoldHeader {
  std::uint32_t return_piece_count = 0;
  std::uint32_t value_piece_count = 0;
};

namespace format2 {
// The value includes the returns, and has no timers.
struct HoldHeader {
  std::uint32_t value_piece_count = 0;
};
}  // namespace format2

struct HoldSnapshot {
  HoldHeader header;
  std::vector<SharedBytes> pieces;
};

[[nodiscard]] HoldSnapshot create_hold_snapshot(const HoldLedger& holds);

class HoldLoader {
 public:
  void expect_pieces(const HoldHeader& header);
  void expect_pieces(const format2::HoldHeader& header);
  [[nodiscard]] bool is_expecting_piece() const { return value_pieces_.is_expecting_piece(); }
  // The last piece creates ledger.holds.
  void add_piece(ByteView piece, Ledger& ledger);

 private:
  bool is_format2_ = false;
  std::uint32_t missing_return_piece_count_ = 0;
  ReturnLog returns_;
  PieceJoiner value_pieces_;
};

}  // namespace tallytree
