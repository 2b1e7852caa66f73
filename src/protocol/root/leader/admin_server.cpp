#include "protocol/root/leader/admin_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <utility>

#include "protocol/root/state/command_rules.h"
#include "protocol/storage/convert_fields.h"

namespace tallytree {
namespace {

using root_format::ControlCommand;
using root_format::CreateCommand;
using root_format::EditCommand;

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

AdminServer::AdminServer(const RootLeaderContext& context) : context_(context) {
  for (const auto& [version, record] : context_.state.get_directory().get_records()) {
    used_shard_count_ = std::max(used_shard_count_, record->shard_count);
    needs_pause_times_ = needs_pause_times_ || lacks_pause_time(*record);
  }
}

void AdminServer::handle_request(const Origin& origin, const Request& request, TimePoint now) {
  if (std::holds_alternative<SyncRequest>(request)) {
    sync_requests_.add_item(origin);
  } else if (const auto* creation = std::get_if<CreateRequest>(&request)) {
    queue_creation(origin, *creation, now);
  } else if (const auto* control = std::get_if<ControlRequest>(&request)) {
    queue_control(origin, *control, now);
  } else if (const auto* edit = std::get_if<EditRequest>(&request)) {
    queue_edit(origin, *edit, now);
  } else {
    throw DecodeError("the root received a request that is meant for a shard");
  }
}

void AdminServer::handle_command_result(const CommandResult& result) {
  const PendingCommand& command = proposed_commands_.front();
  const auto* control = std::get_if<ControlCommand>(&command.command);
  // The alarm will change the sale's version, and the gateway then repeats the deletion.
  const bool is_early_deletion =
      control != nullptr && control->action == SaleAction::kDelete &&
      result.status == Status::kInvalidState &&
      !is_unfinished(*context_.state.get_directory().find_by_id(control->sale_id));
  const Status status = is_early_deletion ? Status::kVersionConflict : result.status;
  if (status != Status::kVersionConflict) {
    const bool is_accepted = status == Status::kOk || status == Status::kCreated;
    spdlog::info("admin action {}: {}", is_accepted ? "accepted" : "refused", command.description);
  }
  if (status == Status::kCreated) {
    used_shard_count_ =
        std::max(used_shard_count_, std::get<CreateCommand>(command.command).shard_count);
  }
  if (is_early_deletion ||
      (control != nullptr && control->action == SaleAction::kClose && status == Status::kOk)) {
    deferred_answers_.push_back({control->sale_id, command.origin, status});
  } else {
    answer_with_version(command.origin, result);
  }
  proposed_commands_.pop_front();
}

void AdminServer::flush_answers(TimePoint now) {
  while (!queued_commands_.empty() && queued_commands_.front().deadline <= now) {
    queued_commands_.pop_front();
  }
  // Both an accepted close and an alarm change the version.
  if (const std::uint64_t version = context_.state.get_directory().get_version();
      std::exchange(checked_version_, version) == version) {
    return;
  }
  std::erase_if(deferred_answers_, [this](const DeferredAnswer& answer) {
    if (is_alarm_pending(*context_.state.get_directory().find_by_id(answer.sale_id))) {
      return false;
    }
    answer_with_version(answer.origin, {answer.status});
    return true;
  });
}

void AdminServer::queue_creation(const Origin& origin, const CreateRequest& request,
                                 TimePoint now) {
  if (!is_valid_sale_name(request.name) || !is_valid_settings(request.settings)) {
    throw DecodeError("create request has an invalid name or settings");
  }
  queue_command(
      origin,
      CreateCommand{
          .name = std::string(request.name),
          .settings = convert_fields<root_format::Settings>(request.settings),
          .expected_version = request.expected_version,
          .hash_key = request.hash_key,
          // A root that restarts early must not use shards that the tree cannot reach yet.
          .shard_count =
              std::min(context_.shard_count, context_.combiners.get_routed_shard_count()),
          .id_offset = static_cast<std::uint32_t>(context_.environment.generate_random())},
      "create", fmt::format("sale={} capacity={}", request.name, request.settings.capacity),
      request.actor, now);
}

void AdminServer::queue_control(const Origin& origin, const ControlRequest& request,
                                TimePoint now) {
  const auto action_index = static_cast<std::size_t>(request.action);
  if (action_index >= kActionNames.size()) {
    throw DecodeError("control request has an invalid action");
  }
  queue_command(origin,
                ControlCommand{0, request.sale_id, request.action, request.expected_version},
                kActionNames.at(action_index),
                fmt::format("sale={}", get_sale_name(request.sale_id)), request.actor, now);
}

void AdminServer::queue_edit(const Origin& origin, const EditRequest& request, TimePoint now) {
  if (!is_valid_edit(request.edit)) {
    throw DecodeError("edit request has invalid settings");
  }
  queue_command(
      origin,
      EditCommand{0, request.sale_id, convert_fields<root_format::Edit>(request.edit),
                  request.expected_version},
      "edit", fmt::format("sale={}{}", get_sale_name(request.sale_id), describe_edit(request.edit)),
      request.actor, now);
}

void AdminServer::queue_command(const Origin& origin, root_format::Command command,
                                std::string_view action, std::string_view details, ByteView actor,
                                TimePoint now) {
  queued_commands_.push_back({origin, std::move(command),
                              fmt::format("action={} {} token={:?}", action, details, actor),
                              now + kRequestTimeout, context_.replica.request_read()});
}

std::string_view AdminServer::get_sale_name(SaleId sale_id) const {
  const SaleRecord* record = context_.state.get_directory().find_by_id(sale_id);
  return record == nullptr ? std::string_view() : record->name;
}

void AdminServer::answer_with_version(const Origin& origin, const CommandResult& result) {
  Bytes body = encode(context_.state.get_directory().get_version());
  if (result.conflict) {
    append_encoded(body, *result.conflict);
  }
  context_.combiners.send_answer(origin, {.status = result.status, .body = body});
}

bool AdminServer::exceeds_memory_budget(const root_format::Command& command) const {
  const auto* creation = std::get_if<CreateCommand>(&command);
  return creation != nullptr && full_groups_.any() &&
         context_.state.get_directory().find_by_name(creation->name) == nullptr;
}

void AdminServer::propose_commands(TimePoint now) {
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
    context_.propose_command(queued_commands_.front().command);
    proposed_commands_.push_back(std::move(queued_commands_.front()));
  }
}

void AdminServer::answer_sync_requests(Status status) {
  sync_requests_.release_confirmed(
      [&](const Origin& origin) { answer_with_version(origin, {status}); });
}

void AdminServer::propose_pause_times(TimePoint now) {
  if (std::exchange(needs_pause_times_, false)) {
    pause_times_index_ = context_.propose_command(
        root_format::TimestampPausesCommand{context_.replica.get_clock().estimate_time(now)});
  }
}

}  // namespace tallytree
