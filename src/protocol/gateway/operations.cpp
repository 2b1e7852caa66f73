#include "protocol/gateway/operations.h"

#include <algorithm>
#include <utility>

#include "protocol/gateway/admin_steps.h"
#include "protocol/gateway/key_routing.h"
#include "protocol/gateway/list_void.h"
#include "protocol/gateway/page_collector.h"
#include "protocol/gateway/tour_operations.h"

namespace tallytree {
namespace {

using RecordStep = std::function<void(const SaleRecord&)>;

// Calls `step` with this gateway's record of the sale, or finishes with kUnknownSale.
void use_record(TaskRunner& runner, const TaskPointer& task, const std::string& sale,
                const RecordStep& step) {
  const SaleRecord* record = runner.get_directory().find_by_name(sale);
  if (const auto status = find_absence_status(*task, record)) {
    runner.finish_task(*task, {*status});
  } else {
    step(*record);
  }
}

void use_current_record(TaskRunner& runner, const TaskPointer& task, const std::string& sale,
                        const RecordStep& step) {
  runner.synchronize_directory(
      task, [&runner, task, sale, step] { use_record(runner, task, sale, step); });
}

// A stale record is enough to route a request, but only the root can say that there is none.
void use_any_record(TaskRunner& runner, const TaskPointer& task, const std::string& sale,
                    const RecordStep& step) {
  const bool is_known = runner.get_directory().find_by_name(sale) != nullptr;
  (is_known ? use_record : use_current_record)(runner, task, sale, step);
}

// The same for an operation on a key, which must have a tag in a tour.
template <class KeyOperation>
void use_key_record(TaskRunner& runner, const TaskPointer& task, const KeyOperation& operation,
                    const RecordStep& step) {
  use_any_record(runner, task, operation.sale,
                 [&runner, task, key = operation.key, step](const SaleRecord& record) {
                   if (get_routing_text(record, key).empty()) {
                     runner.finish_task(*task, {Status::kUntaggedKey});
                   } else {
                     step(record);
                   }
                 });
}

// Finishes `task` with a reading, or with `deleted_status` if the sale has been deleted.
void read_sale(TaskRunner& runner, const TaskPointer& task, ReadRequest request,
               Status deleted_status) {
  runner.send_request(task, kRootGroup, request,
                      [&runner, task, deleted_status](const Answer& answer) {
                        runner.finish_task(*task, answer.status == Status::kUnknownSale
                                                      ? OperationResult{deleted_status}
                                                      : create_read_result(answer));
                      });
}

// Follows kWrongShard for `request`, which is an encoded claim, lookup, confirmation or release.
void send_to_current_shard(TaskRunner& runner, const TaskPointer& task, const Bytes& request);

void send_key_request(TaskRunner& runner, const TaskPointer& task, GroupIndex group,
                      const Request& request) {
  runner.send_request(task, group, request,
                      [&runner, task, group, encoded = encode(request)](const Answer& answer) {
                        if (answer.status == Status::kWrongShard) {
                          send_to_current_shard(runner, task, encoded);
                        } else {
                          runner.finish_task(*task, create_key_result(group, answer));
                        }
                      });
}

// Sends the release that follows `probe`.
void send_release(TaskRunner& runner, const TaskPointer& task, GroupIndex group,
                  HoldRequest probe) {
  probe.is_key_allocated = true;
  runner.send_request(task, group, probe, [&runner, task, group](const Answer& answer) {
    // Another copy of this request could still take effect after kNoSeat.
    runner.finish_task(*task, answer.status == Status::kNoSeat
                                  ? OperationResult{Status::kUnavailable}
                                  : create_key_result(group, answer));
  });
}

void send_hold_request(TaskRunner& runner, const TaskPointer& task, GroupIndex group,
                       const HoldRequest& request) {
  runner.send_request(task, group, request,
                      [&runner, task, group, encoded = encode(request)](const Answer& answer) {
                        if (answer.status == Status::kVersionConflict) {
                          send_release(runner, task, group, decode<HoldRequest>(encoded));
                        } else if (answer.status == Status::kWrongShard) {
                          send_to_current_shard(runner, task,
                                                encode(Request(decode<HoldRequest>(encoded))));
                        } else if (const ClaimResult claim = create_claim_result(group, answer);
                                   is_confirmation(claim)) {
                          runner.finish_task(*task, {Status::kOk, create_confirmed_state(claim)});
                        } else {
                          runner.finish_task(*task, create_key_result(group, answer));
                        }
                      });
}

// kVersionConflict proves a later opening, so the next copy need not wait for the directory.
ClaimRequest create_next_copy(const TaskRunner& runner, ClaimRequest claim) {
  const SaleRecord* record = runner.get_directory().find_by_id(claim.sale_id);
  claim.opening_count =
      std::max(claim.opening_count + 1, record == nullptr ? 0 : record->opening_count);
  return claim;
}

void send_claim(TaskRunner& runner, const TaskPointer& task, GroupIndex group,
                const ClaimRequest& claim) {
  const auto handle_answer = [&runner, task, group, encoded = encode(claim)](const Answer& answer) {
    if (answer.status == Status::kVersionConflict) {
      send_claim(runner, task, group, create_next_copy(runner, decode<ClaimRequest>(encoded)));
    } else if (answer.status == Status::kWrongShard) {
      send_to_current_shard(runner, task, encode(Request(decode<ClaimRequest>(encoded))));
    } else {
      runner.finish_task(*task, create_key_result(group, answer));
    }
  };
  runner.send_request(task, group, claim, handle_answer);
}

void send_to_current_shard(TaskRunner& runner, const TaskPointer& task, const Bytes& request) {
  runner.synchronize_directory(task, [&runner, task, request] {
    // The id is the first field of each of these requests.
    const SaleRecord* record =
        runner.get_directory().find_by_id(Decoder(ByteView(request).substr(1)).read<SaleId>());
    if (const auto status = find_absence_status(*task, record)) {
      return runner.finish_task(*task, {*status});
    }
    const auto decoded = decode<Request>(request);
    if (const auto* claim = std::get_if<ClaimRequest>(&decoded)) {
      send_claim(runner, task, select_key_group(*record, claim->key), *claim);
    } else if (const auto* hold = std::get_if<HoldRequest>(&decoded)) {
      send_hold_request(runner, task, select_key_group(*record, hold->key), *hold);
    } else {
      send_key_request(runner, task,
                       select_key_group(*record, std::get<LookupRequest>(decoded).key), decoded);
    }
  });
}

void finish_with_record(TaskRunner& runner, const TaskPointer& task, const std::string& sale,
                        Status status) {
  const SaleRecord* record = runner.get_directory().find_by_name(sale);
  // Without a record, the sale has been deleted and compacted since.
  runner.finish_task(*task, record == nullptr ? OperationResult{Status::kUnavailable}
                                              : OperationResult{status, *record});
}

template <class AdminOperation>
void handle_version_conflict(TaskRunner& runner, const TaskPointer& task,
                             const AdminOperation& operation);

void send_creation(TaskRunner& runner, const TaskPointer& task, const CreateSale& operation) {
  const SaleRecord* record = runner.get_directory().find_by_name(operation.sale);
  TourId tour_id = 0;
  if (!operation.tour.empty()) {
    const TourRecord* tour = find_tour_or_finish(runner, *task, operation.tour);
    if (tour == nullptr) {
      return;
    }
    tour_id = tour->id;
  }
  // With version 0, the root changes no existing sale.
  const bool may_replace = operation.existence != SaleExistence::kForbidden;
  const std::uint64_t version =
      record == nullptr || !may_replace ? 0 : select_version(operation, *record);
  send_admin_request(
      runner, task,
      CreateRequest{operation.sale, operation.settings, version, operation.actor,
                    operation.hash_key, tour_id},
      [&runner, task, operation, may_replace] {
        if (may_replace) {
          handle_version_conflict(runner, task, operation);
        } else {
          runner.finish_task(*task,
                             {Status::kSaleExists, SaleConflict{.state = SaleState::kScheduled}});
        }
      },
      [&runner, task, sale = operation.sale](Status status) {
        finish_with_record(runner, task, sale, status);
      });
}

// Each admin operation first synchronizes the directory. That read, which is safe to repeat, also
// moves the lane away from a failed parent, so that kIndeterminate needs a failure just after it.
void run_operation(TaskRunner& runner, const TaskPointer& task, const CreateSale& operation) {
  const auto send = [&runner, task, operation] { send_creation(runner, task, operation); };
  if (operation.existence != SaleExistence::kRequired) {
    return runner.synchronize_directory(task, send);
  }
  // A name is never reused, so a deletion after this check cannot make the request create a sale.
  use_current_record(runner, task, operation.sale,
                     [send](const SaleRecord& /*record*/) { send(); });
}

void run_operation(TaskRunner& runner, const TaskPointer& task, const EditSale& operation) {
  use_current_record(runner, task, operation.sale, [&runner, task, operation](const auto& record) {
    send_admin_request(
        runner, task,
        EditRequest{record.id, operation.edit, select_version(operation, record), operation.actor},
        [&runner, task, operation] { handle_version_conflict(runner, task, operation); },
        [&runner, task, sale = operation.sale](Status status) {
          finish_with_record(runner, task, sale, status);
        });
  });
}

// Finishes a control that the root has accepted. `previous_state` is from after the task's start.
void finish_control(TaskRunner& runner, const TaskPointer& task, SaleId sale_id, SaleAction action,
                    SaleState previous_state, TourId tour_id) {
  const SaleRecord* record = runner.get_directory().find_by_id(sale_id);
  if (action == SaleAction::kDelete) {
    // The shards free the customers' unconfirmed seats when they log the deletion.
    const TourRecord* tour = runner.get_directory().find_tour(tour_id);
    const Request request = SyncTourRequest{tour_id};
    send_to_shards(runner, task, tour != nullptr ? tour->shard_count : 0, {&request, 1},
                   [&runner, task] { runner.finish_task(*task, {Status::kOk}); });
  } else if (action == SaleAction::kOpen && previous_state == SaleState::kScheduled &&
             record != nullptr && get_seat_state(*record) == SaleState::kOpen) {
    // The sale has opened during this task, and every count was 0 then, so no shard is needed.
    runner.finish_task(*task, {Status::kOk, SaleReading{.sale_id = sale_id,
                                                        .settings = record->settings,
                                                        .tour = record->tour,
                                                        .shard_count = record->shard_count}});
  } else {
    // Only a pause and a resume depend on the shards. The others just lack their counts.
    if ((action == SaleAction::kOpen || action == SaleAction::kClose) && record != nullptr &&
        record->state < SaleState::kDeleted) {
      task->fallback_result =
          std::make_unique<OperationResult>(OperationResult{Status::kOk, *record});
    }
    // kUnknownSale would deny that the action has taken effect.
    read_sale(runner, task, {.sale_id = sale_id, .is_urgent = true}, Status::kIndeterminate);
  }
}

void run_operation(TaskRunner& runner, const TaskPointer& task, const ControlSale& operation) {
  // The root accepts the deletion of a deleted sale, since that may be a resent request.
  use_current_record(runner, task, operation.sale, [&runner, task, operation](const auto& record) {
    const auto send_control = [&runner, task, operation, id = record.id, state = record.state,
                               tour_id = record.tour_id,
                               version = select_version(operation, record)] {
      send_admin_request(
          runner, task, ControlRequest{id, operation.action, version, operation.actor},
          [&runner, task, operation] { handle_version_conflict(runner, task, operation); },
          [&runner, task, action = operation.action, id, state, tour_id](Status /*status*/) {
            finish_control(runner, task, id, action, state, tour_id);
          });
    };
    // A shard answers retries and voids without the root, so it must be prepared before the root
    // deletes. The root refuses a deletion that names the version of an unfinished record.
    if (operation.action == SaleAction::kDelete && is_deletable(record) &&
        select_version(operation, record) >= record.control_version) {
      const Request preparation = PrepareDeletion{record.id};
      send_to_shards(runner, task, record.shard_count, {&preparation, 1}, send_control);
    } else {
      send_control();
    }
  });
}

template <class AdminOperation>
void handle_version_conflict(TaskRunner& runner, const TaskPointer& task,
                             const AdminOperation& operation) {
  if (operation.expected_version) {
    runner.finish_task(*task, {Status::kVersionConflict});
  } else {
    run_operation(runner, task, operation);
  }
}

void run_operation(TaskRunner& runner, const TaskPointer& task, const ResolveSale& operation) {
  use_current_record(runner, task, operation.sale, [&runner, task](const SaleRecord& record) {
    runner.finish_task(*task, {Status::kOk, record});
  });
}

void run_operation(TaskRunner& runner, const TaskPointer& task, const ReadSale& operation) {
  use_any_record(runner, task, operation.sale,
                 [&runner, task, is_urgent = operation.is_urgent](const SaleRecord& record) {
                   read_sale(runner, task, {record.id, is_urgent}, Status::kUnknownSale);
                 });
}

void run_operation(TaskRunner& runner, const TaskPointer& task, const ListSales& /*operation*/) {
  task->item_count += runner.get_directory().get_live_count();
  runner.synchronize_directory(task, [&runner, task] {
    std::vector<const SaleRecord*> live_records;
    for (const auto& [version, record] : runner.get_directory().get_records()) {
      if (record->state != SaleState::kDeleted) {
        live_records.push_back(record);
      }
    }
    std::ranges::sort(live_records, {}, &SaleRecord::id);
    std::vector<SaleRecord> records;
    records.reserve(live_records.size());
    for (const SaleRecord* record : live_records) {
      records.push_back(*record);
    }
    runner.finish_task(*task, {Status::kOk, std::move(records)});
  });
}

void run_operation(TaskRunner& runner, const TaskPointer& task, const LookUpKey& operation) {
  use_key_record(runner, task, operation, [&runner, task, operation](const auto& record) {
    send_key_request(runner, task, select_key_group(record, operation.key),
                     LookupRequest{record.id, operation.key});
  });
}

void run_operation(TaskRunner& runner, const TaskPointer& task, const VoidKey& operation) {
  use_key_record(runner, task, operation, [&runner, task, operation](const auto& record) {
    if (record.is_movable) {
      return pin_sale(runner, task, record.id,
                      [&runner, task, operation] { run_operation(runner, task, operation); });
    }
    send_key_request(
        runner, task, select_key_group(record, operation.key),
        create_void_request(record.id, operation.key, operation.actor, operation.is_conditional));
  });
}

void run_operation(TaskRunner& runner, const TaskPointer& task, const ChangeHold& operation) {
  use_key_record(runner, task, operation, [&runner, task, operation](const auto& record) {
    send_hold_request(
        runner, task, select_key_group(record, operation.key),
        HoldRequest{record.id, operation.action, operation.key, operation.expires_at});
  });
}

void run_operation(TaskRunner& runner, const TaskPointer& task, const ListSeats& operation) {
  // A page of a failed sale has no reading, which would bring the shard_count.
  const SaleRecord* known = runner.get_directory().find_by_name(operation.sale);
  (known != nullptr && !known->is_movable ? use_record : use_current_record)(
      runner, task, operation.sale, [&runner, task, operation](const SaleRecord& record) {
        collect_seat_page(runner, task, record, operation);
      });
}

// `record` is that of element.sale, which is not deleted.
void start_element(TaskRunner& runner, RequestToken token, TimePoint start_time, KeyAction action,
                   const SaleRecord& record, const BatchElement& element) {
  const std::string key(element.key);
  if (action == KeyAction::kLookUp) {
    return start_operation(runner, token, start_time, LookUpKey{record.name, key});
  }
  if (action != KeyAction::kClaim) {
    return start_operation(
        runner, token, start_time,
        ChangeHold{record.name, key, get_hold_action(action), element.expires_at});
  }
  const TaskPointer task = runner.start_task(token, true, start_time);
  if (const auto refusal = get_routing_text(record, key).empty()
                               ? Status::kUntaggedKey
                               : find_claim_refusal(record, element.quantity)) {
    runner.finish_task(*task, {*refusal});
  } else {
    send_claim(runner, task, select_key_group(record, key),
               {record.id, element.quantity, key, record.opening_count, runner.create_attempt_id(),
                resolve_options(record, element)});
  }
}

}  // namespace

void start_operation(TaskRunner& runner, RequestToken token, TimePoint start_time,
                     const Operation& operation) {
  const TaskPointer task = runner.start_task(token, false, start_time);
  std::visit(
      [&]<class Type>(const Type& alternative) {
        if constexpr (!std::is_same_v<Type, ReadChanges>) {
          run_operation(runner, task, alternative);
        }
      },
      operation);
}

void start_unresolved_batch(TaskRunner& runner, RequestToken first_token, ElementMask elements,
                            TimePoint start_time, const KeyBatch& batch) {
  const TaskPointer task =
      runner.start_task(first_token, batch.action == KeyAction::kClaim, start_time);
  task->elements = elements;
  task->item_count = std::popcount(elements);
  const auto copies = std::make_shared<Bytes>();
  visit_bits(elements, [&](unsigned index) { append_encoded(*copies, batch.elements[index]); });
  runner.synchronize_directory(task, [&runner, task, copies, action = batch.action] {
    runner.dismiss_task(*task);
    Decoder decoder(*copies);
    visit_bits(task->elements, [&](unsigned index) {
      const auto element = decoder.read<BatchElement>();
      const SaleRecord* record = runner.get_directory().find_by_name(element.sale);
      if (const auto status = find_absence_status(*task, record)) {
        runner.complete_element(*task, index, {*status});
      } else {
        start_element(runner, task->token + index, task->start_time, action, *record, element);
      }
    });
  });
}

void resubmit_claim(TaskRunner& runner, RequestToken token, TimePoint start_time, GroupIndex group,
                    const ClaimRequest& claim) {
  send_claim(runner, runner.start_task(token, true, start_time), group,
             create_next_copy(runner, claim));
}

void resubmit_release(TaskRunner& runner, RequestToken token, TimePoint start_time,
                      GroupIndex group, const HoldRequest& probe) {
  send_release(runner, runner.start_task(token, false, start_time), group, probe);
}

void reroute_request(TaskRunner& runner, RequestToken token, TimePoint start_time,
                     ByteView request) {
  send_to_current_shard(
      runner, runner.start_task(token, is_request_of_type<ClaimRequest>(request), start_time),
      Bytes(request));
}

std::optional<Status> find_absence_status(const Task& task, const SaleRecord* record) {
  if (record == nullptr) {
    return task.is_directory_incomplete ? Status::kDataLoss : Status::kUnknownSale;
  }
  return record->state == SaleState::kDeleted ? std::optional(Status::kUnknownSale) : std::nullopt;
}

Request create_void_request(SaleId sale_id, std::string_view key, std::string_view actor,
                            bool is_conditional) {
  return is_conditional ? Request(ClientVoidRequest{sale_id, key})
                        : Request(VoidRequest{sale_id, key, actor});
}

std::optional<Status> find_claim_refusal(const SaleRecord& record, Quantity quantity) {
  if (record.state == SaleState::kDeleted) {
    return Status::kUnknownSale;
  }
  if (quantity == 0 || quantity > record.settings.max_quantity) {
    return Status::kInvalidQuantity;
  }
  return std::nullopt;
}

GroupIndex select_key_group(const SaleRecord& record, std::string_view key) {
  return get_shard_group(select_key_shard(record, key));
}

OperationResult create_key_result(GroupIndex group, const Answer& answer) {
  if (answer.grant) {
    return {answer.status, create_claim_result(group, answer)};
  }
  if (answer.status != Status::kOk || answer.body.empty()) {
    return {answer.status};
  }
  try {
    auto state = decode<ClaimState>(answer.body);
    if (state.status > HoldStatus::kVoided || (state.position == 0 && state.seats.empty())) {
      return {Status::kUnavailable};
    }
    return {Status::kOk, std::move(state)};
  } catch (const DecodeError&) {
    return {Status::kUnavailable};
  }
}

OperationResult create_read_result(const Answer& answer) {
  if (answer.status != Status::kOk) {
    return {answer.status};
  }
  try {
    const auto reading = decode<SaleReading>(answer.body);
    return reading.state > SaleState::kFailed ? OperationResult{Status::kUnavailable}
                                              : OperationResult{Status::kOk, reading};
  } catch (const DecodeError&) {
    return {Status::kUnavailable};
  }
}

ClaimResult create_claim_result(GroupIndex group, const Answer& answer) {
  return answer.grant ? create_grant_result(group, answer.status, *answer.grant)
                      : ClaimResult{.status = answer.status};
}

}  // namespace tallytree
