#include "shard/shard_state.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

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

void ShardState::apply_entry(const raft::LogEntry& entry) {
  ShardObserver* observer =
      observer_ != nullptr && observer_->get_term() == entry.term ? observer_ : nullptr;
  // Consecutive claims are applied in batches, so that their cache misses overlap.
  boost::container::static_vector<HashedClaim, kPrefetchCount> claims;
  LoggedClaim claim;
  for (Decoder decoder(entry.command.view); !decoder.is_empty();) {
    const char tag = decoder.get_remainder().front();
    const bool is_next_claim = tag == kVariantTag<ShardOperation, NextClaim>;
    const bool is_claim = is_next_claim || tag == kVariantTag<ShardOperation, LoggedClaim>;
    if (!is_claim || claims.size() == claims.capacity()) {
      apply_claims({claims.data(), claims.size()}, observer);
      claims.clear();
    }
    if (is_claim) {
      decoder.read_bytes(1);
      if (is_next_claim) {
        claim.key = decoder.read<NextClaim>().key;
      } else {
        claim = decoder.read<LoggedClaim>();
      }
      HashedClaim& hashed = claims.emplace_back(HashedClaim{claim});
      hashed.ledger = find_ledger(hashed.claim.sale_id);
      if (hashed.ledger != nullptr) {
        hashed.key_hash = hash_claim_key(hashed.ledger->hash_key, hashed.claim.key);
        hashed.ledger->keys.prefetch_key(hashed.key_hash);
      }
      continue;
    }
    const auto operation = decoder.read<ShardOperation>();
    apply_operation(operation);
    if (observer != nullptr) {
      observer->handle_applied_operation(operation);
    }
  }
  apply_claims({claims.data(), claims.size()}, observer);
}

std::vector<SharedBytes> ShardState::create_snapshot() const {
  return create_ledger_snapshot(ledgers_, root_tick_);
}

std::uint64_t ShardState::estimate_snapshot_size() const {
  std::uint64_t size = 0;
  for (const auto& [sale_id, ledger] : ledgers_) {
    size += estimate_ledger_size(*ledger);
  }
  return size;
}

std::unique_ptr<raft::SnapshotLoader> ShardState::create_loader() {
  return create_ledger_loader([this](LedgerMap ledgers, RootTick root_tick) {
    ledgers_ = std::move(ledgers);
    root_tick_ = root_tick;
  });
}

Ledger* ShardState::find_ledger(SaleId sale_id) const {
  const auto entry = ledgers_.find(sale_id);
  return entry == ledgers_.end() ? nullptr : entry->second.get();
}

void ShardState::apply_claims(std::span<const HashedClaim> claims, ShardObserver* observer) {
  for (const auto& [claim, ledger, key_hash] : claims) {
    std::pair<std::optional<KeyRecord>, bool> result;
    if (ledger != nullptr && !ledger->is_voided(claim.key)) {
      result = ledger->keys.insert_key(key_hash, claim.key, claim.quantity);
    }
    if (observer != nullptr) {
      observer->handle_applied_claim(claim, result.first, result.second);
    }
  }
}

void ShardState::apply_operation(const ShardOperation& operation) {
  if (const auto* creation = std::get_if<CreateLedger>(&operation)) {
    create_ledger(creation->sale_id, creation->hash_key);
    return;
  }
  if (const auto* tick = std::get_if<RootTick>(&operation)) {
    root_tick_.count = std::max(root_tick_.count, tick->count);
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
    ledgers_.erase(sale_id);
  }
}

}  // namespace tallytree
