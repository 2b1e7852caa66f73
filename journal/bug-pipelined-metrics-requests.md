# Pipelined metrics requests stopped all grants

**Found by** an independent model-run test of the client API.

**Symptom.** 250 connections with a client token pipelined 100 `GET /metrics` each to every root replica. No seat was granted for 3 s.

**Cause.** An iteration's work was bounded in bytes read, but 100 bytes can ask for every metric.

**Fix.** `ParseBudget` charges the measured time of every request other than a batch of keys, on every port and in both protocols. Above 5 ms in an
iteration, a connection stops after its current request and waits in a queue, from which each iteration resumes 16.

**Rejected.** A cache of the metrics leaves the status, the traces and every later route. A delay for each connection lets many connections add up.

**Cost.** One reading of the clock for each read of a client's socket, and one for each request that is not a batch of keys.

**Test.** `ExpensiveRequestTest` in `tests/unit/api/hostile_client_test.cpp`.
