"""An ioredis subscriber whose gateway is cut off, and then down for many reconnections."""

import threading

import pytest

from local_cluster import Cluster, wait_until
from test_clients import REDIS_CLIENTS, format_address, install_node_clients, start_program

# Above ioredis's default of maxRetriesPerRequest.
FAILED_RECONNECTION_COUNT = 50


@pytest.mark.parametrize("options, timeout_seconds", [
    pytest.param('{"maxRetriesPerRequest": null}', 30, id="documented"),
    pytest.param("{}", 3, id="default", marks=pytest.mark.xfail(
        strict=False, reason="ioredis discards an unanswered SUBSCRIBE after 20 reconnections"))])
def test_subscriber_gets_the_alarm(cluster: Cluster, options: str, timeout_seconds: int) -> None:
    install_node_clients()
    sale = cluster.create_sale(1)
    address = format_address(cluster.get_address("gateway-2", "resp_port"))
    url = f"redis://:{cluster.read_token('client')}@{address}"
    lines: list[str] = []
    with start_program("node", REDIS_CLIENTS / "await_alarm.mjs", url, sale, options) as process:
        def read_lines() -> None:
            for line in process.stdout:
                lines.append(line.strip())

        threading.Thread(target=read_lines, daemon=True).start()
        wait_until(lambda: "subscribed" in lines, "the subscription is confirmed")
        with cluster.pause_nodes(*cluster.list_nodes("combiner")):
            wait_until(lambda: lines.count("ready") >= 2, "a SUBSCRIBE gets no confirmation")
            cluster.kill_nodes("gateway-2")
        wait_until(lambda: lines.count("reconnecting") >= FAILED_RECONNECTION_COUNT,
                   "the reconnections fail")
        cluster.start_nodes("gateway-2")
        cluster.wait_until_healthy()
        cluster.claim_seat(sale, "winner")
        wait_until(lambda: "sold_out" in lines, "the alarm arrives", timeout=timeout_seconds)
