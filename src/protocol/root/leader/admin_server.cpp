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

// Covers the two round trips and ReadIndexes of a retry, also between regions.
constexpr Duration kRetryTimeout = 500ms;

// About 2,000 creations, whose application takes a few milliseconds.
constexpr std::size_t kMaxCommandListSize = std::size_t{256} << 10U;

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

std::string describe_tour_edit(const TourEdit& edit) {
  const auto describe_field = [](std::string_view name, const auto& value) {
    return value ? fmt::format(" {}={}", name, *value) : "";
  };
  return describe_field("max_per_customer", edit.max_per_customer) +
         describe_field("max_claims_per_customer", edit.max_claims_per_customer) +
         describe_field("public_availability", edit.has_public_availability);
}

// Throws DecodeError.
std::string_view get_action_name(SaleAction action) {
  const auto index = static_cast<std::size_t>(action);
  if (index >= kActionNames.size()) {
    throw DecodeError("control request has an invalid action");
  }
  return kActionNames.at(index);
}

bool is_close(const root_format::Command& command) {
  return std::visit(
      [](const auto& alternative) {
        if constexpr (requires { alternative.action; }) {
          return alternative.action == SaleAction::kClose;
        }
        return false;
      },
      command);
}

}  // namespace

AdminServer::AdminServer(const RootLeaderContext& context) : context_(context) {
  for (const auto& [version, record] : context_.state.get_directory().get_records()) {
    needs_pause_times_ = needs_pause_times_ || lacks_pause_time(*record);
  }
}

void AdminServer::handle_request(const Origin& origin, const Request& request, TimePoint now) {
  std::visit(
      [&]<class Type>(const Type& alternative) {
        if constexpr (std::is_same_v<Type, SyncRequest>) {
          sync_requests_.add_item(origin);
        } else if constexpr (requires { this->queue_request(origin, alternative, now); }) {
          queue_request(origin, alternative, now);
        } else {
          throw DecodeError("the root received a request that is meant for a shard");
        }
      },
      request);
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
  if (status != Status::kVersionConflict && !command.description.empty()) {
    const bool is_accepted = status == Status::kOk || status == Status::kCreated;
    spdlog::info("admin action {}: {}", is_accepted ? "accepted" : "refused", command.description);
  }
  if (const auto* tour_control = std::get_if<root_format::ControlTourCommand>(&command.command)) {
    if (status == Status::kVersionConflict) {
      retried_tours_.insert(tour_control->tour_id);
    } else {
      retried_tours_.erase(tour_control->tour_id);
    }
  }
  if (is_early_deletion || (status == Status::kOk && is_close(command.command))) {
    deferred_answers_.push_back({command.command, command.origin, status});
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
    if (has_pending_alarm(answer.control)) {
      return false;
    }
    answer_with_version(answer.origin, {answer.status});
    return true;
  });
}

void AdminServer::queue_request(const Origin& origin, const CreateRequest& request, TimePoint now) {
  if (!is_valid_sale_name(request.name) || !is_valid_settings(request.settings)) {
    throw DecodeError("create request has an invalid name or settings");
  }
  queue_command(
      origin,
      CreateCommand{.name = std::string(request.name),
                    .settings = convert_fields<root_format::Settings>(request.settings),
                    .expected_version = request.expected_version,
                    .hash_key = request.hash_key,
                    .id_offset = static_cast<std::uint32_t>(context_.environment.generate_random()),
                    .tour_id = request.tour_id,
                    .is_movable = true},
      "create",
      fmt::format("sale={} capacity={}{}{}", request.name, request.settings.capacity,
                  request.tour_id == 0 ? "" : " tour=", get_tour_name(request.tour_id)),
      request.actor, now);
}

void AdminServer::queue_request(const Origin& origin, const ControlRequest& request,
                                TimePoint now) {
  queue_command(origin,
                ControlCommand{0, request.sale_id, request.action, request.expected_version},
                get_action_name(request.action),
                fmt::format("sale={}", get_sale_name(request.sale_id)), request.actor, now);
}

void AdminServer::queue_request(const Origin& origin, const EditRequest& request, TimePoint now) {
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

void AdminServer::queue_request(const Origin& origin, const CreateTourRequest& request,
                                TimePoint now) {
  const TourSettings& settings = request.settings;
  if (!is_valid_sale_name(request.name) || !is_valid_tour_settings(settings)) {
    throw DecodeError("request to create a tour has an invalid name or settings");
  }
  queue_command(
      origin,
      root_format::CreateTourCommand{
          std::string(request.name), convert_fields<root_format::TourSettings>(settings),
          request.hash_key, 0, static_cast<std::uint32_t>(context_.environment.generate_random())},
      "create",
      fmt::format("tour={}{}", request.name,
                  describe_tour_edit({settings.max_per_customer, settings.max_claims_per_customer,
                                      settings.has_public_availability})),
      request.actor, now);
}

void AdminServer::queue_request(const Origin& origin, const ControlTourRequest& request,
                                TimePoint now) {
  queue_command(
      origin,
      root_format::ControlTourCommand{0, request.tour_id, request.action, request.expected_version},
      get_action_name(request.action), fmt::format("tour={}", get_tour_name(request.tour_id)),
      request.actor, now);
}

void AdminServer::queue_request(const Origin& origin, const EditTourRequest& request,
                                TimePoint now) {
  if (!is_valid_tour_settings(merge_tour_edit({}, request.edit))) {
    throw DecodeError("request to edit a tour has invalid settings");
  }
  queue_command(
      origin,
      root_format::EditTourCommand{request.tour_id,
                                   convert_fields<root_format::TourEdit>(request.edit),
                                   request.expected_version},
      "edit",
      fmt::format("tour={}{}", get_tour_name(request.tour_id), describe_tour_edit(request.edit)),
      request.actor, now);
}

void AdminServer::queue_request(const Origin& origin, const PinRequest& request, TimePoint now) {
  queued_commands_.push_back(
      {origin, root_format::PinSaleCommand{request.sale_id}, {}, now + kRequestTimeout});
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

std::string_view AdminServer::get_tour_name(TourId tour_id) const {
  const TourRecord* tour = context_.state.get_directory().find_tour(tour_id);
  return tour == nullptr ? std::string_view() : tour->name;
}

void AdminServer::propose_shard_count(std::uint8_t shard_count, std::string_view actor) {
  spdlog::info("admin action accepted: action=resize shards={} token={:?}", shard_count, actor);
  context_.propose_command(root_format::SetShardCountCommand{shard_count});
  proposed_shard_count_ = shard_count;
}

// A child with an earlier configuration cannot reach the further shards.
std::uint8_t AdminServer::get_new_shard_count() const {
  return std::min(
      proposed_shard_count_.value_or(context_.shard_counts.select_new_count(context_.state)),
      context_.combiners.get_routed_shard_count());
}

bool AdminServer::has_pending_alarm(const root_format::Command& command) const {
  const SaleDirectory& directory = context_.state.get_directory();
  if (const auto* control = std::get_if<ControlCommand>(&command)) {
    return is_alarm_pending(*directory.find_by_id(control->sale_id));
  }
  return std::ranges::any_of(
      directory.list_tour_sales(std::get<root_format::ControlTourCommand>(command).tour_id),
      [](const SaleRecord* sale) { return is_alarm_pending(*sale); });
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
  // A retired shard sends no further report.
  const GroupMask groups = get_group_bit(context_.shard_counts.configured) * 2 - 1;
  return creation != nullptr && (full_groups_.to_ullong() & groups) != 0 &&
         context_.state.get_directory().find_by_name(creation->name) == nullptr;
}

void AdminServer::replace_lost_version(root_format::Command& command) const {
  auto* control = std::get_if<ControlCommand>(&command);
  if (control == nullptr || !context_.state.has_lost_commits()) {
    return;
  }
  if (const SaleRecord* record = context_.state.get_directory().find_by_id(control->sale_id)) {
    control->expected_version = std::min(control->expected_version, record->version);
  }
}

bool AdminServer::must_wait_for_retry(const root_format::Command& command) const {
  return std::visit(
      [this]<class Type>(const Type& alternative) {
        if constexpr (std::is_same_v<Type, ControlCommand> || std::is_same_v<Type, EditCommand>) {
          const SaleRecord* record = context_.state.get_directory().find_by_id(alternative.sale_id);
          return record != nullptr && retried_tours_.contains(record->tour_id);
        } else if constexpr (std::is_same_v<Type, CreateCommand>) {
          return retried_tours_.contains(alternative.tour_id);
        }
        return false;
      },
      command);
}

void AdminServer::end_retry_wait() {
  retried_tours_.clear();
  retry_deadline_ = kNever;
  for (; !waiting_commands_.empty(); waiting_commands_.pop_back()) {
    queued_commands_.push_front(std::move(waiting_commands_.back()));
  }
}

TimePoint AdminServer::propose_commands(TimePoint now) {
  if (retried_tours_.empty() || now >= retry_deadline_) {
    end_retry_wait();
  } else {
    retry_deadline_ = std::min(retry_deadline_, now + kRetryTimeout);
  }
  const auto complete_command = [&](auto& command) {
    if constexpr (requires { command.shard_count; }) {
      command.shard_count = get_new_shard_count();
    }
    if constexpr (requires { command.time; }) {
      command.time = context_.replica.get_clock().get_confirmed_time(now);
    }
  };
  // One entry is in flight, so the entries grow with the backlog, and a request that times out in
  // it never enters the log.
  if (!proposed_commands_.empty()) {
    return retry_deadline_;
  }
  Bytes commands;
  for (; !queued_commands_.empty() && commands.size() < kMaxCommandListSize &&
         queued_commands_.front().read_number <= context_.replica.get_confirmed_read();
       queued_commands_.pop_front()) {
    if (queued_commands_.front().deadline <= now) {
      continue;
    }
    if (must_wait_for_retry(queued_commands_.front().command)) {
      waiting_commands_.push_back(std::move(queued_commands_.front()));
      continue;
    }
    if (exceeds_memory_budget(queued_commands_.front().command)) {
      answer_with_version(queued_commands_.front().origin, {Status::kMemoryFull});
      continue;
    }
    std::visit(complete_command, queued_commands_.front().command);
    replace_lost_version(queued_commands_.front().command);
    append_encoded(commands, root_format::encode_command(queued_commands_.front().command));
    proposed_commands_.push_back(std::move(queued_commands_.front()));
  }
  if (!commands.empty()) {
    context_.propose_command(root_format::CommandList{commands});
  }
  return retry_deadline_;
}

void AdminServer::answer_sync_requests(Status status) {
  sync_requests_.release_confirmed([&](const Origin& origin) {
    const Bytes body = encode(
        SyncAnswer{context_.state.get_directory().get_version(), context_.state.get_tick().count});
    context_.combiners.send_answer(origin, {.status = status, .body = body});
  });
}

void AdminServer::propose_pause_times(TimePoint now) {
  if (std::exchange(needs_pause_times_, false)) {
    pause_times_index_ = context_.propose_command(
        root_format::TimestampPausesCommand{context_.replica.get_clock().estimate_time(now)});
  }
}

}  // namespace tallytree
