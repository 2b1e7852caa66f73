#include "protocol/shard/state/shard_state.h"

#include <array>
#include <boost/container/static_vector.hpp>

#include "base/invariant.h"
#include "protocol/shard/state/tour_state.h"
#include "protocol/storage/legacy/shard_log.h"

namespace tallytree {
namespace {

template <class Element>
using Batch = boost::container::static_vector<Element, kPrefetchCount>;

bool starts_with_claim(ByteView operations) {
  return starts_with_operation<NextClaim>(operations) ||
         starts_with_operation<LoggedClaim>(operations) ||
         starts_with_operation<SetClaimOptions>(operations);
}

template <class Operation>
bool starts_with_kind(ByteView operations) {
  return starts_with_operation<Operation>(operations) ||
         (std::is_same_v<Operation, AcknowledgeSeats> &&
          starts_with_operation<NextReceipt>(operations));
}

// Precondition: starts_with_kind<Operation>. `receipt_sale_id` is that of the entry's last receipt.
template <class Operation>
Operation read_operation(Decoder& decoder, SaleId& receipt_sale_id) {
  const auto tag = decoder.read<std::uint8_t>();
  if constexpr (std::is_same_v<Operation, AcknowledgeSeats>) {
    if (tag == kVariantTag<ShardOperation, NextReceipt>) {
      const auto receipt = take_element<NextReceipt>(decoder);
      return {receipt_sale_id, {receipt.first_index, receipt.count}};
    }
  }
  const auto operation = take_element<Operation>(decoder);
  if constexpr (std::is_same_v<Operation, AcknowledgeSeats>) {
    receipt_sale_id = operation.sale_id;
  }
  return operation;
}

template <class Operation>
constexpr bool kIsObservedInBatches =
    !std::is_same_v<Operation, ReleaseRecord> && !std::is_same_v<Operation, AdvanceTimers>;

// In bytes: one batch of claims with typical keys.
constexpr std::size_t kEntryPrefetchSize = kPrefetchCount * 64;

// For each frequent operation, pass N prefetches what the memory of pass N - 1 points to.
template <class Operation>
constexpr int kPrefetchPassCount = std::is_same_v<Operation, AdvanceTimers> ? 5 : 3;

void prefetch_state(const Ledger& ledger, const AddBlock& /*operation*/, int pass) {
  if (pass == 0) {
    ledger.prefetch_blocks();
  } else if (pass == 1) {
    ledger.blocks.prefetch_back();
    if (ledger.holds) {
      ledger.holds->prefetch_new_ranges();
    }
  } else if (ledger.holds) {
    ledger.holds->get_data().statuses.prefetch_back();
    ledger.holds->get_data().new_ranges.items.prefetch_element(0);
  }
}

void prefetch_state(const Ledger& ledger, const AcknowledgeSeats& operation, int pass) {
  if (pass == 0) {
    ledger.prefetch_deliveries();
  } else if (pass == 1) {
    ledger.deliveries.prefetch_state(operation.range.first_index);
  }
}

void prefetch_state(const Ledger& ledger, const ConfirmRecord& operation, int pass) {
  if (pass == 0) {
    ledger.prefetch_changes();
  } else if (ledger.holds && pass == 1) {
    ledger.holds->prefetch_statuses();
  } else if (ledger.holds) {
    ledger.holds->get_data().statuses.prefetch_element(operation.range.first_index.get_value());
  }
}

void prefetch_state(const Ledger& ledger, const ReleaseRecord& operation, int pass) {
  const LedgerIndex index = operation.range.first_index;
  if (pass == 0) {
    ledger.prefetch_blocks();
    ledger.prefetch_changes();
  } else if (ledger.holds && index < ledger.get_allocated_length() && pass == 1) {
    prefetch_object(*ledger.holds);
    ledger.blocks.prefetch_anchor(index);
  } else if (ledger.holds && index < ledger.get_allocated_length()) {
    ledger.blocks.prefetch_block(index);
    ledger.holds->get_data().statuses.prefetch_element(index.get_value());
    ledger.holds->get_returns().prefetch_return(index);
  }
}

void prefetch_state(const Ledger& ledger, const AdvanceTimers& operation, int pass) {
  if (pass == 0) {
    ledger.prefetch_blocks();
  } else if (ledger.holds && pass == 1) {
    prefetch_object(*ledger.holds);
  } else if (ledger.holds && pass == 2) {
    ledger.holds->prefetch_timers();
  } else if (ledger.holds) {
    ledger.holds->prefetch_expiry(operation, pass == 4);
  }
}

// The observer reads the first cache line for each operation.
void prefetch_server(const Ledger& ledger) { prefetch_address(ledger.server); }

// Sets claim.is_new and claim.record.
void insert_claim(Ledger& ledger, const HashedKey& key, AppliedClaim& claim) {
  const auto [record, is_new] = ledger.keys.insert_key(key.key_hash, key.key, claim.quantity);
  claim.is_new = is_new;
  claim.record = {record.first_index, record.quantity, record.key};
  if (is_new) {
    ledger.attempts.add_original({record.first_index, claim.attempt});
    if (ledger.has_options || claim.request.options != ClaimOptions()) {
      ledger.has_options = true;
      ledger.options.add_key(record.get_range(), claim.request.options);
    }
  } else if (ledger.is_retry(record, claim.quantity, claim.request.options)) {
    ledger.attempts.add_retry({record.first_index, claim.attempt});
  }
}

// Like insert_claim, in a tour. A stored key is a duplicate whatever its customer's allowance.
[[gnu::noinline, gnu::flatten]] void insert_tour_claim(Ledger& ledger, const HashedKey& key,
                                                       std::uint64_t tag_hash,
                                                       AppliedClaim& claim) {
  CustomerTable& table = ledger.customers->get_table();
  const KeyIndex::Slot slot = table.find_slot(tag_hash);
  const auto customer = slot.is_empty()
                            ? std::nullopt
                            : std::optional<CustomerTable::CustomerIndex>(slot.get_location());
  if (table.check_allowance(customer, claim.quantity, table.get_limits().limits) !=
          Allowance::kAvailable &&
      !ledger.keys.find_key(key.key_hash, key.key)) {
    claim.is_new = false;
    claim.exceeds_limit = true;
    claim.record = {.key = key.key};
    return;
  }
  insert_claim(ledger, key, claim);
  if (claim.is_new) {
    ledger.customers->reserve_seats(slot, tag_hash, claim.record.get_range());
  }
}

void add_block(Ledger& ledger, const Block& block, bool can_share_timer) {
  if (block.range.get_end() > ledger.get_allocated_length()) {
    TALLYTREE_ASSERT(ledger.add_block(block));
    ledger.record_grants(block);
    if (ledger.is_in_tour) {
      ledger.customers->add_block(block);
    }
    if (ledger.holds) {
      ledger.holds->add_block(block, can_share_timer);
    }
  }
}

void apply_operation(Ledger& ledger, const AddBlock& operation) {
  add_block(ledger, operation.block, true);
}

void apply_operation(Ledger& ledger, const AddTimedBlock& operation) {
  add_block(ledger, operation.block, false);
}

void apply_operation(Ledger& ledger, const AcknowledgeSeats& operation) {
  if (ledger.has_keys(operation.range)) {
    ledger.deliveries.set_state(operation.range, DeliveryState::kAcknowledged);
  }
}

void apply_operation(Ledger& ledger, const DeclareGap& operation) {
  TALLYTREE_ASSERT(ledger.has_keys(operation.range));
  ledger.deliveries.set_state(operation.range, DeliveryState::kGap);
}

void apply_operation(Ledger& ledger, const RevokeGap& operation) {
  TALLYTREE_ASSERT(ledger.has_keys(operation.range));
  ledger.deliveries.set_state(operation.range, DeliveryState::kUnconfirmed);
}

void apply_operation(Ledger& ledger, const RepeatClaim& operation) {
  if (const auto record = ledger.find_record(operation.key)) {
    ledger.attempts.add_retry({record->first_index, operation.attempt});
  }
}

void apply_operation(Ledger& ledger, const FailClaim& operation) {
  if (const auto record = ledger.find_record(operation.key)) {
    ledger.attempts.end_attempt({record->first_index, operation.attempt});
  }
}

void apply_operation(Ledger& ledger, const FailDelivery& operation) {
  ledger.attempts.end_attempt({operation.range.first_index, operation.attempt});
}

void apply_operation(Ledger& ledger, const CountSeats& operation) {
  ledger.attempts.set_first_index(std::max(ledger.attempts.get_first_index(), operation.length));
}

void apply_operation(Ledger& ledger, const EnableHolds& operation) {
  if (!ledger.holds) {
    ledger.holds = std::make_unique<HoldLedger>(ledger, HoldLedger::Data{operation.hold_seconds},
                                                HoldLedger::Timers(), ReturnLog(), HoldCounts());
  }
  ledger.holds->apply_operation(operation);
}

template <class Operation>
concept HoldOperation = requires(HoldLedger& holds, const Operation& operation) {
  holds.apply_operation(operation);
};

void apply_operation(Ledger& ledger, const HoldOperation auto& operation) {
  TALLYTREE_ASSERT(ledger.holds != nullptr);
  ledger.holds->apply_operation(operation);
}

void apply_operation(Ledger& ledger, const AdminVoid& operation) {
  ledger.void_key(operation.key, operation.time);
}

void apply_operation(Ledger& ledger, const ClientVoid& operation) {
  ledger.void_unconfirmed_key(operation);
}

void apply_operation(Ledger& ledger, const TrackChanges& /*operation*/) {
  if (!std::exchange(ledger.changes.is_enabled, true)) {
    ledger.changes.initial_length = ledger.keys.get_length();
  }
  // This entry stands for the changes of an earlier release.
  ledger.has_new_change = ledger.holds || !ledger.voids.is_empty();
}

void apply_operation(Ledger& ledger, const SealLedger& /*operation*/) {
  if (ledger.is_in_tour) {
    ledger.customers->seal_ledger();
  }
}

void apply_operation(Ledger& ledger, const MarkChange& /*operation*/) {
  ledger.has_new_change = true;
}

void apply_operation(Ledger& ledger, const MarkDeletion& /*operation*/) {
  if (!std::exchange(ledger.is_deletion_prepared, true) && ledger.is_in_tour) {
    ledger.customers->get_table().add_deletions(1);
  }
}

}  // namespace

void ShardState::set_observer(ShardObserver* observer) {
  if (std::exchange(observer_, observer) != nullptr) {
    for (const auto& [sale_id, ledger] : data_.ledgers) {
      ledger->server = nullptr;
    }
  }
}

const LedgerMemory& ShardState::measure_memory() {
  visit_in_passes(
      unmeasured_sales_, [this](SaleId sale_id) { return find_mutable_ledger(sale_id); },
      [](const Ledger* ledger) { prefetch_object(*ledger); },
      [](const Ledger* ledger) {
        if (ledger->holds) {
          prefetch_object(*ledger->holds);
        }
      },
      [this](Ledger* ledger) {
        const LedgerMemory memory = measure_ledger(*ledger);
        memory_.replace_part(std::exchange(ledger->measured_memory, memory), memory);
        ledger->is_measured = true;
        memory_.stored_size +=
            ledger->is_in_tour ? ledger->customers->get_table().measure_growth() : 0;
      });
  unmeasured_sales_.clear();
  const std::uint64_t journal_size = data_.journal->estimate_size();
  memory_.stored_size += journal_size - std::exchange(measured_journal_size_, journal_size);
  return memory_;
}

void ShardState::apply_entry(const raft::LogEntry& entry) {
  entry_id_ = {entry.term, entry.index};
  entry_observer_ =
      observer_ != nullptr && observer_->get_term() == entry.term ? observer_ : nullptr;
  const ByteView command = entry.command.view;
  if (command.starts_with(static_cast<char>(kShardEntryMarker))) {
    apply_operations(command.substr(1));
  } else {
    apply_operations(ByteView(legacy::convert_shard_entry(command)).substr(1));
  }
  data_.journal->finish_entry([this](SaleId sale_id) { return data_.ledgers.contains(sale_id); });
}

std::unique_ptr<raft::SnapshotLoader> ShardState::create_loader() {
  return create_shard_loader([this](ShardData data) {
    for (auto& [sale_id, ledger] : data_.ledgers) {
      discarded_ledgers_.push_back(std::move(ledger));
    }
    data_ = std::move(data);
    data_.journal->set_stamp(data_.tick.count);
    memory_ = {};
    measured_journal_size_ = 0;
    unmeasured_sales_.clear();
    for (const auto& [sale_id, ledger] : data_.ledgers) {
      ledger->journal = {data_.journal.get(), sale_id};
      ledger->is_measured = false;
      ledger->has_new_change = false;
      unmeasured_sales_.push_back(sale_id);
    }
    for (const auto& [tour_id, table] : data_.tours) {
      memory_.stored_size += table->measure_growth();
    }
    measure_memory();
  });
}

void ShardState::apply_operations(ByteView operations) {
  LoggedClaim last_claim;
  SetClaimOptions last_options;
  SaleId receipt_sale_id = 0;
  std::size_t prefetched_size = 0;
  for (Decoder decoder(operations); !decoder.is_empty();) {
    // The entry has left the cache during its commit, and each operation's address depends on the
    // previous one.
    const std::size_t prefetch_end = std::min(
        operations.size(), operations.size() - decoder.get_remainder().size() + kEntryPrefetchSize);
    for (; prefetched_size < prefetch_end; prefetched_size += kCacheLineSize) {
      prefetch_address(&operations[prefetched_size]);
    }
    if (const ByteView next = decoder.get_remainder(); starts_with_claim(next)) {
      apply_claims(decoder, last_claim, last_options);
    } else if (starts_with_operation<AddBlock>(next)) {
      apply_batch<AddBlock>(decoder, receipt_sale_id);
    } else if (starts_with_kind<AcknowledgeSeats>(next)) {
      apply_batch<AcknowledgeSeats>(decoder, receipt_sale_id);
    } else if (starts_with_operation<ConfirmRecord>(next)) {
      apply_batch<ConfirmRecord>(decoder, receipt_sale_id);
    } else if (starts_with_operation<ReleaseRecord>(next)) {
      apply_batch<ReleaseRecord>(decoder, receipt_sale_id);
    } else if (starts_with_operation<AdvanceTimers>(next)) {
      apply_batch<AdvanceTimers>(decoder, receipt_sale_id);
    } else {
      apply_single_operation(decoder);
    }
  }
}

[[gnu::flatten]] void ShardState::apply_claims(Decoder& decoder, LoggedClaim& last_claim,
                                               SetClaimOptions& last_options) {
  static constexpr HashKey kUnusedHashKey{};
  auto& claims = claim_batch_.claims;
  auto& keys = claim_batch_.keys;
  auto& ledgers = claim_batch_.ledgers;
  CustomerBatch& customers = claim_batch_.customers;
  // Local copies stay in registers.
  Decoder input = decoder;
  SaleId sale_id = last_claim.sale_id;
  Quantity quantity = last_claim.quantity;
  SetClaimOptions options = last_options;
  Ledger* ledger = find_mutable_ledger(sale_id);
  std::size_t count = 0;
  for (; count < kPrefetchCount && starts_with_claim(input.get_remainder()); ++count) {
    auto tag = input.read<std::uint8_t>();
    if (tag == kVariantTag<ShardOperation, SetClaimOptions>) [[unlikely]] {
      options = input.read<SetClaimOptions>();
      tag = input.read<std::uint8_t>();
    }
    if (tag == kVariantTag<ShardOperation, LoggedClaim>) {
      sale_id = input.read<SaleId>();
      quantity = input.read<Quantity>();
      ledger = find_mutable_ledger(sale_id);
      if (ledger != nullptr) {
        ledger->prefetch_keys();
      }
    }
    // A LoggedClaim ends with the fields of a NextClaim.
    keys[count].key = input.read<ByteView>();
    keys[count].hash_key = ledger != nullptr ? &ledger->keys.get_hash_key() : &kUnusedHashKey;
    claims[count].attempt = input.read<AttemptId>();
    claims[count].sale_id = sale_id;
    claims[count].quantity = quantity;
    claims[count].exceeds_limit = false;
    claims[count].request = options;
    ledgers[count] = ledger;
  }
  decoder = input;
  last_claim = {sale_id, quantity};
  last_options = options;
  applied_claim_count_ += count;

  if (entry_observer_ != nullptr) {
    entry_observer_->take_key_hashes({keys.data(), count}, customers.get_tag_hashes());
  } else {
    hash_claim_keys({keys.data(), count});
    if (!data_.tours.empty()) {
      customers.hash_tags(keys, find_tour_ledgers({ledgers.data(), count}));
    }
  }
  for (std::size_t index = 0; index < count; ++index) {
    if (ledgers[index] != nullptr) {
      ledgers[index]->keys.prefetch_key(keys[index].key_hash);
    }
  }
  if (!data_.tours.empty()) {
    customers.prefetch_customers({ledgers.data(), count});
  }
  for (std::size_t index = 0; index < count; ++index) {
    if (ledgers[index] != nullptr && (index == 0 || ledgers[index] != ledgers[index - 1])) {
      ledgers[index]->keys.prefetch_next_record(keys[index].key.size());
      ledgers[index]->attempts.prefetch_next_original();
      prefetch_server(*ledgers[index]);
    }
  }
  for (std::size_t index = 0; index < count; ++index) {
    if (ledgers[index] != nullptr) {
      ledgers[index]->keys.prefetch_overflow(keys[index].key_hash);
    }
  }
  for (std::size_t index = 0; index < count; ++index) {
    AppliedClaim& claim = claims[index];
    claim.ledger = ledgers[index];
    if (ledgers[index] != nullptr &&
        !ledgers[index]->is_voided(keys[index].key, keys[index].key_hash)) {
      if (ledgers[index]->is_in_tour) {
        insert_tour_claim(*ledgers[index], keys[index], customers.get_tag_hashes()[index], claim);
      } else {
        insert_claim(*ledgers[index], keys[index], claim);
      }
      record_operation(claim.sale_id, *ledgers[index]);
    } else {
      claim.is_new = false;
      claim.record = {};
    }
  }
  if (entry_observer_ != nullptr) {
    entry_observer_->handle_applied({claims.data(), count});
  }
}

template <class Operation>
[[gnu::flatten]] void ShardState::apply_batch(Decoder& decoder, SaleId& receipt_sale_id) {
  Batch<AppliedOperation<Operation>> batch;
  std::array<Ledger*, kPrefetchCount> ledgers{};
  while (batch.size() < kPrefetchCount && starts_with_kind<Operation>(decoder.get_remainder())) {
    const auto operation = read_operation<Operation>(decoder, receipt_sale_id);
    ledgers[batch.size()] = find_mutable_ledger(operation.sale_id);
    batch.push_back({operation, ledgers[batch.size()]});
  }
#pragma GCC unroll 5
  for (int pass = 0; pass < kPrefetchPassCount<Operation>; ++pass) {
    for (const auto& [operation, ledger] : batch) {
      if (ledger != nullptr) {
        prefetch_state(*ledger, operation, pass);
        if (pass == 1) {
          prefetch_server(*ledger);
        }
      }
    }
  }
  if (std::is_same_v<Operation, AddBlock> && !data_.tours.empty()) {
    prefetch_reservations({ledgers.data(), batch.size()});
  }
  for (std::size_t index = 0; index < batch.size(); ++index) {
    if (ledgers[index] != nullptr) {
      apply_operation(*ledgers[index], batch[index].operation);
      record_operation(batch[index].operation.sale_id, *ledgers[index]);
    }
    if (!kIsObservedInBatches<Operation> && entry_observer_ != nullptr) {
      entry_observer_->handle_applied(
          AppliedOperation<ShardOperation>{batch[index].operation, ledgers[index]});
    }
  }
  if constexpr (kIsObservedInBatches<Operation>) {
    if (entry_observer_ != nullptr) {
      entry_observer_->handle_applied(
          std::span<const AppliedOperation<Operation>>(batch.data(), batch.size()));
    }
  }
}

void ShardState::apply_single_operation(Decoder& decoder) {
  AppliedOperation<ShardOperation> applied{decoder.read<ShardOperation>()};
  const auto apply_alternative = [this, &applied]<class Operation>(const Operation& operation) {
    Ledger* ledger = find_mutable_ledger(get_sale_id(operation));
    if constexpr (std::is_same_v<Operation, SeenTick>) {
      data_.tick.count = std::max(data_.tick.count, operation.count);
      data_.journal->set_stamp(data_.tick.count);
    } else if constexpr (JournalOperation<Operation>) {
      data_.journal->apply_operation(operation);
    } else if constexpr (std::is_same_v<Operation, SeenDirectory>) {
      data_.directory.version = std::max(data_.directory.version, operation.version);
    } else if constexpr (std::is_same_v<Operation, CreateLedger>) {
      if (ledger == nullptr) {
        ledger =
            (data_.ledgers[operation.sale_id] = std::make_unique<Ledger>(operation.hash_key)).get();
        ledger->journal = {data_.journal.get(), operation.sale_id};
      }
    } else if constexpr (std::is_same_v<Operation, DeleteLedger>) {
      if (ledger != nullptr) {
        if (ledger->is_in_tour) {
          ledger->customers->free_unconfirmed_seats();
          memory_.stored_size += ledger->customers->get_table().measure_growth();
        }
        memory_.replace_part(std::exchange(ledger, nullptr)->measured_memory, {});
        discarded_ledgers_.push_back(std::move(data_.ledgers.at(operation.sale_id)));
        data_.ledgers.erase(operation.sale_id);
        data_.journal->append_deletion(operation.sale_id);
        ++deletion_count_;
      }
    } else if constexpr (TourOperation<Operation>) {
      if constexpr (std::is_same_v<Operation, DeleteTour>) {
        memory_.stored_size -= get_customer_table(data_, operation.tour_id).get_measured_size();
      }
      apply_tour_operation(data_, operation);
    } else if constexpr (!std::is_same_v<Operation, LoggedClaim> &&
                         !std::is_same_v<Operation, SetClaimOptions> &&
                         !std::is_same_v<Operation, NextClaim> &&
                         !std::is_same_v<Operation, NextReceipt>) {
      if (ledger != nullptr) {
        apply_operation(*ledger, operation);
        record_operation(operation.sale_id, *ledger);
      }
    }
    applied.ledger = ledger;
  };
  std::visit(apply_alternative, applied.operation);
  if (entry_observer_ != nullptr) {
    entry_observer_->handle_applied(applied);
  }
}

inline void ShardState::record_operation(SaleId sale_id, Ledger& ledger) {
  if (ledger.is_measured) {
    ledger.is_measured = false;
    unmeasured_sales_.push_back(sale_id);
  }
  if (ledger.has_new_change) {
    ledger.has_new_change = false;
    if (ledger.changes.is_enabled && ledger.changes.add_entry(entry_id_) &&
        entry_observer_ != nullptr) {
      entry_observer_->handle_ledger_change(sale_id);
    }
  }
}

}  // namespace tallytree
