#include "protocol/shard/state/ledger_snapshot.h"

#include <boost/container/static_vector.hpp>
#include <utility>

#include "protocol/shard/state/hold_snapshot.h"

namespace tallytree {
namespace {

// Starts a ledger. The next `chunk_count` pieces are sequences of KeyRecords, without a tag.
struct LedgerHeader {
  SaleId sale_id = 0;
  HashKey hash_key{};
  LedgerIndex logged_block_length = 0;
  std::uint32_t chunk_count = 0;
};

enum class Section : std::uint8_t {
  kKeys,
  kBlocks,
  kDeliveryWords,
  kVoidedRecords,
  kUnknownVoidTimes,
  kUnknownVoidKeys,
};

// The next `piece_count` pieces are sequences of the section's elements, without a tag.
struct SectionHeader {
  Section section = Section::kKeys;
  std::uint32_t piece_count = 0;
};

// The vectors extend the current ledger. Only disk format 1 has that of strings, and only formats
// up to 4 those of blocks, words and VoidedKeys.
using Piece = std::variant<LedgerHeader, std::vector<Block>, std::vector<DeliveryMap::Word>,
                           std::vector<std::string>, RootTick, PrepareDeletion, format2::HoldHeader,
                           std::vector<VoidedKey>, format4::HoldHeader, std::vector<SetBlockHold>,
                           SectionHeader, HoldHeader, ChangeHistory, SeenDirectory>;

void append_section(std::vector<SharedBytes>& pieces, Section section,
                    const std::vector<SharedBytes>& content) {
  if (!content.empty()) {
    pieces.push_back(share_bytes(
        encode(Piece(SectionHeader{section, static_cast<std::uint32_t>(content.size())}))));
    pieces.insert(pieces.end(), content.begin(), content.end());
  }
}

void append_durations(std::vector<SharedBytes>& pieces, const Ledger& ledger) {
  constexpr std::size_t kPieceElementCount = 4096;
  std::vector<SetBlockHold> durations;
  for (auto entry = ledger.hold_durations.begin(); entry != ledger.hold_durations.end();) {
    durations.push_back({entry->first, entry->second});
    if (++entry == ledger.hold_durations.end() || durations.size() == kPieceElementCount) {
      pieces.push_back(share_bytes(encode(Piece(std::exchange(durations, {})))));
    }
  }
}

class LedgerLoader final : public raft::SnapshotLoader {
 public:
  explicit LedgerLoader(std::function<void(LedgerMap, RootTick, SeenDirectory)> install)
      : install_(std::move(install)) {}

  void add_piece(ByteView piece) override {
    if (missing_pieces_.piece_count > 0) {
      --missing_pieces_.piece_count;
      add_section_piece(piece);
      return;
    }
    if (hold_pieces_.is_expecting_piece()) {
      hold_pieces_.add_piece(piece, *ledger_);
      return;
    }
    const auto decoded = decode<Piece>(piece);
    if (ledger_ == nullptr && !std::holds_alternative<LedgerHeader>(decoded) &&
        !std::holds_alternative<RootTick>(decoded) &&
        !std::holds_alternative<SeenDirectory>(decoded)) {
      throw DecodeError("shard snapshot has ledger content before a ledger header");
    }
    std::visit([this](const auto& content) { add_content(content); }, decoded);
  }

  void finish_loading() override { install_(std::move(ledgers_), root_tick_, directory_); }

 private:
  void add_section_piece(ByteView piece) {
    switch (missing_pieces_.section) {
      case Section::kKeys:
        return add_keys(piece, ledger_->keys);
      case Section::kBlocks:
        return visit_elements<Block>(piece, [this](const Block& block) { add_block(block); });
      case Section::kDeliveryWords:
        return visit_elements<DeliveryMap::Word>(
            piece, [this](DeliveryMap::Word word) { ledger_->deliveries.append_word(word); });
      case Section::kVoidedRecords:
        return visit_elements<VoidList::VoidedRecord>(
            piece, [this](const auto& record) { ledger_->voids.add_record(record); });
      case Section::kUnknownVoidTimes:
        return visit_elements<WallTime>(piece, [this](WallTime time) {
          ledger_->voids.get_unknown_keys().times.push_back(time);
        });
      case Section::kUnknownVoidKeys: {
        VoidList::UnknownKeys& unknown = ledger_->voids.get_unknown_keys();
        add_keys(piece, unknown.keys);
        if (unknown.keys.get_length().get_value() > unknown.times.size()) {
          throw DecodeError("shard snapshot has more voided keys than void times");
        }
        return;
      }
    }
    throw DecodeError("shard snapshot has an unknown section");
  }

  void add_keys(ByteView piece, KeyStore& keys) const {
    for (Decoder decoder(piece); !decoder.is_empty();) {
      add_records(decoder, keys);
    }
  }

  // Adds one batch, whose cache misses overlap.
  void add_records(Decoder& decoder, KeyStore& keys) const {
    boost::container::static_vector<std::pair<KeyRecord, std::uint64_t>, kPrefetchCount> batch;
    while (!decoder.is_empty() && batch.size() < kPrefetchCount) {
      const auto record = decoder.read<KeyRecord>();
      batch.emplace_back(record, hash_claim_key(ledger_->hash_key, record.key));
    }
    // Only prefetches that are close together overlap their TLB misses.
    for (const auto& [record, key_hash] : batch) {
      keys.prefetch_key(key_hash);
    }
    for (const auto& [record, key_hash] : batch) {
      if (!is_valid_key(record.key) || record.quantity == 0 ||
          record.first_index != keys.get_length()) {
        throw DecodeError("shard snapshot has an invalid key record");
      }
      keys.insert_key(key_hash, record.key, record.quantity);
    }
  }

  void add_content(const LedgerHeader& header) {
    ledger_ = (ledgers_[header.sale_id] = std::make_unique<Ledger>(header.hash_key)).get();
    ledger_->logged_block_length = header.logged_block_length;
    missing_pieces_ = {Section::kKeys, header.chunk_count};
  }

  void add_content(const SectionHeader& header) { missing_pieces_ = header; }

  void add_block(const Block& block) {
    if (!ledger_->add_block(block)) {
      throw DecodeError("shard snapshot has a block that does not continue its ledger");
    }
  }

  void add_content(const std::vector<Block>& blocks) {
    for (const Block& block : blocks) {
      add_block(block);
    }
  }

  void add_content(const std::vector<DeliveryMap::Word>& words) {
    for (const DeliveryMap::Word& word : words) {
      ledger_->deliveries.append_word(word);
    }
  }

  void add_content(const std::vector<std::string>& keys) {
    for (const std::string& key : keys) {
      ledger_->void_key(key, std::nullopt);
    }
  }

  void add_content(const std::vector<VoidedKey>& keys) {
    for (const auto& [key, time] : keys) {
      ledger_->void_key(key, time);
    }
  }

  void add_content(const std::vector<SetBlockHold>& durations) {
    for (const auto& [first_index, hold_seconds] : durations) {
      if (ledger_->hold_durations.empty() && first_index != 0) {
        throw DecodeError("shard snapshot has no hold_seconds for ledger index 0");
      }
      ledger_->set_hold_seconds(first_index, hold_seconds);
    }
  }

  void add_content(const PrepareDeletion& /*preparation*/) { ledger_->is_deletion_prepared = true; }

  void add_content(const HoldHeader& header) { hold_pieces_.expect_pieces(header); }
  void add_content(const format2::HoldHeader& header) { hold_pieces_.expect_pieces(header); }
  void add_content(const format4::HoldHeader& header) { hold_pieces_.expect_pieces(header); }

  void add_content(const ChangeHistory& changes) { ledger_->changes = changes; }

  void add_content(const RootTick& tick) { root_tick_ = tick; }
  void add_content(const SeenDirectory& directory) { directory_ = directory; }

  std::function<void(LedgerMap, RootTick, SeenDirectory)> install_;
  LedgerMap ledgers_;
  RootTick root_tick_;
  SeenDirectory directory_;
  Ledger* ledger_ = nullptr;
  SectionHeader missing_pieces_;
  HoldLoader hold_pieces_;
};

}  // namespace

std::vector<SharedBytes> create_ledger_snapshot(const LedgerMap& ledgers, RootTick root_tick,
                                                SeenDirectory directory) {
  std::vector<SharedBytes> pieces = {share_bytes(encode(Piece(root_tick)))};
  if (directory.version != 0) {
    pieces.push_back(share_bytes(encode(Piece(directory))));
  }
  for (const auto& [sale_id, ledger] : ledgers) {
    const std::vector<SharedBytes> chunks = ledger->keys.share_chunks();
    pieces.push_back(share_bytes(
        encode(Piece(LedgerHeader{sale_id, ledger->hash_key, ledger->logged_block_length,
                                  static_cast<std::uint32_t>(chunks.size())}))));
    pieces.insert(pieces.end(), chunks.begin(), chunks.end());
    append_section(pieces, Section::kBlocks, ledger->blocks.share_chunks());
    append_section(pieces, Section::kDeliveryWords, ledger->deliveries.get_words().share_chunks());
    append_section(pieces, Section::kVoidedRecords, ledger->voids.get_records().share_leaves());
    if (const VoidList::UnknownKeys* unknown = ledger->voids.find_unknown_keys()) {
      append_section(pieces, Section::kUnknownVoidTimes, unknown->times.share_chunks());
      append_section(pieces, Section::kUnknownVoidKeys, unknown->keys.share_chunks());
    }
    append_durations(pieces, *ledger);
    if (ledger->holds) {
      const HoldSnapshot holds = create_hold_snapshot(*ledger->holds);
      pieces.push_back(share_bytes(encode(Piece(holds.header))));
      pieces.insert(pieces.end(), holds.pieces.begin(), holds.pieces.end());
    }
    if (ledger->changes.is_enabled) {
      pieces.push_back(share_bytes(encode(Piece(ledger->changes))));
    }
    if (ledger->is_deletion_prepared) {
      pieces.push_back(share_bytes(encode(Piece(PrepareDeletion{sale_id}))));
    }
  }
  return pieces;
}

std::uint64_t estimate_ledger_size(const Ledger& ledger) {
  return estimate_key_size(ledger) + ledger.blocks.get_byte_count() +
         ledger.deliveries.get_words().get_byte_count() +
         ledger.voids.get_records().size() * kElementSize<VoidList::VoidedRecord> +
         ledger.hold_durations.size() * kElementSize<SetBlockHold> +
         (ledger.holds ? estimate_hold_size(*ledger.holds) : 0);
}

std::uint64_t estimate_key_size(const Ledger& ledger) {
  return ledger.keys.get_record_size() + ledger.voids.get_unknown_size();
}

std::unique_ptr<raft::SnapshotLoader> create_ledger_loader(
    std::function<void(LedgerMap, RootTick, SeenDirectory)> install) {
  return std::make_unique<LedgerLoader>(std::move(install));
}

}  // namespace tallytree
