"""A browser's standard EventSource, behind a proxy that adds the token."""

import socket
from pathlib import Path

import pytest
from selenium.webdriver import Chrome

from known_issues import PlanCluster, start_small_cluster
from local_cluster import wait_until
from proxies import run_nginx

CLOSED_STATE = 2


@pytest.mark.parametrize("path", ["/v1/sales/{}/events", "/v1/events"])
def test_reconnection_gets_the_alarm_of_a_sale_that_was_deleted_meanwhile(
        plan_cluster: PlanCluster, browser: Chrome, tmp_path: Path, path: str) -> None:
    cluster = start_small_cluster(plan_cluster)
    sale = cluster.create_sale(1)
    with socket.create_server(("127.0.0.1", 0)) as reservation:
        address = reservation.getsockname()
    host, port = cluster.get_address()
    directives = f"""server {{
        listen 127.0.0.1:{address[1]};
        location / {{
            proxy_pass http://{host}:{port};
            proxy_set_header Authorization "Bearer {cluster.read_token("client")}";
        }}
    }}"""
    with run_nginx(directives, address, tmp_path):
        browser.get(f"http://127.0.0.1:{address[1]}/healthz")
        browser.execute_script("""
            window.types = [];
            window.source = new EventSource(arguments[0]);
            for (const type of ["synchronized", "sold_out", "deleted"]) {
              source.addEventListener(type, () => types.push(type));
            }""", path.format(sale))
        is_feed = path == "/v1/events"
        wait_until(lambda: browser.execute_script("return types.length" if is_feed
                                                  else "return source.readyState"), "it is open")
    cluster.claim_seat(sale, "winner")
    cluster.run_command("sale", "delete", sale)
    with run_nginx(directives, address, tmp_path):
        # A sale's stream ends after `deleted`, and the EventSource must not reconnect forever.
        wait_until(lambda: browser.execute_script(
            "return types.lastIndexOf('synchronized') > 0" if is_feed
            else f"return source.readyState === {CLOSED_STATE}"), "it has reconnected")
    assert [name for name in browser.execute_script("return types")
            if name != "synchronized"] == ["sold_out", "deleted"]
