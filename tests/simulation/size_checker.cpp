#include "simulation/size_checker.h"

#include "protocol/shard/state/hold_commands.h"
#include "protocol/shard/state/shard_operations.h"
#include "protocol/wire/frames.h"
#include "simulation/formatters.h"
#include "simulation/violation.h"

namespace tallytree::simulation {
namespace {

bool is_void_claim(const ShardOperation& operation) {
  const auto* hold = std::get_if<HoldOperation>(&operation);
  return hold != nullptr &&
         std::holds_alternative<VoidClaim>(decode<TimedHoldCommand>(hold->command).command);
}

}  // namespace

void check_entry_size(Context& context, ByteView entry) {
  const std::size_t max_size = context.scenario.size_limits.entry_size;
  if (entry.size() < max_size) {
    return;
  }
  context.statistics.record_event("size.full_entry");
  bool needs_continuation = false;
  for (Decoder decoder(entry); !decoder.is_empty();) {
    const std::size_t offset = entry.size() - decoder.get_remainder().size();
    const auto operation = decoder.read<ShardOperation>();
    if (!std::holds_alternative<RootTick>(operation)) {
      require(offset < max_size || needs_continuation,
              "an operation starts at byte {} of a log entry, whose limit is {}", offset, max_size);
      needs_continuation = is_void_claim(operation);
    }
  }
  require(!needs_continuation, "a log entry ends between a VoidClaim and its TimedVoid");
}

}  // namespace tallytree::simulation
