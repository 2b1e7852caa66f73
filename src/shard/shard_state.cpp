#include "shard/shard_state.h"

#include <algorithm>

#include "base/invariant.h"
#include "shard/ledger_snapshot.h"

namespace tallytree {

Ledger& ShardState::create_ledger(SaleId sale_id, const HashKey& hash_key) {
  std::unique_ptr<Ledger>& ledger = ledgers_[sale_id];
  if (!ledger) {
    ledger = std::make_unique<Ledger>(hash_key);
  }
  return *ledger;
}

bool ShardState::release_deleted_memory() {
  if (!deleted_ledgers_.empty() && deleted_ledgers_.back()->keys.release_some_memory()) {
    deleted_ledgers_.pop_back();
  }
  return !deleted_ledgers_.empty();
}

void ShardState::apply_entry(const raft::LogEntry& entry) {
  ShardObserver* observer =
      observer_ != nullptr && observer_->get_term() == entry.term ? observer_ : nullptr;
  for (Decoder decoder(entry.command.view); !decoder.is_empty();) {
    const auto operation = decoder.read<ShardOperation>();
    if (const auto* claim = std::get_if<ClaimRequest>(&operation)) {
      apply_claim(*claim, observer);
      continue;
    }
    apply_operation(operation);
    if (observer != nullptr) {
      observer->handle_applied_operation(operation);
    }
  }
}

std::vector<SharedBytes> ShardState::create_snapshot() const {
  return create_ledger_snapshot(ledgers_);
}

std::uint64_t ShardState::estimate_snapshot_size() const {
  std::uint64_t size = 0;
  for (const auto& [sale_id, ledger] : ledgers_) {
    size += estimate_ledger_size(*ledger);
  }
  return size;
}

std::unique_ptr<raft::SnapshotLoader> ShardState::create_loader() {
  return create_ledger_loader([this](LedgerMap ledgers) {
    for (auto& [sale_id, ledger] : ledgers_) {
      deleted_ledgers_.push_back(std::move(ledger));
    }
    ledgers_ = std::move(ledgers);
  });
}

Ledger* ShardState::find_ledger(SaleId sale_id) const {
  const auto entry = ledgers_.find(sale_id);
  return entry == ledgers_.end() ? nullptr : entry->second.get();
}

void ShardState::apply_claim(const ClaimRequest& claim, ShardObserver* observer) {
  std::pair<std::optional<KeyRecord>, bool> result;
  Ledger* ledger = find_ledger(claim.sale_id);
  if (ledger != nullptr && !ledger->is_voided(claim.key)) {
    result = ledger->keys.insert_key(hash_claim_key(ledger->hash_key, claim.key), claim.key,
                                     claim.quantity);
  }
  if (observer != nullptr) {
    observer->handle_applied_claim(claim, result.first, result.second);
  }
}

void ShardState::apply_operation(const ShardOperation& operation) {
  if (const auto* creation = std::get_if<CreateLedger>(&operation)) {
    create_ledger(creation->sale_id, creation->hash_key);
    return;
  }
  const SaleId sale_id = get_sale_id(operation);
  Ledger* ledger = find_ledger(sale_id);
  if (ledger == nullptr) {
    return;
  }
  if (const auto* receipt = std::get_if<WrittenReceipt>(&operation)) {
    ledger->deliveries.commit_acknowledgement(receipt->range);
  } else if (const auto* block = std::get_if<SaleBlock>(&operation)) {
    TALLYTREE_ASSERT(ledger->add_block(block->block));
    ledger->logged_block_length =
        std::max(ledger->logged_block_length, block->block.range.get_end());
  } else if (const auto* gap = std::get_if<DeclareGap>(&operation)) {
    ledger->deliveries.set_state(gap->range, DeliveryState::kGap);
  } else if (const auto* revival = std::get_if<ReviveGap>(&operation)) {
    ledger->deliveries.set_state(revival->range, DeliveryState::kUnconfirmed);
  } else if (const auto* request = std::get_if<VoidRequest>(&operation)) {
    ledger->voided_keys.emplace(request->key);
  } else if (std::holds_alternative<DeleteLedger>(operation)) {
    deleted_ledgers_.push_back(std::move(ledgers_.at(sale_id)));
    ledgers_.erase(sale_id);
  }
}

}  // namespace tallytree
