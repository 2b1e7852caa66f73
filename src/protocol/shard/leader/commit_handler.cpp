#include "protocol/shard/leader/commit_handler.h"

#include <spdlog/spdlog.h>

namespace tallytree {

void CommitHandler::handle_added_keys(const KeyRun& keys) {
  context_.waiting_claim_count -= keys.count;
  SaleServer* sale = sales_.find_sale(keys.sale_id);
  for (std::uint32_t offset = 0; offset < keys.count;) {
    const OriginRun origins = context_.entries.pop_origins(keys.count - offset);
    if (sale != nullptr) {
      sale->handle_added_keys(origins, keys.first_index + offset * keys.quantity, keys.quantity);
      sales_.schedule_report(*sale);
    } else {
      context_.combiners.send_answer(origins.first, {Status::kUnknownSale}, origins.count);
    }
    offset += origins.count;
  }
}

void CommitHandler::handle_applied_duplicate(const LoggedClaim& claim,
                                             const std::optional<KeyRecord>& record) {
  const Origin origin = context_.entries.pop_origin();
  --context_.waiting_claim_count;
  if (SaleServer* sale = sales_.find_sale(claim.sale_id)) {
    sale->handle_applied_duplicate(origin, claim, record);
    // The report releases the claims that were postponed for this one's seats.
    sales_.schedule_report(*sale);
  } else {
    context_.combiners.send_answer(origin, {Status::kUnknownSale});
  }
}

void CommitHandler::handle_applied_receipts(std::size_t mask_count) {
  context_.receipts.pop_origins(mask_count, [this](const OriginRun& origins) {
    context_.combiners.send_answer(origins.first, {Status::kOk}, origins.count);
  });
}

void CommitHandler::answer_void(SaleServer* sale, ByteView key, WallTime time) {
  const Origin origin = context_.entries.pop_origin();
  if (sale == nullptr) {
    context_.combiners.send_answer(origin, {Status::kUnknownSale});
    return;
  }
  const Ledger& ledger = sale->get_ledger();
  if (ledger.is_voided(key)) {
    sale->answer_void(origin, key);
  } else if (const auto record = ledger.find_record(key);
             record && record->first_index >= ledger.logged_block_length) {
    sale->repeat_client_void(origin, *record, time);
  } else {
    context_.changes.send_answer(origin, {record ? Status::kConfirmed : Status::kTooManyVoids});
  }
}

void CommitHandler::handle_applied_operation(const ShardOperation& operation) {
  if (std::holds_alternative<PrepareDeletion>(operation)) {
    context_.combiners.send_answer(context_.entries.pop_origin(), {Status::kOk});
    return;
  }
  if (std::holds_alternative<WrittenReceipt>(operation)) {
    handle_applied_receipts(1);
    return;
  }
  SaleServer* sale = sales_.find_sale(get_sale_id(operation));
  if (sale != nullptr && !std::holds_alternative<SaleBlock>(operation)) {
    sale->mark_counts_changed();
  }
  if (const auto* hold = std::get_if<HoldOperation>(&operation)) {
    holds_.handle_applied_operation(*hold);
    return;
  }
  if (sale != nullptr && sale->get_ledger().holds) {
    holds_.handle_change(sale->get_record().id);
  }
  if (const auto* request = std::get_if<TimedVoid>(&operation)) {
    if (sale != nullptr) {
      spdlog::info("admin action accepted: action=void sale={} token={:?}", sale->get_record().name,
                   request->actor);
    }
    answer_void(sale, request->key, request->time);
  } else if (const auto* client_void = std::get_if<ClientVoid>(&operation)) {
    answer_void(sale, client_void->key, client_void->time);
  } else if (sale == nullptr) {
    return;
  } else if (const auto* gap = std::get_if<DeclareGap>(&operation)) {
    sale->get_deliveries().handle_applied_gap(gap->range);
  } else if (const auto* revocation = std::get_if<RevokeGap>(&operation)) {
    sale->handle_applied_revocation(revocation->range);
  } else if (const auto* block = std::get_if<SaleBlock>(&operation)) {
    sale->handle_logged_block(block->block);
    // In an open sale, the next report of new keys lets the root forget this block.
    if (sale->get_record().state != SaleState::kOpen) {
      sales_.schedule_report(*sale);
    }
  }
}

}  // namespace tallytree
