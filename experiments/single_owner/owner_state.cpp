#include "single_owner/owner_state.h"

#include <algorithm>

#include "protocol/storage/shard_snapshot.h"

namespace tallytree::experiments {
namespace {

// Any value but kNoReceiptNeeded: the owner does not tell deliveries apart.
constexpr std::uint64_t kDeliveryId = 1;

// The first piece of a snapshot is a vector of these; the others are the ledgers.
struct SaleSummary {
  SaleRecord record;
  SeatCount granted = 0;
};

Answer answer_known_key(const Ledger& ledger, const ClaimRequest& claim, const KeyRecord& record) {
  if (record.quantity != claim.quantity) {
    return {Status::kKeyReused};
  }
  Grant grant = ledger.create_grant(claim.sale_id, record);
  grant.delivery_id = kDeliveryId;
  return {Status::kGranted, grant};
}

}  // namespace

class OwnerState::Loader final : public raft::SnapshotLoader {
 public:
  explicit Loader(OwnerState& state)
      : state_(state),
        ledger_loader_(
            create_shard_loader([&state](ShardData data) { state.data_ = std::move(data); })) {}

  void add_piece(ByteView piece) override {
    if (sales_) {
      ledger_loader_->add_piece(piece);
    } else {
      sales_ = decode<std::vector<SaleSummary>>(piece);
    }
  }

  void finish_loading() override {
    ledger_loader_->finish_loading();
    for (const SaleSummary& sale : sales_.value()) {
      state_.granted_counts_[sale.record.id] = sale.granted;
      state_.directory_.store_record(sale.record);
      state_.directory_.advance_version(sale.record.version);
    }
  }

 private:
  OwnerState& state_;
  std::optional<std::vector<SaleSummary>> sales_;
  std::unique_ptr<raft::SnapshotLoader> ledger_loader_;
};

SaleReading OwnerState::read_sale(SaleId sale_id) const {
  const SaleRecord& record = *directory_.find_by_id(sale_id);
  const SeatCount granted = granted_counts_.at(sale_id);
  return {
      .sale_id = sale_id,
      .state = record.state,
      .settings = record.settings,
      .granted = granted,
      .unconfirmed =
          granted - get_ledger(sale_id).deliveries.count_prefix(LedgerIndex(granted)).acknowledged,
      .shard_count = record.shard_count};
}

Answer OwnerState::find_answer(const ClaimRequest& claim) const {
  const Ledger& ledger = get_ledger(claim.sale_id);
  const auto record = ledger.keys.find_key(hash_claim_key(ledger.hash_key, claim.key), claim.key);
  return record ? answer_known_key(ledger, claim, *record) : Answer{Status::kSoldOut};
}

void OwnerState::apply_entry(const raft::LogEntry& entry) {
  Decoder decoder(entry.command.view);
  entry_time_ = decoder.read<WallTime>();
  is_own_entry_ = observer_ != nullptr && observer_->is_own_term(entry.term);
  while (!decoder.is_empty()) {
    std::visit([this](const auto& operation) { apply_operation(operation); },
               decoder.read<OwnerOperation>());
  }
}

std::vector<SharedBytes> OwnerState::create_snapshot() const {
  std::vector<SaleSummary> sales;
  for (const auto& [version, record] : directory_.get_records()) {
    sales.push_back({*record, granted_counts_.at(record->id)});
  }
  std::vector<SharedBytes> pieces = create_shard_snapshot(data_);
  pieces.insert(pieces.begin(), share_bytes(encode(sales)));
  return pieces;
}

std::uint64_t OwnerState::estimate_snapshot_size() const {
  std::uint64_t size = 0;
  for (const auto& [sale_id, ledger] : data_.ledgers) {
    size += sizeof(SaleSummary) + estimate_ledger_size(*ledger);
  }
  return size;
}

std::unique_ptr<raft::SnapshotLoader> OwnerState::create_loader() {
  return std::make_unique<Loader>(*this);
}

void OwnerState::apply_operation(const ClaimRequest& claim) {
  const SaleRecord& record = *directory_.find_by_id(claim.sale_id);
  if (record.state != SaleState::kOpen) {
    report_answer(find_answer(claim));
    return;
  }
  Ledger& ledger = *data_.ledgers.at(claim.sale_id);
  const auto [key, is_new] =
      ledger.keys.insert_key(hash_claim_key(ledger.hash_key, claim.key), claim.key, claim.quantity);
  if (is_new) {
    const Grant grant = allocate_seats(record, claim.quantity);
    ledger.last_block = {{grant.first_index, grant.quantity}, grant.first_seat, entry_time_};
    ledger.blocks.append_block(ledger.last_block);
  }
  if (is_own_entry_) {
    report_answer(answer_known_key(ledger, claim, key));
  }
}

void OwnerState::apply_operation(const CountedClaims& claims) {
  const SaleRecord& record = *directory_.find_by_id(claims.sale_id);
  for (std::uint32_t index = 0; index < claims.count; ++index) {
    report_answer(record.state == SaleState::kOpen
                      ? Answer{Status::kGranted, allocate_seats(record, claims.quantity)}
                      : Answer{Status::kSoldOut});
  }
}

void OwnerState::apply_operation(const WrittenReceipt& receipt) {
  data_.ledgers.at(receipt.sale_id)
      ->deliveries.set_state(receipt.range, DeliveryState::kAcknowledged);
  report_answer({Status::kOk});
}

void OwnerState::apply_operation(const CreateCommand& command) {
  Status status = Status::kCreated;
  if (const SaleRecord* existing = directory_.find_by_name(command.name)) {
    status = existing->settings == command.settings ? Status::kOk : Status::kSaleExists;
  } else {
    const SaleId sale_id(directory_.get_version() + 1);
    data_.ledgers[sale_id] = std::make_unique<Ledger>(command.hash_key);
    granted_counts_[sale_id] = 0;
    store_record({.id = sale_id,
                  .name = command.name,
                  .settings = command.settings,
                  .hash_key = command.hash_key,
                  .shard_count = 1});
  }
  const Bytes body = encode(directory_.get_version());
  report_answer({.status = status, .body = body});
}

Grant OwnerState::allocate_seats(const SaleRecord& record, Quantity quantity) {
  SeatCount& granted = granted_counts_.at(record.id);
  const Grant grant{.sale_id = record.id,
                    .granted_at = entry_time_,
                    .first_seat = SeatNumber(granted + 1),
                    .first_index = LedgerIndex(granted),
                    .quantity = static_cast<Quantity>(
                        std::min<SeatCount>(quantity, record.settings.capacity - granted))};
  granted += grant.quantity;
  if (granted == record.settings.capacity) {
    SaleRecord sold_out = record;
    sold_out.state = SaleState::kSoldOut;
    sold_out.final_lengths = {LedgerIndex(granted)};
    sold_out.sealed_at = entry_time_;
    sold_out.has_alarm_fired = true;
    store_record(std::move(sold_out));
  }
  return grant;
}

void OwnerState::store_record(SaleRecord record) {
  const std::uint64_t version = record.version = directory_.get_version() + 1;
  directory_.store_record(std::move(record));
  directory_.advance_version(version);
}

void OwnerState::report_answer(const Answer& answer) {
  if (is_own_entry_) {
    observer_->handle_applied_answer(answer);
  }
}

}  // namespace tallytree::experiments
