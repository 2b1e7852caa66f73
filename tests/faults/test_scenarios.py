"""Faults at specific points of the protocol. Each test asserts that it reached that point."""

import signal
import time
from dataclasses import replace
from datetime import datetime, timezone

import pytest

from blackbox.checks.sale_history import parse_timestamp
from blackbox.history import Operation, get_time
from blackbox.workload import Traffic
from harness.cluster import PROGRESS_TIMEOUT_SECONDS, wait_until
from harness.experiment import MIXED_TRAFFIC
from harness.faults import FAULTS, Kill, Terminate, back_up_replica
from harness.scenarios import prepare_sell_outs, start_sell_outs

SINGLE_ATTEMPT = Traffic(duplicate_fraction=0)


def signal_root(cluster, signal_number):
    for node in cluster.deployment.get_nodes("root"):
        cluster.signal_node(node, signal_number)


def test_reads_are_exact_without_faults(experiment):
    experiment.create_sale("sale", 2000, MIXED_TRAFFIC)
    experiment.wait_for_alarms("sale")
    time.sleep(0.3)
    experiment.verify_history()
    reads = experiment.select_operations("read", "sale")
    assert len(reads) > 50
    assert [read for read in reads if read.outcome != "ok" or read.reply["unconfirmed"]] == []


def test_combiner_killed_with_5000_pending_claims(experiment):
    cluster, deployment = experiment.cluster, experiment.deployment
    experiment.create_sale("sale", 6000, Traffic(read_rate=20))
    experiment.wait_for_progress("sale")

    def find_loaded_combiner():
        return next((node for node in deployment.get_nodes("combiner")
                     if deployment.fetch_status(node)["pending_claims"] >= 5000), None)

    with experiment.record_outage("pause the root, kill a combiner"):
        signal_root(cluster, signal.SIGSTOP)
        experiment.workload.schedule_claims([("sale", get_time())] * 9000, SINGLE_ATTEMPT,
                                            experiment.gateway_ids[0])
        cluster.kill_nodes([wait_until(find_loaded_combiner, "a combiner holds 5,000 claims")])
        signal_root(cluster, signal.SIGCONT)
    ledger = experiment.verify_history().ledgers["sale"]
    assert (ledger.summary["count"], ledger.gap_report) == (6000, [])


def kill_while_cut_is_undelivered(experiment, sale, victim_role):
    """Sells out `sale` while the root cannot reach shard 0. Returns the time of the kill."""
    cluster = experiment.cluster
    experiment.create_sale(sale, 40, sold_count=10)
    experiment.wait_for_clients()
    leaders = {role: cluster.find_replica(role, "leader") for role in ("root", "shard")}
    fault = Kill(cluster, leaders[victim_role], experiment.generator)
    table = cluster.firewall.drop_packets([(leaders["root"].host, leaders["shard"].host)])
    experiment.workload.schedule_claims([(sale, get_time())] * 30, SINGLE_ATTEMPT)
    time.sleep(0.08)
    interval = experiment.inject_fault("kill", fault)
    cluster.firewall.delete_table(table)
    experiment.wait_for_clients()
    experiment.wait_for_alarms(sale)
    experiment.repair_fault(fault, interval)
    cluster.wait_until_ready()
    return interval.start


@pytest.mark.parametrize("victim_role", ["shard", "root"],
                         ids=["shard_leader_between_report_and_cut",
                              "root_leader_between_seal_and_alarm"])
def test_leader_killed(experiment, victim_role):
    # Scheduling can make a round miss the intended point; the history of every round is checked.
    for round_index in range(8):
        sale = f"sale-{round_index}"
        kill_time = kill_while_cut_is_undelivered(experiment, sale, victim_role)
        last_grant_time = parse_timestamp(experiment.deployment.fetch_rows(sale)[-1].granted_at)
        grants = experiment.select_operations("claim", sale, "ok")
        alarms = experiment.select_operations("subscribe", sale, "ok")
        if (last_grant_time < kill_time - 0.03 and max(grant.end for grant in grants) > kill_time
                and min(alarm.end for alarm in alarms) > kill_time):
            break
    else:
        pytest.fail("no round killed the leader between the seal and the last reply")
    for ledger in experiment.verify_history().ledgers.values():
        assert (ledger.summary["count"], ledger.gap_report) == (40, [])


@pytest.mark.parametrize("raft_state", ["leader", "follower"])
def test_minority_grants_nothing_and_serves_no_read(experiment, raft_state):
    cluster, deployment = experiment.cluster, experiment.deployment
    experiment.create_sale("sale", traffic=MIXED_TRAFFIC)
    experiment.create_sale("small", 20, Traffic(read_rate=20, replay_rate=20), sold_count=19)
    experiment.wait_for_progress("sale")
    gateways = deployment.gateways[:2]
    gateway_ids = [gateway.id for gateway in gateways]
    minority = [*gateways, cluster.find_target("combiner"),
                cluster.find_replica("root", raft_state),
                *(cluster.find_replica("shard", raft_state, shard) for shard in (0, 1))]
    pairs = [(inside.host, outside.host) for inside in minority
             for outside in cluster.nodes if outside not in minority]

    outer = experiment.record_fault("partition", unreachable=gateway_ids)
    table = cluster.firewall.drop_packets(pairs + [pair[::-1] for pair in pairs])
    inner = experiment.record_fault("partition in effect")
    inner.isolated_gateways = gateway_ids
    experiment.workload.schedule_claims([("small", get_time())] * 10)
    experiment.wait_for_progress("sale", experiment.gateway_ids[2:])
    experiment.create_sale("new", 1000, Traffic(claim_rate=50, read_rate=20))
    time.sleep(3)
    inner.end = get_time()
    cluster.firewall.delete_table(table)
    outer.end = get_time()

    experiment.wait_for_progress("sale")
    experiment.verify_history()
    for kind in ("claim", "read"):
        assert any(refusal.gateway in gateway_ids and refusal.end < inner.end for refusal
                   in experiment.select_operations(kind, "sale", "unavailable", inner.start))


def test_sale_ends_although_30_percent_of_clients_disconnect(experiment):
    experiment.create_sale("sale", 2000, Traffic(claim_rate=800, read_rate=50, leave_fraction=0.3,
                                                 return_fraction=0, duplicate_fraction=0))
    experiment.wait_for_alarms("sale")
    ledger = experiment.verify_history().ledgers["sale"]
    assert ledger.summary["gaps"] > 0
    assert ledger.summary["unconfirmed"] == 0


@pytest.mark.parametrize("protocol", ["http", "resp"])
@pytest.mark.parametrize("reset", [True, False], ids=["rst", "fin"])
def test_gap_report_lists_every_unwritten_seat(experiment, protocol, reset):
    """The clients disconnect while the root is paused, so no gateway can have written a seat."""
    experiment.create_sale("sale", traffic=Traffic(read_rate=20))
    experiment.wait_for_progress("sale")
    claims = [Operation("claim", "sale", experiment.gateway_ids[index % 4], protocol,
                        f"left-{index}") for index in range(100)]
    with experiment.record_outage("pause the root"):
        signal_root(experiment.cluster, signal.SIGSTOP)
        experiment.workload.send_operations([replace(claim) for claim in claims], 0.1, reset)
        time.sleep(0.4)
        signal_root(experiment.cluster, signal.SIGCONT)
    experiment.wait_for_progress("sale")
    time.sleep(1)

    ledger = experiment.deployment.fetch_ledger("sale")
    rows = [row for row in ledger.rows if row.key.startswith("left-")]
    assert rows
    assert {row.delivery for row in rows} == {"gap"}
    assert ledger.gap_report == [row.seat for row in rows]

    for claim in claims:
        assert experiment.workload.execute_operation(claim).outcome == "ok"
    assert experiment.verify_history().ledgers["sale"].gap_report == []


def test_sigterm_drains_replies_and_receipts(experiment):
    experiment.create_sale("sale", traffic=Traffic(claim_rate=2000, read_rate=50))
    for gateway in experiment.deployment.gateways:
        time.sleep(0.3)
        fault = Terminate(experiment.cluster, gateway, experiment.generator)
        experiment.repair_fault(fault, experiment.inject_fault("sigterm", fault))
        experiment.cluster.wait_until_ready()
    experiment.verify_history()
    reads = experiment.select_operations("read", "sale", "ok")
    assert reads
    assert [read for read in reads if read.reply["unconfirmed"]][:3] == []


def test_seats_and_alarm_survive_a_crash_of_every_node(experiment):
    cluster = experiment.cluster
    experiment.create_sale("steady", traffic=MIXED_TRAFFIC)
    experiment.create_sale("finished", 100, sold_count=120)
    experiment.create_sale("held", 100, sold_count=99)
    experiment.wait_for_alarms("finished")
    time.sleep(0.5)
    with experiment.record_outage("kill every node", experiment.gateway_ids):
        cluster.kill_nodes(cluster.nodes)
        for node in experiment.generator.sample(cluster.nodes, len(cluster.nodes)):
            cluster.start_node(node)
    experiment.workload.subscribe_to_alarm("finished")
    for sale in experiment.capacities:
        experiment.workload.replay_claims(sale)
    experiment.wait_for_progress("steady")
    assert experiment.verify_history().ledgers["held"].summary["remaining"] == 1


@pytest.mark.parametrize("kills_root_leader", [False, True], ids=["alone", "with_root_leader"])
def test_alarm_does_not_wait_for_a_failed_shard(experiment, kills_root_leader):
    cluster = experiment.cluster
    experiment.create_sale("sale", 20, sold_count=10)
    experiment.wait_for_clients()
    root_leader = cluster.find_replica("root", "leader")
    stopped = experiment.deployment.get_nodes("shard", 0)
    experiment.record_fault("kill shard 0")
    cluster.kill_nodes(stopped)
    experiment.workload.schedule_claims([("sale", get_time())] * 100)
    wait_until(lambda: experiment.select_operations("claim", "sale", "sold_out"),
               "shard 1 has sold the remaining seats")
    if kills_root_leader:
        cluster.kill_nodes([root_leader])
    experiment.wait_for_alarms("sale")
    for node in stopped:
        cluster.start_node(node)
    experiment.verify_history()


@pytest.mark.parametrize("name", ["restart", "empty_disk", "old_disk"])
@pytest.mark.parametrize("role", ["root", "shard"])
def test_each_replica_fails_as_soon_as_the_previous_is_ready(experiment, role, name):
    cluster = experiment.cluster
    experiment.create_sale("sale", traffic=MIXED_TRAFFIC)
    group = cluster.get_group(cluster.find_replica(role, "leader"))
    for node in group:
        back_up_replica(cluster, node)
    sales = prepare_sell_outs(experiment)
    start_sell_outs(experiment, sales)
    for node in group * 3:
        fault = FAULTS[name][0](cluster, node, experiment.generator)
        experiment.repair_fault(fault, experiment.inject_fault(name, fault))
        cluster.wait_until_ready([node])
    experiment.wait_for_progress("sale")
    experiment.verify_history()


def test_scheduled_sale_opens_across_a_root_failover(experiment):
    opening_time = get_time() + 1.5
    experiment.deployment.call_api("PUT", "/v1/sales/scheduled", {
        "capacity": 100_000,
        "opens_at": datetime.fromtimestamp(opening_time, timezone.utc).isoformat()})
    experiment.workload.start_traffic("scheduled", Traffic(claim_rate=200))
    leader = experiment.cluster.find_replica("root", "leader")
    time.sleep(max(0, opening_time - get_time() - 0.005))
    experiment.cluster.kill_nodes([leader])
    experiment.wait_for_progress("scheduled")
    experiment.workload.close_connections()
    assert experiment.select_operations("claim", "scheduled", "not_open")
    assert min(parse_timestamp(row.granted_at)
               for row in experiment.deployment.fetch_rows("scheduled")) >= opening_time - 0.001


def test_sales_with_one_opening_time_open_together(experiment):
    """Every list of the sales, also around a root failover, shows them all in one state."""
    deployment, opening_time = experiment.deployment, get_time() + 3
    opens_at = datetime.fromtimestamp(opening_time, timezone.utc).isoformat()
    for index in range(20):
        deployment.call_api("PUT", f"/v1/sales/sale-{index}", {"capacity": 1, "opens_at": opens_at})

    def fetch_states():
        return {sale["state"] for sale in deployment.call_api("GET", "/v1/sales")["sales"]}

    assert fetch_states() == {"scheduled"}
    leader = experiment.cluster.find_replica("root", "leader")
    time.sleep(max(0, opening_time - get_time() - 0.005))
    experiment.cluster.kill_nodes([leader])
    while (states := fetch_states()) == {"scheduled"}:
        assert get_time() < opening_time + PROGRESS_TIMEOUT_SECONDS
    assert states == {"open"}


def test_deletion_survives_a_partition_and_a_crash(experiment):
    cluster, deployment = experiment.cluster, experiment.deployment
    experiment.create_sale("sale", 10, sold_count=10)
    experiment.wait_for_alarms("sale")
    winner = deployment.fetch_rows("sale")[0].key
    gateway = deployment.gateways[-1]

    def get_outcomes():
        return {experiment.workload.execute_operation(
            Operation(kind, "sale", gateway.id, key=winner)).outcome for kind in ("claim", "read")}

    partition = FAULTS["partition"][0](cluster, gateway, experiment.generator)
    partition.inject_fault()
    deployment.call_api("DELETE", "/v1/sales/sale")
    assert get_outcomes() == {"unavailable"}
    partition.repair_fault()
    cluster.kill_nodes(cluster.nodes)
    for node in cluster.nodes:
        cluster.start_node(node)
    cluster.wait_until_ready()
    assert get_outcomes() == {"unknown_sale"}
    assert deployment.send_request(gateway, "PUT", "/v1/sales/sale", {"capacity": 10})[0] == 409


def test_pause_and_resume_take_effect_at_every_gateway(experiment):
    execute_operation = experiment.workload.execute_operation
    experiment.create_sale("sale", traffic=Traffic(claim_rate=1000, read_rate=200))
    isolated = experiment.deployment.gateways[-1]
    for index in range(40):
        for kind, expected_outcome in (("pause", "not_open"), ("resume", "ok")):
            assert execute_operation(Operation(kind, "sale", isolated.id)).outcome == "ok"
            claim = Operation("claim", "sale", experiment.gateway_ids[index % 3], key=f"k{index}")
            assert execute_operation(claim).outcome == expected_outcome

    assert execute_operation(Operation("pause", "sale", isolated.id)).outcome == "ok"
    partition = FAULTS["partition"][0](experiment.cluster, isolated, experiment.generator)
    interval = experiment.inject_fault("partition", partition)
    assert execute_operation(Operation("resume", "sale", experiment.gateway_ids[0])).outcome == "ok"
    assert execute_operation(
        Operation("claim", "sale", isolated.id, key="isolated")).outcome == "unavailable"
    experiment.repair_fault(partition, interval)
    experiment.verify_history()


def test_counted_seat_never_becomes_a_gap(experiment):
    """Reads count the seats of a paused gateway, which then finds that their clients have left."""
    cluster, gateway = experiment.cluster, experiment.deployment.gateways[-1]
    experiment.create_sale("sale", traffic=Traffic(read_rate=50))
    experiment.wait_for_progress("sale")
    with experiment.record_outage("pause the root, then a gateway", [gateway.id]):
        signal_root(cluster, signal.SIGSTOP)
        experiment.workload.send_operations(
            [Operation("claim", "sale", gateway.id, key=f"left-{index}") for index in range(20)],
            leave_after=0.2, reset=True)
        time.sleep(0.1)
        cluster.signal_node(gateway, signal.SIGSTOP)
        signal_root(cluster, signal.SIGCONT)
        wait_until(lambda: any(read.reply["unconfirmed"] for read in
                               experiment.select_operations("read", "sale", "ok")),
                   "a read has counted an unconfirmed seat")
        cluster.signal_node(gateway, signal.SIGCONT)
    time.sleep(0.5)
    experiment.verify_history()


def test_shard_cut_off_from_the_root_does_not_guess_that_a_sale_is_paused(experiment):
    deployment, gateway = experiment.deployment, experiment.gateway_ids[0]
    experiment.create_sale("sale", sold_count=20)
    experiment.wait_for_clients()
    pause = experiment.workload.execute_operation(Operation("pause", "sale", gateway))
    assert pause.outcome == "ok"
    with experiment.record_outage("partition the root from shard 0"):
        table = experiment.cluster.firewall.drop_packets(
            [(root.host, replica.host) for root in deployment.get_nodes("root")
             for replica in deployment.get_nodes("shard", 0)])
        # The reply to a resume needs every shard, so a grant by shard 1 is the evidence for it.
        experiment.workload.send_operations([Operation("resume", "sale", gateway)])
        experiment.workload.start_traffic("sale", Traffic(claim_rate=200, duplicate_fraction=0))
        grants = wait_until(lambda: experiment.select_operations("claim", "sale", "ok", pause.end),
                            "shard 1 grants a seat")
        time.sleep(1)
        experiment.cluster.firewall.delete_table(table)
    experiment.verify_history()
    assert not experiment.select_operations("claim", "sale", "not_open", grants[0].end)
