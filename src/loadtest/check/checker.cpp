#include "loadtest/check/checker.h"

#include "admin/client/concurrent_tasks.h"
#include "base/cpu_affinity.h"
#include "base/invariant.h"
#include "loadtest/check/check_context.h"

namespace tallytree {

void check_concurrently(CheckContext& context, std::size_t part_count,
                        const std::function<void(CheckContext&, std::size_t)>& check_part) {
  std::vector<CheckResult> results(part_count);
  run_concurrently(part_count, std::max<std::size_t>(list_thread_cores().size(), 1),
                   [&](std::size_t index) {
                     CheckContext part{context.history,
                                       context.ledgers,
                                       context.clock_uncertainty,
                                       context.sales,
                                       {.is_history_complete = context.result.is_history_complete}};
                     check_part(part, index);
                     results[index] = std::move(part.result);
                   });
  for (const CheckResult& result : results) {
    add_result(context.result, result);
  }
}

CheckResult check_history(const History& history, const std::vector<ExportedLedger>& ledgers,
                          RunTime clock_uncertainty) {
  TALLYTREE_ASSERT(ledgers.size() == history.sales.size());
  std::vector<SaleEvidence> sales(ledgers.size());
  CheckContext context{history, ledgers, clock_uncertainty, sales, CheckResult{}};
  context.result.is_history_complete = is_complete(history);
  check_claims(context);
  check_alarms(context);
  check_reads(context);
  check_holds(context);
  check_customers(context);
  return std::move(context.result);
}

}  // namespace tallytree
