# The libraries never tried the second address of a name

**Found by** an independent model-run test of the client libraries.

**Symptom.** The only URL was a name with one address for each gateway, and the first gateway was paused. Claims failed after 30 s, and no alarm arrived.

**Cause.** A paused gateway's kernel accepts connections, so every copy, probe and reconnection reached it.

**Fix.** New connections use the addresses of the first one's family in turn. Go takes them from the lookup of an earlier dial, each once and within 5 s, so it makes no further lookup and keeps no old address.

**Cost.** A dead host at a later address now delays its share of the new connections, as with a name server that rotates its answers.

**Test.** `TestConnectionsUseEachAddressOfTheFirstFamily`, and its counterpart in `balancing.test.ts`.
