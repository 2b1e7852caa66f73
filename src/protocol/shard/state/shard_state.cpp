#include "protocol/shard/state/shard_state.h"

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

#include "base/invariant.h"
#include "protocol/shard/state/ledger_snapshot.h"

namespace tallytree {
namespace {

bool starts_with_claim(ByteView operations) {
  return starts_with_operation<NextClaim>(operations) ||
         starts_with_operation<LoggedClaim>(operations);
}

bool starts_with_receipt(ByteView operations) {
  return starts_with_operation<ReceiptMask>(operations);
}

}  // namespace

Ledger& ShardState::create_ledger(SaleId sale_id, const HashKey& hash_key) {
  std::unique_ptr<Ledger>& ledger = ledgers_[sale_id];
  if (!ledger) {
    ledger = std::make_unique<Ledger>(hash_key);
  }
  return *ledger;
}

void ShardState::apply_entry(const raft::LogEntry& entry) {
  ShardObserver* observer =
      observer_ != nullptr && observer_->get_term() == entry.term ? observer_ : nullptr;
  LoggedClaim last_claim;
  for (Decoder decoder(entry.command.view); !decoder.is_empty();) {
    if (starts_with_claim(decoder.get_remainder())) {
      apply_claims(decoder, last_claim, observer);
    } else if (starts_with_receipt(decoder.get_remainder())) {
      apply_receipts(decoder, observer);
    } else {
      apply_operations(decoder, {entry.term, entry.index}, observer);
    }
  }
}

std::vector<SharedBytes> ShardState::create_snapshot() const {
  return create_ledger_snapshot(ledgers_, root_tick_, directory_);
}

std::uint64_t ShardState::estimate_snapshot_size() const {
  std::uint64_t size = 0;
  for (const auto& [sale_id, ledger] : ledgers_) {
    size += estimate_ledger_size(*ledger);
  }
  return size;
}

std::uint64_t ShardState::estimate_key_size() const {
  std::uint64_t size = 0;
  for (const auto& [sale_id, ledger] : ledgers_) {
    size += tallytree::estimate_key_size(*ledger);
  }
  return size;
}

std::unique_ptr<raft::SnapshotLoader> ShardState::create_loader() {
  return create_ledger_loader(
      [this](LedgerMap ledgers, RootTick root_tick, SeenDirectory directory) {
        ledgers_ = std::move(ledgers);
        root_tick_ = root_tick;
        directory_ = directory;
      });
}

Ledger* ShardState::find_ledger(SaleId sale_id) const {
  const auto entry = ledgers_.find(sale_id);
  return entry == ledgers_.end() ? nullptr : entry->second.get();
}

template <class Operation>
void ShardState::find_ledgers(Batch<Operation>& batch, const ShardObserver* observer) const {
  SaleId previous_sale_id = 0;
  Ledger* ledger = nullptr;
  for (Staged<Operation>& staged : batch) {
    if (const SaleId sale_id = get_sale_id(staged.operation);
        sale_id != std::exchange(previous_sale_id, sale_id)) {
      ledger = find_ledger(sale_id);
      if (ledger != nullptr && std::is_same_v<Operation, ReceiptMask>) {
        prefetch_object(ledger->deliveries);
      } else if (ledger != nullptr && std::is_same_v<Operation, LoggedClaim>) {
        ledger->prefetch_for_applied_claim();
      } else if (ledger != nullptr) {
        ledger->prefetch_for_block();
      }
      if (observer != nullptr) {
        observer->prefetch_sale(sale_id);
      }
    }
    staged.ledger = ledger;
  }
}

void ShardState::apply_claims(Decoder& decoder, LoggedClaim& last_claim, ShardObserver* observer) {
  Batch<LoggedClaim> batch;
  while (batch.size() < kPrefetchCount && starts_with_claim(decoder.get_remainder())) {
    if (decoder.read<std::uint8_t>() == kVariantTag<ShardOperation, NextClaim>) {
      last_claim.key = decoder.read<NextClaim>().key;
    } else {
      last_claim = decoder.read<LoggedClaim>();
    }
    batch.push_back({last_claim});
  }
  find_ledgers(batch, observer);
  applied_claim_count_ += batch.size();
  static constexpr HashKey kUnusedHashKey{};
  boost::container::static_vector<HashedKey, kPrefetchCount> keys;
  for (const auto& [claim, ledger] : batch) {
    keys.push_back({ledger != nullptr ? &ledger->hash_key : &kUnusedHashKey, claim.key});
  }
  const std::span hashed_keys(keys.data(), keys.size());
  if (observer != nullptr) {
    observer->take_key_hashes(hashed_keys);
  } else {
    hash_claim_keys(hashed_keys);
  }
  for (std::size_t index = 0; index < batch.size(); ++index) {
    if (const Ledger* ledger = batch[index].ledger) {
      ledger->keys.prefetch_key(keys[index].key_hash);
      ledger->keys.prefetch_next_record();
    }
  }
  insert_keys(batch, hashed_keys, observer);
}

void ShardState::insert_keys(const Batch<LoggedClaim>& batch, std::span<const HashedKey> keys,
                             ShardObserver* observer) {
  // The insertions have a loop of their own, so that their stores that miss the cache overlap.
  std::array<KeyRecord, kPrefetchCount> records;
  std::array<bool, kPrefetchCount> is_new{};
  for (std::size_t index = 0; index < batch.size(); ++index) {
    const auto& [claim, ledger] = batch[index];
    if (ledger != nullptr && !ledger->voids.contains(claim.key, keys[index].key_hash)) {
      std::tie(records[index], is_new[index]) =
          ledger->keys.insert_key(keys[index].key_hash, claim.key, claim.quantity);
    }
  }
  for (std::size_t index = 0; observer != nullptr && index < batch.size();) {
    const LoggedClaim& claim = batch[index].operation;
    const KeyRecord& record = records[index];
    if (!is_new[index++]) {
      observer->handle_applied_duplicate(claim,
                                         record.key.empty() ? std::nullopt : std::optional(record));
      continue;
    }
    KeyRun run{claim.sale_id, claim.quantity, record.first_index, 1};
    for (; index < batch.size() && is_new[index] && batch[index].operation.sale_id == run.sale_id &&
           batch[index].operation.quantity == run.quantity;
         ++index) {
      ++run.count;
    }
    observer->handle_added_keys(run);
  }
}

void ShardState::apply_receipts(Decoder& decoder, ShardObserver* observer) {
  Batch<ReceiptMask> batch;
  while (batch.size() < kPrefetchCount && starts_with_receipt(decoder.get_remainder())) {
    decoder.read_bytes(1);
    batch.push_back({decoder.read<ReceiptMask>()});
  }
  find_ledgers(batch, nullptr);
  for (const auto& [receipt, ledger] : batch) {
    if (ledger != nullptr) {
      ledger->deliveries.prefetch_last_word();
    }
  }
  for (const auto& [receipt, ledger] : batch) {
    if (ledger != nullptr) {
      ledger->deliveries.commit_acknowledgements(receipt.word_index, receipt.mask);
    }
  }
  if (observer != nullptr) {
    observer->handle_applied_receipts(batch.size());
  }
}

void ShardState::apply_operations(Decoder& decoder, const EntryId& entry, ShardObserver* observer) {
  Batch<ShardOperation> batch;
  while (batch.size() < kPrefetchCount && !decoder.is_empty() &&
         !starts_with_claim(decoder.get_remainder()) &&
         !starts_with_receipt(decoder.get_remainder())) {
    ShardOperation& operation = batch.emplace_back().operation;
    decoder.read_into(operation);
    // These change the ledgers of the operations that follow.
    if (std::holds_alternative<CreateLedger>(operation) ||
        std::holds_alternative<DeleteLedger>(operation)) {
      break;
    }
  }
  find_ledgers(batch, observer);
  for (const auto& [operation, ledger] : batch) {
    if (ledger != nullptr) {
      ledger->prefetch_last_block();
    }
  }
  for (const auto& [operation, ledger] : batch) {
    apply_operation(operation, ledger);
    if (ledger != nullptr && !std::holds_alternative<DeleteLedger>(operation) &&
        std::exchange(ledger->has_new_change, false) && ledger->changes.is_enabled) {
      ledger->changes.add_entry(entry);
      if (observer != nullptr) {
        observer->handle_ledger_change(get_sale_id(operation));
      }
    }
    if (observer != nullptr) {
      observer->handle_applied_operation(operation);
    }
  }
}

void ShardState::apply_operation(const ShardOperation& operation, Ledger* ledger) {
  if (const auto* creation = std::get_if<CreateLedger>(&operation)) {
    create_ledger(creation->sale_id, creation->hash_key);
    return;
  }
  if (const auto* tick = std::get_if<RootTick>(&operation)) {
    root_tick_.count = std::max(root_tick_.count, tick->count);
    return;
  }
  if (const auto* directory = std::get_if<SeenDirectory>(&operation)) {
    directory_.version = std::max(directory_.version, directory->version);
    return;
  }
  if (ledger == nullptr) {
    return;
  }
  if (const auto* block = std::get_if<SaleBlock>(&operation)) {
    TALLYTREE_ASSERT(ledger->add_block(block->block));
    ledger->logged_block_length =
        std::max(ledger->logged_block_length, block->block.range.get_end());
    TALLYTREE_ASSERT(ledger->logged_block_length <= ledger->get_allocated_length() &&
                     ledger->get_allocated_length() <= ledger->keys.get_length());
    if (ledger->holds) {
      ledger->holds->add_logged_blocks();
    }
  } else if (const auto* hold = std::get_if<HoldOperation>(&operation)) {
    HoldLedger::apply_command(*ledger, hold->command);
  } else if (const auto* gap = std::get_if<DeclareGap>(&operation)) {
    TALLYTREE_ASSERT(gap->range.get_end() <= ledger->keys.get_length());
    ledger->deliveries.set_state(gap->range, DeliveryState::kGap);
  } else if (const auto* revocation = std::get_if<RevokeGap>(&operation)) {
    TALLYTREE_ASSERT(revocation->range.get_end() <= ledger->keys.get_length());
    ledger->deliveries.set_state(revocation->range, DeliveryState::kUnconfirmed);
  } else if (const auto* receipt = std::get_if<WrittenReceipt>(&operation)) {
    DeliveryMap::visit_masks(receipt->range, [ledger](std::size_t word_index, std::uint64_t mask) {
      ledger->deliveries.commit_acknowledgements(word_index, mask);
    });
  } else if (const auto* request = std::get_if<VoidRequest>(&operation)) {
    ledger->void_key(request->key, std::nullopt);
  } else if (const auto* voiding = std::get_if<TimedVoid>(&operation)) {
    ledger->void_key(voiding->key, voiding->time);
  } else if (const auto* client_void = std::get_if<ClientVoid>(&operation)) {
    ledger->void_unconfirmed_key(*client_void);
  } else if (std::holds_alternative<TrackChanges>(operation)) {
    if (!std::exchange(ledger->changes.is_enabled, true)) {
      ledger->changes.initial_length = ledger->keys.get_length();
    }
    // This entry stands for the changes of an earlier release.
    ledger->has_new_change = ledger->holds || !ledger->voids.is_empty();
  } else if (std::holds_alternative<PrepareDeletion>(operation)) {
    ledger->is_deletion_prepared = true;
  } else if (std::holds_alternative<DeleteLedger>(operation)) {
    ledgers_.erase(get_sale_id(operation));
    ++deletion_count_;
  }
}

}  // namespace tallytree
