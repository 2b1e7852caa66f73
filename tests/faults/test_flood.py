"""The harness's flood must not disturb the recording clients."""

import signal
import statistics
import time

from blackbox.history import get_time
from blackbox.workload import Traffic
from harness.cluster import wait_until
from harness.experiment import UNLIMITED_CAPACITY, Experiment
from harness.flood import run_flood


def test_recording_clients_keep_their_schedule_beside_a_refused_flood(
        experiment: Experiment) -> None:
    """With the root paused, gateways refuse as fast as the flood can count the replies."""
    deployment = experiment.deployment
    experiment.create_sale("steady")
    deployment.create_sale("flood", UNLIMITED_CAPACITY)
    for node in deployment.get_nodes("root"):
        experiment.cluster.signal_node(node, signal.SIGSTOP)
    with run_flood(deployment, deployment.gateways * 16, "flood") as flood:
        wait_until(lambda: flood.count_replies("overloaded"), "a claim is refused as overload")
        experiment.workload.start_traffic("steady", Traffic(read_rate=1000))
        time.sleep(4)
        end_time = get_time()
    experiment.workload.close_connections()
    delays = [read.start - read.scheduled
              for read in experiment.select_operations("read", "steady") if read.start < end_time]
    assert statistics.median(delays) < 0.02
