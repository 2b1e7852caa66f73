# Combining trees, counting pyramids and fault tolerance

## Problem

3 million increments a second need one total order, and no node may see more than 20,000 messages a
second. Some structure has to merge 300 requests or more into each request that reaches the top, and
survive the loss of any of its nodes.

## Options from the literature

The descriptions come from a survey of abstracts and summaries; the papers were not read in full.

| Structure | Linearizable | When a node crashes |
|-|-|-|
| Combining tree ([Herlihy, Lim, Shavit 1995](https://scholar.archive.org/work/p23wezafizdujms6ga4bdhvvie)) | Yes | The merged requests block, and only that node knew who was waiting |
| Counting pyramid ([Wattenhofer, Widmayer](http://www.sciweavers.org/publications/counting-pyramid-adaptive-distributed-counting-scheme)): a random parent for each hop | Yes | As for the tree, but later requests avoid the node without reconfiguration |
| Counting network, [diffracting tree](https://cris.tau.ac.il/en/publications/diffracting-trees) | No; [making them so without waiting costs Ω(n) steps](https://cris.tau.ac.il/en/publications/low-contention-linearizable-counting) | A stopped caller leaves a hole |
| Escrow quotas | No | Quota is stranded, so the sale never ends exactly |
| Replicate first, then order lengths ([Scalog](https://www.usenix.org/conference/nsdi20/presentation/ding)) | Yes | Aggregators hold soft state |

## Decision

A combining tree for the message bound, with Scalog's idea for fault tolerance: make the request durable
first and combine idempotent things only. A combiner then needs no disk and no recovery, and tree against
pyramid becomes a routing choice (`Routing`) instead of a correctness question. The trade-off to measure:
a pyramid spreads uneven gateways and reacts to a slow parent at once, but each child occupies a share of
several parents' budgets, so answers wait longer.

## Choices made while building it

- **One mechanism for every request.** Claims, receipts, reads, pages and admin commands are opaque
  entries of a numbered lane. The combiner is about 70 lines, and resending, expiry and overload exist once.
- **Receipts have their own lane.** In a shared lane each gateway's receipts would cut the run of claims,
  and a block would shrink to one gateway's share: 1.6 claims at 800 gateways, 8 shards and 300 frames/s.
- **Children ping and parents echo,** instead of free-running heartbeats. One rule then detects a paused
  parent and both directions of a one-way cut, and an idle link needs 2 pings a second.
- **No deadline on the wire.** Every level expires a request after the same 1.9 s by its own clock.
- **Admin commands carry the sale's version.** Resending is safe for claims but not for `pause`: a copy held
  by a paused combiner could arrive after `resume`.
- **A directory update takes effect only when complete.** The first idea was to apply large updates page by
  page. A record changed at versions 5 and 100 is in no page up to 50, so a child "at version 50" would
  have answered `unknown_sale` for a sale that existed at 5.
