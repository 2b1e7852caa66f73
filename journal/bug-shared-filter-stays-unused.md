# A gateway never used a filter that its host had fetched

**Found by** a sweep of the simulator: seed 232 of `none` with five replicas, at 5f7761d.

**Symptom.** For 5 s, until the run ended, a gateway sent two of three shards every claim of a closed sale. Their whole filters were in the memory that it shares with its host's
other gateways. No answer was wrong, but those shards had no protection from the gateway's claims.

**Cause.** A flush looked for other gateways' chunks only in the first sale of a shard's queue. The sale with the most credit is moved to the end at each turn, so with
an idle sale in the queue it never became the first. It found no chunk left to reserve, and so got no answer that would have updated it either.

**Fix.** `FilterFetcher::submit_next_request` also updates the filter of the sale that it selects.

**Cost.** One atomic load per turn.

**Test.** `SharedFilterTest.BusySaleBehindAnIdleOneUsesTheChunksOfAnotherGateway`.
