# A silent name server delayed a Go subscriber's alarm

**Found by** an independent model-run test of the client libraries.

**Symptom.** With the first of two name servers silent, a gateway's crash delayed the alarm by 5.5 s.

**Cause.** Each new connection waited for a new lookup. [The earlier fix](bug-silent-name-server-blocks-clients.md) had left Go out.

**Fix.** After 100 ms without a result, the library also dials the address of the name's last connection. The alarm took 0.3 s.

**Cost.** During slow lookups, a connection can go to a name's former address. A gateway that the client has never reached still needs the lookup.

**Test.** `TestSilentNameServerDoesNotFailAConnectionToAKnownHost`.
