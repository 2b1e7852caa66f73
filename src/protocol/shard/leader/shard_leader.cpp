#include "protocol/shard/leader/shard_leader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <utility>

#include "protocol/wire/timing.h"

namespace tallytree {
namespace {

bool is_in_service(const SaleRecord& record) { return record.state < SaleState::kDeleted; }

}  // namespace

ShardLeader::ShardLeader(const Dependencies& dependencies, std::uint8_t shard, raft::Term term,
                         TimePoint now)
    : replica_(dependencies.replica),
      state_(dependencies.state),
      directory_(dependencies.root.get_directory()),
      context_{shard,
               term,
               now,
               now,
               dependencies.combiners,
               EntryBuilder(dependencies.environment.get_size_limits().entry_size),
               ReadQueue<UnloggedClaim>(replica_)},
      root_(dependencies.root, dependencies.environment, state_, term),
      journal_(context_, state_, directory_, replica_, dependencies.environment.get_size_limits()),
      sales_(context_, directory_, state_),
      filters_(context_, sales_, dependencies.environment),
      suspect_sales_(replica_) {
  state_.set_observer(&commits_);
  journal_.start_epoch(dependencies.environment.generate_random());
}

void ShardLeader::set_memory_full(bool is_full) {
  if (std::exchange(context_.is_memory_full, is_full) != is_full) {
    root_.send_message(MemoryReport{is_full});
  }
}

void ShardLeader::record_memory(const LedgerMemory& memory, std::uint64_t headroom) {
  context_.memory_headroom =
      static_cast<std::int64_t>(std::min<std::uint64_t>(headroom, INT64_MAX)) -
      static_cast<std::int64_t>(sales_.compute_pending_memory_size());
  context_.lookup_headroom = context_.memory_headroom / 2;
  context_.unknown_void_size = memory.unknown_void_size;
}

void ShardLeader::handle_sale_change(const SaleRecord& record) {
  journal_.record_deletion(record.state == SaleState::kDeleted ? record.version : 0);
  if (context_.shard >= record.shard_count && record.state != SaleState::kDeleted) {
    // The sale may have moved away. Its ledger is empty, and stays until the deletion.
    return sales_.remove_sale(record.id);
  }
  check_tour_counts(record);
  SaleServer* sale = sales_.find_used_sale(record.id);
  if (sale != nullptr) {
    sale->handle_state_change();
    requests_.release_postponed_claims(*sale);
    holds_.handle_change(*sale);
    sale->log_seal();
    context_.blocked_claims.schedule_check();
  }
  if (record.state == SaleState::kDeleted &&
      (sale != nullptr || state_.find_ledger(record.id) != nullptr)) {
    sales_.remove_sale(record.id);
    context_.entries.append_urgent(DeleteLedger{record.id});
  }
}

void ShardLeader::handle_root_messages(ByteView messages) {
  const auto handle_message = [this](const auto& message) {
    if (std::is_same_v<decltype(message), const JoinReply&> || root_.is_established()) {
      handle_root_message(message);
    }
  };
  for (Decoder decoder(messages); !decoder.is_empty();) {
    std::visit(handle_message, decoder.read<RootMessage>());
  }
}

void ShardLeader::handle_root_message(const BlockSet& set) {
  for (Decoder decoder(set.blocks); !decoder.is_empty();) {
    boost::container::static_vector<SaleBlock, kPrefetchCount> batch;
    while (!decoder.is_empty() && batch.size() < batch.capacity()) {
      batch.push_back(take_element<SaleBlock>(decoder));
      if (const auto* entry = sales_.find_entry(batch.back().sale_id)) {
        entry->prefetch_for_block();
      }
    }
    for (const SaleBlock& block : batch) {
      handle_root_message(block);
    }
  }
}

TimePoint ShardLeader::flush() {
  suspect_sales_.release_confirmed([this](SaleId sale_id) {
    spdlog::critical("this shard has lost committed keys of sale_id {}", sale_id);
    root_.send_message(LossReport{sale_id});
  });
  join_confirmations_.release_confirmed([this](const JoinConfirmation& confirmation) {
    if (confirmation.join_id == root_.get_join_id()) {
      root_.send_message(confirmation);
    }
  });
  resolve_majority_loss();
  requests_.release_confirmed_reads();
  requests_.release_blocked_claims();
  claims_.answer_first_claims();
  reports_.clear();
  const bool has_reports = sales_.drain_scheduled_reports([&](SaleServer& sale) {
    const Ledger& ledger = sale.get_ledger();
    if (!sale.is_suspect()) {
      append_encoded(reports_,
                     LedgerReport{sale.get_id(), ledger.keys.get_length(),
                                  ledger.get_allocated_length(), ledger.keys.get_checksum()});
      sale.log_seal();
      if (sale.has_postponed_claims()) {
        requests_.release_postponed_claims(sale);
      }
    }
  });
  if (!reports_.empty()) {
    root_.send_message(Report{reports_});
  }
  if (context_.now >= next_expiry_time_) {
    next_expiry_time_ = context_.now + kClaimExpiryInterval;
    sales_.expire_claims();
    context_.blocked_claims.schedule_check();
    context_.failed_attempts.expire_attempts(context_.now);
    claims_.answer_overtaking_claims();
  }
  if (directory_.get_version() > logged_directory_version_) {
    logged_directory_version_ = directory_.get_version();
    context_.entries.append_urgent(SeenDirectory{logged_directory_version_});
  }
  const TimePoint change_deadline = report_changes();
  const TimePoint journal_deadline = journal_.flush();
  const TimePoint read_deadline = barriers_.flush(has_reports);
  const TimePoint hold_deadline = holds_.flush();
  root_.flush(state_, sales_, context_.now);
  return std::min({change_deadline, journal_deadline, read_deadline, hold_deadline,
                   filters_.flush(), context_.entries.flush(replica_, context_.now)});
}

void ShardLeader::handle_root_message(const JoinReply& reply) {
  if (!root_.accept_join_reply(reply)) {
    return;
  }
  is_serving_ = true;
  journal_.record_deletion(directory_.get_version());
  root_.send_message(MemoryReport{context_.is_memory_full});
  barriers_.restart_session();
  suspect_all_sales();
  for (const ReportedKeys& reported : reply.reported_keys) {
    SaleServer* sale = sales_.find_sale(reported.sale_id);
    if (sale != nullptr && sale->get_ledger().keys.compute_prefix_checksum(
                               reported.ledger_length) != reported.key_checksum) {
      suspect_loss(*sale);
    }
  }
  for (SaleServer* sale : holds_.handle_join_reply(reply)) {
    suspect_loss(*sale);
  }
  for (const SaleId sale_id : context_.changes.handle_join_reply(reply, state_.get_ledgers())) {
    if (SaleServer* sale = sales_.find_sale(sale_id)) {
      suspect_loss(*sale);
    }
  }
  for (const SaleBlock& block : reply.retained_blocks) {
    handle_root_message(block);
  }
  for (const AllocatedLength& served : reply.allocated_lengths) {
    SaleServer* sale = sales_.find_sale(served.sale_id);
    if (sale != nullptr && sale->get_proposed_length() < served.length) {
      suspect_loss(*sale);
    }
  }
  // The root must have the LossReports by then.
  join_confirmations_.add_item({reply.join_id});
  for (const auto& [sale_id, ledger] : state_.get_ledgers()) {
    if (sales_.is_deleted(sale_id)) {
      context_.entries.append_urgent(DeleteLedger{sale_id});
    } else if (ledger->get_allocated_length() < ledger->keys.get_length()) {
      if (SaleServer* sale = sales_.find_sale(sale_id)) {
        sales_.schedule_report(*sale);
      }
    }
  }
  sales_.get_tours().log_deletions();
  for (const auto& [version, record] : directory_.get_records()) {
    check_tour_counts(*record);
  }
}

void ShardLeader::handle_root_message(const SaleBlock& block) {
  SaleServer* sale = sales_.find_sale(block.sale_id);
  if (sale == nullptr || sale->is_suspect()) {
    return;
  }
  if (!sale->handle_block(block.block)) {
    suspect_loss(*sale);
  } else if (is_sealed(sale->get_record().state)) {
    // The seal takes effect with the last block.
    sale->handle_state_change();
    requests_.release_postponed_claims(*sale);
  } else if (sale->has_postponed_claims() && sale->get_record().has_granted_last_seat) {
    requests_.release_postponed_claims(*sale);
  }
}

void ShardLeader::handle_root_message(const Barrier& barrier) {
  context_.is_root_checking = barrier.is_root_checking;
  for (const auto& deferred : root_.take_confirmed_requests(barrier)) {
    const ByteView request = deferred.request;
    requests_.handle_deferred_requests(deferred.origin, {&request, 1}, true);
  }
}

void ShardLeader::handle_root_message(const AssignmentRun& run) {
  SaleServer* sale = sales_.find_sale(run.sale_id);
  if (sale != nullptr && !sale->is_suspect() && !holds_.handle_assignments(*sale, run)) {
    suspect_loss(*sale);
  }
}

TimePoint ShardLeader::report_changes() {
  // The report of a suspect ledger could replace the root's evidence of the loss.
  const auto find_ledger = [this](SaleId sale_id) {
    const SaleServer* sale = sales_.find_sale(sale_id);
    return sale == nullptr || sale->is_suspect() ? nullptr : &sale->get_ledger();
  };
  if (const auto report = context_.changes.take_report(find_ledger, context_.now)) {
    root_.send_message(*report);
  }
  return context_.changes.check_timeout(context_.now);
}

void ShardLeader::suspect_loss(SaleServer& sale) {
  // The customers' counts may be too low, and the root stops the tour only after the LossReport.
  if (const TourRecord* tour = sale.find_tour(); tour != nullptr && !sale.is_suspect()) {
    sales_.suspect_tour(tour->id);
  }
  sale.mark_suspect();
  // Only a leader that a quorum still accepts after learning the root's length has lost data.
  suspect_sales_.add_item(sale.get_record().id);
}

void ShardLeader::check_tour_counts(const SaleRecord& record) {
  if (is_unfinished(record) && sales_.get_tours().has_lost_counts(record)) {
    if (SaleServer* sale = sales_.find_sale(record.id)) {
      suspect_loss(*sale);
    }
  }
}

void ShardLeader::suspect_all_sales() {
  if (!replica_.has_majority_loss()) {
    return;
  }
  stopping_sales_.emplace();
  for (const auto& [version, record] : directory_.get_records()) {
    if (SaleServer* sale = is_in_service(*record) ? sales_.find_sale(record->id) : nullptr) {
      suspect_loss(*sale);
      stopping_sales_->push_back(record->id);
    }
  }
}

void ShardLeader::resolve_majority_loss() {
  for (; stopping_sales_ && !stopping_sales_->empty(); stopping_sales_->pop_back()) {
    const SaleRecord* record = directory_.find_by_id(stopping_sales_->back());
    if (record != nullptr && is_in_service(*record)) {
      return;
    }
  }
  if (std::exchange(stopping_sales_, std::nullopt)) {
    replica_.resolve_majority_loss();
  }
}

}  // namespace tallytree
