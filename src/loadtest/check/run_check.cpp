#include "loadtest/check/run_check.h"

#include "loadtest/check/checker.h"
#include "loadtest/check/ledger_fetch.h"

namespace tallytree {

CheckResult check_run(const ClusterClient& client, const History& history,
                      const LedgerCheck& check_ledgers) {
  const std::vector<ExportedLedger> ledgers = fetch_ledgers(client, history);
  CheckResult result = check_history(history, ledgers, 0);
  check_ledgers(ledgers, result);
  return result;
}

}  // namespace tallytree
