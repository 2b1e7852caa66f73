"""Open-loop load from `tallytree load`, which also checks every answer."""

import json
import math
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from .cluster import BINARY, Cluster

# Covers the creation of the sale and the connections.
_START_DELAY_SECONDS = 2
_EXIT_TIMEOUT_SECONDS = 120
# A late generator only makes the load burstier, which these tests tolerate.
_GENERATOR_TABLE = "[generator]\nthreads = 1\nmax_lag_ms = 60_000\n"


class LoadRun:
    """`report` and `timeline` are set when the block of `run_load` has ended."""

    def __init__(self) -> None:
        self.start_time = math.ceil(time.time()) + _START_DELAY_SECONDS
        self.report: dict[str, Any] = {}
        self.timeline: list[dict[str, Any]] = []

    def sleep_until(self, seconds: float) -> None:
        """`seconds` counts from the start of the load."""
        time.sleep(max(0.0, self.start_time + seconds - time.time()))

    def get_backlog(self, seconds: float) -> int:
        """Returns the number of claims that were scheduled and had no final outcome then."""
        return next((int(row["backlog"]) for row in reversed(self.timeline)
                     if row["time_ms"] < 1000 * seconds), 0)

    def get_max_latency_ms(self, start_seconds: float) -> float:
        """Covers the claims scheduled from `start_seconds` on. A failed one counts as infinity."""
        latencies = [row["latency"]["max_ms"] for row in self.timeline
                     if row["time_ms"] >= 1000 * start_seconds]
        return math.inf if None in latencies else float(max(latencies))


@contextmanager
def run_load(cluster: Cluster, scenario: str) -> Iterator[LoadRun]:
    """On exit, waits for the end of the load. Raises RuntimeError if its check fails."""
    scenario_path, report_path, timeline_path, log_path = (
        cluster.directory / f"load.{suffix}" for suffix in ("toml", "json", "timeline.json", "log"))
    scenario_path.write_text(_GENERATOR_TABLE + scenario)
    load = LoadRun()
    command = [BINARY, "load", scenario_path, "--config", cluster.deployment.config_path, "--check",
               "--start-at", load.start_time, "--json", report_path, "--timeline", timeline_path]
    with (log_path.open("w") as log,
          subprocess.Popen(list(map(str, command)), stdout=log, stderr=log) as process):
        try:
            yield load
            process.wait(_EXIT_TIMEOUT_SECONDS)
        finally:
            process.kill()
    print(log_path.read_text())
    if process.returncode != 0:
        raise RuntimeError(f"tallytree load exited with code {process.returncode}; see {log_path}")
    load.report = json.loads(report_path.read_text())
    load.timeline = json.loads(timeline_path.read_text())
