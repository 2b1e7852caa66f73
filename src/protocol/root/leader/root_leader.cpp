#include "protocol/root/leader/root_leader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <utility>

#include "protocol/wire/timing.h"

namespace tallytree {
namespace {

constexpr auto kActionNames =
    std::to_array<std::string_view>({"pause", "resume", "close", "delete", "open"});

// Returns the audit log's fields for the settings that `edit` changes. Times are in microseconds.
std::string describe_edit(const SaleEdit& edit) {
  std::string text;
  for (const auto& [name, count] :
       {std::pair("capacity", edit.capacity), std::pair("hold_seconds", edit.hold_seconds),
        std::pair("waitlist_capacity", edit.waitlist_capacity)}) {
    text += count ? fmt::format(" {}={}", name, *count) : "";
  }
  for (const auto& [name, time] :
       {std::pair("opens_at_us", edit.opens_at), std::pair("closes_at_us", edit.closes_at)}) {
    if (time) {
      text += fmt::format(" {}={}", name, *time ? std::to_string(**time) : "null");
    }
  }
  return text;
}

}  // namespace

RootLeader::RootLeader(const Context& context, raft::Term term)
    : context_(context),
      term_(term),
      sessions_(context.shards),
      barriers_(context.state, sessions_, context.combiners),
      loss_detector_(context.state, context.replica, context.shard_count,
                     context.process_start_time),
      reads_(context.replica),
      sync_requests_(context.replica),
      confirmed_actions_(context.replica) {
  context_.state.set_observer(this);
  for (const auto& [version, record] : context_.state.get_directory().get_records()) {
    used_shard_count_ = std::max(used_shard_count_, record->shard_count);
    if (is_alarm_pending(*record)) {
      inherited_alarms_.push_back(record->id);
    }
    if (record->state == SaleState::kPaused && has_holds(record->settings) && !record->paused_at) {
      format2_paused_sales_.push_back(record->id);
      ++repeated_pause_count_;
    }
  }
}

void RootLeader::handle_request(const Origin& origin, ByteView request, TimePoint deadline,
                                TimePoint now) {
  const auto decoded = decode<Request>(request);
  if (const auto* read = std::get_if<ReadRequest>(&decoded)) {
    const TimePoint answer_time =
        std::min(deadline - kReadAnswerMargin, read->is_urgent ? now + kDeliveryTimeout : kNever);
    reads_.add_item({read->sale_id, {origin, answer_time, read->is_urgent}});
  } else if (std::holds_alternative<SyncRequest>(decoded)) {
    sync_requests_.add_item(origin);
  } else if (const auto* creation = std::get_if<CreateRequest>(&decoded)) {
    queue_creation(origin, *creation, now);
  } else if (const auto* control = std::get_if<ControlRequest>(&decoded)) {
    queue_control(origin, *control, now);
  } else if (const auto* edit = std::get_if<EditRequest>(&decoded)) {
    queue_edit(origin, *edit, now);
  } else {
    throw DecodeError("the root received a request that is meant for a shard");
  }
}

void RootLeader::handle_shard_messages(std::uint8_t shard, LinkKey link, ByteView messages,
                                       TimePoint now) {
  const bool defers_reports = !deferred_reports_.empty() || can_schedule_be_due(now);
  for (Decoder decoder(messages); !decoder.is_empty();) {
    const auto message = decoder.read<ShardMessage>();
    if (const auto* join = std::get_if<Join>(&message)) {
      confirmed_actions_.add_item(
          [this, shard, link, pending_join = *join] { complete_join(shard, link, pending_join); });
    } else if (!sessions_.has_session(shard, link)) {
      continue;
    } else if (defers_reports && (std::holds_alternative<Report>(message) ||
                                  std::holds_alternative<ReturnReport>(message))) {
      deferred_reports_.push_back(
          {shard, link, encode(message), context_.replica.request_read(), now + kMaxScheduleWait});
    } else {
      handle_session_message(shard, link, message);
    }
  }
}

TimePoint RootLeader::flush(TimePoint now) {
  send_blocks();
  confirmed_actions_.release_confirmed([](const auto& action) { action(); });
  loss_detector_.check_watermark(context_.combiners.get_watermark(), now);
  propose_detected_loss();
  publish_tick();
  acknowledge_changes();
  if (repeated_pause_count_ == 0) {
    start_reads(now);
  }
  answer_closes();
  start_alarms(now);
  for (const SaleId sale_id : barriers_.flush(now)) {
    propose_command(AlarmCommand{sale_id});
  }
  while (!queued_commands_.empty() && queued_commands_.front().deadline <= now) {
    queued_commands_.pop_front();
  }
  if (loss_detector_.is_checking()) {
    return std::min(barriers_.get_deadline(), loss_detector_.get_deadline());
  }
  release_withheld_blocks();
  propose_empty_cut();
  sync_requests_.release_confirmed([this](const Origin& origin) {
    answer_with_version(origin,
                        {loss_detector_.has_lost_commits() ? Status::kDataLoss : Status::kOk});
  });
  repeat_format2_pauses(now);
  // A sale that is due to close does so before the cut.
  const TimePoint report_deadline = release_deferred_reports(now);
  const TimePoint schedule_deadline = propose_schedule(now);
  propose_cut(now);
  propose_admin_commands(now);
  return std::min({barriers_.get_deadline(), report_deadline, schedule_deadline,
                   transfers_.flush(now), propose_tick(now)});
}

void RootLeader::handle_block(std::uint8_t shard, const SaleBlock& block) {
  if (withheld_blocks_.empty()) {
    append_encoded(unsent_blocks_.at(shard), block);
  } else {
    withheld_blocks_.emplace_back(shard, block);
  }
}

void RootLeader::handle_command_result(const CommandResult& result) {
  if (repeated_pause_count_ > 0) {
    --repeated_pause_count_;
    return;
  }
  const Status status = result.status;
  const AdminCommand& command = proposed_commands_.front();
  if (status != Status::kVersionConflict) {
    const bool is_accepted = status == Status::kOk || status == Status::kCreated;
    spdlog::info("admin action {}: {}", is_accepted ? "accepted" : "refused", command.description);
  }
  if (status == Status::kCreated) {
    used_shard_count_ =
        std::max(used_shard_count_, std::get<CreateCommand>(command.command).shard_count);
  }
  if (const auto* control = std::get_if<ControlCommand>(&command.command);
      control != nullptr && control->action == SaleAction::kClose && status == Status::kOk) {
    unanswered_closes_.emplace_back(control->sale_id, command.origin);
  } else {
    answer_with_version(command.origin, result);
  }
  proposed_commands_.pop_front();
}

void RootLeader::answer_closes() {
  std::erase_if(unanswered_closes_, [this](const auto& close) {
    if (is_alarm_pending(*context_.state.get_directory().find_by_id(close.first))) {
      return false;
    }
    answer_with_version(close.second, {Status::kOk});
    return true;
  });
}

void RootLeader::queue_creation(const Origin& origin, const CreateRequest& request, TimePoint now) {
  if (!is_valid_sale_name(request.name) || !is_valid_settings(request.settings)) {
    throw DecodeError("create request has an invalid name or settings");
  }
  queue_command(
      origin,
      CreateCommand{
          .name = std::string(request.name),
          .settings = request.settings,
          .expected_version = request.expected_version,
          .hash_key = request.hash_key,
          // A root that restarts early must not use shards that the tree cannot reach yet.
          .shard_count =
              std::min(context_.shard_count, context_.combiners.get_routed_shard_count()),
          .id_offset = static_cast<std::uint32_t>(context_.environment.generate_random())},
      "create", fmt::format("sale={} capacity={}", request.name, request.settings.capacity),
      request.actor, now);
}

void RootLeader::queue_control(const Origin& origin, const ControlRequest& request, TimePoint now) {
  const auto action_index = static_cast<std::size_t>(request.action);
  if (action_index >= kActionNames.size()) {
    throw DecodeError("control request has an invalid action");
  }
  queue_command(origin,
                ControlCommand{0, request.sale_id, request.action, request.expected_version},
                kActionNames.at(action_index),
                fmt::format("sale={}", get_sale_name(request.sale_id)), request.actor, now);
}

void RootLeader::queue_edit(const Origin& origin, const EditRequest& request, TimePoint now) {
  if (!is_valid_edit(request.edit)) {
    throw DecodeError("edit request has invalid settings");
  }
  queue_command(
      origin, EditCommand{0, request.sale_id, request.edit, request.expected_version}, "edit",
      fmt::format("sale={}{}", get_sale_name(request.sale_id), describe_edit(request.edit)),
      request.actor, now);
}

void RootLeader::queue_command(const Origin& origin, RootCommand command, std::string_view action,
                               std::string_view details, ByteView actor, TimePoint now) {
  queued_commands_.push_back({origin, std::move(command),
                              fmt::format("action={} {} token={:?}", action, details, actor),
                              now + kRequestTimeout, context_.replica.request_read()});
}

std::string_view RootLeader::get_sale_name(SaleId sale_id) const {
  const SaleRecord* record = context_.state.get_directory().find_by_id(sale_id);
  return record == nullptr ? std::string_view() : record->name;
}

void RootLeader::answer_with_version(const Origin& origin, const CommandResult& result) {
  Bytes body = encode(context_.state.get_directory().get_version());
  if (result.conflict) {
    append_encoded(body, *result.conflict);
  }
  context_.combiners.send_answer(origin, {.status = result.status, .body = body});
}

void RootLeader::handle_session_message(std::uint8_t shard, LinkKey link,
                                        const ShardMessage& message) {
  if (const auto* report = std::get_if<Report>(&message)) {
    visit_packed_list<LedgerReport>(report->ledgers, [&](const LedgerReport& ledger) {
      record_report({shard, ledger});
    });
  } else if (const auto* prefix = std::get_if<PrefixReport>(&message)) {
    barriers_.handle_report(shard, *prefix);
  } else if (const auto* deliveries = std::get_if<DeliveryReport>(&message)) {
    barriers_.handle_report(shard, *deliveries);
  } else if (const auto* gaps = std::get_if<LateGapReport>(&message)) {
    barriers_.handle_report(shard, *gaps);
  } else if (const auto* reply = std::get_if<DeliveryBarrierReply>(&message)) {
    barriers_.handle_reply(shard, *reply);
  } else if (const auto* barrier = std::get_if<Barrier>(&message)) {
    confirmed_actions_.add_item([this, shard, link, echo = *barrier] {
      if (sessions_.has_session(shard, link)) {
        sessions_.send_message(
            shard, Barrier{echo.number, loss_detector_.is_checking() || !withheld_blocks_.empty()});
      }
    });
  } else if (const auto* returns = std::get_if<ReturnReport>(&message)) {
    transfers_.handle_report(shard, *returns);
  } else if (const auto* changes = std::get_if<ChangeReport>(&message)) {
    needs_empty_cut_ = needs_empty_cut_ || !changes->changes.empty();
    propose_empty_cut();
    const RootCommand command = ChangeCommand{shard, unpack_list<LedgerChange>(changes->changes)};
    proposed_changes_.push_back(
        {context_.replica.propose_command(encode(command)), shard, changes->number});
  } else if (std::holds_alternative<JoinConfirmation>(message)) {
    loss_detector_.confirm_join(shard);
  } else if (const auto* memory = std::get_if<MemoryReport>(&message)) {
    full_groups_[get_shard_group(shard)] = memory->is_full;
  } else if (const auto* loss = std::get_if<LossReport>(&message)) {
    spdlog::critical("shard {} has lost committed keys of sale_id {}; stopping that sale", shard,
                     loss->sale_id);
    propose_command(FailSaleCommand{loss->sale_id});
    lost_sales_.insert(loss->sale_id);
  }
}

bool RootLeader::can_schedule_be_due(TimePoint now) const {
  const std::optional<WallTime> due_time = context_.state.get_next_scheduled_time();
  return due_time && *due_time <= context_.replica.get_clock().estimate_max_time(now);
}

bool RootLeader::is_schedule_undecided(TimePoint now) const {
  const std::optional<WallTime> due_time = context_.state.get_next_scheduled_time();
  const raft::GroupClock& clock = context_.replica.get_clock();
  return due_time && clock.get_confirmed_time(now) < *due_time &&
         *due_time <= clock.estimate_max_median_time(now);
}

TimePoint RootLeader::release_deferred_reports(TimePoint now) {
  if (deferred_reports_.empty()) {
    return kNever;
  }
  const bool needs_clocks = can_schedule_be_due(now);
  if (needs_clocks && context_.replica.get_clock().get_confirmed_time(now) == 0) {
    return kNever;
  }
  const bool is_undecided = is_schedule_undecided(now);
  for (; !deferred_reports_.empty(); deferred_reports_.pop_front()) {
    const DeferredReport& report = deferred_reports_.front();
    if (needs_clocks && report.read_number > context_.replica.get_confirmed_read()) {
      return kNever;
    }
    if (is_undecided && now < report.deadline) {
      return report.deadline;
    }
    next_schedule_proposal_time_ = now;
    // A shard repeats its reports in a new session.
    if (sessions_.has_session(report.shard, report.link)) {
      handle_session_message(report.shard, report.link, decode<ShardMessage>(report.message));
    }
  }
  return kNever;
}

void RootLeader::record_report(const ShardReport& report) {
  const auto [entry, is_new] =
      report_indexes_.try_emplace({report.report.sale_id, report.shard}, reports_.size());
  if (is_new) {
    reports_.push_back(report);
  } else {
    reports_[entry->second] = report;
  }
}

void RootLeader::complete_join(std::uint8_t shard, LinkKey link, const Join& join) {
  if (!context_.shards.is_connected(link) ||
      !sessions_.start_session(shard, link, join.shard_term)) {
    return;
  }
  loss_detector_.check_join(shard, join);
  std::erase_if(proposed_changes_, [shard](const auto& changes) { return changes.shard == shard; });
  std::erase_if(withheld_blocks_, [shard](const auto& entry) { return entry.first == shard; });
  boost::unordered_flat_map<SaleId, LedgerIndex> joined_lengths;
  for (const AllocatedLength& served : join.allocated_lengths) {
    joined_lengths[served.sale_id] = served.length;
  }
  // A client may have those blocks, so the shard cannot answer for their keys without them.
  for (const AllocatedLength& deliverable : join.deliverable_lengths) {
    joined_lengths[deliverable.sale_id] = deliverable.length;
  }
  JoinReply reply{.join_id = join.join_id, .changes = context_.state.list_changes(shard)};
  for (const auto& [sale_id, allocation] : context_.state.get_allocations()) {
    if (shard >= allocation.shards.size() || allocation.shards[shard].allocated_length == 0) {
      continue;
    }
    const Allocation::ShardPrefix& prefix = allocation.shards[shard];
    LedgerIndex allocated_length = prefix.allocated_length;
    for (const Block& block : prefix.retained_blocks) {
      if (context_.replica.is_log_verified() || block.range.first_index < joined_lengths[sale_id]) {
        reply.retained_blocks.push_back({sale_id, block});
      } else {
        withheld_blocks_.emplace_back(shard, SaleBlock{sale_id, block});
        allocated_length = std::min(allocated_length, block.range.first_index);
      }
    }
    reply.allocated_lengths.push_back({sale_id, allocated_length});
    if (!prefix.retained_blocks.empty()) {
      reply.reported_keys.push_back({sale_id, prefix.reported_length, prefix.key_checksum});
    }
  }
  transfers_.restart_streams(shard, reply);
  sessions_.send_message(shard, reply);
  sessions_.send_message(shard, context_.state.get_tick());
  barriers_.restart_session(shard);
}

void RootLeader::send_blocks() {
  for (std::uint8_t shard = 0; shard < kMaxShardCount; ++shard) {
    if (Bytes& blocks = unsent_blocks_.at(shard); !blocks.empty()) {
      sessions_.send_message(shard, BlockSet{blocks});
      blocks.clear();
    }
  }
}

void RootLeader::acknowledge_changes() {
  for (; !proposed_changes_.empty() &&
         proposed_changes_.front().index <= context_.replica.get_applied_index();
       proposed_changes_.pop_front()) {
    const ProposedChanges& changes = proposed_changes_.front();
    sessions_.send_message(changes.shard, ChangeAcknowledgement{changes.report_number});
  }
}

void RootLeader::propose_detected_loss() {
  if (const auto command = loss_detector_.take_command()) {
    propose_command(*command);
    barriers_.declare_lost_commits();
  }
  // Only after that command does a change get a version that every child accepts.
  for (const SaleId sale_id : loss_detector_.take_contradicted_sales()) {
    stop_finished_sale(sale_id);
  }
}

void RootLeader::propose_empty_cut() {
  // During the check it could conceal a lost cut.
  if (!loss_detector_.is_checking() && std::exchange(needs_empty_cut_, false)) {
    propose_command(CutCommand{});
  }
}

void RootLeader::release_withheld_blocks() {
  for (const auto& [shard, block] : std::exchange(withheld_blocks_, {})) {
    if (loss_detector_.has_lost_commits()) {
      stop_finished_sale(block.sale_id);
    } else if (!lost_sales_.contains(block.sale_id)) {
      append_encoded(unsent_blocks_.at(shard), block);
    }
  }
  send_blocks();
}

void RootLeader::stop_finished_sale(SaleId sale_id) {
  const SaleRecord* record = context_.state.get_directory().find_by_id(sale_id);
  if (record != nullptr && !is_unfinished(*record) && record->state < SaleState::kDeleted) {
    spdlog::critical("the root may have lost the last seats of sale_id {}; stopping that sale",
                     sale_id);
    propose_command(FailSaleCommand{sale_id});
  }
}

void RootLeader::start_reads(TimePoint now) {
  reads_.release_confirmed(
      [&](const auto& read) { barriers_.start_read(read.first, read.second, now); });
}

// The waits are measured from the last grant, so neither a slow commit nor a failover adds to them.
void RootLeader::start_alarms(TimePoint now) {
  const auto get_grant_age = [&](SaleId sale_id) -> Duration {
    const WallTime grant_time = context_.state.get_directory().find_by_id(sale_id)->sealed_at;
    const WallTime time = context_.replica.get_clock().estimate_time(now);
    return std::min<WallTime>(std::max(time, grant_time) - grant_time, kMaxAlarmWait / 1us) * 1us;
  };
  // No winner has a reply before the commit, however long that took.
  for (const SaleId sale_id : std::exchange(sealed_sales_, {})) {
    barriers_.start_alarm(sale_id, std::max(kMaxAlarmWait - get_grant_age(sale_id), kTargetDelay),
                          now);
  }
  // The previous leader's clock may have been ahead, and another failover may follow.
  for (const SaleId sale_id : std::exchange(inherited_alarms_, {})) {
    barriers_.start_alarm(sale_id, kDeliveryTimeout - get_grant_age(sale_id), now);
  }
}

void RootLeader::propose_cut(TimePoint now) {
  if (reports_.empty()) {
    return;
  }
  CutCommand cut{context_.replica.get_clock().estimate_time(now), reports_};
  reports_.clear();
  report_indexes_.clear();
  // The first shard rotates, so that the last seats favour none.
  const std::uint32_t first_shard = cut_count_++ % context_.shard_count;
  const auto get_rank = [first_shard](const ShardReport& report) {
    return static_cast<std::uint8_t>(report.shard - first_shard);
  };
  std::stable_sort(cut.reports.begin(), cut.reports.end(),
                   [get_rank](const ShardReport& left, const ShardReport& right) {
                     return get_rank(left) < get_rank(right);
                   });
  propose_command(RootCommand(std::move(cut)));
}

bool RootLeader::exceeds_memory_budget(const RootCommand& command) const {
  const auto* creation = std::get_if<CreateCommand>(&command);
  return creation != nullptr && full_groups_.any() &&
         context_.state.get_directory().find_by_name(creation->name) == nullptr;
}

void RootLeader::propose_admin_commands(TimePoint now) {
  const auto set_time = [&](auto& command) {
    if constexpr (requires { command.time; }) {
      command.time = context_.replica.get_clock().get_confirmed_time(now);
    }
  };
  for (; !queued_commands_.empty() &&
         queued_commands_.front().read_number <= context_.replica.get_confirmed_read();
       queued_commands_.pop_front()) {
    if (exceeds_memory_budget(queued_commands_.front().command)) {
      answer_with_version(queued_commands_.front().origin, {Status::kMemoryFull});
      continue;
    }
    std::visit(set_time, queued_commands_.front().command);
    propose_command(queued_commands_.front().command);
    proposed_commands_.push_back(std::move(queued_commands_.front()));
  }
}

void RootLeader::repeat_format2_pauses(TimePoint now) {
  for (const SaleId sale_id : std::exchange(format2_paused_sales_, {})) {
    propose_command(ControlCommand{context_.replica.get_clock().estimate_time(now), sale_id,
                                   SaleAction::kPause,
                                   context_.state.get_directory().find_by_id(sale_id)->version});
  }
}

TimePoint RootLeader::propose_schedule(TimePoint now) {
  const std::optional<WallTime> due_time = context_.state.get_next_scheduled_time();
  if (!due_time) {
    return kNever;
  }
  const raft::GroupClock& clock = context_.replica.get_clock();
  if (const WallTime time = clock.get_confirmed_time(now); *due_time <= time) {
    if (now >= next_schedule_proposal_time_) {
      propose_command(ScheduleCommand{time});
      next_schedule_proposal_time_ = now + kScheduleCheckInterval;
    }
    return next_schedule_proposal_time_;
  }
  if (const WallTime time = clock.estimate_median_time(now); *due_time > time) {
    return now + std::min<WallTime>(*due_time - time, kMaxScheduleWait / 1us) * 1us;
  }
  if (now >= next_clock_poll_time_) {
    // The followers' replies carry their clocks.
    (void)context_.replica.request_read();
    next_clock_poll_time_ = now + kScheduleCheckInterval;
  }
  return next_clock_poll_time_;
}

TimePoint RootLeader::propose_tick(TimePoint now) {
  if (!context_.state.has_open_sale()) {
    return kNever;
  }
  if (now >= next_tick_time_) {
    propose_command(TickCommand{});
    next_tick_time_ = now + kRootTickInterval;
  }
  return next_tick_time_;
}

void RootLeader::publish_tick() {
  const RootTick tick = context_.state.get_tick();
  if (std::exchange(published_tick_, tick).count != tick.count) {
    sessions_.broadcast_message(tick);
  }
}

}  // namespace tallytree
