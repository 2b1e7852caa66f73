#include "protocol/shard/state/change_journal.h"

#include <algorithm>

#include "protocol/shard/state/element_codec.h"

namespace tallytree {
namespace {

static_assert(kElementSize<ChangeJournal::Record> == sizeof(ChangeJournal::Record),
              "a snapshot shares the memory of the records");

constexpr std::size_t kMaxEpochCount = 4096;
// The journal keeps one Deletion per this much capacity, and at least kMinDeletionCount.
constexpr std::size_t kCapacityPerDeletion = 256;
constexpr std::size_t kMinDeletionCount = 16;
// Bounds the time that one entry spends on the records of deleted sales.
constexpr std::uint64_t kMaxScanCount = std::uint64_t{1} << 19U;

}  // namespace

void ChangeJournal::load_records(ByteView piece) {
  visit_elements<Record>(piece, [this](const Record& record) {
    if (record.get_type() > ChangeType::kDeleted ||
        (free_record_ == free_end_ && !try_add_chunk())) {
      throw DecodeError("shard snapshot has a journal record with an invalid type or no epoch");
    }
    *free_record_++ = record;
    ++end_sequence_;
  });
}

void ChangeJournal::apply_operation(const StartJournalEpoch& operation) {
  std::vector<Epoch>& epochs = header_.epochs;
  // The first epoch also identifies the empty prefix.
  if (epochs.size() > 1 && epochs.back().first_sequence == end_sequence_) {
    epochs.pop_back();
  }
  epochs.push_back({operation.epoch_id, end_sequence_});
  open_record_ = nullptr;
}

void ChangeJournal::apply_operation(const NameDeletion& operation) {
  auto& names = header_.sale_names;
  if (std::ranges::find(names, operation.sale_id, &SaleName::sale_id) == names.end()) {
    names.push_back({operation.sale_id, std::string(operation.name)});
  }
}

void ChangeJournal::append_deletion(SaleId sale_id) {
  auto& names = header_.sale_names;
  if (const auto entry = std::ranges::find(names, sale_id, &SaleName::sale_id);
      entry != names.end()) {
    deletions_.push_back({end_sequence_, stamp_, entry_time_, std::move(entry->name)});
    names.erase(entry);
    open_record_ = nullptr;
    append_record(0, ChangeType::kDeleted, {}, entry_time_);
  }
}

void ChangeJournal::finish_entry(const std::function<bool(SaleId)>& has_ledger) {
  open_record_ = nullptr;
  std::uint64_t sequence = header_.first_sequence;
  const std::uint64_t scan_end = std::min(end_sequence_, sequence + kMaxScanCount);
  while (sequence < scan_end && !has_ledger(get_record(sequence).sale_id)) {
    ++sequence;
  }
  remove_records(sequence);
  if (get_record_count() > header_.capacity) {
    expire_changes(end_sequence_ - header_.capacity);
  }
  if (const std::size_t max_count =
          std::max(header_.capacity / kCapacityPerDeletion, kMinDeletionCount);
      deletions_.size() > max_count) {
    expire_changes(deletions_[deletions_.size() - max_count - 1].sequence + 1);
  }
  if (header_.epochs.size() > kMaxEpochCount) {
    expire_changes(header_.epochs[1].first_sequence + 1);
  }
}

const ChangeJournal::Deletion* ChangeJournal::find_deletion(std::uint64_t sequence) const {
  const auto deletion = std::ranges::lower_bound(deletions_, sequence, {}, &Deletion::sequence);
  return deletion == deletions_.end() ? nullptr : &*deletion;
}

JournalPosition ChangeJournal::create_position(std::uint64_t record_count,
                                               LedgerIndex next_index) const {
  const std::vector<Epoch>& epochs = header_.epochs;
  const auto next_epoch = std::ranges::lower_bound(epochs.begin() + 1, epochs.end(), record_count,
                                                   {}, &Epoch::first_sequence);
  return {std::prev(next_epoch)->id, record_count, next_index};
}

bool ChangeJournal::can_continue(const JournalPosition& position) const {
  const std::uint64_t incomplete_count = position.next_index != 0 ? 1 : 0;
  return position.record_count >= header_.expired_count + incomplete_count &&
         position.record_count <= end_sequence_ &&
         position.epoch_id == create_position(position.record_count).epoch_id;
}

std::vector<SharedBytes> ChangeJournal::share_chunks() const {
  std::vector<SharedBytes> pieces;
  for (std::uint64_t sequence = header_.first_sequence; sequence < end_sequence_;) {
    const std::uint64_t end = std::min(end_sequence_, (sequence / kChunkLength + 1) * kChunkLength);
    const MemoryBlock& chunk = chunks_[pieces.size()];
    pieces.push_back(
        {chunk,
         {static_cast<const char*>(chunk.get()) + sequence % kChunkLength * sizeof(Record),
          (end - sequence) * sizeof(Record)}});
    sequence = end;
  }
  return pieces;
}

[[gnu::noinline]] bool ChangeJournal::try_add_chunk() {
  if (!is_enabled()) {
    return false;
  }
  auto* records =
      static_cast<Record*>(chunks_.emplace_back(allocate_block(kMemoryBlockSize)).get());
  free_record_ = records + end_sequence_ % kChunkLength;
  free_end_ = records + kChunkLength;
  return true;
}

void ChangeJournal::remove_records(std::uint64_t sequence) {
  const std::uint64_t chunk_count = sequence / kChunkLength - header_.first_sequence / kChunkLength;
  chunks_.erase(chunks_.begin(), chunks_.begin() + static_cast<std::ptrdiff_t>(chunk_count));
  header_.first_sequence = sequence;
}

void ChangeJournal::expire_changes(std::uint64_t sequence) {
  for (std::uint64_t expired = header_.first_sequence; expired < sequence; ++expired) {
    header_.expired_sale_id = std::max(header_.expired_sale_id, get_record(expired).sale_id);
  }
  remove_records(std::max(sequence, header_.first_sequence));
  header_.expired_count = std::max(header_.expired_count, sequence);
  while (!deletions_.empty() && deletions_.front().sequence < sequence) {
    deletions_.pop_front();
  }
  std::vector<Epoch>& epochs = header_.epochs;
  while (epochs.size() > 1 && epochs[1].first_sequence < sequence) {
    epochs.erase(epochs.begin());
  }
}

}  // namespace tallytree
