"""Low-level clients for the tests of the HTTP and RESP interfaces."""

import http.client
import json
import socket
from datetime import datetime, timedelta, timezone

import redis

from local_cluster import TIMEOUT_SECONDS, wait_until


def format_future_time(seconds):
    time = datetime.now(timezone.utc) + timedelta(seconds=seconds)
    return time.strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def get_error(response):
    return response.status, response.body["code"]


def read_sale(cluster, sale, node_id="gateway-0"):
    response = cluster.send_with_retries("GET", f"/v1/sales/{sale}", node_id=node_id)
    assert response.status == 200, response.body
    return response.body


def list_seats(cluster, sale, query="limit=100000"):
    seats, after = [], 0
    while after is not None:
        page = cluster.send_with_retries("GET", f"/v1/sales/{sale}/seats?after={after}&{query}")
        assert page.status == 200, page.body
        seats += page.body["seats"]
        after = page.body["next_after"]
    return seats


def connect_socket(cluster, port="http_port", node_id="gateway-0"):
    return socket.create_connection(cluster.get_address(node_id, port), TIMEOUT_SECONDS)


def connect_redis(cluster, token="client", node_id="gateway-0"):
    host, port = cluster.get_address(node_id, "resp_port")
    return redis.Redis(host, port, password=token and cluster.read_token(token),
                       decode_responses=True, socket_timeout=TIMEOUT_SECONDS)


def receive_until_closed(connection):
    with connection.makefile("rb") as file:
        return file.read()


def encode_http_claim(cluster, sale, key, headers=""):
    return (f"POST /v1/sales/{sale}/claims HTTP/1.1\r\nHost: test\r\n"
            f"Authorization: Bearer {cluster.read_token('client')}\r\n"
            f"Idempotency-Key: {key}\r\n{headers}\r\n").encode()


def read_status(cluster, node_id="gateway-0"):
    return cluster.send_request("GET", "/v1/status", node_id=node_id).body


def count_shard_claims(cluster):
    return sum(read_status(cluster, node_id)["claims_received"]
               for node_id in cluster.list_nodes("shard"))


def close_before_grant(cluster, connection, request):
    """Sends the claim `request`, and closes `connection` before its seat is granted.

    A claim that the gateway has not sent takes no seat, so the close waits until a shard has
    received the claim. The root is paused until then, which delays the grant.
    """
    claim_count = count_shard_claims(cluster)
    with cluster.pause_nodes(*cluster.list_nodes("root")):
        connection.sendall(request)
        wait_until(lambda: count_shard_claims(cluster) > claim_count, "a shard has the claim")
        connection.close()


def read_http_response(file):
    """Returns the status and the JSON body of the next response in a binary file."""
    status = int(file.readline().split()[1])
    headers = http.client.parse_headers(file)
    return status, json.loads(file.read(int(headers["Content-Length"])))


class EventStream:
    """A subscription to a sale's server-sent events."""

    def __init__(self, cluster, address, sale, token="client", headers=None):
        connection = http.client.HTTPConnection(*address, timeout=TIMEOUT_SECONDS)
        connection.request("GET", f"/v1/sales/{sale}/events", headers={
            "Authorization": f"Bearer {cluster.read_token(token)}", **(headers or {})})
        self.response = connection.getresponse()
        self.data = None
        assert self.response.status == 200
        assert self.response.getheader("Content-Type") == "text/event-stream"

    def read_event(self):
        """Returns the next event's name, or None at the end of the stream. Sets self.data."""
        for line in self.response:
            if line.startswith(b"event: "):
                name = line.split()[1].decode()
                self.data = json.loads(self.response.readline().removeprefix(b"data: "))
                assert name.startswith(("offered", "holds_")) or self.data["state"] == name
                return name
        return None
