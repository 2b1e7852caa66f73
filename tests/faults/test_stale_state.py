"""Nodes that are cut off from the root do not answer from their own copy of a sale."""

import http.client
import socket
from contextlib import closing, contextmanager

import pytest

from blackbox.history import Operation
from blackbox.protocols import encode_resp_command
from harness.cluster import PROGRESS_TIMEOUT_SECONDS, wait_until

EVENTS_PATH = "/v1/sales/sale/events"


@contextmanager
def isolate_nodes(cluster, nodes, reachable_nodes=()):
    routes = [(node.host, other.host) for node in nodes for other in cluster.nodes
              if other not in (*nodes, *reachable_nodes)]
    table = cluster.firewall.drop_packets(routes + [route[::-1] for route in routes])
    yield
    cluster.firewall.delete_table(table)


def open_event_stream(deployment, gateway, path=EVENTS_PATH):
    connection = http.client.HTTPConnection(gateway.host, gateway.http_port,
                                            timeout=PROGRESS_TIMEOUT_SECONDS)
    connection.request("GET", path,
                       headers={"Authorization": f"Bearer {deployment.client_token}"})
    return closing(connection.getresponse())


def open_subscription(deployment, gateway):
    with socket.create_connection((gateway.host, gateway.resp_port),
                                  PROGRESS_TIMEOUT_SECONDS) as connection:
        connection.sendall(encode_resp_command("AUTH", deployment.client_token)
                           + encode_resp_command("SUBSCRIBE", "soldout:sale"))
        replies = connection.makefile("rb")
    assert replies.readline() == b"+OK\r\n"
    return replies


def claim_seat(experiment, key):
    wait_until(lambda: experiment.workload.execute_operation(
        Operation("claim", "sale", experiment.gateway_ids[0], key=key)).outcome == "ok",
        f"{key} has a seat")


@pytest.mark.parametrize("isolated_roles", [["gateway"], ["gateway", "combiner", "shard"]],
                         ids=["gateway", "all_but_the_root"])
def test_subscriptions_end_without_the_root(experiment, isolated_roles):
    cluster, deployment = experiment.cluster, experiment.deployment
    gateway = deployment.gateways[-1]
    deployment.create_sale("sale", 1)
    with (open_event_stream(deployment, gateway) as stream,
          open_subscription(deployment, gateway) as subscription):
        assert stream.readline() == b": state open\n"
        assert [subscription.readline() for _ in range(6)][-1] == b":1\r\n"
        isolated_nodes = [node for node in cluster.nodes if node.role in isolated_roles]
        with isolate_nodes(cluster, isolated_nodes):
            assert subscription.read() == b""
            assert stream.read() == b"\nid: 1\n\n"


def test_live_feed_needs_the_root(experiment):
    cluster, deployment = experiment.cluster, experiment.deployment
    gateway = deployment.gateways[-1]
    with open_event_stream(deployment, gateway, "/v1/events") as feed:
        assert feed.readline() == b"event: synchronized\n"
        with isolate_nodes(cluster, [gateway]):
            assert feed.read() == b"data: {}\nid: 1\n\n"
            with open_event_stream(deployment, gateway, "/v1/events") as refused_feed:
                assert refused_feed.status == 503


def test_isolated_gateway_refuses_subscriptions_until_it_has_the_alarm(experiment):
    cluster, deployment = experiment.cluster, experiment.deployment
    gateway = deployment.gateways[-1]
    deployment.create_sale("sale", 1)
    assert deployment.send_request(gateway, "GET", "/v1/sales/sale")[0] == 200
    with isolate_nodes(cluster, [gateway]):
        claim_seat(experiment, "winner")
        with (open_subscription(deployment, gateway) as subscription,
              open_event_stream(deployment, gateway) as stream):
            assert (stream.status, subscription.readline()) == (503, b"")

    def has_alarm():
        with open_event_stream(deployment, gateway) as stream:
            return stream.readline() == b": state sold_out\n"

    wait_until(has_alarm, f"{gateway.id} has the alarm")
    with isolate_nodes(cluster, [gateway]):
        assert has_alarm()


@pytest.mark.parametrize("reaches_shards", [True, False], ids=["with_shards", "without_shards"])
def test_nodes_without_the_root_do_not_serve_a_deleted_sale(experiment, reaches_shards):
    """The shards, one combiner and one gateway lose the root. DELETE goes to another gateway."""
    cluster, deployment = experiment.cluster, experiment.deployment
    admin_gateway, stale_gateway = deployment.gateways[0], deployment.gateways[-1]
    deployment.create_sale("sale", 10)
    claim_seat(experiment, "winner")
    deployment.call_api("POST", "/v1/sales/sale/close")
    wait_until(lambda: deployment.send_request(stale_gateway, "GET", "/v1/sales")[0] == 200,
               f"{stale_gateway.id} knows that the sale is closed")
    parent_id = deployment.fetch_status(stale_gateway)["active_parents"][0]
    stale_nodes = [node for node in cluster.nodes if node.id in (parent_id, stale_gateway.id)]
    shards = deployment.get_nodes("shard")
    with (isolate_nodes(cluster, stale_nodes, reachable_nodes=shards),
          isolate_nodes(cluster, shards, reachable_nodes=(
              deployment.get_nodes("combiner") if reaches_shards else stale_nodes))):
        deletion_status = deployment.send_request(admin_gateway, "DELETE", "/v1/sales/sale")[0]
        retry = experiment.workload.execute_operation(
            Operation("claim", "sale", stale_gateway.id, key="winner"))
        void_status = deployment.send_request(stale_gateway, "POST",
                                              "/v1/sales/sale/claims/other/void")[0]
    expected = (200, "unavailable", 503) if reaches_shards else (503, "ok", 200)
    assert (deletion_status, retry.outcome, void_status) == expected
