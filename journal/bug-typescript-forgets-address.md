# The TypeScript library forgot a gateway's address in a DNS outage

**Found by** an independent model-run test of the client libraries.

**Symptom.** The only name server was silent while a gateway restarted twice. The subscriber got no alarm, and a winner's retry ended with `EAI_AGAIN`.

**Cause.** Every failed lookup erased the name's previous addresses.

**Fix.** Only `ENOTFOUND` erases them. After any other error, a connection uses them.

**Cost.** During a DNS outage, a connection can go to a name's former address.

**Test.** "a name keeps its addresses until a lookup finds that it does not exist" in `recovery.test.ts`.
