# Small sold-out sales starved a large sale's filter

**Found by** an independent model-run test of the tree.

**Symptom.** With 500 sold-out sales of 2 seats and 5 late claims each, a gateway filtered under 99% of a large sale's 100,000 claims/s after 60 s, instead of 0.5 s.

**Cause.** The sales of a shard took turns, one request per 16 ms, whatever their claims.

**Fix.** The next request goes to the sale with the highest credit, which counts its claims since its last request.

**Cost.** A request looks at every sale that has missing blocks.

**Test.** `FilterFetcherTest.FetchesTheBusiestSaleFirst`.
