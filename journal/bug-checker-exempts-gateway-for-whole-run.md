# `bench` checked no alarm of a gateway that had any fault

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A gateway that was paused for 0.1 s could miss a later alarm without a violation.

**Cause.** The exemption ignored the fault's times.

**Fix.** The alarm is due at the end of the first 2 s without a fault of that gateway.

**Test.** `CheckerTest.ExemptsGatewayFromTheAlarmOnlyDuringItsFault`.
