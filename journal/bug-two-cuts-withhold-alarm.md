# Two cuts between four hosts withhold the alarm and refuse claims (open)

**Found by** an independent model-run test of the [new handover policy](bug-handover-policy.md), on real processes. **It is a regression of that policy,** which turned a late alarm into none while the cuts last.

**Symptom.** Hosts 1 to 3 had the replicas, and hosts 1 to 4 a gateway each. The links 2-3 and 1-4 were cut, so every gateway still reached a majority. With one cut, both policies pass.

| Policy | Sell-out after the cuts | Last alarm | Gateways afterwards |
|-|-|-|-|
| New | 3 s | None in 30 s, in 3 of 3 runs | Two of four were not ready, and one refused claims |
| Former | 3 s | 0.6 to 0.7 s, in 3 of 3 runs | All were ready and granted seats, in one sample |
| Former | 45 s | 18.7 s, in 2 of 2 runs | The same |

**Cause.** Each replica has lost one gateway, so `CutPolicy::select_successor` finds no advantage and the leader stays. The former policy kept rotating the lead, which reached each gateway in turn.
A shard settles in the same way, and the gateway that its leader has lost refuses that shard's claims.

**Fix.** None was attempted. A root leader could hand over on a tie once after each new alarm. Serving every gateway's claims needs followers that forward them.

**Test.** The simulation mode `cyclic_cuts`, an expected failure, shows the missing alarm. No test covers the refused claims.
