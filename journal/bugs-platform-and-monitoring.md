# Assumptions about the platform, and monitoring

Models found these in 0.5.0. [Listeners](closing-listeners.md) and [accounts](node-accounts.md) have their own entries.

| Symptom | Cause | Fix | Test |
|-|-|-|-|
| An `EventSource` missed the alarm of a sale that was deleted while it reconnected | Without an `id`, it sends no `Last-Event-ID`. The live feed had no replay at all | A stream has an id, which is cleared after `deleted`, or the client would reconnect forever. The feed's id is a directory version, so it is valid at every gateway | `test_event_source.py`, in Chromium only |
| 4 to 28% of 8,000 admin actions had no audit line | The queue had 1,024 slots, and its thread made one system call for each line | A queue of 16 MiB, written in chunks of 4 KiB; now none of 8,000 is missing. It also waits for a non-blocking pipe | `BackgroundLogDeathTest` |
| The journal would drop such lines too | Its default is 10,000 lines in 30 s | The unit sets a high limit. The first attempt set 0, which in a unit selects the default | None |
| The dashboard missed the alarms of short-lived sales | It compared polled lists | It follows the live feed, which replaces two mechanisms for closed and deleted sales | `test_dashboard.py` |
| It showed 29 of 100 as 28%, and no paused sold-out sale as paused | 100 × 0.29 is below 29; only `state` counted | Multiply first; count `paused_at` | The same |
| Behind HAProxy, a request to a silent host waited 60 s | Version 2.6 ignores `tcp-ut` on `default-server`. The test had only an idle connection, which keepalives end | `tcp-ut` on each `server`: 3.4 s | `test_proxy_examples.py` |
| The memory budget exceeded `memory.high` | Only `memory.max` was read | The lower of both, in every ancestor | `MemoryLimitsTest` |
| As process 1, `up` and nodes kept zombies, and `dashboard` ignored SIGTERM | Process 1 inherits orphans, and has no default signal actions | It forks, and only forwards signals and reaps. That covers every command, unlike a reaper in each | `test_init_process.py` |
| `up` restarted nodes from the old release | `/proc/self/exe` has no symbolic links | The path that was given to `execve`, made absolute with `$PWD` | `test_up_command.py` |
| The limits on sales and names came without a warning | | Metrics, alerts and a warning from 70%. `status` stays healthy at a limit, or a rolling restart would never end | `ClusterHealthTest`, `alerts_test.yml` |
| 100 idle sales displaced the busy one from the metrics | The rank was the last change of a sale's record | Grants since earlier scrapes, with a half-life of 30 s. Only a scrape scans the sales, at most once a second: on a busy machine it takes 5 ms with 10,000 sales, and 2 ms with 100. The time of the last grant would select at random among 1,000 busy sales | `SaleRankingTest` |
| The latency alert for 250 ms fired at 135 ms | `histogram_quantile` interpolates within a bucket | The share above the bucket bound of 262 ms | `alerts_test.yml` |
| 110 s without a leader raised no alert | Prometheus evaluates rules once a minute by default | Each group sets 5 s | The same, and `test_monitoring.py` |

A process that crashes still loses the audit lines in its queue.
