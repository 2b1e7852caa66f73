"""A gateway's readiness follows whether its claims succeed."""

import itertools
import time

from blackbox.history import Operation, get_time
from blackbox.workload import CLIENT_TIMEOUT_SECONDS
from harness.cluster import wait_until

# What a tunnel with a smaller MTU drops. A TLS handshake and a heartbeat fit below it.
MIN_DROPPED_SIZE = 1400
# Long enough for the stalled connections to time out and be replaced twice.
FAULT_SECONDS = 8


def test_gateway_whose_large_packets_are_dropped_stays_unready(experiment):
    cluster, deployment = experiment.cluster, experiment.deployment
    gateway = deployment.gateways[0]
    experiment.create_sale("sale")
    keys = (f"{index:0200}" for index in itertools.count())

    def send_claims() -> bool:
        """Sends claims that fill large packets, and returns whether all were granted."""
        claims = [Operation("claim", "sale", gateway.id, "resp", next(keys)) for _ in range(100)]
        experiment.workload.send_operations(claims, leave_after=CLIENT_TIMEOUT_SECONDS)
        wait_until(lambda: all(claim.end for claim in claims), "every claim has an outcome")
        return all(claim.outcome == "ok" for claim in claims)

    with experiment.record_outage("drop large packets"):
        table = cluster.firewall.drop_packets(
            [(gateway.host, node.host) for node in deployment.get_nodes("combiner")],
            min_size=MIN_DROPPED_SIZE)
        wait_until(lambda: not send_claims(), "claims fail")
        # Like a load balancer, this sends claims only after a passed probe.
        end_time = get_time() + FAULT_SECONDS
        while get_time() < end_time:
            assert not deployment.is_ready(gateway) or send_claims()
            time.sleep(0.05)
        assert "may drop large packets" in cluster.get_log_path(gateway).read_text()
        cluster.firewall.delete_table(table)

    assert send_claims()
    experiment.verify_history()
