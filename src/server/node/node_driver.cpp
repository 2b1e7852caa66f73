#include "server/node/node_driver.h"

namespace tallytree {

NodeDriver::NodeDriver(net::EventLoop& loop, ProtocolNode& node, WakeupPacer wakeup_pacer)
    : loop_(loop),
      node_(node),
      wakeup_pacer_(std::move(wakeup_pacer)),
      // The timer only has to cause an iteration; the hook runs at the end of every one.
      wakeup_timer_(loop, [] {}),
      flush_hook_(loop, [this] { flush_node(); }) {}

void NodeDriver::flush_node() {
  const TimePoint now = loop_.get_now();
  wakeup_timer_.set_deadline(node_.flush(now));
  loop_.set_deferring(node_.can_defer_clients());
  const auto intervals = wakeup_pacer_.update_intervals(node_.get_parent_load(), now);
  node_.set_min_batch_interval(intervals.batch_interval);
  loop_.set_wakeup_interval(intervals.wakeup_interval);
  batch_durations_.record_duration(std::chrono::steady_clock::now() - now);
}

}  // namespace tallytree
