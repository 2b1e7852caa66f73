# 0.0 was not an integer

**Found by** an independent model-run test of the HTTP API.

**Symptom.** `"hold_seconds": 0.0` got 400, although `2.0` is accepted.

**Cause.** Boost.JSON's comparison with 0 is false for a double.

**Fix.** The value is converted before the comparison.

**Cost.** None.

**Test.** `test_zero_with_a_fraction_is_an_integer`.
