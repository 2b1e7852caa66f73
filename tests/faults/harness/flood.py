"""Unrecorded RESP clients that send as fast as a gateway reads."""

import socket
import threading
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from blackbox.deployment import Deployment, Node
from blackbox.protocols import encode_resp_command

_BATCH_SIZE = 2000
_BATCH_PLACEHOLDER = "#" * 12


class FloodClient:
    """Two threads on one connection. `reply_counts` is final after `stop_threads`."""

    def __init__(self, deployment: Deployment, gateway: Node, sale: str, *, name: str,
                 key_length: int = 36, hot_key_count: int = 0, reads_replies: bool = True) -> None:
        self.reply_counts: Counter[str] = Counter()
        self.sent_count = 0
        keys = [f"hot-{index % hot_key_count}" if hot_key_count
                else f"{name}-{_BATCH_PLACEHOLDER}-{index}-".ljust(key_length, "x")
                for index in range(_BATCH_SIZE)]
        self._batch = b"".join(encode_resp_command("SALE.CLAIM", sale, key) for key in keys)
        self._socket = socket.create_connection((gateway.host, gateway.resp_port))
        self._socket.sendall(encode_resp_command("AUTH", deployment.client_token))
        targets = [self._send_batches] + [self._count_replies] * reads_replies
        self._threads = [threading.Thread(target=target, daemon=True) for target in targets]
        for thread in self._threads:
            thread.start()

    def stop_threads(self) -> None:
        with suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)
        for thread in self._threads:
            thread.join()
        self._socket.close()

    def _send_batches(self) -> None:
        with suppress(OSError):
            while True:
                self._socket.sendall(self._batch.replace(_BATCH_PLACEHOLDER.encode(),
                                                         b"%012d" % self.sent_count))
                self.sent_count += _BATCH_SIZE

    def _count_replies(self) -> None:
        # A reply that spans two reads can be missed; the counts are lower bounds.
        with suppress(OSError):
            while data := self._socket.recv(1 << 20):
                self.reply_counts.update(
                    granted=data.count(b"\n:"), overloaded=data.count(b"\n-OVERLOADED"),
                    unavailable=data.count(b"\n-TRYAGAIN"))


class Flood:
    def __init__(self, clients: list[FloodClient]) -> None:
        self.clients = clients

    def count_replies(self, outcome: str) -> int:
        return sum(client.reply_counts[outcome] for client in self.clients)


@contextmanager
def run_flood(deployment: Deployment, gateways: list[Node], sale: str, *, key_length: int = 36,
              hot_key_count: int = 0, reads_replies: bool = True,
              attempts_per_key: int = 1) -> Iterator[Flood]:
    """Opens one connection for each element of `gateways`.

    Each run of `attempts_per_key` connections sends the same keys, like clients that retry early.
    """
    flood = Flood([])
    try:
        for index, gateway in enumerate(gateways):
            flood.clients.append(FloodClient(
                deployment, gateway, sale, name=f"flood{index // attempts_per_key}",
                key_length=key_length, hot_key_count=hot_key_count, reads_replies=reads_replies))
        yield flood
    finally:
        for client in flood.clients:
            client.stop_threads()
