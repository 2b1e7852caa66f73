// An entry of a shard's Raft log is a sequence of ShardOperations.
#pragma once

#include <variant>

#include "protocol/wire/root_messages.h"

namespace tallytree {

// Appends the key to the ledger, unless it is there or voided.
struct LoggedClaim {
  SaleId sale_id = 0;
  Quantity quantity = 0;
  ByteView key;
};

// A LoggedClaim with the sale_id and quantity of the previous claim in its entry.
struct NextClaim {
  ByteView key;
};

// Precedes a leader's first operation on a sale. No effect if the ledger exists.
struct CreateLedger {
  SaleId sale_id = 0;
  HashKey hash_key{};
};

struct DeleteLedger {
  SaleId sale_id = 0;
};

// Every delivery of these seats has a UndeliveredReceipt.
struct DeclareGap {
  SaleId sale_id = 0;
  IndexRange range;
};

// Returns a gap to unconfirmed, before it is delivered again.
struct RevokeGap {
  SaleId sale_id = 0;
  IndexRange range;
};

// `command` is a TimedHoldCommand. It is opaque here, so that other sales do not pay for its size.
struct HoldOperation {
  SaleId sale_id = 0;
  ByteView command;
};

// Disk format 1 logged the VoidRequest alone.
struct TimedVoid {
  SaleId sale_id = 0;
  ByteView key;
  ByteView actor;
  WallTime time = 0;
};

// Voids the key, unless its seats are confirmed, or it has no record and the ledger has already
// voided `max_unknown_count` such keys.
struct ClientVoid {
  SaleId sale_id = 0;
  ByteView key;
  WallTime time = 0;
  std::uint32_t max_unknown_count = 0;
  // If false, a record without a logged block is not voided either: the leader may already have
  // replied with its seats, which are confirmed at once without hold_seconds.
  bool can_precede_block = false;
};

// Bit N of `mask` acknowledges the ledger index 64 * word_index + N. Disk format 1 logged each
// WrittenReceipt instead.
struct ReceiptMask {
  SaleId sale_id = 0;
  std::uint32_t word_index = 0;
  std::uint64_t mask = 0;
};

// Enables the ledger's ChangeHistory. Follows a leader's CreateLedger, unless it is enabled
// already.
struct TrackChanges {
  SaleId sale_id = 0;
};

// A version of the sale directory that the root has committed. It reveals a later loss of admin
// actions, which no key or block need follow.
struct SeenDirectory {
  std::uint64_t version = 0;
};

using ShardOperation =
    std::variant<LoggedClaim, WrittenReceipt, SaleBlock, DeclareGap, RevokeGap, VoidRequest,
                 CreateLedger, DeleteLedger, RootTick, NextClaim, PrepareDeletion, HoldOperation,
                 TimedVoid, ReceiptMask, ClientVoid, TrackChanges, SeenDirectory>;

template <class Operation>
[[nodiscard]] bool starts_with_operation(ByteView operations) {
  return !operations.empty() && operations.front() == kVariantTag<ShardOperation, Operation>;
}

// Consecutive claims of one sale and quantity, each of which has added its key to the ledger.
struct KeyRun {
  SaleId sale_id = 0;
  Quantity quantity = 0;
  LedgerIndex first_index = 0;
  std::uint32_t count = 0;
};

// Returns 0, which is no sale's id, for an operation that names none.
template <class Operation>
[[nodiscard]] SaleId get_sale_id(const Operation& operation) {
  if constexpr (std::is_same_v<Operation, ShardOperation>) {
    return std::visit([](const auto& alternative) { return get_sale_id(alternative); }, operation);
  } else if constexpr (requires { operation.sale_id; }) {
    return operation.sale_id;
  } else {
    return 0;
  }
}

}  // namespace tallytree
