#include "protocol/storage/legacy/shard_log.h"

#include <bit>

#include "base/bit_mask.h"
#include "protocol/storage/shard_log.h"

namespace tallytree::legacy {
namespace {

// The commands of a HoldOperation.

struct EnableHoldsCommand {
  std::uint32_t hold_seconds = 0;
};

struct ConfirmCommand {
  ByteView key;
  WallTime expires_at = 0;
};

struct ReleaseCommand {
  ByteView key;
};

struct VoidCommand {
  ByteView key;
};

// Of format 2.
struct ExpireCommand {};

struct AssignCommand {
  std::uint64_t first_assignment = 0;
  std::vector<Assignment> assignments;
};

// Of format 3.
struct AdvanceCommand {
  std::int64_t service_time_us = 0;
  std::int64_t pending_time_us = 0;
  SeatCount offered_position = 0;
  SeatCount max_count = 0;
  bool can_offer = false;
};

struct ChangeCommand {
  bool is_release = false;
  std::vector<IndexRange> records;
};

struct BlockHoldCommand {
  LedgerIndex first_index = 0;
  std::uint32_t hold_seconds = 0;
};

// Of formats 4 and 5.
struct TimedAdvanceCommand {
  AdvanceCommand advance;
  WallTime offer_time = 0;
};

struct HoldCommand {
  WallTime time = 0;
  std::variant<EnableHoldsCommand, ConfirmCommand, ReleaseCommand, VoidCommand, ExpireCommand,
               AssignCommand, AdvanceCommand, ChangeCommand, BlockHoldCommand, TimedAdvanceCommand>
      content;
};

// The operations whose layout differs from that of a current one.

struct Claim {
  SaleId sale_id = 0;
  Quantity quantity = 0;
  ByteView key;
};

struct NextKey {
  ByteView key;
};

struct HoldOperation {
  SaleId sale_id = 0;
  // An encoded HoldCommand.
  ByteView command;
};

// Of format 1.
struct UntimedVoid {
  SaleId sale_id = 0;
  ByteView key;
  ByteView actor;
};

struct TimedVoid {
  UntimedVoid voiding;
  WallTime time = 0;
};

// Bit N of `mask` acknowledges the ledger index 64 * word_index + N.
struct ReceiptMask {
  SaleId sale_id = 0;
  std::uint32_t word_index = 0;
  std::uint64_t mask = 0;
};

// An entry is a sequence of these.
using Operation =
    std::variant<Claim, AcknowledgeSeats, AddTimedBlock, DeclareGap, RevokeGap, UntimedVoid,
                 CreateLedger, DeleteLedger, SeenTick, NextKey, MarkDeletion, HoldOperation,
                 TimedVoid, ReceiptMask, ClientVoid, TrackChanges, SeenDirectory>;

// Appends the operations for the command of one HoldOperation to `entry`.
struct HoldConverter {
  void operator()(const EnableHoldsCommand& command) const {
    append_operation(EnableHolds{sale_id, command.hold_seconds});
  }
  void operator()(const ConfirmCommand& command) const {
    append_operation(ConfirmKey{sale_id, command.key, command.expires_at});
  }
  void operator()(const ReleaseCommand& command) const {
    append_operation(ReleaseKey{sale_id, command.key, time});
  }
  void operator()(const VoidCommand& command) const {
    append_operation(ReturnVoidedSeats{sale_id, command.key, time});
  }
  void operator()(const ExpireCommand& /*command*/) const {
    append_operation(ExpireByWallTime{sale_id, time});
  }
  void operator()(const AssignCommand& command) const {
    append_operation(AssignSeats{sale_id, command.first_assignment, command.assignments, time});
  }
  void operator()(const AdvanceCommand& command) const {
    (*this)(TimedAdvanceCommand{command, time});
  }
  void operator()(const ChangeCommand& command) const {
    for (const IndexRange& range : command.records) {
      if (command.is_release) {
        append_operation(ReleaseRecord{sale_id, range, time});
      } else {
        append_operation(ConfirmRecord{sale_id, range});
      }
    }
  }
  void operator()(const BlockHoldCommand& command) const {
    append_operation(SetBlockHold{sale_id, command.first_index, command.hold_seconds});
  }
  void operator()(const TimedAdvanceCommand& command) const {
    const AdvanceCommand& advance = command.advance;
    append_operation(AdvanceTimers{sale_id, advance.service_time_us, advance.pending_time_us,
                                   advance.offered_position, advance.max_count, advance.can_offer,
                                   time, command.offer_time});
  }

  template <class Current>
  void append_operation(const Current& operation) const {
    append_alternative<ShardOperation>(entry, operation);
  }

  Bytes& entry;
  SaleId sale_id = 0;
  WallTime time = 0;
};

// Appends the operations for one Operation to `entry`.
struct OperationConverter {
  template <class Current>
  void operator()(const Current& operation) const {
    append_alternative<ShardOperation>(entry, operation);
  }
  void operator()(const Claim& operation) const {
    (*this)(LoggedClaim{operation.sale_id, operation.quantity, operation.key});
  }
  void operator()(const NextKey& operation) const { (*this)(NextClaim{operation.key}); }
  void operator()(const HoldOperation& operation) const {
    const auto command = decode<HoldCommand>(operation.command);
    std::visit(HoldConverter{entry, operation.sale_id, command.time}, command.content);
  }
  void operator()(const UntimedVoid& operation) const {
    (*this)(AdminVoid{operation.sale_id, operation.key, operation.actor});
  }
  void operator()(const TimedVoid& operation) const {
    const auto& [sale_id, key, actor] = operation.voiding;
    (*this)(AdminVoid{sale_id, key, actor, operation.time});
  }
  void operator()(const ReceiptMask& operation) const {
    visit_ranges(operation.mask, [&](unsigned first_bit, unsigned count) {
      const LedgerIndex first_index(64 * operation.word_index + first_bit);
      (*this)(AcknowledgeSeats{operation.sale_id, {first_index, count}});
    });
  }

  Bytes& entry;
};

}  // namespace

Bytes convert_shard_entry(ByteView entry) {
  Bytes converted = encode_shard_entry();
  converted.reserve(entry.size() + 1);
  for (Decoder decoder(entry); !decoder.is_empty();) {
    std::visit(OperationConverter{converted}, decoder.read<Operation>());
  }
  return converted;
}

}  // namespace tallytree::legacy
