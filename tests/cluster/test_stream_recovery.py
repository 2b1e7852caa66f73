"""What lets a subscriber notice a silent gateway, and wait without loading the cluster."""

import http.client
import time
from contextlib import closing

import pytest

from api_clients import get_error, read_sale, read_status
from local_cluster import TIMEOUT_SECONDS, Cluster, wait_until
from test_clients import EXAMPLE_COMMANDS, format_address, start_program


@pytest.mark.parametrize("path", ["/v1/sales/{}/events", "/v1/events?prefix={}"])
def test_stream_has_the_requested_heartbeats(shared_cluster: Cluster, path: str) -> None:
    headers = {"Authorization": f"Bearer {shared_cluster.read_token('client')}",
               "Heartbeat-Interval-Ms": "250"}
    with closing(http.client.HTTPConnection(*shared_cluster.get_address(),
                                            timeout=TIMEOUT_SECONDS)) as connection:
        connection.request("GET", path.format(shared_cluster.create_sale(1)), headers=headers)
        response = connection.getresponse()
        assert response.getheader("Heartbeat-Interval-Ms") == "250"
        start_time = time.monotonic()
        for _ in range(3):
            assert b":\n" in response
        assert time.monotonic() - start_time < 15


@pytest.mark.parametrize("interval", ["249", "15001", "fast"])
def test_invalid_heartbeat_interval_is_refused(shared_cluster: Cluster, interval: str) -> None:
    response = shared_cluster.send_request("GET", "/v1/events",
                                           headers={"Heartbeat-Interval-Ms": interval})
    assert get_error(response) == (400, "invalid_request")


@pytest.mark.usefixtures("build_clients")
@pytest.mark.parametrize("language", ["go", "node"])
def test_example_polls_a_paused_waitlist_slowly(shared_cluster: Cluster, language: str) -> None:
    sale = shared_cluster.create_sale(1, hold_seconds=3600, waitlist_capacity=1)
    shared_cluster.claim_seat(sale, "winner")
    wait_until(lambda: read_sale(shared_cluster, sale)["state"] == "sold_out", "the sell-out")
    shared_cluster.run_command("sale", "pause", sale)

    def count_claims() -> int:
        return int(read_status(shared_cluster)["claims_received"])

    first_count, start_time = count_claims(), time.monotonic()
    url = f"http://{format_address(shared_cluster.get_address())}"
    with start_program(*EXAMPLE_COMMANDS[language], url, sale, "order",
                       TALLYTREE_TOKEN=shared_cluster.read_token("client")) as process:
        wait_until(lambda: count_claims() > first_count, "the first claim")
        time.sleep(1)
        assert count_claims() - first_count <= 5 * (time.monotonic() - start_time)
        shared_cluster.run_command("sale", "resume", sale)
        assert process.stdout.read() == "order position 1\n"
