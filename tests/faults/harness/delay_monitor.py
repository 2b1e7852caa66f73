"""Measures the time for which a gateway may have been unable to read a request or to reply."""

import os
import threading
from bisect import bisect_right
from collections.abc import Iterable
from pathlib import Path

from blackbox.history import Operation, get_time

from .cluster import Cluster

SAMPLE_SECONDS = 0.02
# The kernel reports steal time only after it has ended.
_REPORT_SECONDS = 0.1


def _is_sleeping(pid: int) -> bool:
    """Returns whether the main thread, which runs the event loop, is waiting for an event."""
    try:
        return Path(f"/proc/{pid}/task/{pid}/stat").read_bytes().rpartition(b") ")[2][:1] == b"S"
    except OSError:
        return False


def _read_steal_seconds() -> list[float]:
    """Returns the total steal time of each core."""
    return [int(line.split()[8]) / os.sysconf("SC_CLK_TCK")
            for line in Path("/proc/stat").read_bytes().splitlines()[1:] if line.startswith(b"cpu")]


class DelayMonitor:
    """Samples the gateways on its own thread, and sends them nothing.

    A whole interval counts as a gateway's delay if the gateway is busy, runnable or blocked at its
    end. So do the highest steal time of any core, and this thread's own lateness.
    """

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        # Other threads of a gateway finish a TLS handshake after the client has sent its request.
        self._gateways = [gateway for gateway in cluster.deployment.gateways
                          if not cluster.deployment.get_tls_context(gateway)]
        # The time of each sample, and each gateway's total delay until then.
        self._samples = [(get_time(), {gateway.id: 0.0 for gateway in self._gateways})]
        self._is_stopping = threading.Event()
        self._thread = threading.Thread(target=self._run_thread, daemon=True)
        self._thread.start()

    def stop_thread(self) -> None:
        self._is_stopping.set()
        self._thread.join()

    def assign_delays(self, operations: Iterable[Operation]) -> None:
        """Sets `gateway_delay`, to the whole latency where the samples do not cover it."""
        samples = list(self._samples)
        times = [time for time, _ in samples]
        for operation in operations:
            first = bisect_right(times, operation.start) - 1
            last = bisect_right(times, operation.end + _REPORT_SECONDS)
            if first >= 0 and last < len(samples) and operation.gateway in samples[0][1]:
                operation.gateway_delay = (samples[last][1][operation.gateway]
                                           - samples[first][1][operation.gateway])
            else:
                operation.gateway_delay = operation.end - operation.start

    def _run_thread(self) -> None:
        steal_seconds = _read_steal_seconds()
        while not self._is_stopping.wait(SAMPLE_SECONDS):
            sleeping_ids = {gateway.id for gateway in self._gateways
                            if (process := self._cluster.processes.get(gateway))
                            and _is_sleeping(process.pid)}
            previous_steal_seconds, steal_seconds = steal_seconds, _read_steal_seconds()
            steal = max(new - old for new, old in zip(steal_seconds, previous_steal_seconds))
            now, (previous_time, totals) = get_time(), self._samples[-1]
            self._samples.append((now, {
                gateway_id: total + now - previous_time + steal
                - (SAMPLE_SECONDS if gateway_id in sleeping_ids else 0.0)
                for gateway_id, total in totals.items()}))
