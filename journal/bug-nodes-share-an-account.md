# The nodes of a host could write each other's data

**Found by** an independent model-run review of `deploy/`.

**Symptom.** Under the systemd unit, every node runs as `tallytree` and can write all of `/var/lib/tallytree`.

**Cause.** One `User` and one `StateDirectory` serve every instance.

**Fix.** [An account for each node](node-accounts.md). The rest of this entry predates it.

**Failed attempt.** With `StateDirectory=tallytree/%i`, `test_replicas_recreate_their_directories_in_the_sandbox_of_the_unit` fails. A running replica then cannot recreate its removed directory,
so it would lose the data that it now writes again from memory. That is worse than this bug. Processes of one account could also still reach each other's mounts through `/proc`.

**Rejected,** by reasoning. An account for each node breaks `client_port`, because `SO_REUSEPORT` admits only the sockets of one account. Only replicas could have their own, which needs
a second unit, another ownership of the keys in `/etc/tallytree`, and other commands than the documented ones. No test runs systemd, so that was not built.

**Test.** `test_unit_lets_a_node_write_only_its_own_data` is expected to fail.
