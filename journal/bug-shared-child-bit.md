# Two gateways shared one bit of a follower's report

**Found by** an independent model-run test of real processes, with 32 gateways and no combiners. It was a regression of 5ab2087.

**Symptom.** A gateway that started while its link to the root's leader was cut never got the alarm, although it reached both followers.

**Cause.** Followers reported the probing children as a mask of 31 bits. Gateway 0, which the leader heard, cleared the bit of gateway 31 from the leader's set of silent children.
Shard replicas shared bits in the same way, and combiners that had never connected were not counted.

**Fix.** A follower reports the ids of the children, and the leader looks up each of them. The list is empty on a healthy network, so a reply grows by three bytes.
A wider mask would only have moved the limit.

**Test.** `ChildStatusTest.UnknownChildIsSilentOnceItHasHadTimeToConnect` checks 200 gateways.
