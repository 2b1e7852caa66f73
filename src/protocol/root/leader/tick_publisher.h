#pragma once

#include <utility>

#include "protocol/root/leader/leader_context.h"
#include "protocol/root/leader/shard_sessions.h"

namespace tallytree {

// Advances the RootTick while a sale is open, and sends it to the shards.
class TickPublisher {
 public:
  // The references must outlive this object.
  TickPublisher(const RootLeaderContext& context, ShardSessions& sessions)
      : context_(context), sessions_(sessions) {}

  // Returns the time of the next call.
  [[nodiscard]] TimePoint propose_tick(TimePoint now) {
    if (!context_.state.has_open_sale()) {
      return kNever;
    }
    if (now >= next_tick_time_) {
      context_.propose_command(root_format::TickCommand{});
      next_tick_time_ = now + kRootTickInterval;
    }
    return next_tick_time_;
  }

  void publish_tick() {
    const RootTick tick = context_.state.get_tick();
    if (std::exchange(published_tick_, tick).count != tick.count) {
      sessions_.broadcast_message(tick);
    }
  }

 private:
  const RootLeaderContext& context_;
  ShardSessions& sessions_;
  TimePoint next_tick_time_;
  RootTick published_tick_;
};

}  // namespace tallytree
