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
    entries_.append_items(1);
    Entry& entry = entries_[entries_.get_next_id() - 1];
    entry.delivery = delivery;
    entry.begin_offset = begin_offset;
    entry.end_offset = end_offset;
  }

  // While disabled, a written reply gets no report, so its seats stay unconfirmed.
  void set_acknowledgement(bool is_enabled) { is_acknowledging_ = is_enabled; }

  // Reports the replies that the kernel has accepted completely.
  void report_written(std::uint64_t written_size, ClientPort& port) {
    for (; !is_empty() && get_first_entry().end_offset <= written_size; entries_.remove_items(1)) {
      if (is_acknowledging_) {
        port.report_delivery(get_first_entry().delivery, true);
      }
    }
  }

  // Reports the remaining replies after the last write. A partly written one gets no report.
  void report_closed(std::uint64_t written_size, ClientPort& port) {
    report_written(written_size, port);
    for (; !is_empty(); entries_.remove_items(1)) {
      if (get_first_entry().begin_offset >= written_size) {
        port.report_delivery(get_first_entry().delivery, false);
      }
    }
  }

  [[nodiscard]] bool is_empty() const { return entries_.is_empty(); }
  void release_memory() { entries_.release_memory(); }

 private:
  struct Entry {
    Delivery delivery;
    std::uint64_t begin_offset = 0;
    std::uint64_t end_offset = 0;
  };

  [[nodiscard]] const Entry& get_first_entry() const { return entries_[entries_.get_first_id()]; }

  NumberedQueue<Entry> entries_;
  bool is_acknowledging_ = true;
};

}  // namespace tallytree
