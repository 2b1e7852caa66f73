#include "protocol/storage/shard_snapshot.h"

#include <boost/container/static_vector.hpp>

#include "protocol/shard/state/tour_state.h"
#include "protocol/storage/hold_snapshot.h"
#include "protocol/storage/legacy/shard_snapshot.h"
#include "protocol/wire/key_hasher.h"

namespace tallytree {
namespace {

constexpr std::size_t kPieceElementCount = 4096;

// Starts a ledger, to which the pieces up to the next LedgerHeader belong.
struct LedgerHeader {
  SaleId sale_id = 0;
  HashKey hash_key{};
  LedgerIndex allocated_length = 0;
  // Lets a loader allocate the index once. 0 if it is unknown.
  std::uint32_t key_count = 0;
};

enum class Section : std::uint8_t {
  kKeys,
  kBlocks,
  // Of legacy::DeliveryWords.
  kLegacyDeliveryWords,
  kVoidedRecords,
  kUnknownVoidTimes,
  kUnknownVoidKeys,
  kDeliveryWords,
  kOptionRuns,
  // Follows a SetTourLimits, and precedes the tour's ledgers.
  kCustomers,
  // Follows a StoredCustomerLedger.
  kCustomerKeys,
  // Follows a ChangeJournal::Header.
  kJournalRecords,
};

// The next `piece_count` pieces are sequences of the section's elements, without a tag.
struct SectionHeader {
  Section section = Section::kKeys;
  std::uint32_t piece_count = 0;
};

// An element of Ledger::hold_durations.
struct HoldDuration {
  LedgerIndex first_index = 0;
  std::uint32_t hold_seconds = 0;
};

// A ChangeHistory, with the last entry of each term.
struct StoredChanges {
  bool is_enabled = false;
  std::vector<EntryId> last_entries;
  LedgerIndex initial_length = 0;
};

// A part of a ledger's OpenAttempts. Follows its blocks, deliveries and holds.
struct StoredAttempts {
  LedgerIndex first_index = 0;
  std::vector<OpenAttempts::Attempt> originals;
  std::vector<OpenAttempts::Attempt> retries;
};

// The members of a CustomerLedger that are in no section.
struct StoredCustomerLedger {
  TourId tour_id = 0;
  std::uint32_t settled_count = 0;
  bool is_sealed = false;
};

// CustomerTable::get_deletion_count.
struct StoredTourDeletions {
  TourId tour_id = 0;
  std::uint32_t count = 0;
};

// A new piece or section goes at the end, and leaves the stored snapshots valid.
using Piece = std::variant<legacy::LedgerHeader, legacy::Blocks, legacy::DeliveryWords,
                           legacy::UntimedVoids, SeenTick, MarkDeletion, legacy::Format2HoldHeader,
                           legacy::TimedVoids, legacy::Format4HoldHeader, std::vector<HoldDuration>,
                           SectionHeader, HoldHeader, StoredChanges, SeenDirectory, LedgerHeader,
                           StoredAttempts, SetTourLimits, StoredCustomerLedger, StoredTourDeletions,
                           ChangeJournal::Header, std::vector<ChangeJournal::Deletion>>;

void append_piece(std::vector<SharedBytes>& pieces, const Piece& piece) {
  pieces.push_back(share_bytes(encode(piece)));
}

void append_section(std::vector<SharedBytes>& pieces, Section section,
                    const std::vector<SharedBytes>& content) {
  if (!content.empty()) {
    append_piece(pieces, SectionHeader{section, static_cast<std::uint32_t>(content.size())});
    pieces.insert(pieces.end(), content.begin(), content.end());
  }
}

void append_durations(std::vector<SharedBytes>& pieces, const Ledger& ledger) {
  std::vector<HoldDuration> durations;
  for (auto entry = ledger.hold_durations.begin(); entry != ledger.hold_durations.end();) {
    durations.push_back({entry->first, entry->second});
    if (++entry == ledger.hold_durations.end() || durations.size() == kPieceElementCount) {
      append_piece(pieces, std::exchange(durations, {}));
    }
  }
}

void append_attempts(std::vector<SharedBytes>& pieces, const OpenAttempts& attempts) {
  const auto originals = attempts.list_originals();
  const auto retries = attempts.list_retries();
  std::size_t offset = 0;
  const auto get_part = [&offset](std::span<const OpenAttempts::Attempt> list) {
    list = list.subspan(std::min(offset, list.size()));
    list = list.first(std::min(kPieceElementCount, list.size()));
    return std::vector(list.begin(), list.end());
  };
  do {
    append_piece(
        pieces, StoredAttempts{attempts.get_first_index(), get_part(originals), get_part(retries)});
    offset += kPieceElementCount;
  } while (offset < std::max(originals.size(), retries.size()));
}

void append_journal(std::vector<SharedBytes>& pieces, const ChangeJournal& journal) {
  append_piece(pieces, journal.get_header());
  append_section(pieces, Section::kJournalRecords, journal.share_chunks());
  std::vector<ChangeJournal::Deletion> deletions;
  for (const ChangeJournal::Deletion& deletion : journal.get_deletions()) {
    deletions.push_back(deletion);
    if (deletions.size() == kPieceElementCount || &deletion == &journal.get_deletions().back()) {
      append_piece(pieces, std::exchange(deletions, {}));
    }
  }
}

void append_ledger(std::vector<SharedBytes>& pieces, SaleId sale_id, const Ledger& ledger) {
  append_piece(pieces, LedgerHeader{sale_id, ledger.hash_key, ledger.get_allocated_length(),
                                    static_cast<std::uint32_t>(ledger.keys.get_key_count())});
  append_section(pieces, Section::kKeys, ledger.keys.share_chunks());
  append_section(pieces, Section::kBlocks, ledger.blocks.get_elements().share_chunks());
  append_section(pieces, Section::kDeliveryWords, ledger.deliveries.get_words().share_chunks());
  append_section(pieces, Section::kVoidedRecords, ledger.voids.get_records().share_leaves());
  if (const VoidList::UnknownKeys* unknown = ledger.voids.find_unknown_keys()) {
    append_section(pieces, Section::kUnknownVoidTimes, unknown->times.share_chunks());
    append_section(pieces, Section::kUnknownVoidKeys, unknown->keys.share_chunks());
  }
  append_durations(pieces, ledger);
  if (ledger.holds) {
    const HoldSnapshot holds = create_hold_snapshot(*ledger.holds);
    append_piece(pieces, holds.header);
    pieces.insert(pieces.end(), holds.pieces.begin(), holds.pieces.end());
  }
  if (const ChangeHistory& changes = ledger.changes; changes.is_enabled) {
    StoredChanges stored{true, changes.earlier_entries, changes.initial_length};
    if (changes.has_entries()) {
      stored.last_entries.push_back(changes.last_entry);
    }
    append_piece(pieces, stored);
  }
  append_attempts(pieces, ledger.attempts);
  if (const auto* runs = ledger.options.find_runs()) {
    append_section(pieces, Section::kOptionRuns, runs->share_chunks());
  }
  if (ledger.customers) {
    const CustomerLedger::Data& data = ledger.customers->get_data();
    append_piece(pieces, StoredCustomerLedger{ledger.customers->get_table().get_limits().tour_id,
                                              data.settled_count, data.is_sealed});
    append_section(pieces, Section::kCustomerKeys, data.keys.share_chunks());
  }
  if (ledger.is_deletion_prepared) {
    append_piece(pieces, MarkDeletion{sale_id});
  }
}

// Adds one batch of KeyRecords, whose cache misses overlap.
void add_records(Decoder& decoder, const HashKey& hash_key, KeyStore& store) {
  boost::container::static_vector<KeyRecord, kPrefetchCount> records;
  boost::container::static_vector<HashedKey, kPrefetchCount> keys;
  while (!decoder.is_empty() && records.size() < kPrefetchCount) {
    records.push_back(decoder.read<KeyRecord>());
    keys.push_back({&hash_key, records.back().key});
  }
  hash_claim_keys({keys.data(), keys.size()});
  // Only prefetches that are close together overlap their TLB misses.
  for (const HashedKey& key : keys) {
    store.prefetch_key(key.key_hash);
  }
  for (const HashedKey& key : keys) {
    store.prefetch_overflow(key.key_hash);
  }
  for (std::size_t index = 0; index < records.size(); ++index) {
    const KeyRecord& record = records[index];
    if (!is_valid_key(record.key) || record.quantity == 0 ||
        record.first_index != store.get_length()) {
      throw DecodeError("shard snapshot has an invalid key record");
    }
    store.insert_key(keys[index].key_hash, record.key, record.quantity);
  }
}

class ShardLoader final : public raft::SnapshotLoader {
 public:
  explicit ShardLoader(std::function<void(ShardData)> install) : install_(std::move(install)) {}

  void add_piece(ByteView piece) override {
    if (missing_pieces_.piece_count > 0) {
      --missing_pieces_.piece_count;
      add_section_piece(piece);
    } else if (hold_loader_ != nullptr) {
      if (hold_loader_->add_piece(piece, get_ledger())) {
        hold_loader_.reset();
      }
    } else {
      std::visit([this](const auto& content) { add_content(content); }, decode<Piece>(piece));
    }
  }

  void finish_loading() override { install_(std::move(data_)); }

 private:
  [[nodiscard]] Ledger& get_ledger() const {
    if (ledger_ == nullptr) {
      throw DecodeError("shard snapshot has ledger content before a ledger header");
    }
    return *ledger_;
  }

  void add_section_piece(ByteView piece) {
    if (missing_pieces_.section == Section::kCustomers && table_ != nullptr) {
      return table_->load_customers(piece);
    }
    if (missing_pieces_.section == Section::kJournalRecords) {
      return data_.journal->load_records(piece);
    }
    Ledger& ledger = get_ledger();
    switch (missing_pieces_.section) {
      case Section::kKeys:
        return add_keys(piece, ledger.keys);
      case Section::kBlocks:
        return visit_elements<Block>(piece, [this](const Block& block) { add_block(block); });
      case Section::kLegacyDeliveryWords:
        return visit_elements<legacy::DeliveryWord>(
            piece, [&](const auto& word) { ledger.deliveries.append_word(word.convert_word()); });
      case Section::kDeliveryWords:
        return visit_elements<DeliveryMap::Word>(
            piece, [&](DeliveryMap::Word word) { ledger.deliveries.append_word(word); });
      case Section::kVoidedRecords:
        return visit_elements<VoidList::VoidedRecord>(
            piece, [&](const auto& record) { ledger.voids.add_record(record); });
      case Section::kUnknownVoidTimes:
        return visit_elements<WallTime>(
            piece, [&](WallTime time) { ledger.voids.get_unknown_keys().times.push_back(time); });
      case Section::kUnknownVoidKeys: {
        VoidList::UnknownKeys& unknown = ledger.voids.get_unknown_keys();
        add_keys(piece, unknown.keys);
        if (unknown.keys.get_length().get_value() > unknown.times.size()) {
          throw DecodeError("shard snapshot has more voided keys than void times");
        }
        return;
      }
      case Section::kOptionRuns:
        ledger.has_options = true;
        return visit_elements<OptionRuns::Run>(
            piece, [&](const OptionRuns::Run& run) { ledger.options.add_run(run); });
      case Section::kCustomerKeys:
        if (ledger.customers) {
          return ledger.customers->load_keys(piece);
        }
        break;
      case Section::kCustomers:
      case Section::kJournalRecords:
        break;
    }
    throw DecodeError("shard snapshot has an unknown section, or one without its header");
  }

  void add_keys(ByteView piece, KeyStore& store) const {
    for (Decoder decoder(piece); !decoder.is_empty();) {
      add_records(decoder, get_ledger().hash_key, store);
    }
  }

  void add_block(const Block& block) {
    // A leader of disk formats 1 to 5 also stored the blocks that it had not logged. The root
    // retains those.
    if (block.range.first_index < allocated_length_ && !get_ledger().add_block(block)) {
      throw DecodeError("shard snapshot has a block that does not continue its ledger");
    }
  }

  void add_content(const SeenTick& tick) { data_.tick = tick; }
  void add_content(const SeenDirectory& directory) { data_.directory = directory; }
  void add_content(const LedgerHeader& header) {
    ledger_ = (data_.ledgers[header.sale_id] = std::make_unique<Ledger>(header.hash_key)).get();
    ledger_->keys.reserve_index(header.key_count);
    allocated_length_ = header.allocated_length;
  }
  void add_content(const SetTourLimits& limits) {
    table_ = &get_customer_table(data_, limits.tour_id);
    table_->set_limits(limits);
  }
  void add_content(const StoredTourDeletions& stored) {
    get_customer_table(data_, stored.tour_id).add_deletions(stored.count);
  }
  void add_content(const StoredCustomerLedger& stored) {
    get_ledger().join_tour(get_customer_table(data_, stored.tour_id),
                           {.settled_count = stored.settled_count, .is_sealed = stored.is_sealed});
  }
  void add_content(const ChangeJournal::Header& header) {
    data_.journal = std::make_unique<ChangeJournal>(header);
  }
  void add_content(const std::vector<ChangeJournal::Deletion>& deletions) {
    for (const ChangeJournal::Deletion& deletion : deletions) {
      data_.journal->load_deletion(deletion);
    }
  }
  void add_content(const SectionHeader& header) { missing_pieces_ = header; }
  void add_content(const HoldHeader& header) { hold_loader_ = create_hold_loader(header); }
  void add_content(const MarkDeletion& /*mark*/) { get_ledger().is_deletion_prepared = true; }
  void add_content(const std::vector<HoldDuration>& durations) {
    for (const auto& [first_index, hold_seconds] : durations) {
      if (get_ledger().hold_durations.empty() && first_index != 0) {
        throw DecodeError("shard snapshot has no hold_seconds for ledger index 0");
      }
      get_ledger().set_hold_seconds(first_index, hold_seconds);
    }
  }
  void add_content(const StoredAttempts& stored) {
    OpenAttempts& attempts = get_ledger().attempts;
    attempts.set_first_index(stored.first_index);
    for (const OpenAttempts::Attempt& attempt : stored.originals) {
      attempts.add_original(attempt);
    }
    for (const OpenAttempts::Attempt& attempt : stored.retries) {
      attempts.add_retry(attempt);
    }
  }
  void add_content(const StoredChanges& stored) {
    ChangeHistory& changes = get_ledger().changes;
    changes = {.is_enabled = stored.is_enabled, .initial_length = stored.initial_length};
    for (const EntryId& entry : stored.last_entries) {
      changes.add_entry(entry);
    }
  }

  void add_content(const legacy::LedgerHeader& header) {
    add_content(LedgerHeader{header.sale_id, header.hash_key, header.logged_block_length});
    add_content(SectionHeader{Section::kKeys, header.key_piece_count});
  }
  void add_content(const legacy::Blocks& blocks) {
    for (const Block& block : blocks) {
      add_block(block);
    }
  }
  void add_content(const legacy::DeliveryWords& words) { legacy::load_words(words, get_ledger()); }
  void add_content(const legacy::UntimedVoids& voids) { legacy::load_voids(voids, get_ledger()); }
  void add_content(const legacy::TimedVoids& voids) { legacy::load_voids(voids, get_ledger()); }
  void add_content(const legacy::Format2HoldHeader& header) {
    hold_loader_ = legacy::create_hold_loader(header);
  }
  void add_content(const legacy::Format4HoldHeader& header) {
    hold_loader_ = legacy::create_hold_loader(header);
  }

  std::function<void(ShardData)> install_;
  ShardData data_;
  // These two are from the last LedgerHeader.
  Ledger* ledger_ = nullptr;
  LedgerIndex allocated_length_ = 0;
  // That of the last SetTourLimits.
  CustomerTable* table_ = nullptr;
  SectionHeader missing_pieces_;
  // Set while the next piece belongs to a HoldLedger.
  std::unique_ptr<HoldLoader> hold_loader_;
};

}  // namespace

std::vector<SharedBytes> create_shard_snapshot(const ShardData& data) {
  std::vector<SharedBytes> pieces;
  append_piece(pieces, data.tick);
  append_piece(pieces, data.directory);
  append_journal(pieces, *data.journal);
  for (const auto& [tour_id, table] : data.tours) {
    append_piece(pieces, StoredTourDeletions{tour_id, table->get_deletion_count()});
    append_piece(pieces, table->get_limits());
    append_section(pieces, Section::kCustomers, table->get_customers().share_chunks());
  }
  for (const auto& [sale_id, ledger] : data.ledgers) {
    append_ledger(pieces, sale_id, *ledger);
  }
  return pieces;
}

std::uint64_t estimate_ledger_size(const Ledger& ledger) {
  return (ledger.has_options ? ledger.options.find_runs()->get_byte_count() : 0) +
         (ledger.is_in_tour ? ledger.customers->get_data().keys.get_byte_count() : 0) +
         ledger.keys.get_record_size() + ledger.voids.get_unknown_size() +
         ledger.blocks.get_elements().get_byte_count() +
         ledger.deliveries.get_words().get_byte_count() +
         ledger.voids.get_records().size() * kElementSize<VoidList::VoidedRecord> +
         ledger.hold_durations.size() * kElementSize<HoldDuration> +
         (ledger.holds ? estimate_hold_size(*ledger.holds) : 0);
}

std::unique_ptr<raft::SnapshotLoader> create_shard_loader(std::function<void(ShardData)> install) {
  return std::make_unique<ShardLoader>(std::move(install));
}

}  // namespace tallytree
