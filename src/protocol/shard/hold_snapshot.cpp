#include "protocol/shard/hold_snapshot.h"

#include <utility>

namespace tallytree {
namespace {

struct StoredValue {
  HoldLedger::Data data;
  HoldLedger::Timers timers;
};

struct Format2Value {
  std::uint32_t hold_seconds = 0;
  std::vector<HoldStatus> statuses;
  std::deque<HoldLedger::Position> positions;
  std::deque<ReturnLog::Return> returns;
  StreamPrefix assignments;
  LedgerIndex assigned_length = 0;
  RangeQueue expiries;
  std::vector<HoldLedger::TimedRange> pending_voids;
};

StoredValue migrate_value(Format2Value value, ReturnLog& returns) {
  for (const ReturnLog::Return& item : value.returns) {
    returns.append_return(item);
  }
  return {{.hold_seconds = value.hold_seconds,
           .statuses = std::move(value.statuses),
           .positions = std::move(value.positions),
           .assignments = value.assignments,
           .assigned_length = value.assigned_length,
           .new_ranges = std::move(value.expiries),
           .pending_voids = std::move(value.pending_voids)}};
}

}  // namespace

HoldSnapshot create_hold_snapshot(const HoldLedger& holds) {
  std::vector<SharedBytes> pieces = holds.get_returns().share_chunks();
  const std::vector<SharedBytes> value = encode_in_pieces(holds.get_data(), holds.get_timers());
  const HoldHeader header{static_cast<std::uint32_t>(pieces.size()),
                          static_cast<std::uint32_t>(value.size())};
  pieces.insert(pieces.end(), value.begin(), value.end());
  return {header, std::move(pieces)};
}

void HoldLoader::expect_pieces(const HoldHeader& header) {
  is_format2_ = false;
  missing_return_piece_count_ = header.return_piece_count;
  value_pieces_.expect_pieces(header.value_piece_count);
}

void HoldLoader::expect_pieces(const format2::HoldHeader& header) {
  is_format2_ = true;
  value_pieces_.expect_pieces(header.value_piece_count);
}

void HoldLoader::add_piece(ByteView piece, Ledger& ledger) {
  if (missing_return_piece_count_ > 0) {
    --missing_return_piece_count_;
    for (Decoder decoder(piece); !decoder.is_empty();) {
      const auto item = decoder.read<ReturnLog::Return>();
      if (item.index >= ledger.logged_block_length) {
        throw DecodeError("shard snapshot has a return whose index has no logged block");
      }
      returns_.append_return(item);
    }
    return;
  }
  std::optional<StoredValue> value;
  if (!is_format2_) {
    value = value_pieces_.add_piece<StoredValue>(piece);
  } else if (auto old_value = value_pieces_.add_piece<Format2Value>(piece)) {
    value = migrate_value(*std::move(old_value), returns_);
  }
  if (value) {
    ledger.holds = std::make_unique<HoldLedger>(
        ledger, std::move(value->data), std::move(value->timers), std::exchange(returns_, {}));
  }
}

}  // namespace tallytree
