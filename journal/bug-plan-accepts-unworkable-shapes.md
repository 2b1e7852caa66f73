# `plan --cores` accepts hosts that many sales overload (open)

**Found by** reading [sizing.md](sizing.md). The shapes with [many shards of five](bug-many-shards-of-five.md) now work.

**Symptom.** `--cores` accepts hosts that cannot serve the rate in 1,000 sales.

**Cause.** The capacity model assumes a few busy sales.

**Fix.** `plan` [prints that rate and has an option](bug-plan-ignores-many-sales.md), and by default plans for it on hosts that are large enough. It still accepts the others.

**Test.** `test_plan_refuses_hosts_that_many_sales_overload` in `tests/cluster/test_known_api_issues.py`.
