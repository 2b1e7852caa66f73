# `plan --cores` accepted hosts that 1,000 busy sales overload

**Found by** a model-run comparison of `plan`'s estimate with the benchmarks.

**Symptom.** Three 8-core hosts were accepted for 3 million attempts/s, and served 2.1 to 2.5 million over 1,000 sales.

**Cause.** The estimate had no input for the number of sales, and a claim among 1,000 costs a gateway about 2 µs instead of 0.5.

**Fix.** `plan --cores` prints the rate for both loads, and `--many-sales` derives the gateways and refuses hosts by the higher cost. That is not the default,
because it would refuse the documented three-machine plan for a load that it serves. Only the gateway's cost differs in the model, and no cluster of such a plan was measured.

**Test.** `test_plan_states_and_meets_the_cost_of_many_sales`, and the refusals in `tests/cluster/test_plan_command.py`.
