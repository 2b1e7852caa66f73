// The allocation of seats and waitlist positions to the shards' ledgers.
#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <utility>

#include "base/invariant.h"
#include "base/prefetch.h"
#include "protocol/root/state/command_rules.h"

namespace tallytree {
namespace {

constexpr std::size_t kBatchSize = 32;

// Applies one CutSection.
class SectionApplier {
 public:
  SectionApplier(const RootUpdate& update, std::uint8_t shard, WallTime time)
      : update_(update), shard_(shard), time_(time) {}

  void serve_reports(ByteView reports) {
    visit_ledgers<root_format::Report>(
        reports,
        [this](Allocation& allocation) {
          prefetch_address(&allocation.shards[shard_]);
          if (allocation.limits.position_count != 0 && allocation.transfers) {
            prefetch_object(*allocation.transfers);
          }
        },
        [this](const auto& batch) {
          for (const auto& [report, allocation] : batch) {
            prefetch_address(allocation->shards[shard_].retained_blocks.data());
          }
          for (const auto& [report, allocation] : batch) {
            serve_report(report, *allocation);
          }
          update_.observer.handle_blocks(shard_, {blocks_.data(), blocks_.size()});
          blocks_.clear();
        });
  }

  void store_changes(ByteView changes) {
    visit_ledgers<root_format::Change>(
        changes,
        [this](Allocation& allocation) {
          allocation.last_changes.resize(allocation.shards.size());
          prefetch_address(&allocation.last_changes[shard_]);
        },
        [this](const auto& batch) {
          for (const auto& [change, allocation] : batch) {
            EntryId& entry = allocation->last_changes[shard_];
            entry = std::max(entry, {change.term, change.index});
          }
        });
  }

 private:
  // Calls `prefetch` with the Allocation of each element whose sale has a ledger in this shard, and
  // then `apply_batch` with up to kBatchSize of those pairs.
  template <class Element, class Prefetch, class ApplyBatch>
  void visit_ledgers(ByteView list, Prefetch prefetch, ApplyBatch apply_batch) {
    AllocationMap& allocations = update_.data.allocations;
    for (Decoder decoder(list); !decoder.is_empty();) {
      boost::container::static_vector<std::pair<Element, Allocation*>, kBatchSize> batch;
      while (!decoder.is_empty() && batch.size() < kBatchSize) {
        const auto element = decoder.read<Element>();
        if (const auto entry = allocations.find(element.sale_id);
            entry != allocations.end() && shard_ < entry->second.shards.size()) {
          prefetch(entry->second);
          batch.emplace_back(element, &entry->second);
        }
      }
      apply_batch(batch);
    }
  }

  void serve_report(const root_format::Report& report, Allocation& allocation) {
    Allocation::ShardPrefix& prefix = allocation.shards[shard_];
    auto& retained = prefix.retained_blocks;
    if (report.logged_block_length >= prefix.allocated_length) {
      retained.clear();
    } else {
      retained.erase(retained.begin(),
                     std::ranges::find_if(retained, [&report](const Block& block) {
                       return block.range.get_end() > report.logged_block_length;
                     }));
    }
    // The last seat changes the limits, and the rest of the report then gets positions.
    const Allocation::Limits& limits = allocation.limits;
    if (limits.seat_count != 0 && report.ledger_length > prefix.allocated_length) {
      TALLYTREE_ASSERT(allocation.granted < limits.seat_count);
      const SeatCount count = std::min(report.ledger_length - prefix.allocated_length,
                                       limits.seat_count - allocation.granted);
      add_block(prefix, report, count, limits.first_seat + allocation.granted);
      allocation.granted += count;
      if (allocation.granted == limits.seat_count) {
        finish_seats(report.sale_id);
      }
    }
    if (limits.position_count != 0 && report.ledger_length > prefix.allocated_length) {
      serve_positions(report, allocation);
    }
  }

  void add_block(Allocation::ShardPrefix& prefix, const root_format::Report& report,
                 SeatCount count, SeatNumber first_seat) {
    const Block block{{prefix.allocated_length, count}, first_seat, time_};
    TALLYTREE_ASSERT(count > 0 && block.range.get_end() <= report.ledger_length);
    prefix.retained_blocks.push_back(block);
    prefix.allocated_length = block.range.get_end();
    prefix.reported_length = report.ledger_length;
    prefix.key_checksum = report.key_checksum;
    blocks_.push_back({report.sale_id, block});
  }

  [[gnu::noinline]] void finish_seats(SaleId sale_id) {
    update_.observer.handle_seal(sale_id);
    SaleRecord record = *update_.get_directory().find_by_id(sale_id);
    record.has_granted_last_seat = true;
    record.sealed_at = time_;
    const SaleState state = record.settings.waitlist_capacity == 0 ? SaleState::kSealed
                            : record.paused_at                     ? SaleState::kPaused
                                                                   : SaleState::kOpen;
    update_.change_state(std::move(record), state);
  }

  void serve_positions(const root_format::Report& report, Allocation& allocation) {
    Allocation::ShardPrefix& prefix = allocation.shards[shard_];
    SeatTransfers& transfers = allocation.get_or_create_transfers();
    const SeatCount count = std::min(report.ledger_length - prefix.allocated_length,
                                     allocation.limits.position_count - transfers.position_count);
    add_block(prefix, report, count,
              transfers.add_positions(shard_, {prefix.allocated_length, count}));
    assign_seats(update_, report.sale_id, allocation);
    if (transfers.position_count == allocation.limits.position_count) {
      const SaleRecord& record = *update_.get_directory().find_by_id(report.sale_id);
      update_.change_state(record,
                           record.has_alarm_fired ? SaleState::kSoldOut : SaleState::kSealed);
    }
  }

  const RootUpdate& update_;
  std::uint8_t shard_;
  WallTime time_;
  // Of the current batch. A report can get seats and positions.
  boost::container::static_vector<SaleBlock, 2 * kBatchSize> blocks_;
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
