# Holds and alarms on the live page

## Problem

The page showed no holds, and its "0 unconfirmed" was read as "all paid". A reload dropped the alarms. The server kept at most 200 watched sales,
so with more, each viewer's request evicted another's before it was read: five viewers of 100 sales never had all their figures within 60 s.

## Decisions

The alternatives were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected |
|-|-|-|
| More than 200 watched sales | Keep them all, and read the 200 least recently read in each poll. A card shows its age | Reading all: the tree's load would follow the number of viewers. The live feed: it has no hold counts |
| Alarms after a reload | The tab's storage keeps them and the last list's alarms, so one that fires during the reload is shown too | The server: one operator's dismissal would hide an alarm from the others |
| The details panel | Only the main area scrolls, and the panel takes its height from it | A side column: it reflows the tree when it opens, and does not fit a phone |
| When a sale is finished | A sold-out sale with holds sorts with the open ones until it is closed | Sorting by open holds: only the visible sales are read |
