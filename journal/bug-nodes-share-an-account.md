# The nodes of a host can write each other's data (open)

**Found by** an independent model-run review of `deploy/`.

**Symptom.** Under the systemd unit, every node runs as `tallytree` and can write all of `/var/lib/tallytree`.

**Cause.** One `User` and one `StateDirectory` serve every instance.

**Fix.** None was tried, because no test runs systemd. `StateDirectory=tallytree/%i` would keep a running replica from recreating its removed directory,
so it would lose the data that it now writes again from memory. Separate accounts also need another ownership of each node's key in `/etc/tallytree`.

**Test.** `test_unit_lets_a_node_write_only_its_own_data` is expected to fail.
