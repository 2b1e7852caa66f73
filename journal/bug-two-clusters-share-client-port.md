# Two clusters could share a client_port

**Found by** an independent model-run review of the deployment.

**Symptom.** The gateways of two clusters on one host and account started without an error, and received each other's connections.

**Cause.** `SO_REUSEPORT` admits every process of the account.

**Fix.** A gateway takes read locks on `/proc/self/ns/net`, at offsets from the hashes of the address with each port and of `cluster_id`. It refuses to start if another
cluster has a lock for the same port, on the same address or the wildcard.

The first version compared the addresses as text, and so missed `::ffff:10.0.0.1` beside `10.0.0.1`. The lock now uses the IPv4 form.

**Rejected,** by reasoning. A lock file needs a writable directory that both clusters know, which containers on the host's network lack. An abstract Unix socket has one owner, but several
gateways must hold the reservation. Asking the port finds no gateway that is unready.

**Cost.** One descriptor. Without `/proc`, the gateway logs a warning and runs unchecked.

**Test.** `test_gateway_of_another_cluster_cannot_use_the_port`.
