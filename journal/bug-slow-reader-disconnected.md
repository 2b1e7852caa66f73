# A steady slow reader is disconnected (open)

**Found by** an independent model-run test of the API.

**Symptom.** A client that reads a page of 11 MB at 80 kB/s loses its connection after 10 s.

**Cause.** Only a successful `send` counts as progress, and the socket becomes writable only once much of its buffer has drained.

**Fix.** No fix was attempted.

**Test.** `test_steady_slow_reader_gets_a_whole_page` in `tests/cluster/test_known_api_issues.py`.
