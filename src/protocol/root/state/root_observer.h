#pragma once

#include <optional>
#include <span>

#include "protocol/wire/root_messages.h"

namespace tallytree {

struct CommandResult {
  Status status = Status::kOk;
  // Set if status is kSaleExists or kInvalidState.
  std::optional<SaleConflict> conflict;
};

// Told about the entries of the leader's own term. Its methods must not call the Replica.
class RootObserver {
 public:
  virtual ~RootObserver() = default;

  [[nodiscard]] virtual raft::Term get_term() const { return 0; }
  virtual void handle_blocks(std::uint8_t /*shard*/, std::span<const SaleBlock> /*blocks*/) {}
  // Called at the sale's last seat.
  virtual void handle_seal(SaleId /*sale_id*/) {}
  // Called when the sale's offered position may have changed, or the streams of any shard. Bit N
  // of `shards` is set if those of shard N have grown or were acknowledged.
  virtual void handle_transfer_change(SaleId /*sale_id*/, std::uint64_t /*shards*/) {}
  // Called when the sale is deleted or fails.
  virtual void handle_sale_end(SaleId /*sale_id*/) {}
  // Called once for each command that creates, edits or controls a sale or a tour.
  virtual void handle_command_result(const CommandResult& /*result*/) {}
};

}  // namespace tallytree
