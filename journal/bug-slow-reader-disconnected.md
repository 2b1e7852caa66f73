# A steady slow reader was disconnected

**Found by** an independent model-run test of the API.

**Symptom.** A client that reads a page of 11 MB at 80 kB/s loses its connection after 10 s.

**Cause.** Only a successful `send` counts as progress, and the socket becomes writable only once much of its buffer has drained.

**Fix.** A decrease of the socket's send queue is progress too.

**Cost.** One `ioctl` a second for each connection with unwritten output.

**Test.** `test_steady_slow_reader_gets_a_whole_page` in `tests/cluster/test_client_limits.py`.
