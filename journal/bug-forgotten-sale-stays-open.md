# A sale that the root had forgotten stayed open

**Found by** an independent model-run test of the operator's procedures.

**Symptom.** The root was restored from a copy that preceded a sale's creation. The sale stayed `open` in the list, its claims got `unavailable`, and `close` and `delete` got `unknown_sale`.

**Cause.** The root fails the sales that it knows, and no update mentions the others.

**Fix.** A root that has lost commits raises its version by 2^53 and stores every unfinished sale again. Each node that sees such a version therefore fails its unfinished records with lower versions. The root answers an id that it does not know with `data_loss`.

**Cost.** None.

**Test.** `test_sale_that_the_root_has_lost_gets_data_loss`.
