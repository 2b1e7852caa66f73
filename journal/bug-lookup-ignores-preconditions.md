# A lookup ignored its preconditions

**Found by** an independent model-run test of the HTTP API.

**Symptom.** `GET` of a key got 200 despite a false `If-Match` or `If-None-Match`.

**Cause.** A key's reply keeps its style in one byte, which omitted the precondition's result.

**Fix.** That byte has the result.

**Cost.** None.

**Test.** `test_lookup_evaluates_preconditions`.
