# `up` cut a gateway's drain short

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After `plan --remove`, claims failed and seats stayed unconfirmed. A reloaded `drain_period_ms` ended in SIGKILL.

**Cause.** Nodes reloaded, and so refused the gateway, while it drained. The stop timeout used the period of the start.

**Fix.** `up` stops removed gateways first and together, and delays the reload for those of other hosts. The timeout covers the longest period that
was loaded.

**Cost.** Such a reload takes effect 8 s later by default.

**Test.** `test_removed_gateway_drains_before_other_hosts_refuse_it` and `test_reloaded_drain_period_is_not_cut_short`.
