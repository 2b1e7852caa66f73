# Closing a listener without a reset

## Problem

Closing a TCP listener resets its handshakes in progress, and their clients have already sent a request. A socket filter dropped new SYNs for 100 ms before the close, but `SO_ATTACH_FILTER`
needs `CAP_NET_ADMIN`, which the systemd unit lacks, and its error was ignored. The tests ran as root. The shared `client_port` and SIGINT closed at once, with any privilege.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Result |
|-|-|
| Give the unit `CAP_NET_ADMIN` | Far too much for a public server, and no help under `up` or in a container |
| A backlog of 0 | It also drops the last packet of a handshake |
| `IP_MINTTL` of 255 | Accepted sockets inherit it, and lose the first request's packets |
| `net.ipv4.tcp_migrate_req` | A setting of the whole host, and only for shared ports |
| `SO_BINDTOIFINDEX` to a missing interface | Unprivileged since Linux 5.7. A handshake in progress keeps its interface, and completes |

A new SYN is then refused at once, so a proxy tries the next gateway without a timeout. In a `SO_REUSEPORT` group the kernel can still select the socket, and then drops the SYN: with two
listeners, 46 to 54 of 100 new connections completed at once, over IPv4 and IPv6, and none failed. The others repeat their SYN after 1 s, so a fixed 100 ms would delay many.
The listener instead lists the pending handshakes through `sock_diag` and closes once those have ended: after 1 ms if there is none, and after 500 ms at most.

With a round trip of 4 ms, a new connection every millisecond and no capability, three stops reset no request.

**Not covered.** A handshake that uses a SYN cookie has no state in the kernel, and is reset. RESP cannot announce a close, so a command that crosses it loses its connection.
