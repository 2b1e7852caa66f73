"""Known issues of the README that need this harness. Each test is expected to fail."""

import os
from contextlib import suppress

import pytest

from harness.cluster import Cluster
from harness.experiment import Experiment
from test_starvation import (BUSY_PROCESS_COUNT, experiment,  # noqa: F401
                             sell_out_while_starved, verify_sales)

# Beside BUSY_PROCESS_COUNT busy processes, each node gets about 1/150 of the core.
STARVED_NICENESS = 16


def set_niceness(cluster: Cluster, niceness: int) -> None:
    for process in cluster.processes.values():
        for thread_id in os.listdir(f"/proc/{process.pid}/task"):
            # A thread can end after the listing, and only root may decrease the niceness.
            with suppress(ProcessLookupError, PermissionError):
                os.setpriority(os.PRIO_PROCESS, int(thread_id), niceness)


# The harness's own requests can time out too.
@pytest.mark.xfail(strict=False, raises=(AssertionError, OSError, RuntimeError),
                   reason="under severe CPU starvation, alarms and replies take longer than 2 s")
def test_severely_starved_cluster_keeps_its_time_bounds(
        experiment: Experiment) -> None:  # noqa: F811
    """Starves the nodes by their niceness, since more busy processes would disturb other tests."""
    set_niceness(experiment.cluster, STARVED_NICENESS)
    sell_out_while_starved(experiment, BUSY_PROCESS_COUNT)
    set_niceness(experiment.cluster, 0)
    verify_sales(experiment)
