"""Unrecorded RESP clients that send as fast as a gateway reads.

They run in a process of their own. As threads of the test, they would take the interpreter lock
from the recording clients, which then fall behind their schedule without a bound.
"""

import json
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from blackbox.deployment import Deployment, Node


class Flood:
    """Not thread-safe. The counts are final once the block of `run_flood` has ended."""

    def __init__(self, process: subprocess.Popen[str]) -> None:
        self._process = process
        self._client_counts: list[dict[str, int]] = []

    def count_replies(self, outcome: str) -> int:
        return sum(counts[outcome] for counts in self.fetch_client_counts())

    def fetch_client_counts(self, request: str = "") -> list[dict[str, int]]:
        """Returns, for each client, its `sent` claims and its replies by outcome."""
        stdin, stdout = self._process.stdin, self._process.stdout
        assert stdin and stdout
        if not stdin.closed:
            print(request, file=stdin, flush=True)
            self._client_counts = json.loads(stdout.readline())
        return self._client_counts


@contextmanager
def run_flood(deployment: Deployment, gateways: list[Node], sale: str, *, key_length: int = 36,
              hot_key_count: int = 0, reads_replies: bool = True,
              attempts_per_key: int = 1) -> Iterator[Flood]:
    """Opens one connection for each element of `gateways`.

    Each run of `attempts_per_key` connections sends the same keys, like clients that retry early.
    """
    clients = [{"host": gateway.host, "port": gateway.resp_port, "token": deployment.client_token,
                "sale": sale, "name": f"flood{index // attempts_per_key}", "key_length": key_length,
                "hot_key_count": hot_key_count, "reads_replies": reads_replies}
               for index, gateway in enumerate(gateways)]
    with subprocess.Popen([sys.executable, "-m", "harness.flood_process"], text=True,
                          cwd=Path(__file__).parents[1], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as process:
        flood = Flood(process)
        try:
            flood.fetch_client_counts(json.dumps(clients))
            yield flood
            flood.fetch_client_counts()
        finally:
            process.kill()
