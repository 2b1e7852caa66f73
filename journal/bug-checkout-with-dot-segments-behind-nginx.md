# The Python checkout failed behind nginx for a key with dot segments

**Found by** an independent model-run reading of the examples.

**Symptom.** An order id with many `../` segments got a hold, and then `ClaimRefused` with nginx's status 400. The seat was neither confirmed nor released.

**Cause.** The example had the key in the path of its lookup, confirmation and release, as [the libraries' void](bug-void-with-dot-segments-behind-nginx.md) once did.

**Fix.** For a key that contains `../`, it sends a batch of one key.

**Cost.** A longer example.

**Test.** `test_example_checks_out_orders_with_dot_segments`.
