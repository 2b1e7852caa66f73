# `sale` commands failed while one host was silent

**Found by** an independent model-run test of the operator's commands.

**Symptom.** With 9 of 12 gateways on a host that dropped all packets, `sale pause` failed 10 of 16 times.

**Cause.** The command tried the gateways in the order of their ids for 4 s each, so its four attempts often went to one host.

**Fix.** Consecutive attempts go to different hosts, in a random order.

**Cost.** None.

**Test.** `test_command_leaves_a_silent_host_after_one_attempt` in `tests/cluster/test_stale_commands.py`.
