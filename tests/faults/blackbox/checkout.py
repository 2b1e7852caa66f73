"""Clients of a sale with holds, which confirm, release, void or ignore their holds and offers."""

import heapq
from functools import partial

from .connection import Callback
from .deployment import Deployment
from .history import Operation, get_time
from .workload import Workload

_ACTION_WEIGHTS = {"confirm": 35, "release": 30, "client_void": 10, "void": 5, "ignore": 20}
_SECOND_ACTION_FRACTION = 0.25
_MAX_ADDED_SEATS = 5


class CheckoutWorkload(Workload):
    """Serves one sale. Looks up a waiting key once a read or an event covers its positions."""

    def __init__(self, deployment: Deployment, seed: int, hold_seconds: int) -> None:
        super().__init__(deployment, seed)
        self.confirms_at_once = False
        self._max_delay = 1.3 * hold_seconds
        self._claimed_keys: set[str] = set()
        self._decided_keys: set[str] = set()
        self._waiting_keys: list[tuple[int, str]] = []  # A heap by last position.
        self._sold_out_capacity = 0

    def subscribe_to_events(self, sale: str) -> None:
        """Subscribes through every library."""
        for protocol, library in self._libraries.items():
            self._loop.run_in_loop(partial(
                library.start_call, Operation("event", sale, protocol=protocol),
                partial(self._record_operation, None)))

    def _send_edit(self, sale: str, due_time: float) -> None:
        """Adds seats after the last one."""
        if self._sold_out_capacity:
            capacity = self._sold_out_capacity + self._random.randint(1, _MAX_ADDED_SEATS)
            self._send_pooled(self._reroute_operation(Operation("edit", sale, quantity=capacity)))

    def _record_operation(self, callback: Callback | None, operation: Operation) -> None:
        super()._record_operation(callback, operation)
        reply, key, sale = operation.reply, operation.key, operation.sale
        if operation.outcome == "waitlisted" and key not in self._claimed_keys:
            self._claimed_keys.add(key)
            heapq.heappush(self._waiting_keys, (reply["position"] + operation.quantity - 1, key))
        if operation.outcome != "ok":
            return
        if operation.kind == "read" and reply["state"] == "sold_out":
            self._sold_out_capacity = reply["capacity"]
        while self._waiting_keys and self._waiting_keys[0][0] <= reply.get("through_position", 0):
            self._schedule_request(Operation("lookup", sale,
                                             key=heapq.heappop(self._waiting_keys)[1]), 0)
        if operation.kind in ("claim", "lookup") and key not in self._decided_keys:
            if reply.get("expires_at"):
                self._decided_keys.add(key)
                self._schedule_actions(sale, key, reply["expires_at"])
            elif operation.kind == "claim":  # SALE.CLAIM returns only the seat.
                self._schedule_request(Operation("lookup", sale, key=key), 0)

    def _schedule_actions(self, sale: str, key: str, expires_at: str) -> None:
        actions = self._random.choices(list(_ACTION_WEIGHTS), list(_ACTION_WEIGHTS.values()),
                                       k=1 + (self._random.random() < _SECOND_ACTION_FRACTION))
        delay = self._random.uniform(0, self._max_delay)
        if self.confirms_at_once:
            actions, delay = ["confirm"], 0
        for action in actions:
            if action != "ignore":
                self._schedule_request(
                    Operation(action.removeprefix("client_"), sale, key=key, expires_at=expires_at,
                              is_client_void=action == "client_void"),
                    delay + self._random.uniform(0, 0.01))

    def _schedule_request(self, operation: Operation, delay: float) -> None:
        self._schedule_client(get_time() + delay,
                              partial(self._run_client, self._reroute_operation(operation)))
