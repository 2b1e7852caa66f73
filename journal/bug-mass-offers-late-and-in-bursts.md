# Many offers expired late, and their events left in bursts

**Found by** an independent model-run test of holds.

| Symptom | Cause | Fix |
|-|-|-|
| 600,000 offers that were made together expired 6 s late | One `AdvanceTimers` starts about 4,096 timers, and the next waited for new service time, which arrives every 50 ms | A command that leaves timers unstarted is followed by the next at once |
| Offers in 1,000 sales caused 512 to 744 events in one second, where 200 are promised | The root published all waiting sales together and then paused, so only the average held | `PublicationQueue` publishes 4 sales per 20 ms, in turn |

Following every command at once while any timer is unstarted would add a log entry every 3 ms to each busy sale with holds.

**Cost.** The last of 1,000 simultaneous events leaves after 5 s. Its offer's timer starts only then.

**Tests.** `HoldLedgerTest.ReportsTheTimersThatOneCommandCouldNotStart`, `TimerSchedulerTest.StartsABacklogOfTimersWithoutWaitingForServiceTime` and
`PublicationQueueTest`.
