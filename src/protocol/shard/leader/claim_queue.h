#pragma once

#include "base/block_queue.h"
#include "protocol/shard/leader/sale_table.h"

namespace tallytree {

// The claims of all sales that have added a key and wait for its block, in log order. The keys of
// one entry share a report and a cut, so their blocks arrive together, and their answers leave in
// the order of the requests.
class ClaimQueue {
 public:
  // The references must outlive this object.
  ClaimQueue(LeaderContext& context, const SaleTable& sales) : context_(context), sales_(sales) {}

  // `claim` is the first of the run. `sale` is nullptr if it is deleted.
  void push_run(const OriginRun& origins, const AppliedClaim& claim, SaleServer* sale) {
    runs_.emplace_result([&] {
      return WaitingRun{
          {origins, claim.sale_id, claim.record.first_index, claim.quantity, context_.now},
          sale,
          claim.ledger,
          sales_.get_removal_count()};
    });
  }
  // Answers the claims up to the first that still waits for its block.
  void answer_first_claims();
  // Also answers those behind it, if it has waited for kTargetDelay. A sealed sale's refusals thus
  // outlast no outage of the root.
  void answer_overtaking_claims();

 private:
  struct WaitingRun : OriginalRun {
    // These two are valid while SaleTable::get_removal_count equals `removal_count`.
    SaleServer* sale = nullptr;
    const Ledger* ledger = nullptr;
    std::uint64_t removal_count = 0;
  };

  // Returns true if `run` is answered completely.
  bool answer_run(WaitingRun& run);

  LeaderContext& context_;
  const SaleTable& sales_;
  BlockQueue<WaitingRun> runs_;
  // The start_time of the last sample of LeaderContext::root_latency.
  TimePoint sampled_time_ = kNever;
};

}  // namespace tallytree
