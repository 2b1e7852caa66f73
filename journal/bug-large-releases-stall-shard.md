# Bug: releases of large holds stalled a shard

**Found by** a model's reading of the code, and then reproduced: three connections each released 16,000 holds of 1,000 seats in one pipeline.

**Symptom.** The shard changed its leader, and another sale's claim took 0.65 s.

**Cause.** Flow control counts requests and bytes. A release takes 8 bytes of the log, but each replica applies it seat by seat, and all in one flush.

**Fix.** `ReturnBudget` admits releases and voids until 2^20 of their seats are logged and not applied. Further ones get `overloaded`.

**Cost.** A client that returns more than a million seats within one commit must retry. A void in a sale with holds needs one more lookup.

**Test.** `SizeLimitsTest.RefusesReleasesAndVoidsBeyondTheirBudgetOfSeats`.
