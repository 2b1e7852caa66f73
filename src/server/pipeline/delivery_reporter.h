#pragma once

#include <cstdint>

#include "protocol/gateway/client_port.h"
#include "server/pipeline/queues.h"

namespace tallytree {

// Turns the progress of one connection's output into delivery reports. Offsets count the bytes
// since the connection opened. Performs no I/O.
class DeliveryReporter {
 public:
  // The reply occupies [begin_offset, end_offset). Offsets must not decrease between calls.
  void add_delivery(const Delivery& delivery, std::uint64_t begin_offset,
                    std::uint64_t end_offset) {
    entries_.append({delivery, begin_offset, end_offset});
  }

  // While disabled, a written reply gets no report, so its seats stay unconfirmed.
  void set_acknowledgement(bool is_enabled) { is_acknowledging_ = is_enabled; }

  // Reports the replies that the kernel has accepted completely.
  void report_written(std::uint64_t written_size, ClientPort& port) {
    while (!entries_.empty() && entries_.front().end_offset <= written_size) {
      if (is_acknowledging_) {
        port.report_delivery(entries_.front().delivery, true);
      }
      entries_.pop_front();
    }
  }

  // Reports the remaining replies after the last write. A partly written one gets no report.
  void report_closed(std::uint64_t written_size, ClientPort& port) {
    report_written(written_size, port);
    for (const Entry& entry : entries_) {
      if (entry.begin_offset >= written_size) {
        port.report_delivery(entry.delivery, false);
      }
    }
    entries_.clear();
  }

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  void release_memory() { entries_.release_memory(); }

 private:
  struct Entry {
    Delivery delivery;
    std::uint64_t begin_offset;
    std::uint64_t end_offset;
  };

  RingQueue<Entry> entries_;
  bool is_acknowledging_ = true;
};

}  // namespace tallytree
