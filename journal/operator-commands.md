# Operator commands

Figures are provisional: one 32-core machine with a load average of 45 to 100 from other work.

## Never creating a group twice

A cluster that forms by itself on empty disks sells every seat again after a lost volume. Three rules prevent it:

- `init` creates a group only if all three replicas answer and are empty.
- It creates the root first, and only once every shard replica has answered. An empty root beside an initialized
  shard is then always data loss, never an interrupted `init`, and is refused.
- `up` initializes without being asked, so it records the groups in `initialized-groups` and refuses to create a
  recorded one.

`init` cannot tell a lost shard from a new one. It creates it, and the root's comparison of ledger lengths stops the
affected sales. With every disk lost nothing remains to compare with; only the operator's explicit `init` stands
between that and an empty cluster.

## Libraries

| Choice | Alternative | Why |
|-|-|-|
| Beast and Asio, in one file | libcurl | Every node is the same binary, so libcurl's shared libraries would load into 870 processes that never use them. Not measured |
| A facade over CLI11 and toml++ | Including them in each command | Each header is compiled once or twice |
| `vfork` from one supervisor thread | `posix_spawn`, `fork` | The parent-death signal needs `prctl` in the child, and follows the creating thread. `fork` would copy the page tables of a load generator in the same process |
| Hosts get a SHA-256 of each token | The tokens themselves, as at first; a slow password hash | Reading any host's files gave admin access. Tokens have 256 random bits, and a slow hash would let unauthenticated requests use up a gateway's CPU |
| Each node rotates its own log file | A pipe to the supervisor; copy and truncate | A stopped supervisor would stall the pipe, and truncation loses the lines written during the copy |

## Measurements

867 nodes on one machine, with TLS between them.

| What | Result |
|-|-|
| `plan`, with 867 keys and certificates | 0.80 s (one run) |
| `up` until every node is ready, `plan` included | 3.8, 5.3 and 5.6 s |
| Ordered shutdown | 1.05 to 1.14 s |
| `status` | 0.18 to 0.27 s |
| `sale export -o` of 2,000,000 seats from 8 shards; 8 concurrent ranges of 25,000 | 0.83 to 0.92 s in six runs, and 0.99 to 1.24 s in six runs on a busier machine; CSV and JSON Lines alike |

No other range size or concurrency was tried, since the target of 1 million seats/s was met.

## Faults found

| Fault | Found by | Fix |
|-|-|-|
| A dotted TOML key with 200,000 parts overflowed the stack: toml++ 3.3 limits only nested values | Trying oversized input | At most 256 dots in a line |
| `sale export` began with a read, which a sale refuses after data loss, so its surviving seats could not be exported | Reading the guarantees against the code | Page sequentially in that case, and exit with code 3 |
| `ExecReload` needs `/bin/kill`, which a minimal Debian lacks | `systemd-analyze verify` in a fresh root file system | The package depends on procps |
| Requests rotated among the gateways, so each page waited 4 s for a silent host again: 8.3 s for an export of 150,000 seats | A destroyed host on separate machines | Keep the gateway that last answered. A command's first request can still wait |
| `up --host` printed requests that could not succeed before `init` | Following the runbook on separate machines | It prints the `init` command instead |
| `init` returned once each group had a leader, which may not have replicated anything | Review | It also waits for a healthy follower |
| `sale create --opens-at ""`, as from an unset variable, opened the sale at once | Reading each option as a script would use it | Every option refuses an empty value |
| Other users could read the logs of `up`, whose audit lines name keys | Listing the modes of its files | `logs/` has mode 0700 |

Of 28 re-saved variants of a `cluster.toml`, 19 gave the same result. The other 9, such as bare CR line ends, a
port in quotes or a changed directory name, were refused with the file and the cause. None was misread.
