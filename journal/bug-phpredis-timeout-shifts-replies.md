# After a timeout, phpredis gave each order the previous order's seat

**Found by** an independent model-run test of the Redis clients.

**Symptom.** One read timeout and a retry on the same `Redis` object shifted every later reply by one. The ledger stayed correct.

**Cause.** phpredis 5.3.7 keeps its connection after a timeout of `rawCommand`. The manual recommended that call and the retry, without a reconnection.

**Fix.** The manual has a complete function that closes the connection after every exception.

**Rejected.** A fix in the gateway is impossible: a client that has given up on a reply and one that pipelines its next command send the same bytes. A reply that
repeats the key would break every Redis program, and would help only those that compare it.

**Cost.** A program that uses phpredis must change, which the changelog lists.

**Test.** `test_phpredis_recipe_keeps_replies_with_their_keys_after_a_timeout` runs the manual's function.
