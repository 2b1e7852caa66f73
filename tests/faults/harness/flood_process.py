"""The process behind `run_flood`.

Its first line of input is a JSON list with the arguments of each FloodClient. It answers that line
and each further one with the clients' counts, and exits at the end of its input.
"""

import json
import socket
import sys
import threading
from collections import Counter
from contextlib import suppress

from blackbox.protocols import encode_resp_command

_BATCH_SIZE = 2000
_BATCH_PLACEHOLDER = "#" * 12


class FloodClient:
    """Two threads on one connection. They end with the connection or the process."""

    def __init__(self, *, host: str, port: int, token: str, sale: str, name: str, key_length: int,
                 hot_key_count: int, reads_replies: bool) -> None:
        self.counts = Counter(sent=0, granted=0, overloaded=0, unavailable=0)
        keys = [f"hot-{index % hot_key_count}" if hot_key_count
                else f"{name}-{_BATCH_PLACEHOLDER}-{index}-".ljust(key_length, "x")
                for index in range(_BATCH_SIZE)]
        self._batch = b"".join(encode_resp_command("SALE.CLAIM", sale, key) for key in keys)
        self._socket = socket.create_connection((host, port))
        self._socket.sendall(encode_resp_command("AUTH", token))
        for target in [self._send_batches] + [self._count_replies] * reads_replies:
            threading.Thread(target=target, daemon=True).start()

    def _send_batches(self) -> None:
        with suppress(OSError):
            while True:
                self._socket.sendall(self._batch.replace(_BATCH_PLACEHOLDER.encode(),
                                                         b"%012d" % self.counts["sent"]))
                self.counts["sent"] += _BATCH_SIZE

    def _count_replies(self) -> None:
        # A reply that spans two reads can be missed; the counts are lower bounds.
        with suppress(OSError):
            while data := self._socket.recv(1 << 20):
                self.counts.update(
                    granted=data.count(b"\n:"), overloaded=data.count(b"\n-OVERLOADED"),
                    unavailable=data.count(b"\n-TRYAGAIN"))


def run_clients() -> None:
    clients = [FloodClient(**arguments) for arguments in json.loads(sys.stdin.readline())]
    while True:
        print(json.dumps([client.counts for client in clients]), flush=True)
        if not sys.stdin.readline():
            return


if __name__ == "__main__":
    run_clients()
