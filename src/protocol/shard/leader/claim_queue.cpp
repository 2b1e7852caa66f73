#include "protocol/shard/leader/claim_queue.h"

#include <boost/container/static_vector.hpp>

namespace tallytree {

[[gnu::flatten]] void ClaimQueue::answer_first_claims() {
  // The first run goes alone, because it mostly still waits.
  for (std::size_t batch_size = 1; !runs_.empty(); batch_size = kPrefetchCount) {
    boost::container::static_vector<SaleServer*, kPrefetchCount> sales;
    for (auto run = runs_.begin(); run != runs_.end() && sales.size() < batch_size; ++run) {
      const SaleTable::Entry* entry = sales_.find_entry(run->sale_id);
      sales.push_back(entry != nullptr ? entry->server.get() : nullptr);
    }

    for (SaleServer* sale : sales) {
      if (!answer_run(runs_.front(), sale)) {
        return;
      }
      runs_.pop_front();
    }
  }
}

void ClaimQueue::answer_overtaking_claims() {
  if (!runs_.empty() && runs_.front().start_time + kTargetDelay <= context_.now) {
    BlockQueue<OriginalRun> waiting_runs;
    for (; !runs_.empty(); runs_.pop_front()) {
      if (OriginalRun& run = runs_.front(); !answer_run(run, sales_.find_used_sale(run.sale_id))) {
        waiting_runs.push_back(run);
      }
    }
    runs_.swap(waiting_runs);
  }
}

bool ClaimQueue::answer_run(OriginalRun& run, SaleServer* sale) {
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
