#include "protocol/storage/legacy/shard_snapshot.h"

#include <deque>

namespace tallytree::legacy {
namespace {

// Each member is 0 until the position has a seat or an offer.
struct StoredPosition {
  SeatNumber seat = 0;
  WallTime offered_at = 0;
};

struct Format2Value {
  std::uint32_t hold_seconds = 0;
  std::vector<HoldStatus> statuses;
  std::deque<StoredPosition> positions;
  std::deque<ReturnLog::Return> returns;
  StreamPrefix assignments;
  LedgerIndex assigned_length = 0;
  std::deque<RangeQueue::Item> new_ranges;
  std::vector<HoldLedger::TimedRange> pending_voids;
};

struct Format4Value {
  std::uint32_t hold_seconds = 0;
  std::vector<HoldStatus> statuses;
  std::deque<StoredPosition> positions;
  StreamPrefix assignments;
  LedgerIndex assigned_length = 0;
  std::deque<RangeQueue::Item> new_ranges;
  std::vector<HoldLedger::TimedRange> pending_voids;
  std::int64_t service_time_us = 0;
  std::deque<RangeQueue::Item> unannounced;
  std::deque<RangeQueue::Item> running;
  std::optional<LedgerIndex> incomplete_index;
  std::int64_t partial_offer_time_us = 0;
};

void convert_queue(const std::deque<RangeQueue::Item>& items, RangeQueue& queue) {
  for (const auto& [key, range] : items) {
    queue.push_range(key, range);
  }
}

template <class Value>
class ValueLoader final : public HoldLoader {
 public:
  ValueLoader(std::uint32_t return_piece_count, std::uint32_t value_piece_count)
      : missing_return_piece_count_(return_piece_count) {
    value_pieces.expect_pieces(value_piece_count);
  }

  bool add_piece(ByteView piece, Ledger& ledger) override {
    if (missing_return_piece_count_ > 0) {
      --missing_return_piece_count_;
      visit_elements<ReturnLog::Return>(piece, [&](const auto& item) { add_return(item, ledger); });
      return false;
    }
    auto value = value_pieces.add_piece<Value>(piece);
    if (!value) {
      return false;
    }
    convert_data(*value);
    if constexpr (std::is_same_v<Value, Format2Value>) {
      for (const ReturnLog::Return& item : value->returns) {
        add_return(item, ledger);
      }
    } else {
      restore_timers(*value);
      convert_queue(value->unannounced, timers.unannounced);
      convert_queue(value->running, timers.running);
    }
    create_holds(ledger, std::nullopt);
    return true;
  }

 private:
  void convert_data(Value& value) {
    if (value.positions.size() > value.statuses.size()) {
      throw DecodeError("shard snapshot has more positions than hold statuses");
    }
    restore_data(value);
    convert_queue(value.new_ranges, data.new_ranges);
    for (const HoldStatus status : value.statuses) {
      data.statuses.push_back(status);
    }
    data.position_count = static_cast<SeatCount>(value.positions.size());
    for (LedgerIndex index(value.statuses.size() - data.position_count); !value.positions.empty();
         ++index, value.positions.pop_front()) {
      const auto [seat, offered_at] = value.positions.front();
      if (offered_at != 0) {
        data.offers.append_offer({seat, index, offered_at});
      } else if (seat != 0 && value.statuses[index.get_value()] == HoldStatus::kWaiting) {
        data.pending_seats.emplace(index, seat);
      }
    }
  }

  std::uint32_t missing_return_piece_count_;
};

}  // namespace

void load_words(const DeliveryWords& words, Ledger& ledger) {
  for (const DeliveryWord& word : words) {
    ledger.deliveries.append_word(word.convert_word());
  }
}

void load_voids(const UntimedVoids& voids, Ledger& ledger) {
  for (const std::string& key : voids) {
    ledger.void_key(key, std::nullopt);
  }
}

void load_voids(const TimedVoids& voids, Ledger& ledger) {
  for (const auto& [key, time] : voids) {
    ledger.void_key(key, time);
  }
}

std::unique_ptr<HoldLoader> create_hold_loader(const Format2HoldHeader& header) {
  return std::make_unique<ValueLoader<Format2Value>>(0, header.value_piece_count);
}

std::unique_ptr<HoldLoader> create_hold_loader(const Format4HoldHeader& header) {
  return std::make_unique<ValueLoader<Format4Value>>(header.return_piece_count,
                                                     header.value_piece_count);
}

}  // namespace tallytree::legacy
