"""A gateway limits the total rate of the short heartbeat intervals that it grants."""

import http.client
import resource
import select
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing

import pytest

from known_issues import PlanCluster, start_small_cluster
from local_cluster import TIMEOUT_SECONDS, wait_until

HEADER = "Heartbeat-Interval-Ms"
# 8,000 heartbeats a second, at an interval of 250 ms.
MAX_STREAM_COUNT = 2000

OpenStream = Callable[..., http.client.HTTPResponse]


@pytest.fixture
def open_stream(plan_cluster: PlanCluster) -> Iterator[OpenStream]:
    """A function that takes the method and further headers, and requests an interval of 250 ms."""
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster = start_small_cluster(plan_cluster)
    sale = cluster.create_sale(1)
    # After the alarm, a new stream needs no request to the root.
    cluster.claim_seat(sale, "winner")
    headers = {"Authorization": f"Bearer {cluster.read_token('client')}", HEADER: "250"}
    with ExitStack() as stack:

        def send_request(method: str, **more_headers: str) -> http.client.HTTPResponse:
            connection = stack.enter_context(closing(
                http.client.HTTPConnection(*cluster.get_address(), timeout=TIMEOUT_SECONDS)))
            connection.request(method, f"/v1/sales/{sale}/events", headers=headers | more_headers)
            return stack.enter_context(connection.getresponse())

        yield send_request


def has_second_heartbeat_within_1_s(stream: http.client.HTTPResponse) -> bool:
    assert b"event: sold_out\n" in stream
    assert b":\n" in stream
    poller = select.poll()
    poller.register(stream, select.POLLIN)
    return bool(poller.poll(1000))


def test_streams_beyond_the_budget_get_the_default_interval(open_stream: OpenStream) -> None:
    streams = [open_stream("GET", Prefer="handling=strict") for _ in range(MAX_STREAM_COUNT)]
    assert {stream.getheader(HEADER) for stream in streams} == {"250"}
    assert open_stream("HEAD").getheader(HEADER) == "15000"
    assert open_stream("GET", Prefer="handling=strict").status == 429
    start_time = time.monotonic()
    stream = open_stream("GET")
    assert stream.getheader(HEADER) == "15000"
    assert not has_second_heartbeat_within_1_s(stream)
    assert time.monotonic() - start_time < 15, "the first heartbeat had the default interval"

    streams[0].close()
    wait_until(lambda: open_stream("GET").getheader(HEADER) == "250", "the release of the rate")
    assert open_stream("GET").getheader(HEADER) == "15000"
