# A delayed copy of a claim that got `not_open`

## The problem

A failover resends a claim, so two copies can be in the tree. One got `not_open`. The other, held by a paused or
cut-off combiner, arrived after the sale had opened and took a seat that its client no longer expected. Once the
simulation's clients sometimes gave up after `not_open`, 9 of 3,000 seeds showed it.

The other refusals do not have this hole. `sold_out`, `closed`, `voided` and `key_reused` are final for the key,
`unknown_sale` and an invalid quantity send no claim or concern a deleted sale, and after `overloaded` and
`unavailable` the outcome is documented as unknown.

## Options

| Option | Verdict |
|-|-|
| Log each refused attempt | A write for every claim of the rush before an opening. Not built |
| Let copies expire | Safety would depend on clocks. Not built |
| Stamp claims with the sale's version | 8 bytes, and the gateway must learn the new version before it can resubmit. Not built |
| Stamp claims with the sale's opening count (chosen) | 4 bytes on the wire and none in the log |

A shard confirms `not_open` with the root after the claim has arrived, so the next opening has a higher count than the
claim's stamp, and no leader logs a copy afterwards. It answers such a copy with `kVersionConflict`. If the gateway still
awaits an answer, none was `not_open`, and it resubmits at once with the next count: the conflict proves that opening.
The claims in flight at an opening therefore take one more round trip. A resubmitted claim keeps its 2 s deadline,
because its start time is in spare bits of its `Origin`.

With the stamp, 0 of 20,000 seeds show the fault. The mutation `delayed_copy_logged` keeps it reproducible.
