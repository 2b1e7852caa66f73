#include "protocol/raft/incarnation_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace tallytree::raft {

const GroupIncarnations& IncarnationTable::get_stored() const {
  return context_.writer.get_hard_state().incarnations;
}

Incarnation IncarnationTable::get_highest(PeerIndex peer) const {
  return get_stored().at(get_replica_index(context_.config, peer));
}

GroupIncarnations IncarnationTable::get_advertised() const {
  GroupIncarnations incarnations = get_stored();
  incarnations.at(context_.config.id.index) = get_own();
  return incarnations;
}

bool IncarnationTable::is_superseded() const {
  return own_.is_set() && get_stored().at(context_.config.id.index) > own_;
}

void IncarnationTable::merge_incarnations(const GroupIncarnations& incarnations) {
  GroupIncarnations merged = get_stored();
  for (std::size_t index = 0; index < merged.size(); ++index) {
    merged.at(index) = std::max(merged.at(index), incarnations.at(index));
  }
  const std::size_t own_index = context_.config.id.index;
  if (!own_.is_set() && merged.at(own_index) != get_stored().at(own_index)) {
    context_.writer.set_log_incomplete(true);
  }
  if (merged != get_stored()) {
    context_.writer.set_incarnations(merged);
  }
}

void IncarnationTable::choose_own() {
  if (own_.is_set()) {
    return;
  }
  const std::size_t own_index = context_.config.id.index;
  // A process that ended may have taken a number that no peer remembers, and that a restored disk
  // or a delayed frame reveals later. Starting at the wall time keeps such a number from fencing
  // this process. Safety does not depend on the clock.
  const auto wall_time = static_cast<std::uint64_t>(
      std::clamp<WallTime>(context_.environment.get_wall_time(), 0, kMaxCounter / 2));
  own_ = {std::max(get_stored().at(own_index).number + 1, wall_time),
          context_.environment.generate_random()};
  GroupIncarnations incarnations{};
  incarnations.at(own_index) = own_;
  merge_incarnations(incarnations);
  spdlog::info("{}: incarnation {}", format_node_id(context_.config.id), own_.number);
}

bool IncarnationTable::poll_own_durability() {
  return own_.is_set() && context_.writer.is_hard_state_durable() &&
         !std::exchange(is_own_durable_, true);
}

}  // namespace tallytree::raft
