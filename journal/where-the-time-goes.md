# Where the time goes

## Questions

On one machine, 861 nodes and the generator compete for the cores, so a run cannot separate the protocol's waits from the scheduler's. Only separate
machines can answer these, for the data path of 0.5.0:

1. Which waits make up the part of a claim's latency that the nodes' traces did not cover: 7 to 17 ms of the on-sale's median, and 155 ms of the tour's?
2. How far are the on-sale and the tour from the limit, when that is measured in the same run?
3. How large are the generators' clock offsets, and do the histories pass `check` with the measured uncertainty instead of an assumed 100 ms?
