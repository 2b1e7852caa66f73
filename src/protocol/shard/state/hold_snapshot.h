// The snapshot pieces of a HoldLedger.
#pragma once

#include <array>
#include <vector>

#include "protocol/shard/state/ledger.h"
#include "protocol/wire/snapshot_value.h"

namespace tallytree {

// The sections of the pieces, in order. Each piece is a sequence of elements, without a tag.
enum class HoldSection : std::uint8_t {
  kStatuses,
  kOfferRuns,
  kReturnRuns,
  kNewRanges,
  kUnannouncedRanges,
  kRunningRanges,
};
inline constexpr std::size_t kHoldSectionCount = 6;

// Precedes the pieces of the sections, and then those of one value.
struct HoldHeader {
  std::array<std::uint32_t, kHoldSectionCount> section_piece_counts{};
  std::uint32_t value_piece_count = 0;
};

namespace format2 {
// The value includes the returns, and has no timers.
struct HoldHeader {
  std::uint32_t value_piece_count = 0;
};
}  // namespace format2

namespace format4 {
// Precedes sequences of Returns, and then a value with everything else.
struct HoldHeader {
  std::uint32_t return_piece_count = 0;
  std::uint32_t value_piece_count = 0;
};
}  // namespace format4

struct HoldSnapshot {
  HoldHeader header;
  std::vector<SharedBytes> pieces;
};

[[nodiscard]] HoldSnapshot create_hold_snapshot(const HoldLedger& holds);
[[nodiscard]] std::uint64_t estimate_hold_size(const HoldLedger& holds);

class HoldLoader {
 public:
  void expect_pieces(const HoldHeader& header);
  void expect_pieces(const format2::HoldHeader& header);
  void expect_pieces(const format4::HoldHeader& header);
  [[nodiscard]] bool is_expecting_piece() const { return value_pieces_.is_expecting_piece(); }
  // The last piece creates ledger.holds.
  void add_piece(ByteView piece, Ledger& ledger);

 private:
  void add_section_piece(HoldSection section, ByteView piece, const Ledger& ledger);
  void add_return(const ReturnLog::Return& item, const Ledger& ledger);
  // Returns true with the last piece.
  bool add_value_piece(ByteView piece, const Ledger& ledger);

  unsigned format_ = 0;
  std::array<std::uint32_t, kHoldSectionCount> missing_piece_counts_{};
  HoldLedger::Data data_;
  HoldLedger::Timers timers_;
  ReturnLog returns_;
  std::optional<HoldCounts> counts_;
  PieceJoiner value_pieces_;
};

}  // namespace tallytree
