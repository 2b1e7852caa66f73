#pragma once

#include <boost/intrusive/list.hpp>

#include "io/net/event_loop.h"

namespace tallytree {

// Bounds the time that one iteration of the event loop spends on requests other than batches of
// keys. Their cost does not follow from their size: 100 bytes can ask for every metric. A
// connection whose request ends above the budget waits for a later iteration, in FIFO order. Not
// thread-safe.
class ParseBudget {
 public:
  // One connection's entry in the queue. Destruction removes it.
  class Waiter : public boost::intrusive::list_base_hook<net::UnlinkMode> {
   public:
    // `resume_task` is scheduled when the wait ends.
    explicit Waiter(net::DeferredTask& resume_task) : resume_task_(resume_task) {}

    [[nodiscard]] bool is_waiting() const { return is_linked(); }

   private:
    friend class ParseBudget;

    net::DeferredTask& resume_task_;
  };

  explicit ParseBudget(net::EventLoop& loop)
      : loop_(loop), resume_timer_(loop, [this] { resume_waiters(); }) {}

  // Charges a request that took `duration`.
  void charge_request(Duration duration, Waiter& waiter);
  // Makes `waiter` wait for its turn in a later iteration, unless it already does.
  void add_waiter(Waiter& waiter);

 private:
  void resume_waiters();

  net::EventLoop& loop_;
  // The start of the iteration that `used_time_` belongs to.
  TimePoint iteration_time_;
  Duration used_time_{};
  boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>> waiters_;
  net::Timer resume_timer_;
};

}  // namespace tallytree
