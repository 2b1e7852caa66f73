# phpredis read every refusal in a batch as true

**Found by** an independent model-run test of the Redis clients.

**Symptom.** Six different outcomes of `SALE.MCLAIM` and `SALE.MCONFIRM` all had the value `true`.

**Cause.** An error in a batch was a simple string, which phpredis converts to `true` by default.

**Fix.** It is a bulk string. No successful element is a string.

The manual had promised both simple strings and that phpredis works with its defaults. That client gives every simple string the same value, so only one of the two can hold.

**Rejected.** `OPT_REPLY_LITERAL` is not the default. Real errors make other clients discard the whole array.

**Cost.** Up to 5 bytes for each refused key. Redigo returns `[]byte` instead of `string`, which the changelog lists.

**Test.** `test_client_tells_the_refusals_of_a_batch_from_its_seats`, with each of the seven listed clients.
