// The part of RootState that only sales with holds use.
#include <algorithm>

#include "protocol/root/state/root_state.h"

namespace tallytree {

const SeatTransfers* RootState::find_transfers(SaleId sale_id) const {
  const auto entry = data_.transfers.find(sale_id);
  return entry == data_.transfers.end() ? nullptr : &entry->second;
}

SeatTransfers& RootState::create_transfers(const SaleRecord& record) {
  SeatTransfers& transfers = data_.transfers[record.id];
  transfers.shards.resize(record.shard_count);
  return transfers;
}

void RootState::transfer_seats(const TransferCommand& command, bool is_format2) {
  std::vector<const SaleRecord*> records;
  for (const auto& [shard, report] : command.reports) {
    const SaleRecord* record = data_.directory.find_by_id(report.sale_id);
    if (record != nullptr && record->state < SaleState::kDeleted && shard < record->shard_count) {
      create_transfers(*record).add_report(shard, report);
      records.push_back(record);
    }
  }
  // After all reports, so that no seat goes to a position that one of them vacates.
  for (const SaleRecord* record : records) {
    assign_seats(*record);
    if (!is_format2) {
      data_.transfers.at(record->id).pass_vacated_positions();
    }
  }
}

void RootState::apply_command(const PublishOffersCommand& command) {
  const SeatTransfers* transfers = find_transfers(command.sale_id);
  if (transfers == nullptr) {
    return;
  }
  SaleRecord record = *data_.directory.find_by_id(command.sale_id);
  if (transfers->get_offered_position() > record.offered_position) {
    record.offered_position = transfers->get_offered_position();
    record.version = get_next_version();
    data_.store_record(std::move(record));
  }
}

void RootState::assign_seats(const SaleRecord& record) {
  SeatCount max_position = is_unfinished(record) ? record.settings.waitlist_capacity : 0;
  if (max_position != 0 && record.can_extend_waitlist && is_unfinished(record.state)) {
    max_position = kMaxWaitlistCapacity;
  }
  data_.transfers.at(record.id).assign_seats(max_position,
                                             data_.limits_assignments ? kStreamWindow : UINT64_MAX);
  if (entry_observer_ != nullptr) {
    entry_observer_->handle_transfer_change(record.id);
  }
}

std::optional<SaleConflict> RootState::find_addition_conflict(const SaleRecord& record,
                                                              const SaleSettings& settings) const {
  if (!record.has_granted_last_seat) {
    return std::nullopt;
  }
  const SeatTransfers* transfers = find_transfers(record.id);
  const SeatCount unused_count =
      transfers == nullptr ? settings.waitlist_capacity
                           : transfers->count_unused_positions(settings.waitlist_capacity);
  if (settings.capacity - record.settings.capacity <= unused_count) {
    return std::nullopt;
  }
  return SaleConflict{ConflictRule::kTooFewPositions, SettingsField::kCapacity,
                      get_seat_state(record), record.settings, unused_count};
}

void RootState::add_seats(const SaleRecord& record, SeatCount count) {
  SeatTransfers& transfers = create_transfers(record);
  const SeatNumber last_seat = get_last_seat(record.settings, record.settings.capacity);
  transfers.queue_seats(last_seat - count + 1, count);
  assign_seats(record);
}

std::vector<FormerHold> RootState::list_former_holds(const SaleRecord& record) const {
  std::vector<FormerHold> holds;
  for (const Allocation::ShardPrefix& prefix : data_.allocations.at(record.id).shards) {
    for (const Block& block : prefix.retained_blocks) {
      if (!is_position_number(block.first_seat)) {
        holds.push_back({block.first_seat + block.range.count - 1,
                         get_block_hold_seconds(record, block.first_seat)});
      }
    }
  }
  std::ranges::sort(holds, {}, &FormerHold::last_seat);
  // Of consecutive blocks with one value, the last covers the others.
  holds.erase(holds.begin(),
              std::unique(holds.rbegin(), holds.rend(), [](const auto& left, const auto& right) {
                return left.hold_seconds == right.hold_seconds;
              }).base());
  return holds;
}

void RootState::serve_positions(const SaleRecord& record, const ShardReport& shard_report,
                                WallTime time) {
  const auto& [shard, report] = shard_report;
  const LedgerIndex allocated_length =
      data_.allocations.at(record.id).shards[shard].allocated_length;
  if (!is_unfinished(record.state) || report.ledger_length <= allocated_length) {
    return;
  }
  SeatTransfers& transfers = create_transfers(record);
  const IndexRange range{allocated_length,
                         std::min(report.ledger_length - allocated_length,
                                  record.settings.waitlist_capacity - transfers.position_count)};
  add_block(data_.allocations.at(record.id).shards[shard], shard_report,
            {range, transfers.add_positions(shard, range), time});
  assign_seats(record);
  if (transfers.position_count == record.settings.waitlist_capacity) {
    change_state(record, record.has_alarm_fired ? SaleState::kSoldOut : SaleState::kSealed);
  }
}

}  // namespace tallytree
