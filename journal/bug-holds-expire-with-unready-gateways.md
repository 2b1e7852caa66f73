# Holds expired while only unready gateways ran

**Found by** an independent model-run test of holds, which restarted the gateways while they were cut off from the root.

**Symptom.** The gateways knew no sale and answered `unavailable`, and 20 of 20 holds expired.

**Cause.** Every frame of an active gateway counted as evidence that customers could act.

**Fix.** A gateway reports itself only while its directory is synchronized, it reaches the root, and it is not
draining. Parents take the maximum over their children and ask the next child for heartbeats if one has no evidence, so one unready gateway
defers nothing.

Checking the directory alone would miss a gateway that was synchronized before the cut, or from a combiner that is cut off itself. Such a
gateway knows no new sale and sends no event.

**Cost.** While no gateway reaches the root, holds last longer, even those that could be confirmed.

**Tests.** `cluster_simulation --mode expiry`, with the fault `unready_gateways`, which fails without the fix, and with
`one_unready_gateway` and `flapping_links`, which require an expiry; the mutation `expiry_counts_unready_gateways`.
