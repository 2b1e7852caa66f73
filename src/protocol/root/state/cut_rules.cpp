// The allocation of seats and waitlist positions to the shards' ledgers.
#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <utility>

#include "base/invariant.h"
#include "base/prefetch.h"
#include "protocol/root/state/command_rules.h"

namespace tallytree {
namespace {

constexpr std::size_t kReportBatchSize = 32;

// Applies one CutSection.
class SectionApplier {
 public:
  SectionApplier(const RootUpdate& update, std::uint8_t shard, WallTime time)
      : update_(update), shard_(shard), time_(time) {}

  void serve_reports(ByteView reports) {
    for (Decoder decoder(reports); !decoder.is_empty();) {
      boost::container::static_vector<std::pair<root_format::Report, Allocation*>, kReportBatchSize>
          batch;
      while (!decoder.is_empty() && batch.size() < batch.capacity()) {
        const auto report = decoder.read<root_format::Report>();
        if (Allocation* allocation = find_allocation(report.sale_id)) {
          prefetch_object(allocation->shards[shard_]);
          prefetch_object(*update_.get_directory().find_by_id(report.sale_id));
          batch.emplace_back(report, allocation);
        }
      }
      for (const auto& [report, allocation] : batch) {
        prefetch_address(allocation->shards[shard_].retained_blocks.data());
      }
      for (const auto& [report, allocation] : batch) {
        serve_report(report, *allocation);
      }
    }
  }

  void store_changes(ByteView changes) {
    visit_packed_list<root_format::Change>(changes, [this](const root_format::Change& change) {
      if (Allocation* allocation = find_allocation(change.sale_id)) {
        allocation->last_changes.resize(allocation->shards.size());
        EntryId& entry = allocation->last_changes[shard_];
        entry = std::max(entry, {change.term, change.index});
      }
    });
  }

 private:
  // Returns nullptr unless the sale has a ledger in this shard.
  [[nodiscard]] Allocation* find_allocation(SaleId sale_id) const {
    const auto entry = update_.data.allocations.find(sale_id);
    return entry != update_.data.allocations.end() && shard_ < entry->second.shards.size()
               ? &entry->second
               : nullptr;
  }

  void serve_report(const root_format::Report& report, Allocation& allocation) {
    Allocation::ShardPrefix& prefix = allocation.shards[shard_];
    std::erase_if(prefix.retained_blocks, [&report](const Block& block) {
      return block.range.get_end() <= report.logged_block_length;
    });

    // A paused sale still serves the keys that its shards logged before they learned of the pause.
    const SaleRecord& record = *update_.get_directory().find_by_id(report.sale_id);
    const bool is_selling = record.state == SaleState::kOpen || record.state == SaleState::kPaused;
    if (!is_selling || report.ledger_length <= prefix.allocated_length) {
      return;
    }
    if (!record.has_granted_last_seat) {
      TALLYTREE_ASSERT(allocation.granted < record.settings.capacity);
      const SeatCount count = std::min(report.ledger_length - prefix.allocated_length,
                                       record.settings.capacity - allocation.granted);
      add_block(prefix, report, count, get_last_seat(record.settings, allocation.granted) + 1);
      allocation.granted += count;
      if (allocation.granted < record.settings.capacity) {
        return;
      }
      finish_seats(record);
    }
    serve_positions(record, report, allocation);
  }

  void add_block(Allocation::ShardPrefix& prefix, const root_format::Report& report,
                 SeatCount count, SeatNumber first_seat) {
    const Block block{{prefix.allocated_length, count}, first_seat, time_};
    TALLYTREE_ASSERT(count > 0 && block.range.get_end() <= report.ledger_length);
    prefix.retained_blocks.push_back(block);
    prefix.allocated_length = block.range.get_end();
    prefix.reported_length = report.ledger_length;
    prefix.key_checksum = report.key_checksum;
    update_.observer.handle_block(shard_, {report.sale_id, block});
  }

  void finish_seats(SaleRecord record) {
    update_.observer.handle_seal(record.id);
    record.has_granted_last_seat = true;
    record.sealed_at = time_;
    const SaleState state = record.settings.waitlist_capacity == 0 ? SaleState::kSealed
                            : record.paused_at                     ? SaleState::kPaused
                                                                   : SaleState::kOpen;
    update_.change_state(std::move(record), state);
  }

  // Precondition: the sale has granted its last seat.
  void serve_positions(const SaleRecord& record, const root_format::Report& report,
                       Allocation& allocation) {
    Allocation::ShardPrefix& prefix = allocation.shards[shard_];
    if (!is_unfinished(record.state) || report.ledger_length <= prefix.allocated_length) {
      return;
    }
    SeatTransfers& transfers = allocation.get_or_create_transfers();
    const SeatCount count = std::min(report.ledger_length - prefix.allocated_length,
                                     record.settings.waitlist_capacity - transfers.position_count);
    add_block(prefix, report, count,
              transfers.add_positions(shard_, {prefix.allocated_length, count}));
    assign_seats(update_, record, transfers);
    if (transfers.position_count == record.settings.waitlist_capacity) {
      update_.change_state(record,
                           record.has_alarm_fired ? SaleState::kSoldOut : SaleState::kSealed);
    }
  }

  const RootUpdate& update_;
  std::uint8_t shard_;
  WallTime time_;
};

}  // namespace

void apply_command(const RootUpdate& update, const root_format::CutCommand& command) {
  RootData& data = update.data;
  data.cut_count += command.counter == root_format::CutCounter::kCuts ? 1 : 0;
  WallTime time = command.time;
  if (command.has_increasing_time) {
    time = data.increasing_time = std::max(data.increasing_time + 1, time);
  }
  visit_packed_list<root_format::CutSection>(command.sections, [&](const auto& section) {
    SectionApplier applier(update, section.shard, time);
    applier.serve_reports(section.reports);
    applier.store_changes(section.changes);
  });
}

}  // namespace tallytree
