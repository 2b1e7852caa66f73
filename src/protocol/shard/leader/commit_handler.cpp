#include "protocol/shard/leader/commit_handler.h"

#include <spdlog/spdlog.h>

namespace tallytree {
namespace {

template <class Operation, class... Candidates>
constexpr bool kIsOneOf = (std::is_same_v<Operation, Candidates> || ...);

// Returns nullptr if the sale is deleted.
SaleServer* find_server(const Ledger* ledger) {
  return ledger != nullptr ? ledger->server : nullptr;
}

}  // namespace

[[gnu::flatten]] void CommitHandler::handle_applied(std::span<const AppliedClaim> claims) {
  while (!claims.empty()) {
    const AppliedClaim& claim = claims.front();
    std::uint32_t count = 1;
    while (claim.is_new && count < claims.size() && claims[count].sale_id == claim.sale_id &&
           claims[count].quantity == claim.quantity && claims[count].is_new) {
      ++count;
    }
    const OriginRun origins = context_.entries.pop_origins(count);
    claims = claims.subspan(origins.count);

    SaleServer* sale = find_server(claim.ledger);
    if (sale != nullptr) {
      sale->record_applied_seats(std::uint64_t{origins.count} * claim.quantity);
      // After a duplicate, the report releases the claims that were postponed for its seats.
      sales_.schedule_report(*sale);
    }
    if (claim.is_new || sale == nullptr) {
      claims_.push_run(origins, claim, sale);
    } else {
      --context_.waiting_claim_count;
      sale->handle_applied_duplicate(origins.first, claim);
    }
  }
}

void CommitHandler::handle_applied(std::span<const AppliedOperation<AddBlock>> blocks) {
  for (const auto& [operation, ledger] : blocks) {
    if (const SaleServer* sale = find_server(ledger)) {
      sale->prefetch_for_block();
      prefetch_address(&sale->get_record().state);
    }
  }
  for (const auto& [operation, ledger] : blocks) {
    if (SaleServer* sale = find_server(ledger)) {
      sale->get_deliveries().prefetch_timeouts();
    }
  }
  for (const auto& [operation, ledger] : blocks) {
    if (SaleServer* sale = find_server(ledger)) {
      sale->handle_applied_block(operation.block);
      holds_.handle_applied_block(*sale, operation.block);
      // In an open sale, the next report of new keys lets the root forget this block.
      if (sale->get_record().state != SaleState::kOpen) {
        sales_.schedule_report(*sale);
      }
    }
  }
  claims_.answer_first_claims();
  context_.blocked_claims.schedule_check();
}

void CommitHandler::handle_applied(std::span<const AppliedOperation<AcknowledgeSeats>> receipts) {
  for (const auto& [operation, ledger] : receipts) {
    if (SaleServer* sale = find_server(ledger)) {
      prefetch_address(&sale->get_deliveries());
    }
  }
  for (const auto& [operation, ledger] : receipts) {
    if (SaleServer* sale = find_server(ledger);
        sale != nullptr && ledger->has_keys(operation.range)) {
      sale->handle_applied_receipt(operation.range);
    }
  }
  context_.receipts.record_applied(receipts.size(), [this](const Origin& origin) {
    context_.combiners.send_answer(origin, {Status::kOk});
  });
}

[[gnu::flatten]] void CommitHandler::handle_applied(
    std::span<const AppliedOperation<ConfirmRecord>> confirmations) {
  for (const auto& [operation, ledger] : confirmations) {
    if (SaleServer* sale = find_server(ledger)) {
      sale->mark_counts_changed();
    }
    hold_requests_.answer_confirmation(operation, ledger);
  }
}

void CommitHandler::handle_applied(const AppliedOperation<ShardOperation>& applied) {
  if (const auto* creation = std::get_if<CreateLedger>(&applied.operation)) {
    return sales_.handle_created_ledger(creation->sale_id, *applied.ledger);
  }
  if (const auto* timed = std::get_if<AddTimedBlock>(&applied.operation)) {
    const AppliedOperation<AddBlock> block{{timed->sale_id, timed->block}, applied.ledger};
    return handle_applied(std::span(&block, 1));
  }
  std::visit(
      [this](const auto& operation) {
        handle_operation(operation, sales_.find_used_sale(get_sale_id(operation)));
      },
      applied.operation);
}

template <class Operation>
void CommitHandler::handle_operation(const Operation& operation, SaleServer* sale) {
  if constexpr (kIsOneOf<Operation, ConfirmKey, ReleaseKey, ReleaseRecord>) {
    hold_requests_.answer_change(operation, sale);
  } else if constexpr (kIsOneOf<Operation, AdvanceTimers, AssignSeats>) {
    holds_.handle_applied_operation(operation, sale);
  } else if constexpr (kIsOneOf<Operation, RepeatClaim, FailClaim, FailDelivery>) {
    const Origin origin = context_.entries.pop_origin();
    if (sale == nullptr) {
      context_.combiners.send_answer(origin, {Status::kUnknownSale});
    } else {
      sale->handle_applied_attempt(origin, operation);
    }
  } else if constexpr (kIsOneOf<Operation, SealLedger, SetTourLimits, DeleteLedger>) {
    context_.blocked_claims.schedule_check();
  } else if constexpr (kIsOneOf<Operation, MarkDeletion, MarkTourEdit>) {
    context_.combiners.send_answer(context_.entries.pop_origin(), {Status::kOk});
  } else if constexpr (std::is_same_v<Operation, AdminVoid>) {
    if (sale != nullptr) {
      spdlog::info("admin action accepted: action=void sale={} token={:?}", sale->get_record().name,
                   operation.actor);
    }
    answer_void(sale, operation.key, operation.time.value_or(0));
  } else if constexpr (std::is_same_v<Operation, ClientVoid>) {
    answer_void(sale, operation.key, operation.time);
  }
  if (sale == nullptr) {
    return;
  }
  sale->mark_counts_changed();
  if constexpr (std::is_same_v<Operation, DeclareGap>) {
    sale->handle_applied_gap(operation.range);
  } else if constexpr (std::is_same_v<Operation, RevokeGap>) {
    sale->handle_applied_revocation(operation.range);
  } else {
    holds_.handle_change(*sale);
  }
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
             record && record->first_index >= ledger.get_allocated_length()) {
    sale->repeat_client_void(origin, *record, time);
  } else {
    context_.changes.send_answer(origin, {record ? Status::kConfirmed : Status::kTooManyVoids});
  }
}

}  // namespace tallytree
