// The steps of each client operation.
#pragma once

#include <string>

#include "protocol/gateway/task_runner.h"

namespace tallytree {

// Precondition: `operation` is no ReadChanges, which ChangeFeed runs.
void start_operation(TaskRunner& runner, RequestToken token, TimePoint start_time,
                     const Operation& operation);
// Starts those `elements` of `batch` whose sales this gateway does not know yet.
void start_unresolved_batch(TaskRunner& runner, RequestToken first_token, ElementMask elements,
                            TimePoint start_time, const KeyBatch& batch);

// Continues a claim that `group` has answered with kVersionConflict.
void resubmit_claim(TaskRunner& runner, RequestToken token, TimePoint start_time, GroupIndex group,
                    const ClaimRequest& claim);
// The same for the probe of a release.
void resubmit_release(TaskRunner& runner, RequestToken token, TimePoint start_time,
                      GroupIndex group, const HoldRequest& probe);
// Continues a claim, lookup, confirmation or release that has got kWrongShard.
void reroute_request(TaskRunner& runner, RequestToken token, TimePoint start_time,
                     ByteView request);

// Returns the status of a request of `task` for a sale that does not exist. `record` may be
// nullptr.
[[nodiscard]] std::optional<Status> find_absence_status(const Task& task, const SaleRecord* record);
// The result refers to `key` and `actor`.
[[nodiscard]] Request create_void_request(SaleId sale_id, std::string_view key,
                                          std::string_view actor, bool is_conditional);
// Returns the reason for which every claim of `quantity` on `record` fails, if there is one.
[[nodiscard]] std::optional<Status> find_claim_refusal(const SaleRecord& record, Quantity quantity);
[[nodiscard]] GroupIndex select_key_group(const SaleRecord& record, std::string_view key);
// Precondition: `action` is kConfirm or kRelease.
[[nodiscard]] inline HoldAction get_hold_action(KeyAction action) {
  return action == KeyAction::kConfirm ? HoldAction::kConfirm : HoldAction::kRelease;
}
// These two return kUnavailable for a malformed answer.
[[nodiscard]] OperationResult create_key_result(GroupIndex group, const Answer& answer);
[[nodiscard]] OperationResult create_read_result(const Answer& answer);
// `group` is the shard group that sent `grant` with `status`.
[[nodiscard]] inline ClaimResult create_grant_result(GroupIndex group, Status status,
                                                     const Grant& grant) {
  const bool is_position = is_position_number(grant.first_seat);
  return {.status = is_position ? Status::kWaitlisted : status,
          .quantity = grant.quantity,
          .seat = is_position ? grant.first_seat - kPositionBase : grant.first_seat.get_value(),
          .granted_at = grant.granted_at,
          .delivery = {grant.sale_id, grant.delivery_id, grant.first_index, grant.quantity,
                       static_cast<std::uint8_t>(group - get_shard_group(0))},
          .hold_seconds = grant.hold_seconds};
}
// Precondition: `answer` has no list of grants.
[[nodiscard]] ClaimResult create_claim_result(GroupIndex group, const Answer& answer);
// `result` is that of a HoldRequest. Returns true if it is a confirmed first grant.
[[nodiscard]] inline bool is_confirmation(const ClaimResult& result) {
  return result.status == Status::kOk && result.quantity > 0;
}

}  // namespace tallytree
