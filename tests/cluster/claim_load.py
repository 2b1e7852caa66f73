"""Background claims, for tests that change a cluster while it sells."""

import http.client
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import TIMEOUT_SECONDS, wait_until

CLIENT_COUNT = 4


class ClaimLoad:
    """Claims seats of a new sale inside a `with` block, and verifies them when the block ends.

    A client moves to the next gateway after a connection error, as a load balancer would. Any
    response other than a seat fails the test, unless its status is in retried_statuses. With an
    address, all claims go there, and a connection error fails the test too.
    """

    def __init__(self, cluster, retried_statuses=(), address=None):
        self.cluster = cluster
        self.address = address
        self.retried_statuses = retried_statuses
        self.sale = cluster.create_sale(100_000_000)
        self.gateways = cluster.list_nodes("gateway")
        self.seats = {}
        self.is_stopped = threading.Event()

    def __enter__(self):
        self.executor = ThreadPoolExecutor(CLIENT_COUNT)
        self.clients = [self.executor.submit(self.run_client, index)
                        for index in range(CLIENT_COUNT)]
        self.wait_for_claims()
        return self

    def __exit__(self, exception_type, *_):
        try:
            if exception_type is None:
                self.wait_for_claims()
        finally:
            self.is_stopped.set()
            self.executor.shutdown()
        for client in self.clients:
            client.result()
        if exception_type is None:
            self.verify_ledger()

    def wait_for_claims(self):
        expected_count = len(self.seats) + 50
        wait_until(lambda: len(self.seats) >= expected_count
                   or any(client.done() for client in self.clients), "more seats are granted")

    def run_client(self, client_index):
        gateways = itertools.cycle(self.gateways)
        for claim_index in itertools.count():
            if self.is_stopped.wait(0.002):
                return
            key = f"client-{client_index}-{claim_index}"
            self.seats[key] = self.claim_seat(key, gateways)

    def claim_seat(self, key, gateways):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            gateway = next(gateways)
            try:
                response = self.cluster.send_request(
                    "POST", f"/v1/sales/{self.sale}/claims", node_id=gateway, token="client",
                    headers={"Idempotency-Key": key}, address=self.address)
            except (OSError, http.client.HTTPException):
                if self.address:
                    raise
                continue
            if response.status not in self.retried_statuses:
                assert response.status == 200, (gateway, key, response.body)
                return response.body["seat"]
        raise AssertionError(f"no gateway answered the claim of {key}")

    def verify_ledger(self):
        assert sorted(self.seats.values()) == list(range(1, len(self.seats) + 1))
        assert self.cluster.export_seats(self.sale) == self.seats
