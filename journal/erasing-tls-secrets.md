# Erasing TLS secrets

OpenSSL 3.0 frees a connection without erasing its traffic secrets, so they stayed in the heap.

The allocator hooks that already metered OpenSSL's memory now erase every block that it frees. They cannot tell which blocks hold secrets. `realloc`
could leave an unerased copy, so a resize allocates, copies and frees. `tests/cluster/test_tls_secrets.py` searches a gateway's memory for the
secrets of a closed connection. The cost of the erasure was not measured.
