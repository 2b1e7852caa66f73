"""A link works again soon after its partition has healed, in every phase of TCP's backoff."""

import time

import pytest

from blackbox.history import Operation, get_time
from blackbox.workload import Traffic
from harness.cluster import Shape
from harness.experiment import run_experiment

# Above the size of a TCP segment without data.
MIN_DATA_PACKET_SIZE = 70
# TCP retransmits after about 0.2, 0.4, 0.8 and 1.6 s.
ACKNOWLEDGMENT_LOSS_SECONDS = 1.2
PARTITION_SECONDS = 1.75
# The rest of the alarm's 2 s is for a failover at the same time.
MAX_RECOVERY_SECONDS = 1.5


@pytest.mark.parametrize("stalled_role", ["combiner", "gateway"])
def test_alarm_follows_a_partition_that_outlasts_one_sides_last_retransmission(
        cluster_directory, seed, stalled_role):
    """The other side's last retransmission is acknowledged, so its kernel sees a healthy link."""
    shape = Shape(gateway_count=2, combiner_counts=(2,), shard_count=1)
    with run_experiment(cluster_directory, seed, shape) as experiment:
        firewall = experiment.cluster.firewall
        gateway, other_gateway = experiment.deployment.gateways
        combiner, backup_combiner = experiment.deployment.get_nodes("combiner")
        experiment.cluster.kill_nodes([backup_combiner])
        hosts = (combiner.host, gateway.host)
        route = hosts if stalled_role == "combiner" else hosts[::-1]
        experiment.create_sale("busy", traffic=Traffic(claim_rate=200))
        experiment.create_sale("sale", 1)
        experiment.wait_for_progress("busy")

        interval = experiment.record_fault("partition", unreachable=[gateway.id])
        data_table = firewall.drop_packets([route], min_size=MIN_DATA_PACKET_SIZE)
        start = get_time()
        table = firewall.drop_packets([route, route[::-1]])
        experiment.workload.send_operations(
            [Operation("claim", "sale", other_gateway.id, key="winner")])
        time.sleep(max(0.0, start + ACKNOWLEDGMENT_LOSS_SECONDS - get_time()))
        firewall.delete_table(table)
        time.sleep(max(0.0, start + PARTITION_SECONDS - get_time()))
        firewall.delete_table(data_table)
        interval.end = get_time()

        experiment.wait_for_alarms("sale")
        alarm_time = max(alarm.earliest_end
                         for alarm in experiment.select_operations("subscribe", "sale", "ok"))
        assert alarm_time - interval.end < MAX_RECOVERY_SECONDS
        experiment.verify_history()
