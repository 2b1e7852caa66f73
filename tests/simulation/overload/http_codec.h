// The client's side of the requests on keys in docs/api.md and docs/holds.md.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "protocol/gateway/client_port.h"

namespace tallytree::simulation {

struct KeyRequest {
  std::string_view key;
  Quantity quantity = 1;
  // With KeyAction::kConfirm.
  WallTime expires_at = 0;
};

struct KeyReply {
  // kOk after a confirmation or release.
  Status status = Status::kUnavailable;
  Duration retry_after{};
  // Set after a success. Without holds, `status` is kHeld.
  ClaimState state;
};

// Precondition: `is_batch`, or `keys` has one element.
[[nodiscard]] Bytes encode_request(KeyAction action, std::string_view sale,
                                   std::span<const KeyRequest> keys, bool is_batch,
                                   std::optional<Duration> timeout);
// Removes one response from `input` and returns its outcome for each key, or returns nothing if the
// response is incomplete.
[[nodiscard]] std::vector<KeyReply> parse_response(ByteView& input, KeyAction action);

}  // namespace tallytree::simulation
