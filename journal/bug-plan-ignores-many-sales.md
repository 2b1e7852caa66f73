# `plan --cores` accepted hosts that 1,000 busy sales overload

**Found by** a model-run comparison of `plan`'s estimate with the benchmarks.

**Symptom.** Three 8-core hosts were accepted for 3 million attempts/s, and served 2.1 to 2.5 million over 1,000 sales.

**Cause.** The estimate had no input for the number of sales, and a claim among 1,000 costs a gateway about 2 µs instead of 0.5.

**Fix.** `plan --cores` prints the rate for both loads, and derives the gateways from the higher cost whenever the hosts can serve that plan. `--many-sales` refuses hosts that cannot.
Only the gateway's cost differs in the model, and no cluster of such a plan was measured.

**Cost.** Up to four times as many gateways. With one sale, [6 were slower than 3](sizing.md); `--gateways` selects the number.

**Still open.** The refusal is not the default. The documented three-machine command names exactly such hosts, and `plan` cannot know the number of sales, so it would
be refused for a load that it serves.

**Test.** `test_plan_states_and_meets_the_cost_of_many_sales`, and the refusals in `tests/cluster/test_plan_command.py`.
