#include "server/pipeline/parse_budget.h"

#include <utility>

namespace tallytree {
namespace {

constexpr Duration kIterationBudget = 5ms;
// Per iteration. Each resumed connection runs one request even above the budget.
constexpr int kMaxResumeCount = 16;

}  // namespace

void ParseBudget::charge_request(Duration duration, Waiter& waiter) {
  if (std::exchange(iteration_time_, loop_.get_now()) != loop_.get_now()) {
    used_time_ = Duration::zero();
  }
  used_time_ += duration;
  if (used_time_ >= kIterationBudget) {
    add_waiter(waiter);
  }
}

void ParseBudget::add_waiter(Waiter& waiter) {
  if (!waiter.is_waiting()) {
    waiters_.push_back(waiter);
  }
  if (resume_timer_.get_deadline() == kNever) {
    resume_timer_.set_timeout(Duration::zero());
  }
  loop_.skip_deferral();
}

void ParseBudget::resume_waiters() {
  for (int count = 0; count < kMaxResumeCount && !waiters_.empty(); ++count) {
    waiters_.front().resume_task_.schedule();
    waiters_.pop_front();
  }
  if (!waiters_.empty()) {
    resume_timer_.set_timeout(Duration::zero());
    loop_.skip_deferral();
  }
}

}  // namespace tallytree
