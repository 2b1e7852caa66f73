# With slow lookups, the Go library kept a name's old address

**Found by** an independent model-run test of the client libraries. [An earlier fix](bug-silent-name-server-delays-go-alarm.md) caused it.

**Symptom.** Lookups took 1 s, and a name moved from a paused gateway to another. Every claim ended with an unknown outcome after 30 s.

**Cause.** The connection to the previous address ended the dial, and that cancelled the lookup whose result would have replaced the address.

**Fix.** A slow lookup starts one background dial for its name, with a timeout of 30 s, which stores the new address. No claim failed, also with a silent name server.

**Cost.** One unused connection for each slow lookup.

**Test.** `TestSlowLookupReplacesThePreviousAddress`.
