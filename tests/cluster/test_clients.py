"""Stock clients, the examples, HAProxy and nginx against a real cluster."""

import json
import os
import subprocess
import sys
import threading
import time
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

from api_clients import EventStream, connect_redis, format_future_time, list_seats, read_sale
from local_cluster import REPOSITORY, TIMEOUT_SECONDS, wait_until
from proxies import run_haproxy_example, run_nginx

pytestmark = pytest.mark.usefixtures("build_clients")
EXAMPLES = REPOSITORY / "examples"
EXAMPLE_COMMANDS = {"python": [sys.executable, EXAMPLES / "checkout.py"],
                    "node": ["node", EXAMPLES / "checkout.mjs"],
                    "go": [REPOSITORY / "build/clients/checkout"]}
REDIS_CLIENTS = REPOSITORY / "tests/cluster/redis_clients"
# The clients connect directly, whatever proxy the environment names.
DIRECT_ENVIRONMENT = {name: value for name, value in os.environ.items()
                      if not name.lower().endswith("_proxy")}


def run_program(*arguments, **options):
    return subprocess.run(list(map(str, arguments)), capture_output=True, text=True, check=True,
                          timeout=TIMEOUT_SECONDS, env=DIRECT_ENVIRONMENT, **options)


@contextmanager
def start_program(*arguments, **environment):
    """The program is killed after two minutes, so that a read of its output cannot block."""
    with subprocess.Popen(["timeout", "120", *map(str, arguments)], text=True, bufsize=1,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          env={**DIRECT_ENVIRONMENT, **environment}) as process:
        try:
            yield process
        finally:
            process.terminate()


def format_address(address):
    return "{}:{}".format(*address)


def list_redis_options(cluster, address=None):
    host, port = address or cluster.get_address(port="resp_port")
    return ["-h", host, "-p", port, "-a", cluster.read_token("client")]


def run_example_and_kill_gateway(cluster, language, addresses):
    """Claims more keys than there are seats, and kills gateway-0 after the first replies."""
    sale = cluster.create_sale(290)
    keys = [f"order-{index}" for index in range(300)]
    urls = ",".join(f"http://{format_address(address)}" for address in addresses)
    with start_program(*EXAMPLE_COMMANDS[language], urls, sale, *keys,
                       TALLYTREE_TOKEN=cluster.read_token("client")) as process:
        lines = [process.stdout.readline() for _ in range(20)]
        cluster.kill_nodes("gateway-0")
        lines += process.stdout.readlines()
        assert process.wait() == 0
    assert lines == [f"{key} {index + 1 if index < 290 else 'sold_out'}\n"
                     for index, key in enumerate(keys)]
    reading = read_sale(cluster, sale, "gateway-1")
    assert (reading["count"], reading["gaps"]) == (290, 0)
    return sale


def test_curl(shared_cluster):
    url = f"http://{format_address(shared_cluster.get_address())}/v1/sales/curl"
    curl = ["curl", "-sS", "-H", f"Authorization: Bearer {shared_cluster.read_token('admin')}"]
    run_program(*curl, "--fail", "-X", "PUT", url, "-d", '{"capacity": 1}')
    with start_program(*curl, "--no-buffer", f"{url}/events") as events:
        assert events.stdout.readline() == ": state open\n"
        claim = run_program(*curl, "-X", "POST", "-H", "Idempotency-Key: a", f"{url}/claims")
        assert json.loads(claim.stdout)["seat"] == 1
        assert "".join(events.stdout.readline() for _ in range(4)) == (
            "\nid: 1\n\nevent: sold_out\n")


@pytest.mark.parametrize("options", [[], ["-3"]], ids=["resp2", "resp3"])
def test_redis_cli(shared_cluster, options):
    sale = shared_cluster.create_sale(1)
    command = ["redis-cli", *list_redis_options(shared_cluster), "--no-raw", *options]
    assert run_program(*command, "SALE.CLAIM", sale, "a").stdout == "(integer) 1\n"
    assert run_program(*command, input=f"SALE.CLAIM {sale} b\n").stdout == "(nil)\n"


def test_redis_cli_pipe(shared_cluster):
    sale = shared_cluster.create_sale(1000)
    commands = "".join(f"SALE.CLAIM {sale} k{index}\r\n" for index in range(500))
    result = run_program("redis-cli", *list_redis_options(shared_cluster), "--pipe", input=commands)
    assert "errors: 0, replies: 500" in result.stdout
    assert read_sale(shared_cluster, sale)["count"] == 500


def test_redis_benchmark(shared_cluster):
    sale = shared_cluster.create_sale(5000)
    result = run_program("redis-benchmark", *list_redis_options(shared_cluster), "-q", "-n", 16000,
                         "-P", 16, "-r", 100_000_000, "SALE.CLAIM", sale, "key:__rand_int__")
    assert "requests per second" in result.stdout and result.stderr == ""
    assert len({seat["key"] for seat in list_seats(shared_cluster, sale)}) == 5000


def test_redis_py_reconnects(shared_cluster):
    sale = shared_cluster.create_sale(5)
    client = connect_redis(shared_cluster, node_id="gateway-2")
    assert client.execute_command("SALE.CLAIM", sale, "a") == 1
    shared_cluster.kill_nodes("gateway-2")
    shared_cluster.start_nodes("gateway-2")
    shared_cluster.wait_until_ready("gateway-2")
    assert [client.execute_command("SALE.CLAIM", sale, key) for key in "ab"] == [1, 2]


def install_node_clients() -> None:
    """Concurrent calls are safe."""
    script = "test -d node_modules || npm install --no-audit --no-fund"
    subprocess.run(["flock", ".", "sh", "-c", script], cwd=REDIS_CLIENTS, check=True)


def start_node_client(cluster, library, sale):
    install_node_clients()
    address = format_address(cluster.get_address("gateway-2", "resp_port"))
    url = f"redis://:{cluster.read_token('client')}@{address}"
    return start_program("node", REDIS_CLIENTS / "claim_seats.mjs", library, url, sale)


@pytest.mark.parametrize("library", ["node-redis", "ioredis"])
def test_node_client_resubscribes_after_its_gateway_was_cut_off(shared_cluster, library):
    sale = shared_cluster.create_sale(1)
    with start_node_client(shared_cluster, library, sale) as process:
        assert process.stdout.readline() == "ready\n"
        events = EventStream(shared_cluster, shared_cluster.get_address("gateway-2"), sale)
        with shared_cluster.pause_nodes(*shared_cluster.list_nodes("combiner")):
            assert events.read_event() is None
            # Two request timeouts, so that the client's next SUBSCRIBE is refused too.
            for _ in range(2):
                assert shared_cluster.send_request("GET", f"/v1/sales/{sale}/events",
                                                   node_id="gateway-2").status == 503
        process.stdin.write("a\n")
        process.stdin.close()
        assert process.stdout.read().split() == ["1", "sold_out"]


@pytest.mark.parametrize("library", ["node-redis", "ioredis"])
def test_node_client_reconnects_and_resubscribes(shared_cluster, library):
    with start_node_client(shared_cluster, library, shared_cluster.create_sale(2)) as process:
        assert process.stdout.readline() == "ready\n"
        process.stdin.write("a\n")
        assert process.stdout.readline() == "1\n"
        shared_cluster.kill_nodes("gateway-2")
        process.stdin.write("b\na\nc\n")
        process.stdin.close()
        shared_cluster.start_nodes("gateway-2")
        assert process.stdout.read().split() == ["2", "1", "null", "sold_out"]


@pytest.fixture(scope="module")
def go_client(tmp_path_factory):
    """Built against Debian's library packages."""
    directory = tmp_path_factory.mktemp("go")
    subprocess.run(["go", "build", "-o", directory / "use_client", REDIS_CLIENTS / "use_client.go"],
                   check=True, env={**os.environ, "GO111MODULE": "off", "CGO_ENABLED": "0",
                                    "GOPATH": "/usr/share/gocode", "GOCACHE": directory / "cache"})
    return directory / "use_client"


def run_redis_client(request, cluster, library, *arguments):
    command = (["php", REDIS_CLIENTS / "use_client.php"] if library in ("phpredis", "predis")
               else [request.getfixturevalue("go_client")])
    return run_program(*command, library, *cluster.get_address(port="resp_port"),
                       cluster.read_token("client"), *arguments)


@pytest.mark.parametrize("library", ["phpredis", "predis", "redigo", "go-redis", "node-redis",
                                     "ioredis", "redis-py"])
def test_client_tells_the_refusals_of_a_batch_from_its_seats(request, shared_cluster, library):
    # With a full waitlist, the gateway's filter may answer sold_out for the voided key.
    sale = shared_cluster.create_sale(1, waitlist_capacity=2)
    keys = ["granted", "waitlisted", "voided"]
    shared_cluster.send_with_retries("POST", f"/v1/sales/{sale}/claims/voided/void")
    for key in keys:
        shared_cluster.claim_seat(sale, key)

    def claim_batch():
        if library == "redis-py":
            return connect_redis(shared_cluster).execute_command("SALE.MCLAIM", sale, *keys)
        if library not in ("node-redis", "ioredis"):
            result = run_redis_client(request, shared_cluster, library, sale, *keys)
            return json.loads(result.stdout)
        with start_node_client(shared_cluster, library, sale) as process:
            assert process.stdout.readline() == "ready\n"
            print(*keys, file=process.stdin)
            return json.loads(process.stdout.readline())

    reply = wait_until(lambda: "TRYAGAIN" not in str(result := claim_batch()) and result,
                       "every key is answered")
    assert reply == [1, "WAITLISTED 1", "VOIDED the key is voided"]


@pytest.mark.parametrize("library", ["phpredis", "predis", "redigo", "go-redis"])
def test_client_keeps_claiming_after_a_transaction_and_a_subscription(request, shared_cluster,
                                                                      library):
    """The program claims a, tries a transaction, claims b and c, subscribes until the alarm, ends
    the subscription and claims a again."""
    sale = shared_cluster.create_sale(2)
    result = run_redis_client(request, shared_cluster, library, sale)
    assert result.stdout.split() == ["1", "refused", "2", "null", "sold_out", "1"]


@pytest.mark.parametrize("language", EXAMPLE_COMMANDS)
def test_example_survives_a_killed_gateway(cluster, language):
    run_example_and_kill_gateway(
        cluster, language, [cluster.get_address(node) for node in cluster.list_nodes("gateway")])


@pytest.mark.parametrize("language", EXAMPLE_COMMANDS)
def test_example_confirms_releases_and_takes_an_offer(shared_cluster, language):
    sale = shared_cluster.create_sale(2, hold_seconds=3600, waitlist_capacity=2)

    def check_out_orders(*keys):
        url = f"http://{format_address(shared_cluster.get_address('gateway-1'))}"
        with start_program(*EXAMPLE_COMMANDS[language], url, sale, *keys,
                           TALLYTREE_TOKEN=shared_cluster.read_token("client")) as process:
            return process.stdout.read().splitlines()

    shared_cluster.claim_seat(sale, "unpaid")
    assert check_out_orders("a/1", "b", "c", "d", "unpaid") == [
        "a/1 2", "b position 1", "c position 2", "d sold_out", "unpaid released"]
    wait_until(lambda: read_sale(shared_cluster, sale)["offered"] == 1, "the seat is offered")
    assert check_out_orders("b", "b", "c", "unpaid") == [
        "b 1", "b 1", "c position 2", "unpaid released"]
    assert read_sale(shared_cluster, sale)["confirmed"] == 2


@pytest.mark.parametrize("state, action, expected_output", [
    ("scheduled", "open", "order 1\n"), ("paused", "resume", "order 1\n"),
    ("paused", "close", "order closed\n")])
@pytest.mark.parametrize("language", EXAMPLE_COMMANDS)
def test_example_waits_for_the_opening(shared_cluster, language, state, action, expected_output):
    sale = shared_cluster.create_sale(
        2, opens_at=format_future_time(3600) if state == "scheduled" else None)
    if state == "paused":
        shared_cluster.run_command("sale", "pause", sale)
    url = f"http://{format_address(shared_cluster.get_address('gateway-1'))}"

    def count_refusals():
        metrics = shared_cluster.send_request("GET", "/metrics", node_id="gateway-1").body
        return int(metrics.partition('tallytree_claims_total{outcome="not_open"}')[2].split()[0])

    expected_count = count_refusals() + 1
    with start_program(*EXAMPLE_COMMANDS[language], url, sale, "order",
                       TALLYTREE_TOKEN=shared_cluster.read_token("client")) as process:
        wait_until(lambda: count_refusals() >= expected_count, "the claim gets not_open")
        time.sleep(0.3)  # An example that polls would repeat its claim within this interval.
        shared_cluster.run_command("sale", action, sale)
        assert process.stdout.read() == expected_output
        assert process.wait() == 0
    assert count_refusals() == expected_count


@contextmanager
def run_mock_gateway(replies):
    """Answers POST requests with replies, in order. Yields its URL and the requests' times."""
    request_times = []

    class MockGateway(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()

        def do_POST(self):
            request_times.append(time.monotonic())
            self.rfile.read(int(self.headers["Content-Length"]))
            status, body = replies.pop(0)
            self.send_response(status)
            self.end_headers()
            self.wfile.write(body)

    with HTTPServer(("127.0.0.1", 0), MockGateway) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}", request_times
        server.shutdown()


@pytest.mark.parametrize("language", EXAMPLE_COMMANDS)
def test_example_waits_for_retry_after(language):
    replies = [(429, b'{"code":"overloaded","retry_after_ms":700}'), (502, b"<html>"),
               (200, b'{"seat":7,"quantity":1}' if language == "python" else
                b'{"results":[[0,7]],"outcomes":[{"code":"granted","quantity":1}]}')]
    with run_mock_gateway(replies) as (url, request_times):
        with start_program(*EXAMPLE_COMMANDS[language], url, "sale", "order",
                           TALLYTREE_TOKEN="token") as process:
            assert process.stdout.readline() == "order 7\n"
    assert request_times[1] - request_times[0] >= 0.7


@pytest.mark.parametrize("language", EXAMPLE_COMMANDS)
def test_example_reports_a_refusal_after_a_timeout_as_unknown(language):
    with run_mock_gateway([(504, b""), (404, b'{"code":"unknown_sale"}')]) as (url, _):
        result = subprocess.run([*EXAMPLE_COMMANDS[language], url, "sale", "order"], text=True,
                                env=DIRECT_ENVIRONMENT | {"TALLYTREE_TOKEN": "token"},
                                capture_output=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 1
    assert "unknown outcome" in result.stderr or "OutcomeUnknown: status 404" in result.stderr


def test_haproxy_hides_a_killed_gateway(cluster):
    http_address, resp_address = (cluster.host, 5080), (cluster.host, 5379)
    gateways = [(cluster.get_address(node_id), cluster.get_address(node_id, "resp_port"))
                for node_id in ("gateway-0", "gateway-1")]
    redis_cli = ["redis-cli", *list_redis_options(cluster, resp_address)]
    with run_haproxy_example(gateways, http_address, resp_address):
        sale = run_example_and_kill_gateway(cluster, "python", [http_address])
        assert EventStream(cluster, http_address, sale).read_event() == "sold_out"
        assert run_program(*redis_cli, "SALE.CLAIM", sale, "order-6").stdout == "7\n"


def test_alarm_passes_the_default_nginx_proxy(shared_cluster, tmp_path):
    address = (shared_cluster.host, 5081)
    directives = f"""server {{
        listen {format_address(address)};
        location / {{ proxy_pass http://{format_address(shared_cluster.get_address())}; }}
    }}"""
    sale = shared_cluster.create_sale(1)
    token = shared_cluster.read_token("client")
    with run_nginx(directives, address, tmp_path):
        events = EventStream(shared_cluster, address, sale)
        with start_program(*EXAMPLE_COMMANDS["python"], f"http://{format_address(address)}", sale,
                           "order-1", TALLYTREE_TOKEN=token) as example:
            assert example.stdout.read() == "order-1 1\n"
        assert events.read_event() == "sold_out"
