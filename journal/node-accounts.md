# An account for each node

## Problem

Under the systemd unit, [every node could write the others' data](bug-nodes-share-an-account.md). A replica must still be able to recreate its removed directory, and `SO_REUSEPORT` and the shared
filters admit only one user id.

## Options

Only the last was built.

| Option | Why not |
|-|-|
| `StateDirectory=tallytree/%i` | A running replica cannot recreate its directory, and processes of one account reach each other's mounts through `/proc` |
| `DynamicUser` | The same directory problem, and no shared user id for the gateways |
| Landlock | Its rules belong to inodes, so a recreated directory is not writable |
| A launcher that runs as root and drops its privileges | A drop-in that replaces `ExecStart` would run a node as root |
| `User=tallytree-%i` under a sticky parent | Chosen. A gateway's account is another name for the user id of `tallytree` |

systemd looks up `User` before any command of a unit, so `tallytree-account@.service` creates the account. It also sets the owners at each start, and those of the secrets at each reload.
The runbook's commands therefore stay the same, and existing data and new volumes need no step.

**Limits.** The gateways of a host can read each other's keys. While a replica's directory is missing, another node could create that name first; the replica's next start takes it over, without following a link.

**Tests.** `test_systemd_unit.py` runs the units' commands with their accounts and mounts on a private copy of the host, and `systemd-analyze verify`. No test runs systemd itself.
