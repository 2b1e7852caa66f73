#include "protocol/storage/hold_snapshot.h"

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

class SectionLoader final : public HoldLoader {
 public:
  explicit SectionLoader(const HoldHeader& header)
      : missing_piece_counts_(header.section_piece_counts) {
    value_pieces.expect_pieces(header.value_piece_count);
  }

  bool add_piece(ByteView piece, Ledger& ledger) override {
    for (std::size_t section = 0; section < kHoldSectionCount; ++section) {
      if (missing_piece_counts_.at(section) > 0) {
        --missing_piece_counts_.at(section);
        add_section_piece(static_cast<HoldSection>(section), piece, ledger);
        return false;
      }
    }
    auto value = value_pieces.add_piece<StoredValue>(piece);
    if (value) {
      restore_data(*value);
      restore_timers(*value);
      data.position_count = value->position_count;
      for (const auto& [index, seat] : value->pending_seats) {
        data.pending_seats.emplace(index, seat);
      }
      create_holds(ledger, value->counts);
    }
    return value.has_value();
  }

 private:
  void add_section_piece(HoldSection section, ByteView piece, const Ledger& ledger) {
    switch (section) {
      case HoldSection::kStatuses:
        return visit_elements<HoldStatus>(
            piece, [this](HoldStatus status) { data.statuses.push_back(status); });
      case HoldSection::kOfferRuns:
        return data.offers.get_events().expand_piece(piece, [&](const NumberEvent& offer) {
          if (offer.index >= ledger.get_allocated_length()) {
            throw DecodeError("shard snapshot has an offer whose index has no block");
          }
          data.offers.append_offer(offer);
        });
      case HoldSection::kReturnRuns:
        return returns.get_events().expand_piece(
            piece, [&](const NumberEvent& item) { add_return(item, ledger); });
      case HoldSection::kNewRanges:
        return load_queue(piece, data.new_ranges);
      case HoldSection::kUnannouncedRanges:
        return load_queue(piece, timers.unannounced);
      case HoldSection::kRunningRanges:
        return load_queue(piece, timers.running);
    }
  }

  std::array<std::uint32_t, kHoldSectionCount> missing_piece_counts_;
};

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

void HoldLoader::add_return(const ReturnLog::Return& item, const Ledger& ledger) {
  if (item.index >= ledger.get_allocated_length()) {
    throw DecodeError("shard snapshot has a return whose index has no block");
  }
  returns.append_return(item);
}

void HoldLoader::create_holds(Ledger& ledger, const std::optional<HoldCounts>& counts) {
  ledger.holds = std::make_unique<HoldLedger>(ledger, std::move(data), std::move(timers),
                                              std::move(returns), counts);
}

std::unique_ptr<HoldLoader> create_hold_loader(const HoldHeader& header) {
  return std::make_unique<SectionLoader>(header);
}

}  // namespace tallytree
