"""Helpers for the tests that show the bugs of the README's "Known issues"."""

import socket
from collections.abc import Callable

import pytest

from local_cluster import Cluster

PlanCluster = Callable[..., Cluster]


def expect_failure(reason: str, is_strict: bool = True) -> pytest.MarkDecorator:
    """`is_strict` is False if the test depends on timing: it may pass, or lose a connection."""
    errors = AssertionError if is_strict else (AssertionError, OSError)
    return pytest.mark.xfail(reason=reason, raises=errors, strict=is_strict)


def start_small_cluster(plan_cluster: PlanCluster, *plan_arguments: object, gateways: int = 1,
                        shards: int = 1) -> Cluster:
    cluster = plan_cluster("--combiners", 0, *plan_arguments, gateways=gateways, shards=shards)
    cluster.start_cluster()
    return cluster


def send_pipeline(connection: socket.socket, requests: str, marker: bytes, count: int) -> bytes:
    """Returns the received bytes, once they contain `marker` `count` times."""
    connection.sendall(requests.encode())
    replies = b""
    while replies.count(marker) < count:
        received = connection.recv(1 << 20)
        assert received, "the gateway closed the connection"
        replies += received
    return replies
