# TLS messages without data blocked a node and exhausted its memory

**Found by** an independent model-run test of the client API. The test of the fix found the unread answers to KeyUpdates.

**Symptom.** One connection without a token blocked any node for up to 5 s with TLS 1.2 renegotiation attempts, and for 2.7 s with TLS 1.3 KeyUpdates.
With a token, the unread alerts ended a gateway at its memory limit. A connection with a token could also wait for an hour in an incomplete record.

**Cause.** Every limit counted plaintext. OpenSSL answers a renegotiation with a warning and reads on, 4,096 times per record. `Stream` took a read without
consumed input for the start of a large message, and repeated it 64 times. Answers were appended to the ciphertext without a bound.

**Fix.** An attempt to renegotiate closes the connection, as do more than 32 KeyUpdates in one read and 4 KiB of unwritten answers to them. An idle
stream can still update its key without a limit. A read is repeated only if at least half of it was plaintext. An incomplete record has the timeout of an incomplete request.

**Wrong guess.** OpenSSL 3.0 was assumed to defer its answer to a KeyUpdate until the next write, as `TlsRecordLayer` does. It answers each at once, so
a client that chose ChaCha20 could still have filled the memory.

**Cost.** None measured. A TLS 1.2 client that asks to renegotiate now loses its connection after the alert.

**Tests.** `tests/unit/api/hostile_client_test.cpp`, `tests/unit/net/key_update_backlog_test.cpp`.
