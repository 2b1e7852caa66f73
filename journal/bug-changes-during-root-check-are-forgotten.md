# Confirmations that a restarted root had logged were forgotten unnoticed

What this entry leaves open was [fixed later](bugs-root-outages.md).

**Found by** an independent model-run test of restored disks.

**Symptom.** The root restarted while one shard was down, and logged the other shard's confirmations. Both groups were then restored from a copy. The gateway kept running, yet no sale stopped, and the confirmed seats expired.

**Cause.** An [empty cut](bug-forgotten-confirmations-and-voids.md) shows a change to the running nodes. The root omits it while it checks its log, and did not propose it afterwards.

**Fix.** The root proposes that cut when the check ends.

**What remains.** A loss before the check has ended stays unnoticed. A fix needs a count of changes in the `Watermark`, and so another wire format. It was not built.

**Rejected.** A cut during the check could conceal a lost one.

**Cost.** One entry after a restart of the root. Like any cut, it can conceal a loss by both groups from the only witness, if that gateway is paused or cut off until the check has ended.
A second independent test showed this with a copy from a root outage, where the earlier code stopped the sale. The fix stays, since its own case needs no late gateway.

**Test.** `RestoredShardTest.GatewayRevealsAConfirmationThatTheRootLoggedDuringItsCheck`. `test_loss_of_a_confirmation_by_both_groups_stops_the_sale` shows the rest, and is expected to fail.
