# A key with dot segments could not be voided behind nginx

**Found by** an independent model-run test of the client libraries.

**Symptom.** The key `../../../../../x` could claim a seat, but its void got `unexpected_response`.

**Cause.** Only a void had no form without the key in its path. nginx decodes `%2F`, resolves the dot segments and answers 400 if they leave the root,
before it selects a location, so no setting helps.

**Fix.** `POST /v1/sales/{sale}/void` takes the key from `Idempotency-Key`. The libraries use it for keys that contain `../`.

**Cost.** One more route. The libraries need a gateway of 0.4.0 to void such a key.

**Test.** `test_void_of_a_key_with_dot_segments_passes_nginx`.
