"""Conditional requests (RFC 9110, section 13) and the end of a chunked body, on a real cluster."""

import time

import pytest

from api_clients import EventStream, format_future_time, get_error, read_sale

FAILED = (412, "precondition_failed")
FALSE_CONDITIONS = [{"If-Match": '"a", W/"b"'}, {"If-None-Match": "*"},
                    {"If-Match": "*", "If-None-Match": "*"}]


@pytest.mark.parametrize("headers", FALSE_CONDITIONS)
def test_false_condition_leaves_a_sale_unchanged(shared_cluster, headers):
    cluster, opens_at = shared_cluster, format_future_time(3600)
    sale = cluster.create_sale(5, opens_at=opens_at)
    path = f"/v1/sales/{sale}"
    for method, capacity in (("PUT", 5), ("PUT", 9), ("PATCH", 9)):
        body = {"capacity": capacity, "opens_at": opens_at}
        assert get_error(cluster.send_with_retries(method, path, body, headers=headers)) == FAILED
    cluster.run_command("sale", "close", sale)
    assert get_error(cluster.send_with_retries("DELETE", path, headers=headers)) == FAILED
    assert read_sale(cluster, sale)["capacity"] == 5
    for method in ("GET", "DELETE"):
        assert cluster.send_with_retries(method, "/v1/sales/none", headers=headers).status == 404


def test_wildcard_selects_creation_or_replacement(shared_cluster):
    opens_at = format_future_time(3600)

    def put_sale(capacity, name, value="*"):
        return shared_cluster.send_with_retries(
            "PUT", "/v1/sales/conditional", {"capacity": capacity, "opens_at": opens_at},
            headers={name: value}).status

    assert [put_sale(1, "If-Match"), put_sale(2, "If-None-Match"), put_sale(3, "If-Match"),
            put_sale(4, "If-None-Match", '"a"'), put_sale(5, "If-None-Match")] == [
        412, 201, 200, 200, 412]
    assert read_sale(shared_cluster, "conditional")["capacity"] == 4


def test_target_of_a_post_matches_nothing(shared_cluster):
    sale = shared_cluster.create_sale(5)

    def post_action(suffix, name):
        return shared_cluster.send_with_retries("POST", f"/v1/sales/{sale}/{suffix}",
                                                headers={name: "*", "Idempotency-Key": "a"})

    for suffix in ("claims", "claims/a/void", "pause", "close"):
        assert get_error(post_action(suffix, "If-Match")) == FAILED
    assert read_sale(shared_cluster, sale)["granted"] == 0
    assert post_action("claims", "If-None-Match").body["seat"] == 1


@pytest.mark.parametrize("path", ["/v1/sales/{}", "/v1/sales/{}/events", "/v1/events", "/metrics"])
def test_conditional_read(shared_cluster, path):
    path = path.format(shared_cluster.create_sale(5))
    for method in ("GET", "HEAD"):
        assert [shared_cluster.send_with_retries(method, path, headers=headers).status
                for headers in FALSE_CONDITIONS] == [412, 304, 304]
    assert shared_cluster.send_with_retries("HEAD", path, headers={"If-Match": "*"}).status == 200


def test_sigterm_ends_an_idle_stream_with_the_last_chunk(cluster):
    stream = EventStream(cluster, cluster.get_address(), cluster.create_sale(5))
    # A gateway considers a connection idle after 1 s.
    time.sleep(1.2)
    cluster.stop_node("gateway-0")
    # Raises IncompleteRead without the last chunk.
    assert stream.response.read() == b": state open\n\nid: 1\n\n"
    assert "did not drain" not in cluster.get_log_path("gateway-0").read_text()
