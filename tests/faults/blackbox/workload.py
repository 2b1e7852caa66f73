"""Open-loop clients that record every operation in a History."""

import random
import secrets
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial

from .connection import Callback, Connection
from .deployment import Deployment, Node
from .event_loop import EventLoop
from .history import FINAL_OUTCOMES, LIBRARY_PROTOCOLS, History, Operation, get_time
from .library import LibraryClient

CLIENT_TIMEOUT_SECONDS = 6.0
_MIN_BACKOFF_SECONDS = 0.01
_MAX_BACKOFF_SECONDS = 0.5
_MAX_PAGE_SIZE = 60
_MAX_CAPACITY_MARGIN = 40
_MAX_BATCH_SIZE = 1000
_BATCH_DELAY_SECONDS = 0.005
_BATCH_KINDS = ("claim", "lookup", "confirm", "release")


@dataclass(frozen=True)
class Traffic:
    """Poisson rates per second for one sale, and fractions of its new claims."""

    claim_rate: float = 0.0  # New keys.
    replay_rate: float = 0.0  # Earlier keys, through any gateway.
    reuse_rate: float = 0.0  # Earlier keys, with a random quantity.
    read_rate: float = 0.0
    lookup_rate: float = 0.0
    page_rate: float = 0.0  # Seat pages, mostly near the latest seat.
    void_rate: float = 0.0
    client_void_rate: float = 0.0
    batch_rate: float = 0.0  # Batches of new, earlier and repeated keys.
    max_batch_size: int = _MAX_BATCH_SIZE
    pause_rate: float = 0.0  # Each pause is followed by a resume.
    edit_rate: float = 0.0  # Sets the capacity slightly above the highest seat so far.
    max_quantity: int = 1
    duplicate_fraction: float = 0.05  # Sent to two gateways at once.
    leave_fraction: float = 0.0  # The client disconnects without waiting for the reply.
    return_fraction: float = 0.5  # Of the clients that left: retry later with the same key.


class Workload:
    """Public methods are called from one controlling thread; the rest run on the loop."""

    def __init__(self, deployment: Deployment, seed: int = 0,
                 gateways: list[Node] | None = None) -> None:
        self.history = History()
        self.batch_fraction = 0.0  # Of the other requests on keys: wait briefly to form batches.
        self._batch_queues: dict[tuple[object, ...], list[tuple[Operation, Callback]]] = {}
        self._libraries: dict[str, LibraryClient] = {}
        self._deployment = deployment
        self._gateways = {node.id: node for node in gateways or deployment.gateways}
        self._gateway_ids = list(self._gateways)
        self._random = random.Random(seed)
        self._key_prefix = secrets.token_hex(4)
        self._claims: dict[str, list[Operation]] = defaultdict(list)
        self._highest_seats: dict[str, int] = defaultdict(int)
        self._pool: dict[tuple[str, str, bool], Connection] = {}
        self._dedicated_connections: set[Connection] = set()
        self._traffic_generation = 0
        self._unfinished_client_count = 0
        self._is_closed = False
        self._loop = EventLoop()
        self._loop.run_in_loop(self._expire_connections)

    def start_library(self, protocol: str, command: list[str]) -> None:
        """Sends a share of later requests through a library's driver program."""
        def start_client() -> None:
            self._libraries[protocol] = LibraryClient(self._loop, self._deployment,
                                                      list(self._gateways.values()), command)
        self._loop.run_in_loop(start_client)

    def start_traffic(self, sale: str, traffic: Traffic) -> None:
        actions: list[tuple[float, Callable[[float], None]]] = [
            (traffic.claim_rate, partial(self._start_claim, sale, traffic, "")),
            (traffic.replay_rate, partial(self._send_for_earlier_key, "claim", sale)),
            (traffic.reuse_rate, partial(self._send_random_quantity, sale, traffic)),
            (traffic.lookup_rate, partial(self._send_for_earlier_key, "lookup", sale)),
            (traffic.void_rate, partial(self._send_for_earlier_key, "void", sale)),
            (traffic.client_void_rate, partial(self._send_client_void, sale, traffic)),
            (traffic.batch_rate, partial(self._start_batch, sale, traffic)),
            (traffic.read_rate, partial(self._send_read, sale)),
            (traffic.page_rate, partial(self._send_page_request, sale)),
            (traffic.pause_rate, partial(self._send_pause, sale)),
            (traffic.edit_rate, partial(self._send_edit, sale))]
        for rate, action in actions:
            if rate > 0:
                self._loop.run_in_loop(partial(self._schedule_arrival, self._traffic_generation,
                                               rate, action, get_time()))

    def stop_traffic(self) -> None:
        """Stops arrivals. Clients that have no final outcome keep retrying."""
        self._traffic_generation += 1

    def schedule_claims(self, due_times: list[tuple[str, float]], traffic: Traffic = Traffic(),
                        gateway: str = "") -> None:
        """Starts one client with a new key for each (sale, time) in `due_times`."""
        def schedule_all() -> None:
            for sale, due_time in due_times:
                self._schedule_client(due_time,
                                      partial(self._start_claim, sale, traffic, gateway, due_time))
        self._loop.run_in_loop(schedule_all)

    def replay_claims(self, sale: str) -> None:
        """Retries every key of `sale` until it has a final outcome again."""
        def retry_all() -> None:
            for claim in self._claims[sale]:
                self._run_client(self._reroute_operation(claim))
        self._loop.run_in_loop(retry_all)

    def subscribe_to_alarm(self, sale: str) -> None:
        """Subscribes at every gateway, and resubscribes until its alarm arrives."""
        for gateway in self._gateway_ids:
            self._loop.run_in_loop(partial(self._send_subscription, sale, gateway))

    def send_operations(self, operations: list[Operation], leave_after: float | None = None,
                        reset: bool = False) -> None:
        """Sends each operation once. With `leave_after`, disconnects after that many seconds."""
        def send_all() -> None:
            for operation in operations:
                if leave_after is None:
                    self._send_pooled(operation)
                else:
                    self._send_and_leave([operation], leave_after, reset)
        self._loop.run_in_loop(send_all)

    def execute_operation(self, operation: Operation) -> Operation:
        """Sends `operation` once and returns it, completed."""
        self.send_operations([operation])
        while not self._loop.run_in_loop(lambda: operation.outcome):
            time.sleep(0.002)
        return operation

    def wait_for_clients(self, timeout: float) -> int:
        """Waits for every client's final outcome. Returns the number of clients without one."""
        def count_clients() -> int:
            return self._unfinished_client_count + sum(
                len(client.pending) for clients in (self._pool, self._libraries)
                for client in clients.values())
        deadline = get_time() + timeout
        while (count := self._loop.run_in_loop(count_clients)) and get_time() < deadline:
            time.sleep(0.02)
        return count

    def close_connections(self) -> None:
        """Abandons what is pending and stops the loop, after which `history` is complete."""
        def close_all() -> None:
            self._is_closed = True
            for connection in [*self._pool.values(), *self._dedicated_connections]:
                connection.close_socket("abandoned")
            for library in self._libraries.values():
                library.stop_process()
        if not self._is_closed:
            self._loop.run_in_loop(close_all)
            self._loop.stop_thread()

    def _schedule_arrival(self, generation: int, rate: float, action: Callable[[float], None],
                          previous_time: float) -> None:
        due_time = previous_time + self._random.expovariate(rate)

        def handle_arrival() -> None:
            if generation == self._traffic_generation:
                action(due_time)
                self._schedule_arrival(generation, rate, action, due_time)
        self._loop.schedule_call(due_time, handle_arrival)

    def _schedule_client(self, due_time: float, action: Callable[[], None]) -> None:
        def run_action() -> None:
            self._unfinished_client_count -= 1
            action()
        self._unfinished_client_count += 1
        self._loop.schedule_call(due_time, run_action)

    def _reroute_operation(self, operation: Operation, allows_library: bool = True) -> Operation:
        """Returns an unsent copy for another gateway, with a random protocol."""
        # Squaring the variate makes the first gateways much busier than the last.
        index = int(self._random.random() ** 2 * len(self._gateway_ids))
        if self._gateway_ids[index] == operation.gateway:
            index -= 1
        protocol, is_batch = "http", False
        if operation.kind in ("read", *_BATCH_KINDS) or operation.is_client_void:
            protocol = self._random.choice(
                ("http", "resp", *(self._libraries if allows_library else ())))
        is_library = protocol in LIBRARY_PROTOCOLS
        if self.batch_fraction and operation.kind in _BATCH_KINDS and not is_library:
            is_batch = self._random.random() < self.batch_fraction
        return Operation(operation.kind, operation.sale,
                         "" if is_library else self._gateway_ids[index], protocol, operation.key,
                         operation.quantity, operation.scheduled, batch_size=int(is_batch),
                         expires_at=operation.expires_at, is_client_void=operation.is_client_void)

    def _create_claim(self, sale: str, traffic: Traffic, due_time: float,
                      allows_library: bool = True) -> Operation:
        self._claims[sale].append(self._reroute_operation(Operation(
            "claim", sale, key=f"{self._key_prefix}-{len(self._claims[sale])}",
            quantity=self._random.randint(1, traffic.max_quantity), scheduled=due_time),
            allows_library))
        return self._claims[sale][-1]

    def _start_batch(self, sale: str, traffic: Traffic, due_time: float) -> None:
        """A fifth of the keys repeat a key of this batch or of an earlier request."""
        first = self._create_claim(sale, traffic, due_time, allows_library=False)
        claims = [first]
        for _ in range(round(traffic.max_batch_size ** self._random.random()) - 1):
            claims.append(self._create_claim(sale, traffic, due_time) if self._random.random() < 0.8
                          else self._random.choice(self._claims[sale][-2 * len(claims):]))
        batch = [Operation("claim", sale, first.gateway, first.protocol, claim.key, claim.quantity,
                           due_time, batch_size=1) for claim in claims]
        if self._random.random() < traffic.leave_fraction:
            returns = self._random.random() < traffic.return_fraction
            self._send_and_leave(batch, self._random.uniform(0, 0.03), self._random.random() < 0.5,
                                 self._retry_if_unfinished if returns else None)
        else:
            self._get_connection(first, is_primary=True).send_request([
                (claim, partial(self._record_operation, self._retry_if_unfinished))
                for claim in batch])

    def _send_client_void(self, sale: str, traffic: Traffic, due_time: float) -> None:
        """Races with the first claim of a new key."""
        claim = self._create_claim(sale, traffic, due_time)
        void = Operation("void", sale, key=claim.key, is_client_void=True)
        for operation in (claim, self._reroute_operation(void)):
            self._schedule_client(due_time + self._random.uniform(0, 0.01),
                                  partial(self._run_client, operation))

    def _start_claim(self, sale: str, traffic: Traffic, gateway: str, due_time: float) -> None:
        claim = self._create_claim(sale, traffic, due_time, allows_library=not gateway)
        claim.gateway = gateway or claim.gateway
        if self._random.random() < traffic.leave_fraction:
            self._send_and_leave([claim], self._random.uniform(0, 0.003),
                                 self._random.random() < 0.5)
            if self._random.random() < traffic.return_fraction:
                self._schedule_client(due_time + self._random.uniform(0, 1),
                                      partial(self._run_client, self._reroute_operation(claim)))
            return
        self._run_client(claim)
        if self._random.random() < traffic.duplicate_fraction:
            self._send_pooled(self._reroute_operation(claim))

    def _run_client(self, operation: Operation, backoff: float = _MIN_BACKOFF_SECONDS) -> None:
        """Sends `operation`, then retries through other gateways until the outcome is final."""
        self._send_pooled(operation, partial(self._retry_if_unfinished, backoff=backoff),
                          is_primary=True)

    def _retry_if_unfinished(self, operation: Operation,
                             backoff: float = _MIN_BACKOFF_SECONDS) -> None:
        gives_up = operation.outcome == "not_open" and self._random.random() < 0.2
        if operation.outcome not in FINAL_OUTCOMES and not gives_up:
            self._schedule_client(get_time() + backoff * self._random.random(),
                                  partial(self._run_client, self._reroute_operation(operation),
                                          min(2 * backoff, _MAX_BACKOFF_SECONDS)))

    def _send_random_quantity(self, sale: str, traffic: Traffic, due_time: float) -> None:
        self._send_for_earlier_key("claim", sale, due_time,
                                   self._random.randint(1, traffic.max_quantity))

    def _send_for_earlier_key(self, kind: str, sale: str, due_time: float,
                              quantity: int | None = None) -> None:
        claims = self._claims[sale]
        if claims:
            # Half of the choices race with the most recent claims.
            claim = self._random.choice(claims[-5:] if self._random.random() < 0.5 else claims)
            self._send_pooled(self._reroute_operation(replace(
                claim, kind=kind, scheduled=due_time, quantity=quantity or claim.quantity)))

    def _send_read(self, sale: str, due_time: float) -> None:
        self._send_pooled(self._reroute_operation(Operation("read", sale, scheduled=due_time)))

    def _send_page_request(self, sale: str, due_time: float) -> None:
        """Uses its own connection, because a gateway reads no further request until the reply."""
        highest_seat = self._highest_seats[sale]
        distance = _MAX_PAGE_SIZE // 2 if self._random.random() < 0.7 else highest_seat
        # Only a small limit truncates a gap report.
        max_limit = self._random.choice((2, _MAX_PAGE_SIZE))
        request = self._reroute_operation(Operation("page", sale, scheduled=due_time))
        request.query = {"after": max(0, highest_seat - self._random.randint(0, distance)),
                         "limit": self._random.randint(1, max_limit),
                         "gaps": int(self._random.random() < 0.3)}
        self._send_dedicated([request], None)

    def _send_pause(self, sale: str, due_time: float) -> None:
        def schedule_resume(_: Operation) -> None:
            self._schedule_client(get_time() + 0.1, partial(
                self._run_client, self._reroute_operation(Operation("resume", sale))))
        self._send_pooled(self._reroute_operation(Operation("pause", sale, scheduled=due_time)),
                          schedule_resume)

    def _send_edit(self, sale: str, due_time: float) -> None:
        capacity = self._highest_seats[sale] + self._random.randint(1, _MAX_CAPACITY_MARGIN)
        self._send_pooled(self._reroute_operation(
            Operation("edit", sale, quantity=capacity, scheduled=due_time)))

    def _send_subscription(self, sale: str, gateway: str) -> None:
        def handle_outcome(operation: Operation) -> None:
            if operation.outcome != "ok":
                self._loop.schedule_call(get_time() + 0.1,
                                         partial(self._send_subscription, sale, gateway))
        protocol = self._random.choice(("http", "resp"))
        self._send_dedicated([Operation("subscribe", sale, gateway, protocol)], handle_outcome)

    def _send_and_leave(self, operations: list[Operation], delay: float, reset: bool,
                        callback: Callback | None = None) -> None:
        for operation in operations:
            operation.disconnects = True
        if operations[0].protocol in LIBRARY_PROTOCOLS:
            self._send_pooled(operations[0], callback)
        elif connection := self._send_dedicated(operations, callback):
            self._schedule_client(get_time() + delay,
                                  partial(connection.close_socket, "abandoned", reset))

    def _open_connection(self, operation: Operation) -> Connection:
        return Connection(self._loop, self._deployment, self._gateways[operation.gateway],
                          operation.protocol)

    def _send_dedicated(self, operations: list[Operation],
                        callback: Callback | None) -> Connection | None:
        if self._is_closed:
            return None
        connection = self._open_connection(operations[0])
        self._dedicated_connections.add(connection)

        def release_connection(operation: Operation) -> None:
            connection.close_socket("abandoned")
            self._dedicated_connections.discard(connection)
            self._record_operation(callback, operation)
        connection.send_request([(operation, release_connection) for operation in operations])
        return connection

    def _send_pooled(self, operation: Operation, callback: Callback | None = None,
                     is_primary: bool = False) -> None:
        """Primary connections carry no reads, whose latency would delay the claims after them."""
        if self._is_closed:
            return
        entry = (operation, partial(self._record_operation, callback))
        if operation.protocol in LIBRARY_PROTOCOLS:
            self._libraries[operation.protocol].start_call(*entry)
        elif operation.batch_size:
            self._enqueue_for_batch(*entry, is_primary)
        else:
            self._get_connection(operation, is_primary).send_request([entry])

    def _enqueue_for_batch(self, operation: Operation, callback: Callback,
                           is_primary: bool) -> None:
        queue_key = (operation.sale, operation.kind, operation.gateway, operation.protocol)

        def flush_queue() -> None:
            entries = self._batch_queues.pop(queue_key)
            for index in range(0, 0 if self._is_closed else len(entries), _MAX_BATCH_SIZE):
                self._get_connection(operation, is_primary).send_request(
                    entries[index:index + _MAX_BATCH_SIZE])
        if queue_key not in self._batch_queues:
            self._schedule_client(get_time() + _BATCH_DELAY_SECONDS, flush_queue)
        self._batch_queues.setdefault(queue_key, []).append((operation, callback))

    def _get_connection(self, operation: Operation, is_primary: bool) -> Connection:
        pool_key = (operation.gateway, operation.protocol, is_primary)
        if pool_key not in self._pool or self._pool[pool_key].is_closed:
            self._pool[pool_key] = self._open_connection(operation)
        return self._pool[pool_key]

    def _record_operation(self, callback: Callback | None, operation: Operation) -> None:
        self.history.operations.append(operation)
        if (operation.kind, operation.outcome) == ("claim", "ok"):
            self._highest_seats[operation.sale] = max(self._highest_seats[operation.sale],
                                                      operation.reply["seat"])
        if callback:
            callback(operation)

    def _expire_connections(self) -> None:
        oldest_start = self._loop.previous_poll_time - CLIENT_TIMEOUT_SECONDS
        for connection in list(self._pool.values()):
            oldest = connection.pending[0][0] if connection.pending else None
            if oldest and max(oldest.start, oldest.latest_start) < oldest_start:
                connection.close_socket("timeout")
        self._loop.schedule_call(get_time() + 0.25, self._expire_connections)
