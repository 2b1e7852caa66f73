"""Gateways stop, restart, join and leave during a sale."""

import signal

from api_clients import EventStream, read_sale
from claim_load import ClaimLoad
from local_cluster import REPOSITORY, wait_until
from proxies import run_nginx


def test_sigterm_fails_readiness_and_serves_until_the_drain_period_ends(plan_cluster):
    cluster = plan_cluster(gateways=2, shards=1)
    cluster.config_path.write_text("drain_period_ms = 60000\n" + cluster.config_path.read_text())
    cluster.start_cluster()
    sale = cluster.create_sale(2)
    cluster.send_signal(signal.SIGTERM, "gateway-0")
    wait_until(lambda: cluster.send_request("GET", "/readyz/gateway").status == 503,
               "gateway-0 is not ready")
    stream = EventStream(cluster, cluster.get_address(), sale)
    assert [cluster.claim_seat(sale, key).body["seat"] for key in "ab"] == [1, 2]
    assert stream.read_event() == "sold_out"

    # The second SIGTERM ends the period.
    cluster.stop_node("gateway-0")
    assert stream.read_event() is None
    assert read_sale(cluster, sale, "gateway-1")["unconfirmed"] == 0


def test_rolling_restart_behind_nginx_fails_no_request(plan_cluster, tmp_path):
    cluster = plan_cluster(gateways=2, shards=1)
    cluster.start_cluster()
    address = (cluster.host, 5080)
    directives = (REPOSITORY / "examples/nginx.conf").read_text()
    for example, (host, port) in {"10.0.0.1:7400": cluster.get_address("gateway-0"),
                                  "10.0.1.1:7400": cluster.get_address("gateway-1"),
                                  "8080": address}.items():
        directives = directives.replace(example, f"{host}:{port}")
    with run_nginx(directives, address, tmp_path), ClaimLoad(cluster, address=address) as load:
        stream = EventStream(cluster, address, load.sale)
        for node_id in ("gateway-0", "gateway-1", "gateway-0"):
            cluster.restart_node(node_id)
        # Raises IncompleteRead without the last chunk.
        assert stream.response.read() == b": state open\n\n"
    reading = read_sale(cluster, load.sale)
    assert (reading["count"], reading["unconfirmed"]) == (len(load.seats), 0)
