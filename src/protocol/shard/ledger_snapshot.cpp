#include "protocol/shard/ledger_snapshot.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <utility>

#include "protocol/shard/hold_snapshot.h"

namespace tallytree {
namespace {

constexpr std::size_t kPieceElementCount = 4096;
constexpr std::uint64_t kEstimatedVoidedKeySize = 48;

// Starts a ledger. The next `chunk_count` pieces are sequences of KeyRecords, without a tag.
struct LedgerHeader {
  SaleId sale_id = 0;
  HashKey hash_key{};
  LedgerIndex logged_block_length = 0;
  std::uint32_t chunk_count = 0;
};

// The vectors extend the blocks, the delivery map and the voided keys of the current ledger.
// Only disk format 1 has the vector of strings.
using Piece = std::variant<LedgerHeader, std::vector<Block>, std::vector<DeliveryMap::Word>,
                           std::vector<std::string>, RootTick, PrepareDeletion, format2::HoldHeader,
                           std::vector<VoidedKey>, HoldHeader, std::vector<SetBlockHold>>;

template <class Container>
void append_element_pieces(std::vector<SharedBytes>& pieces, const Container& container) {
  auto position = container.begin();
  for (std::size_t remaining = container.size(); remaining > 0;) {
    const std::size_t count = std::min(remaining, kPieceElementCount);
    const auto begin = std::exchange(position, std::next(position, count));
    pieces.push_back(share_bytes(encode(Piece(std::vector(begin, position)))));
    remaining -= count;
  }
}

class LedgerLoader final : public raft::SnapshotLoader {
 public:
  explicit LedgerLoader(std::function<void(LedgerMap, RootTick)> install)
      : install_(std::move(install)) {}

  void add_piece(ByteView piece) override {
    if (remaining_chunk_count_ > 0) {
      --remaining_chunk_count_;
      for (Decoder decoder(piece); !decoder.is_empty();) {
        add_records(decoder);
      }
      return;
    }
    if (hold_pieces_.is_expecting_piece()) {
      hold_pieces_.add_piece(piece, *ledger_);
      return;
    }
    const auto decoded = decode<Piece>(piece);
    if (ledger_ == nullptr && !std::holds_alternative<LedgerHeader>(decoded) &&
        !std::holds_alternative<RootTick>(decoded)) {
      throw DecodeError("shard snapshot has ledger content before a ledger header");
    }
    std::visit([this](const auto& content) { add_content(content); }, decoded);
  }

  void finish_loading() override { install_(std::move(ledgers_), root_tick_); }

 private:
  // Adds one batch, whose cache misses overlap.
  void add_records(Decoder& decoder) {
    boost::container::static_vector<std::pair<KeyRecord, std::uint64_t>, kPrefetchCount> batch;
    while (!decoder.is_empty() && batch.size() < kPrefetchCount) {
      const auto record = decoder.read<KeyRecord>();
      batch.emplace_back(record, hash_claim_key(ledger_->hash_key, record.key));
    }
    // Only prefetches that are close together overlap their TLB misses.
    for (const auto& [record, key_hash] : batch) {
      ledger_->keys.prefetch_key(key_hash);
    }
    for (const auto& [record, key_hash] : batch) {
      if (!is_valid_key(record.key) || record.quantity == 0 ||
          record.first_index != ledger_->keys.get_length()) {
        throw DecodeError("shard snapshot has an invalid key record");
      }
      ledger_->keys.insert_key(key_hash, record.key, record.quantity);
    }
  }

  void add_content(const LedgerHeader& header) {
    ledger_ = (ledgers_[header.sale_id] = std::make_unique<Ledger>(header.hash_key)).get();
    ledger_->logged_block_length = header.logged_block_length;
    remaining_chunk_count_ = header.chunk_count;
  }

  void add_content(const std::vector<Block>& blocks) {
    for (const Block& block : blocks) {
      if (!ledger_->add_block(block)) {
        throw DecodeError("shard snapshot has a block that does not continue its ledger");
      }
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

  void add_content(const RootTick& tick) { root_tick_ = tick; }

  std::function<void(LedgerMap, RootTick)> install_;
  LedgerMap ledgers_;
  RootTick root_tick_;
  Ledger* ledger_ = nullptr;
  std::uint32_t remaining_chunk_count_ = 0;
  HoldLoader hold_pieces_;
};

}  // namespace

std::vector<SharedBytes> create_ledger_snapshot(const LedgerMap& ledgers, RootTick root_tick) {
  std::vector<SharedBytes> pieces = {share_bytes(encode(Piece(root_tick)))};
  for (const auto& [sale_id, ledger] : ledgers) {
    const std::vector<SharedBytes> chunks = ledger->keys.share_chunks();
    pieces.push_back(share_bytes(
        encode(Piece(LedgerHeader{sale_id, ledger->hash_key, ledger->logged_block_length,
                                  static_cast<std::uint32_t>(chunks.size())}))));
    pieces.insert(pieces.end(), chunks.begin(), chunks.end());
    append_element_pieces(pieces, ledger->blocks);
    append_element_pieces(pieces, ledger->deliveries.get_words());
    std::vector<VoidedKey> voided_keys;
    for (const auto& [key, time] : ledger->voids.get_keys()) {
      voided_keys.push_back({key, time});
    }
    append_element_pieces(pieces, voided_keys);
    std::vector<SetBlockHold> durations;
    for (const auto& [first_index, hold_seconds] : ledger->hold_durations) {
      durations.push_back({first_index, hold_seconds});
    }
    append_element_pieces(pieces, durations);
    if (ledger->holds) {
      const HoldSnapshot holds = create_hold_snapshot(*ledger->holds);
      pieces.push_back(share_bytes(encode(Piece(holds.header))));
      pieces.insert(pieces.end(), holds.pieces.begin(), holds.pieces.end());
    }
    if (ledger->is_deletion_prepared) {
      pieces.push_back(share_bytes(encode(Piece(PrepareDeletion{sale_id}))));
    }
  }
  return pieces;
}

std::uint64_t estimate_ledger_size(const Ledger& ledger) {
  return ledger.keys.get_record_size() + ledger.blocks.size() * sizeof(Block) +
         ledger.deliveries.get_words().size() * sizeof(DeliveryMap::Word) +
         ledger.voids.get_keys().size() * kEstimatedVoidedKeySize +
         (ledger.holds ? ledger.holds->estimate_size() : 0);
}

std::unique_ptr<raft::SnapshotLoader> create_ledger_loader(
    std::function<void(LedgerMap, RootTick)> install) {
  return std::make_unique<LedgerLoader>(std::move(install));
}

}  // namespace tallytree
