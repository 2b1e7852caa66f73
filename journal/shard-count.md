# Growing and shrinking by reloads

## The problem

Growing from one shard to three took nine restarts in a cluster with three gateways: every replica, and every node that dials the shards. A sale that
was scheduled before the growth kept its one shard, and no shard or combiner could leave again.

## Who decides the count

| Option | Result |
|-|-|
| The root's leader follows its configuration | Rejected on paper. While a file is distributed, two leaders disagree, so a check that a shard is unused can be undone by a failover. Between the reload and `init`, new sales would also use shards without a leader |
| A request through the gateways | Needs a version as a fence, since a lane resends it, and an addition to the client API |
| **A command at the root's leader, like `/v1/init`** | Chosen. It commits in that term or never, so it needs no fence. `init` sends it, so the old runbook still ends with the new shards in use |

The leader stamps a creation with the count when it proposes it, and remembers its own last proposal. With the count from the request's arrival, a sale could
commit with three shards just after the check that allowed two to retire.

## Moving a sale that has never opened

The design assumed that such a sale has no data. It can have voids, and a void that stays on the old shard is lost: the key then gets a seat.

| Option | Result |
|-|-|
| Copy the voids | A transfer between groups, with its own failovers |
| Do not move a sale for which the root has recorded a change | Races with a void that is logged and not yet recorded |
| Create the sale again under a new id | A gateway that lags answers `unknown_sale`, and the directory relies on one id per name |
| Answer a movable sale's claims at the gateway, after a sync with the root | No stale route, but the load just before an opening would leave the admission control |
| **A void first pins the sale at the root** | Chosen. `is_movable` only ever clears, so a gateway with a pinned record routes correctly for good. It costs one root commit per sale, and that first void needs the root |

Claims, lookups and hold requests can still follow an old route. The shard confirms its own record with a barrier and then answers `kWrongShard`, and the gateway
synchronizes and routes again. The root resizes the sale's read watch, and a seat page takes its shards from the reading. A tour needs no flag: it is movable while all its sales are
and none was deleted, because a new shard would take the tour's deletions for lost commits. Sales of earlier formats never move, since their voids pinned nothing.

The change feed took a shard for possibly replaced only if all its sales were created after the cursor. An older sale can now move onto a replaced shard, so the record has
`move_version`. One false `cursor_expired` remains: an old sale moves onto a shard that the cursor omits, and whose journal has overflowed with newer sales.

## A shard that returns

Its old directories alone would be harmless, like a shard that was down. The danger is a mix: a replica of the new group starts on a directory of the old one, whose log
has higher terms, wins an election and overwrites commits. Each retirement therefore raises a generation, which the identity file and the checksum chain include.

A root that is restored from before a retirement would wait forever for the retired shard, if one of its unfinished sales used it. It now stops waiting once it has detected its loss.

## Changing parents

Rebuilding the router and resending everything is safe, but turns admin requests and `customer_limit` into unknown outcomes. A node instead keeps its former parents as the last backups,
and drops them once they have been inactive for a request's timeout. Removing a combiner takes two distributions, because the root would otherwise refuse it before a child on another host has reloaded.

## Results

Under `up` on a busy machine, without load, `plan` to a healthy `status` took 0.7 s from one shard to three, and 0.6 s back. `tests/faults/test_resizing.py` passed 20 of 20 runs
without a failed request. `--mode resizing` detects a void without a pin in 14 of 100 seeds, and a claim on the wrong shard in 5.
