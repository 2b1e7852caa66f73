#pragma once

#include <memory>
#include <vector>

#include "protocol/gateway/change_collector.h"

namespace tallytree {

// Runs the ReadChanges operations of a gateway. Those that wait for a change share one poll of the
// journals' ends, so their number adds no work while nothing changes.
class ChangeFeed {
 public:
  // `runner` must outlive this object.
  explicit ChangeFeed(TaskRunner& runner) : runner_(runner) {}

  // Must be called before any other method. `handler` outlives this object.
  void set_client_handler(ClientHandler& handler) { client_handler_ = &handler; }
  void start_read(RequestToken token, ReadChanges operation, TimePoint start_time);
  void handle_sale_change() { oldest_sales_.invalidate_entries(); }
  // With `is_draining`, no operation waits any longer.
  void flush(bool is_draining);
  [[nodiscard]] TimePoint get_deadline() const { return next_check_time_; }
  [[nodiscard]] bool is_idle() const { return waiting_reads_.empty(); }

 private:
  struct Read {
    RequestToken token = 0;
    // Continues after `empty_page`.
    ReadChanges operation;
    TimePoint wait_deadline;
    // The last result, which is the reply unless a later one has a change.
    std::optional<ChangePage> empty_page;
    bool needs_collection = false;
  };

  void start_collection(const Read& read, TimePoint start_time);
  void handle_page(Read read, const OperationResult& result);
  void start_poll();
  void handle_poll(const OperationResult& result);
  void schedule_check(TimePoint time) { next_check_time_ = std::min(next_check_time_, time); }

  TaskRunner& runner_;
  ClientHandler* client_handler_ = nullptr;
  OldestSales oldest_sales_;
  std::vector<Read> waiting_reads_;
  bool is_polling_ = false;
  TimePoint next_poll_time_;
  TimePoint next_check_time_ = kNever;
};

}  // namespace tallytree
