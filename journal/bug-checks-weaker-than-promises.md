# Some checks were weaker than their promise

**Found by** a model-run comparison of the tests with the documents.

**Cause.** Each tolerance was a constant that covered a delay which the checker did not observe.

| Check | Allowed | Allows now | Shown by |
|-|-|-|-|
| `missed_deadline` | 3 s for a deadline of 2 s | 2 s, plus the time for which the gateway was measured to be busy or descheduled, up to 1 s | `test_time_bounds.py` |
| The simulator's `granted_at` | An error of 10 minutes | None without a clock fault on the root. With one wrong clock as the only fault, 1 s and a round trip. Among other faults, 1 s, the run's age and the injected drift | The mutation `granted_at_accepts_larger_skew`, in 9 of 100 seeds |
| `peak.py` | Any rate and stall | A stall of 2 s and 90% of the rate; 6 s with its overload of 2 s | `test_time_bounds.py`. The bounds come from [earlier runs](fault-tests.md). [Its first run](bug-failovers-at-peak-exceed-deadline.md) missed them |
| The simulator's `open` and `close` | A reply without counts at any time | Only where a read may fail | The mutation `control_omits_counts`, in 29 of 100 seeds |

[five-replicas.md](five-replicas.md#undetected-mutations) describes the nine mutations that survived with five replicas.

**The deadline.** In 192 recorded histories of a loaded machine, 16,000 replies took over 1.85 s and none over 1.95 s. That margin is less than one stall of a virtual
machine, so a plain bound of 2 s would fail now and then. The client's own timestamps cannot show that the *gateway* was descheduled. Probing the gateway could, but it would
change the workload and hide a missed wakeup. `DelayMonitor` therefore only reads `/proc`.

**Still weaker.** With TLS, and in `peak.py` and other uses of the command line, nothing measures the gateways, and `missed_deadline` allows 3 s.
