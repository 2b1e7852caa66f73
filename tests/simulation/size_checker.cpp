#include "simulation/size_checker.h"

#include "protocol/storage/shard_log.h"
#include "protocol/wire/frames.h"
#include "simulation/formatters.h"
#include "simulation/violation.h"

namespace tallytree::simulation {

void check_entry_size(Context& context, ByteView entry) {
  const std::size_t max_size = context.scenario.size_limits.entry_size;
  entry.remove_prefix(std::min(entry.size(), sizeof(kShardEntryMarker)));
  // These two precede the operations that count.
  entry.remove_prefix(starts_with_operation<SetEntryTime>(entry) ? 1 + sizeof(SetEntryTime) : 0);
  entry.remove_prefix(starts_with_operation<SeenTick>(entry) ? 1 + sizeof(SeenTick) : 0);
  if (entry.size() < max_size) {
    return;
  }
  context.statistics.record_event("size.full_entry");
  bool needs_continuation = false;
  for (Decoder decoder(entry); !decoder.is_empty();) {
    const std::size_t offset = entry.size() - decoder.get_remainder().size();
    const auto operation = decoder.read<ShardOperation>();
    require(offset < max_size || needs_continuation,
            "an operation starts at byte {} of a log entry, whose limit is {}", offset, max_size);
    needs_continuation = std::holds_alternative<ReturnVoidedSeats>(operation) ||
                         std::holds_alternative<SetClaimOptions>(operation);
  }
  require(!needs_continuation, "a log entry ends with a ReturnVoidedSeats or a SetClaimOptions");
}

}  // namespace tallytree::simulation
