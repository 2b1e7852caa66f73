#pragma once

#include "base/metrics/histogram.h"
#include "io/net/event_loop.h"
#include "protocol/tree/wakeup_pacer.h"
#include "protocol/wire/protocol_node.h"

namespace tallytree {

// Flushes a ProtocolNode after every batch of events and at the time that it asks for. Not
// thread-safe.
class NodeDriver {
 public:
  // `loop` and `node` must outlive this object.
  NodeDriver(net::EventLoop& loop, ProtocolNode& node, WakeupPacer wakeup_pacer);

  // Returns the times from the start of a batch to the end of the node's flush.
  [[nodiscard]] const metrics::Histogram& get_batch_durations() const { return batch_durations_; }

 private:
  void flush_node();

  net::EventLoop& loop_;
  ProtocolNode& node_;
  WakeupPacer wakeup_pacer_;
  net::Timer wakeup_timer_;
  net::BatchHook flush_hook_;
  metrics::Histogram batch_durations_;
};

}  // namespace tallytree
