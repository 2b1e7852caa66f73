// The allocation of seats and waitlist positions to the shards' ledgers.
#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>
#include <utility>

#include "base/invariant.h"
#include "base/prefetch.h"
#include "protocol/root/state/command_rules.h"

namespace tallytree {
namespace {

constexpr std::size_t kBatchSize = 32;

// Applies the sections of one cut.
class SectionApplier {
 public:
  SectionApplier(const RootUpdate& update, WallTime time) : update_(update), time_(time) {}

  void apply_section(const root_format::CutSection& section) {
    shard_ = section.shard;
    serve_reports(section.reports);
    store_changes(section.changes);
  }

 private:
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
            if (allocation->limits.position_count != 0 && allocation->transfers &&
                !allocation->transfers->open_positions.empty()) {
              prefetch_address(&allocation->transfers->open_positions.back());
            }
          }
          for (const auto& [report, allocation] : batch) {
            serve_report(report, *allocation);
          }
          update_.observer.handle_blocks(shard_, {blocks_.data(), std::exchange(block_count_, 0)});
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

  // Calls `prefetch` with the Allocation of each element whose sale has a ledger in this shard, and
  // then `apply_batch` with up to kBatchSize of those pairs.
  template <class Element, class Prefetch, class ApplyBatch>
  void visit_ledgers(ByteView list, Prefetch prefetch, ApplyBatch apply_batch) {
    AllocationMap& allocations = update_.data.allocations;
    for (Decoder decoder(list); !decoder.is_empty();) {
      boost::container::static_vector<std::pair<Element, Allocation*>, kBatchSize> batch;
      while (!decoder.is_empty() && batch.size() < kBatchSize) {
        auto& [element, allocation] = batch.emplace_back();
        decoder.read_into(element);
        if (const auto entry = allocations.find(element.sale_id);
            entry != allocations.end() && shard_ < entry->second.shards.size()) {
          allocation = &entry->second;
          prefetch(*allocation);
        } else {
          batch.pop_back();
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
    const LedgerIndex first_index = prefix.allocated_length;
    TALLYTREE_ASSERT(count > 0 && first_index + count <= report.ledger_length);
    // Copying a Block whose fields were just stored would defeat store forwarding, and so wait
    // for every earlier cache miss.
    const auto set_block = [&](Block& block) {
      block.range.first_index = first_index;
      block.range.count = count;
      block.first_seat = first_seat;
      block.granted_at = time_;
    };
    set_block(prefix.retained_blocks.emplace_back());
    SaleBlock& sale_block = blocks_.at(block_count_++);
    sale_block.sale_id = report.sale_id;
    set_block(sale_block.block);
    prefix.allocated_length = first_index + count;
    prefix.reported_length = report.ledger_length;
    prefix.key_checksum = report.key_checksum;
  }

  [[gnu::noinline]] void finish_seats(SaleId sale_id) {
    update_.observer.handle_seal(sale_id);
    SaleRecord record = *update_.get_directory().find_by_id(sale_id);
    record.has_granted_last_seat = true;
    record.sealed_at = time_;
    record.seat_lengths = update_.data.allocations.at(sale_id).list_allocated_lengths();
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
  WallTime time_;
  // Of the current section.
  std::uint8_t shard_ = 0;
  // Of the current batch. A report can get seats and positions.
  std::array<SaleBlock, 2 * kBatchSize> blocks_;
  std::size_t block_count_ = 0;
};

}  // namespace

void apply_command(const RootUpdate& update, const root_format::CutCommand& command) {
  RootData& data = update.data;
  data.cut_count += command.counter == root_format::CutCounter::kCuts ? 1 : 0;
  data.change_count += command.counter == root_format::CutCounter::kChanges ? 1 : 0;
  WallTime time = command.time;
  if (command.has_increasing_time) {
    time = data.increasing_time = std::max(data.increasing_time + 1, time);
  }
  SectionApplier applier(update, time);
  visit_packed_list<root_format::CutSection>(
      command.sections, [&applier](const auto& section) { applier.apply_section(section); });
}

}  // namespace tallytree
