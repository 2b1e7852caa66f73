# Erasing TLS secrets

OpenSSL 3.0 frees a connection without erasing its traffic secrets, so they stayed in the heap.

The allocator hooks that already metered OpenSSL's memory now erase every block that it frees. They cannot tell which blocks hold secrets. `realloc`
could leave an unerased copy, so a resize allocates, copies and frees. Our own record layer erases its secrets and key schedules in their
destructors. The cost of the erasure was not measured.

`tests/cluster/test_tls_secrets.py` searches a node's memory for the secrets of closed connections. Its first version proved nothing: it also passed
on 0.2.0. It now overlaps eight connections, so that none reuses another's memory, also searches for the derived keys, and covers both record layers
on a client port and a peer port. All four cases fail on 0.2.0.
