#pragma once

#include "admin/client/cluster_client.h"
#include "loadtest/check/check_result.h"
#include "loadtest/check/history.h"
#include "loadtest/check/ledger.h"

namespace tallytree {

using LedgerCheck = std::function<void(const std::vector<ExportedLedger>&, CheckResult&)>;

// Checks the `history` of a run on this host against the cluster's ledgers, and then calls
// `check_ledgers`. Throws std::runtime_error if they cannot be fetched.
[[nodiscard]] CheckResult check_run(const ClusterClient& client, const History& history,
                                    const LedgerCheck& check_ledgers);

}  // namespace tallytree
