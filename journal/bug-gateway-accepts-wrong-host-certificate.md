# A gateway loaded another host's certificate

**Found by** an independent model-run test of the operator's tools.

**Symptom.** It was safe to stop, and its peers refused it after the restart.

**Cause.** Only replicas checked their own host, although peers check that of every node.

**Fix.** Every node checks it.

**Test.** `test_gateway_refuses_the_certificate_of_another_host`.
