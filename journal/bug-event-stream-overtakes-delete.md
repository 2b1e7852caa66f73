# A request for events overtook a pipelined deletion

**Found by** an independent model-run test of the HTTP API.

**Symptom.** After `DELETE` on the same connection, a sold-out sale's event stream started with 200 instead of 404.

**Cause.** The gateway serves a fired alarm from its own record, and did so at once.

**Fix.** It does so only if the connection has no pending operation.

**Cost.** Behind a pipelined read, such a stream needs the root.

**Test.** `test_event_stream_waits_for_a_pipelined_deletion`.
