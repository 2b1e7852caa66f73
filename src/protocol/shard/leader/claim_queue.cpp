#include "protocol/shard/leader/claim_queue.h"

namespace tallytree {
namespace {

constexpr std::size_t kPrefetchDistance = 8;

}  // namespace

[[gnu::flatten]] void ClaimQueue::answer_first_claims() {
  for (; !runs_.empty() && answer_run(runs_.front()); runs_.pop_front()) {
    // A pointer may dangle, which a prefetch allows.
    if (const WaitingRun* run = runs_.peek_element(kPrefetchDistance)) {
      prefetch_address(run->sale);
      prefetch_address(run->ledger);
    }
  }
}

void ClaimQueue::answer_overtaking_claims() {
  if (!runs_.empty() && runs_.front().start_time + kTargetDelay <= context_.now) {
    for (std::size_t count = runs_.size(); count > 0; --count, runs_.pop_front()) {
      if (!answer_run(runs_.front())) {
        runs_.push_back(runs_.front());
      }
    }
  }
}

bool ClaimQueue::answer_run(WaitingRun& run) {
  SaleServer* sale = run.removal_count == sales_.get_removal_count()
                         ? run.sale
                         : sales_.find_used_sale(run.sale_id);
  if (sale == nullptr) {
    context_.waiting_claim_count -= run.origins.count;
    context_.combiners.send_answer(run.origins.first, {Status::kUnknownSale}, run.origins.count);
    return true;
  }
  if (run.first_index < sale->get_ledger().get_allocated_length() &&
      std::exchange(sampled_time_, run.start_time) != run.start_time) {
    context_.root_latency.record_sample(context_.now - run.start_time, context_.now);
  }
  sale->answer_originals(run);
  return run.origins.count == 0;
}

}  // namespace tallytree
