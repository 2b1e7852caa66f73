#pragma once

#include <deque>
#include <functional>

#include "base/block_pool.h"
#include "protocol/storage/shard_log.h"

namespace tallytree {

// One shard's latest changes, numbered in the order of its log. A record names a range of a ledger,
// so it keeps no key of a deleted sale. Changes only when a log entry is applied.
class ChangeJournal {
 public:
  // Stored in snapshots. It stands for one change of each key whose first index is in `range`.
  struct Record {
    // 0 for a Deletion.
    SaleId sale_id = 0;
    IndexRange range;
    WallTime time = 0;
    // The ChangeType is in the low byte. kGranted also stands for kWaitlisted.
    std::uint64_t stamp_and_type = 0;

    [[nodiscard]] std::uint64_t get_stamp() const { return stamp_and_type >> 8U; }
    [[nodiscard]] ChangeType get_type() const { return static_cast<ChangeType>(stamp_and_type); }
  };

  // Stored in snapshots. It outlives its Record.
  struct Deletion {
    std::uint64_t sequence = 0;
    std::uint64_t stamp = 0;
    WallTime time = 0;
    std::string sale;
  };

  // Stored in snapshots. The records of one leader. A shard that has lost commits reuses sequence
  // numbers, but no id.
  struct Epoch {
    std::uint64_t id = 0;
    std::uint64_t first_sequence = 0;
  };

  // Stored in snapshots.
  struct SaleName {
    SaleId sale_id = 0;
    std::string name;
  };

  // Stored in snapshots.
  struct Header {
    std::uint32_t capacity = 0;
    // The changes before this sequence number are lost to consumers.
    std::uint64_t expired_count = 0;
    // The highest of the expired records.
    SaleId expired_sale_id = 0;
    // That of the first stored record. Those from expired_count to here were of deleted sales.
    std::uint64_t first_sequence = 0;
    // Empty until the first StartJournalEpoch, which enables the journal.
    std::vector<Epoch> epochs;
    // The sales whose deletion is prepared.
    std::vector<SaleName> sale_names;
  };

  ChangeJournal() = default;
  // These three load a snapshot.
  explicit ChangeJournal(Header header)
      : header_(std::move(header)), end_sequence_(header_.first_sequence) {}
  void load_records(ByteView piece);
  void load_deletion(Deletion deletion) { deletions_.push_back(std::move(deletion)); }

  void apply_operation(const StartJournalEpoch& operation);
  void apply_operation(const LimitJournal& operation) { header_.capacity = operation.capacity; }
  void apply_operation(const SetEntryTime& operation) { entry_time_ = operation.time; }
  void apply_operation(const NameDeletion& operation);
  // Sets the stamp of the records that follow.
  void set_stamp(std::uint64_t stamp) { stamp_ = stamp; }
  [[nodiscard]] WallTime get_entry_time() const { return entry_time_; }

  void append_record(SaleId sale_id, ChangeType type, IndexRange range, WallTime time) {
    const Record record{sale_id, range, time, stamp_ << 8U | static_cast<std::uint8_t>(type)};
    if (open_record_ != nullptr && open_record_->sale_id == sale_id &&
        open_record_->range.get_end() == range.first_index && open_record_->time == time &&
        open_record_->stamp_and_type == record.stamp_and_type) {
      open_record_->range.count += range.count;
    } else if (free_record_ != free_end_ || try_add_chunk()) {
      *(open_record_ = free_record_++) = record;
      ++end_sequence_;
    }
  }
  // No effect without a NameDeletion of the sale.
  void append_deletion(SaleId sale_id);
  // Must end each log entry. Removes the oldest records if they exceed the capacity, or if
  // has_ledger is false for their sale.
  void finish_entry(const std::function<bool(SaleId)>& has_ledger);

  [[nodiscard]] bool is_enabled() const { return !header_.epochs.empty(); }
  [[nodiscard]] const Header& get_header() const { return header_; }
  [[nodiscard]] const std::deque<Deletion>& get_deletions() const { return deletions_; }
  [[nodiscard]] std::uint64_t get_end_sequence() const { return end_sequence_; }
  [[nodiscard]] std::uint64_t get_record_count() const {
    return end_sequence_ - header_.first_sequence;
  }
  // Precondition: the record is stored.
  [[nodiscard]] const Record& get_record(std::uint64_t sequence) const {
    const auto& chunk = chunks_[sequence / kChunkLength - header_.first_sequence / kChunkLength];
    return static_cast<const Record*>(chunk.get())[sequence % kChunkLength];
  }
  // Returns the first Deletion from `sequence` on, or nullptr.
  [[nodiscard]] const Deletion* find_deletion(std::uint64_t sequence) const;
  // Precondition: is_enabled.
  [[nodiscard]] JournalPosition create_position(std::uint64_t record_count,
                                                LedgerIndex next_index = 0) const;
  // Returns false if `position` is of another journal, or if a later change has expired.
  [[nodiscard]] bool can_continue(const JournalPosition& position) const;
  [[nodiscard]] std::uint64_t estimate_size() const {
    return get_record_count() * sizeof(Record) + deletions_.size() * sizeof(Deletion);
  }
  // Returns the encoded records, in order. Later changes do not affect the result.
  [[nodiscard]] std::vector<SharedBytes> share_chunks() const;

 private:
  static constexpr std::size_t kChunkLength = kMemoryBlockSize / sizeof(Record);

  // Returns false unless is_enabled.
  bool try_add_chunk();
  // These two remove what precedes `sequence`.
  void remove_records(std::uint64_t sequence);
  void expire_changes(std::uint64_t sequence);

  // The last record, if the current entry has appended it. No snapshot or consumer has seen it.
  Record* open_record_ = nullptr;
  // The unused end of the last chunk.
  Record* free_record_ = nullptr;
  Record* free_end_ = nullptr;
  std::uint64_t stamp_ = 0;
  WallTime entry_time_ = 0;
  Header header_;
  std::uint64_t end_sequence_ = 0;
  std::deque<MemoryBlock> chunks_;
  std::deque<Deletion> deletions_;
};

template <class Operation>
concept JournalOperation = requires(ChangeJournal& journal, const Operation& operation) {
  journal.apply_operation(operation);
};

// Appends the changes of one ledger. A default one discards them.
struct JournalWriter {
  void append_change(ChangeType type, IndexRange range, WallTime time) const {
    if (journal != nullptr) {
      journal->append_record(sale_id, type, range, time);
    }
  }
  // For an operation that has no time of its own.
  void append_change(ChangeType type, IndexRange range) const {
    append_change(type, range, journal != nullptr ? journal->get_entry_time() : 0);
  }

  ChangeJournal* journal = nullptr;
  SaleId sale_id = 0;
};

}  // namespace tallytree
