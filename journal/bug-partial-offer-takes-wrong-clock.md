# A partial offer took its time from one wrong clock

**Found by** an independent model-run test of holds, with one follower of a shard down and the other's clock 30 minutes behind.

**Symptom.** A partial offer's `offered_at` and `expires_at` were 30 minutes in the past. A full offer had the right times.

**Cause.** A partial offer is made by `AdvanceTimers`, whose time is one that a majority of the clocks have reached. That is right for an
expiry, which must never be early. With two running replicas it is the slower clock.

**Fix.** The new command `AdvanceTimersWithOfferTime` also carries the leader's estimate of the time, which every other offer uses. Stored
`AdvanceTimers` replay as before. Deferring the offer until the clocks agree would have needed no new command, but would keep the seats from
everyone for as long.

**Cost.** 8 bytes per command, and a new tag in the shard's log.

**Tests.** `test_partial_offer_time.py` and `HoldLedgerTest.TimesAPartialOfferByTheOfferTime`.
