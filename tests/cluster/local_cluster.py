"""Runs a real cluster, one process per node, on a loopback address of its own."""

import http.client
import json
import os
import random
import signal
import subprocess
import time
import tomllib
from collections import namedtuple
from contextlib import contextmanager
from pathlib import Path

import redis

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = str(Path(os.environ.get("TALLYTREE_BINARY", REPOSITORY / "build/release/tallytree"))
             .resolve())
BASE_PORT = 6000
TIMEOUT_SECONDS = 60

Response = namedtuple("Response", "status body headers")


def generate_loopback_address():
    """Returns one of 12 million addresses, so that concurrent clusters can use the same ports."""
    generator = random.SystemRandom()
    return "127.{}.{}.{}".format(
        generator.randint(64, 254), generator.randint(0, 255), generator.randint(1, 254))


def run_tallytree(*arguments, check=True, binary=BINARY, **options):
    result = subprocess.run([binary, *map(str, arguments)], capture_output=True, text=True,
                            timeout=2 * TIMEOUT_SECONDS, **options)
    assert not check or result.returncode == 0, result.stdout + result.stderr
    return result


def wait_until(get_result, description, timeout=TIMEOUT_SECONDS):
    """Returns the first true result of get_result."""
    deadline = time.monotonic() + timeout
    while not (result := get_result()):
        assert time.monotonic() < deadline, f"timed out waiting until {description}"
        time.sleep(0.02)
    return result


class Cluster:
    """A planned cluster. No node runs until start_cluster or start_nodes."""

    def __init__(self, directory, *plan_arguments, gateways=3, shards=2, binary=BINARY):
        # Runs the later commands and nodes.
        self.binary = binary
        self.directory = Path(directory)
        self.config_path = self.directory / "cluster.toml"
        self.secrets_directory = self.directory / "secrets"
        self.host = generate_loopback_address()
        self.processes = {}
        # Precedes the binary in each node's command line.
        self.command_prefix = []
        # Maps a node id to additional environment variables of its process.
        self.node_environments = {}
        if "--combiners" not in plan_arguments:
            plan_arguments += ("--combiners", 2)
        self.run_plan("--gateways", gateways, "--shards", shards, "--hosts", self.host,
                      "--base-port", BASE_PORT, *plan_arguments)

    def run_plan(self, *arguments):
        result = run_tallytree("plan", "--out", self.directory, *arguments, binary=self.binary)
        config = tomllib.loads(self.config_path.read_text())
        # Maps each node id to its [[node]] table.
        self.nodes = {node["id"]: node for node in config["node"]}
        return result

    def run_command(self, *arguments, check=True):
        return run_tallytree(*arguments, "--config", self.config_path, check=check,
                             binary=self.binary)

    def run_json_command(self, *arguments, check=True):
        return json.loads(self.run_command(*arguments, "--json", check=check).stdout)

    def list_nodes(self, role):
        return [node_id for node_id, node in self.nodes.items() if node["role"] == role]

    def read_token(self, name):
        return (self.secrets_directory / f"{name}.token").read_text().strip()

    def get_address(self, node_id="gateway-0", port="http_port"):
        return self.nodes[node_id]["host"], self.nodes[node_id][port]

    def get_data_directory(self, node_id):
        return self.directory / "data" / node_id

    def get_log_path(self, node_id):
        return self.directory / f"{node_id}.log"

    def start_cluster(self):
        self.start_nodes(*self.nodes)
        self.run_command("init", "--timeout", TIMEOUT_SECONDS)
        self.wait_until_healthy()

    def start_nodes(self, *node_ids):
        for node_id in node_ids:
            assert node_id not in self.processes, f"{node_id} is already running"
            with self.get_log_path(node_id).open("ab") as log:
                # setpriv makes the kernel kill the node if the test process dies.
                self.processes[node_id] = subprocess.Popen(
                    ["setpriv", "--pdeathsig", "KILL", *self.command_prefix, self.binary, "node",
                     "--config", self.config_path, "--id", node_id,
                     "--data-dir", self.get_data_directory(node_id)],
                    env=os.environ | self.node_environments.get(node_id, {}),
                    stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def send_signal(self, signal_number, *node_ids):
        """Signals node_ids, or every running node if there are none."""
        for node_id in node_ids or self.processes:
            self.processes[node_id].send_signal(signal_number)

    @contextmanager
    def pause_nodes(self, *node_ids):
        self.send_signal(signal.SIGSTOP, *node_ids)
        try:
            yield
        finally:
            self.send_signal(signal.SIGCONT, *node_ids)

    def kill_nodes(self, *node_ids):
        """Kills node_ids, or every running node if there are none."""
        self.send_signal(signal.SIGKILL, *node_ids)
        for node_id in node_ids or list(self.processes):
            self.processes.pop(node_id).wait()

    def stop_node(self, node_id):
        self.send_signal(signal.SIGTERM, node_id)
        exit_code = self.processes[node_id].wait(TIMEOUT_SECONDS)
        del self.processes[node_id]
        assert exit_code == 0, self.get_log_path(node_id).read_text()

    def restart_node(self, node_id):
        """Stops the node gracefully once that is safe, starts it, and waits until it is ready."""
        wait_until(
            lambda: self.run_command("status", "--safe-to-stop", node_id, check=False).returncode
            == 0, f"{node_id} is safe to stop")
        self.stop_node(node_id)
        self.start_nodes(node_id)
        self.wait_until_ready(node_id)

    def list_exited_nodes(self):
        """Returns the nodes that exited although no test stopped them."""
        return [node_id for node_id, process in self.processes.items()
                if process.poll() is not None]

    def is_ready(self, node_id):
        assert self.processes[node_id].poll() is None, self.get_log_path(node_id).read_text()
        try:
            return self.send_request("GET", "/readyz", node_id=node_id).status == 200
        except (OSError, http.client.HTTPException):
            return False

    def wait_until_ready(self, *node_ids):
        for node_id in node_ids:
            wait_until(lambda: self.is_ready(node_id), f"{node_id} is ready")

    def wait_until_healthy(self):
        self.wait_until_ready(*self.nodes)
        wait_until(lambda: self.run_json_command("status", check=False)["healthy"],
                   "the cluster is healthy")

    def send_request(self, method, path, body=None, *, node_id="gateway-0", token="admin",
                     headers=None, address=None):
        """Sends one request without retries, to address or else to node_id.

        token is the name of a token file, or None.
        """
        headers = dict(headers or {})
        if token:
            headers["Authorization"] = f"Bearer {self.read_token(token)}"
        if body is not None:
            headers["Content-Type"] = "application/json"
        connection = http.client.HTTPConnection(*address or self.get_address(node_id),
                                                timeout=TIMEOUT_SECONDS)
        try:
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            text = response.read().decode()
            is_json = method != "HEAD" and "json" in response.getheader("Content-Type", "")
            return Response(response.status, json.loads(text) if is_json else text,
                            response.headers)
        finally:
            connection.close()

    def send_with_retries(self, *arguments, **options):
        """Repeats send_request while the outcome is unknown (429 or 503)."""
        def get_final_response():
            response = self.send_request(*arguments, **options)
            return None if response.status in (429, 503) else response
        return wait_until(get_final_response, f"{arguments} has a final response")

    def create_sale(self, capacity, **settings):
        """Creates a sale with a new name, and returns the name."""
        name = f"sale-{os.urandom(6).hex()}"
        response = self.send_with_retries("PUT", f"/v1/sales/{name}",
                                          {"capacity": capacity, **settings})
        assert response.status in (200, 201), response.body
        return name

    def claim_seat(self, sale, key, node_id="gateway-0", body=None):
        return self.send_with_retries("POST", f"/v1/sales/{sale}/claims", body, node_id=node_id,
                                      token="client", headers={"Idempotency-Key": key})

    def export_seats(self, sale):
        """Returns the seat of each key, for a sale whose claims have quantity 1."""
        lines = self.run_command("sale", "export", sale, "--json").stdout.splitlines()
        seats = {row["key"]: row["seat"] for row in map(json.loads, lines)}
        assert len(seats) == len(lines)
        return seats

    def connect_redis(self, node_id="gateway-0"):
        return redis.Redis(*self.get_address(node_id, "resp_port"),
                           password=self.read_token("client"), socket_timeout=TIMEOUT_SECONDS)

    def claim_seats(self, sale, keys, node_id="gateway-0"):
        """Pipelines the claims, with retries. Returns each key's seat, or None if sold out."""
        seats = {}

        def send_pending_claims():
            pending_keys = [key for key in keys if key not in seats]
            pipeline = connection.pipeline(transaction=False)
            for key in pending_keys:
                pipeline.execute_command("SALE.CLAIM", sale, key)
            for key, reply in zip(pending_keys, pipeline.execute(raise_on_error=False)):
                if isinstance(reply, Exception):
                    assert str(reply).startswith(("TRYAGAIN", "OVERLOADED")), reply
                else:
                    seats[key] = reply
            return len(seats) == len(keys)

        with self.connect_redis(node_id) as connection:
            wait_until(send_pending_claims, "every claim is answered")
        return seats
