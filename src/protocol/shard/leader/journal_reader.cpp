#include "protocol/shard/leader/journal_reader.h"

#include <boost/container/static_vector.hpp>

namespace tallytree {
namespace {

using Record = ChangeJournal::Record;

constexpr std::size_t kBatchSize = 32;
// Covers typical keys from their anchor on.
constexpr std::size_t kKeyPrefetchSize = KeyLocator::kAnchorInterval * kCacheLineSize;

// Where the unread keys of one Record are.
struct RecordSource {
  LedgerIndex first_index = 0;
  const SaleRecord* sale = nullptr;
  // nullptr if the sale is deleted.
  const Ledger* ledger = nullptr;
  // From KeyLocator::find_records. Empty if the sale is deleted or lacks the request's prefix.
  ByteView records;
};

// Uses only what no later operation changes. `seats` is the storage of Change::seats.
Change describe_change(const Ledger& ledger, const KeyRecord& key, const Record& record,
                       Bytes& seats) {
  const Grant grant = ledger.create_grant(0, key);
  const bool is_entry = is_position_number(grant.first_seat);
  Change change{.type = record.get_type(),
                .time = record.time,
                .key = key.key,
                .position = is_entry ? grant.first_seat - kPositionBase : 0,
                .quantity = grant.quantity};
  if (is_entry && change.type == ChangeType::kGranted) {
    change.type = ChangeType::kWaitlisted;
    return change;
  }
  if (change.type == ChangeType::kGranted || change.type == ChangeType::kOffered) {
    change.expires_at = compute_expiry_time(record.time, grant.hold_seconds);
  }
  seats.resize(std::max(seats.size(), grant.quantity * sizeof(SeatNumber)));
  char* end = seats.data();
  for (SeatCount offset = 0; offset < grant.quantity; ++offset) {
    if (!is_entry) {
      end = write_encoded(end, grant.first_seat + offset);
    } else if (const auto offer = ledger.holds->find_offer(key.first_index + offset)) {
      end = write_encoded(end, offer->number);
    }
  }
  change.seats = {seats.data(), end};
  if (!change.seats.empty()) {
    change.quantity = static_cast<Quantity>(change.seats.size() / sizeof(SeatNumber));
  }
  return change;
}

class JournalReader {
 public:
  JournalReader(const JournalSource& source, const JournalRequest& request, Bytes& buffer)
      : source_(source),
        journal_(source.state.get_journal()),
        request_(request),
        changes_(buffer) {}

  [[nodiscard]] std::optional<JournalReading> read_part() {
    const auto start = find_start();
    if (!start) {
      return std::nullopt;
    }
    part_.start = *start;
    next_index_ = start->next_index;
    sequence_ = start->record_count - (next_index_ != 0 ? 1 : 0);
    while (sequence_ < journal_.get_end_sequence() && try_read_record()) {
    }
    part_.end = journal_.create_position(sequence_ + (next_index_ != 0 ? 1 : 0), next_index_);
    part_.has_more = part_.has_more || has_unread_deletion();
    part_.changes = {changes_.data(), size_};
    return JournalReading{encode(part_), scan_count_};
  }

 private:
  [[nodiscard]] std::optional<JournalPosition> find_start() const {
    const ChangeJournal::Header& header = journal_.get_header();
    if (request_.start == JournalStart::kPosition) {
      return journal_.can_continue(request_.position) ? std::optional(request_.position)
                                                      : std::nullopt;
    }
    if (request_.start == JournalStart::kPositionOrUnreadSales &&
        journal_.can_continue(request_.position)) {
      return request_.position;
    }
    if (request_.start == JournalStart::kLatest) {
      const std::uint64_t count =
          find_partition_index(journal_.get_record_count(), [&](std::size_t offset) {
            return journal_.get_record(header.first_sequence + offset).get_stamp() <=
                   request_.max_stamp;
          });
      return journal_.create_position(header.first_sequence + count);
    }
    if (request_.start != JournalStart::kOldest &&
        header.expired_sale_id >= request_.oldest_sale_id) {
      return std::nullopt;
    }
    return journal_.create_position(header.expired_count);
  }

  [[nodiscard]] bool is_full() const {
    return change_count_ >= request_.max_count || size_ >= request_.max_size ||
           scan_count_ >= source_.max_scan_count;
  }

  // Returns false, like each try_ method below if the part ends.
  bool end_part(std::uint64_t next_stamp, bool has_more) {
    part_.next_stamp = next_stamp;
    part_.has_more = has_more;
    return false;
  }

  bool try_read_record() {
    const std::uint64_t first_sequence = journal_.get_header().first_sequence;
    if (sequence_ < first_sequence || journal_.get_record(sequence_).sale_id == 0) {
      return try_read_deletion(std::max(first_sequence, sequence_ + 1));
    }
    const Record& record = journal_.get_record(sequence_);
    if (record.get_stamp() > request_.max_stamp ||
        record.sale_id.get_value() > request_.directory_version) {
      return end_part(record.get_stamp(), false);
    }
    if (is_full()) {
      return end_part(record.get_stamp(), true);
    }
    if (sequence_ >= batch_sequence_ + batch_.size()) {
      prepare_batch();
    }
    const RecordSource& keys = batch_[sequence_ - batch_sequence_];
    if (keys.ledger == nullptr && has_later_deletion()) {
      return end_part(record.get_stamp(), true);
    }
    if (keys.ledger != nullptr && !keys.records.empty() && !try_read_keys(record, keys)) {
      return false;
    }
    ++scan_count_;
    advance_to(sequence_ + 1);
    return true;
  }

  // Finds the keys of the next records in passes, so that their cache misses overlap.
  void prepare_batch() {
    batch_.clear();
    batch_sequence_ = sequence_;
    const std::uint64_t end = std::min(journal_.get_end_sequence(), sequence_ + batch_.capacity());
    for (std::uint64_t sequence = sequence_; sequence < end; ++sequence) {
      const Record& record = journal_.get_record(sequence);
      RecordSource& source = batch_.emplace_back();
      source.first_index =
          std::max(record.range.first_index, sequence == sequence_ ? next_index_ : 0);
      source.sale = source_.directory.find_by_id(record.sale_id);
      source.ledger = source_.state.find_ledger(record.sale_id);
      if (source.sale != nullptr && source.ledger != nullptr) {
        prefetch_lines(source.sale, 2);
        source.ledger->prefetch_keys();
        source.ledger->prefetch_blocks();
        prefetch_address(&source.ledger->key_locator);
      }
    }
    for (RecordSource& source : batch_) {
      if (source.sale == nullptr || source.sale->state == SaleState::kDeleted) {
        source.ledger = nullptr;
      } else if (source.ledger != nullptr) {
        prefetch_address(source.sale->name.data());
        source.ledger->blocks.prefetch_anchor(source.first_index);
      }
    }
    for (RecordSource& source : batch_) {
      if (const Ledger* ledger = source.ledger;
          ledger != nullptr && source.sale->name.starts_with(request_.prefix)) {
        ledger->blocks.prefetch_block(source.first_index);
        source.records = ledger->key_locator.find_records(ledger->keys, source.first_index);
        prefetch_bytes(source.records.data(), std::min(source.records.size(), kKeyPrefetchSize));
      }
    }
  }

  bool try_read_keys(const Record& record, const RecordSource& source) {
    const Ledger& ledger = *source.ledger;
    const std::uint64_t epoch_id = journal_.create_position(sequence_ + 1).epoch_id;
    const LedgerIndex end = record.range.get_end();
    Decoder keys(source.records);
    for (LedgerIndex index = source.first_index; index < end;) {
      if (keys.is_empty()) {
        keys = Decoder(ledger.key_locator.find_records(ledger.keys, index));
      }
      const auto key = keys.read<KeyRecord>();
      if (key.get_range().get_end() <= index) {
        continue;
      }
      // The other indexes of a key are positions that it gives up while it keeps its seats.
      const bool is_first_index = key.first_index == index;
      index = key.get_range().get_end();
      next_index_ = index < end ? index : 0;
      ++scan_count_;
      if (is_first_index) {
        Change change = describe_change(ledger, key, record, seats_);
        change.sale = source.sale->name;
        append_change({record.get_stamp(), {epoch_id, sequence_ + 1, next_index_}, change});
      }
      if (index < end && is_full()) {
        return end_part(record.get_stamp(), true);
      }
    }
    return true;
  }

  // Reads the next Deletion before the sequence number `end`, or advances to `end`.
  bool try_read_deletion(std::uint64_t end) {
    const ChangeJournal::Deletion* deletion = journal_.find_deletion(sequence_);
    // The removed records may be those of a sale that the other shards still show.
    if (has_later_deletion() || is_full()) {
      return end_part(0, true);
    }
    if (deletion == nullptr || deletion->sequence >= end) {
      advance_to(end);
      return true;
    }
    if (deletion->stamp > request_.max_stamp) {
      return end_part(deletion->stamp, false);
    }
    advance_to(deletion->sequence + 1);
    ++scan_count_;
    if (deletion->sale.starts_with(request_.prefix)) {
      append_change({deletion->stamp,
                     journal_.create_position(sequence_),
                     {ChangeType::kDeleted, deletion->time, deletion->sale}});
    }
    return true;
  }

  // Returns true if another shard can answer this request with changes of a sale that is deleted
  // here.
  [[nodiscard]] bool has_later_deletion() const {
    return source_.deletion_version > request_.directory_version;
  }

  // The reply to a deletion waits only for the root, so its record can be later than max_stamp, or
  // not yet logged.
  [[nodiscard]] bool has_unread_deletion() const {
    return journal_.find_deletion(sequence_) != nullptr ||
           std::ranges::any_of(journal_.get_header().sale_names, [this](const auto& prepared) {
             const SaleRecord* sale = source_.directory.find_by_id(prepared.sale_id);
             return sale != nullptr && sale->state == SaleState::kDeleted;
           });
  }

  void advance_to(std::uint64_t sequence) {
    sequence_ = sequence;
    next_index_ = 0;
  }

  void append_change(const StampedChange& change) {
    const std::size_t end = size_ + get_encoded_size(change);
    if (end > changes_.size()) {
      changes_.resize(2 * end);
    }
    write_encoded(changes_.data() + std::exchange(size_, end), change);
    ++change_count_;
  }

  const JournalSource& source_;
  const ChangeJournal& journal_;
  const JournalRequest& request_;
  // The first record that is not read completely, and its first unread index or 0.
  std::uint64_t sequence_ = 0;
  LedgerIndex next_index_ = 0;
  // For the records from batch_sequence_ on.
  boost::container::static_vector<RecordSource, kBatchSize> batch_;
  std::uint64_t batch_sequence_ = 0;
  JournalPart part_;
  // The first size_ bytes are JournalPart::changes.
  Bytes& changes_;
  std::size_t size_ = 0;
  std::uint32_t change_count_ = 0;
  std::uint32_t scan_count_ = 0;
  Bytes seats_;
};

}  // namespace

bool can_reach_end(const JournalSource& source, const JournalRequest& request) {
  const ChangeJournal& journal = source.state.get_journal();
  const JournalPosition& position = request.position;
  return request.start != JournalStart::kPosition || !journal.is_enabled() ||
         !journal.can_continue(position) ||
         std::max(position.record_count, journal.get_header().first_sequence) +
                 source.max_scan_count >=
             journal.get_end_sequence();
}

std::optional<JournalReading> read_journal(const JournalSource& source,
                                           const JournalRequest& request, Bytes& buffer) {
  return JournalReader(source, request, buffer).read_part();
}

}  // namespace tallytree
