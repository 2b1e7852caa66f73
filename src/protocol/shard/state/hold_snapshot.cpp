#include "protocol/shard/state/hold_snapshot.h"

#include <deque>
#include <utility>

namespace tallytree {
namespace {

struct PendingSeat {
  LedgerIndex index = 0;
  SeatNumber seat = 0;
};

// The members of HoldLedger::Data and HoldLedger::Timers that are in no section.
struct StoredValue {
  std::uint32_t hold_seconds = 0;
  SeatCount position_count = 0;
  std::vector<PendingSeat> pending_seats;
  StreamPrefix assignments;
  LedgerIndex assigned_length = 0;
  std::vector<HoldLedger::TimedRange> pending_voids;
  std::int64_t service_time_us = 0;
  std::optional<LedgerIndex> incomplete_index;
  std::int64_t partial_offer_time_us = 0;
  HoldCounts counts;
};

// Of disk formats 2 to 4. Each member is 0 until the position has a seat or an offer.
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

template <class Value>
void restore_data(Value& value, HoldLedger::Data& data) {
  data.hold_seconds = value.hold_seconds;
  data.assignments = value.assignments;
  data.assigned_length = value.assigned_length;
  data.pending_voids = std::move(value.pending_voids);
}

template <class Value>
void restore_timers(const Value& value, HoldLedger::Timers& timers) {
  timers.service_time_us = value.service_time_us;
  timers.incomplete_index = value.incomplete_index;
  timers.partial_offer_time_us = value.partial_offer_time_us;
}

void migrate_queue(const std::deque<RangeQueue::Item>& items, RangeQueue& queue) {
  for (const auto& [key, range] : items) {
    queue.push_range(key, range);
  }
}

template <class Value>
void migrate_data(Value& value, HoldLedger::Data& data) {
  if (value.positions.size() > value.statuses.size()) {
    throw DecodeError("shard snapshot has more positions than hold statuses");
  }
  restore_data(value, data);
  migrate_queue(value.new_ranges, data.new_ranges);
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

void load_queue(ByteView piece, RangeQueue& queue) {
  visit_elements<RangeQueue::Item>(
      piece, [&queue](const RangeQueue::Item& item) { queue.push_range(item.key, item.range); });
}

// Calls visit(array) for each HoldSection, in order.
template <class Visitor>
void visit_sections(const HoldLedger& holds, Visitor&& visit) {
  visit(holds.get_data().statuses);
  visit(holds.get_data().offers.get_events().get_runs());
  visit(holds.get_returns().get_events().get_runs());
  visit(holds.get_data().new_ranges.items);
  visit(holds.get_timers().unannounced.items);
  visit(holds.get_timers().running.items);
}

}  // namespace

HoldSnapshot create_hold_snapshot(const HoldLedger& holds) {
  HoldSnapshot snapshot;
  const auto append_pieces = [&snapshot](const std::vector<SharedBytes>& pieces) {
    snapshot.pieces.insert(snapshot.pieces.end(), pieces.begin(), pieces.end());
    return static_cast<std::uint32_t>(pieces.size());
  };
  std::size_t section = 0;
  visit_sections(holds, [&](const auto& array) {
    snapshot.header.section_piece_counts.at(section++) = append_pieces(array.share_chunks());
  });
  const HoldLedger::Data& data = holds.get_data();
  const HoldLedger::Timers& timers = holds.get_timers();
  StoredValue value{.hold_seconds = data.hold_seconds,
                    .position_count = data.position_count,
                    .assignments = data.assignments,
                    .assigned_length = data.assigned_length,
                    .pending_voids = data.pending_voids,
                    .service_time_us = timers.service_time_us,
                    .incomplete_index = timers.incomplete_index,
                    .partial_offer_time_us = timers.partial_offer_time_us,
                    .counts = holds.get_counts()};
  for (const auto& [index, seat] : data.pending_seats) {
    value.pending_seats.push_back({index, seat});
  }
  snapshot.header.value_piece_count = append_pieces(encode_in_pieces(value));
  return snapshot;
}

std::uint64_t estimate_hold_size(const HoldLedger& holds) {
  std::uint64_t size = sizeof(StoredValue) +
                       holds.get_data().pending_seats.size() * sizeof(PendingSeat) +
                       holds.get_data().pending_voids.size() * sizeof(HoldLedger::TimedRange);
  visit_sections(holds, [&size](const auto& array) { size += array.get_byte_count(); });
  return size;
}

void HoldLoader::expect_pieces(const HoldHeader& header) {
  format_ = 5;
  missing_piece_counts_ = header.section_piece_counts;
  value_pieces_.expect_pieces(header.value_piece_count);
}

void HoldLoader::expect_pieces(const format2::HoldHeader& header) {
  format_ = 2;
  value_pieces_.expect_pieces(header.value_piece_count);
}

void HoldLoader::expect_pieces(const format4::HoldHeader& header) {
  format_ = 4;
  missing_piece_counts_[static_cast<std::size_t>(HoldSection::kReturnRuns)] =
      header.return_piece_count;
  value_pieces_.expect_pieces(header.value_piece_count);
}

void HoldLoader::add_piece(ByteView piece, Ledger& ledger) {
  for (std::size_t section = 0; section < kHoldSectionCount; ++section) {
    if (missing_piece_counts_.at(section) > 0) {
      --missing_piece_counts_.at(section);
      add_section_piece(static_cast<HoldSection>(section), piece, ledger);
      return;
    }
  }
  if (add_value_piece(piece, ledger)) {
    ledger.holds = std::make_unique<HoldLedger>(ledger, std::move(data_), std::move(timers_),
                                                std::move(returns_), counts_);
    *this = {};
  }
}

void HoldLoader::add_section_piece(HoldSection section, ByteView piece, const Ledger& ledger) {
  const auto append_return = [this, &ledger](const NumberEvent& item) { add_return(item, ledger); };
  switch (section) {
    case HoldSection::kStatuses:
      return visit_elements<HoldStatus>(
          piece, [this](HoldStatus status) { data_.statuses.push_back(status); });
    case HoldSection::kOfferRuns:
      return data_.offers.get_events().expand_piece(piece, [&](const NumberEvent& offer) {
        if (offer.index >= ledger.logged_block_length) {
          throw DecodeError("shard snapshot has an offer whose index has no logged block");
        }
        data_.offers.append_offer(offer);
      });
    case HoldSection::kReturnRuns:
      return format_ == 4 ? visit_elements<NumberEvent>(piece, append_return)
                          : returns_.get_events().expand_piece(piece, append_return);
    case HoldSection::kNewRanges:
      return load_queue(piece, data_.new_ranges);
    case HoldSection::kUnannouncedRanges:
      return load_queue(piece, timers_.unannounced);
    case HoldSection::kRunningRanges:
      return load_queue(piece, timers_.running);
  }
}

void HoldLoader::add_return(const ReturnLog::Return& item, const Ledger& ledger) {
  if (item.index >= ledger.logged_block_length) {
    throw DecodeError("shard snapshot has a return whose index has no logged block");
  }
  returns_.append_return(item);
}

bool HoldLoader::add_value_piece(ByteView piece, const Ledger& ledger) {
  if (format_ == 2) {
    if (auto value = value_pieces_.add_piece<Format2Value>(piece)) {
      migrate_data(*value, data_);
      for (const ReturnLog::Return& item : value->returns) {
        add_return(item, ledger);
      }
    }
  } else if (format_ == 4) {
    if (auto value = value_pieces_.add_piece<Format4Value>(piece)) {
      migrate_data(*value, data_);
      restore_timers(*value, timers_);
      migrate_queue(value->unannounced, timers_.unannounced);
      migrate_queue(value->running, timers_.running);
    }
  } else if (auto value = value_pieces_.add_piece<StoredValue>(piece)) {
    restore_data(*value, data_);
    restore_timers(*value, timers_);
    data_.position_count = value->position_count;
    for (const auto& [index, seat] : value->pending_seats) {
      data_.pending_seats.emplace(index, seat);
    }
    counts_ = value->counts;
  }
  return !is_expecting_piece();
}

}  // namespace tallytree
