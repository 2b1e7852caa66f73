"""Promise 5 for each kind of request, at a gateway that cannot reach a quorum."""

from concurrent.futures import ThreadPoolExecutor
from itertools import permutations

import pytest

from blackbox.history import Operation, get_time
from blackbox.workload import CLIENT_TIMEOUT_SECONDS
from harness.cluster import wait_until

ROOT_KINDS = ("read", "page", "pause", "resume", "close", "edit")
CAPACITY = 10


@pytest.mark.parametrize("isolated_target", ["gateway", "root_replicas"])
def test_every_request_is_refused_without_a_quorum(experiment, isolated_target):
    """The requests arrive before any node can have noticed the partition."""
    cluster, workload = experiment.cluster, experiment.workload
    gateway = experiment.deployment.gateways[0]
    # A refused request can still take effect, so each kind has a sale of its own.
    for sale in (*ROOT_KINDS, "keys"):
        experiment.create_sale(sale, CAPACITY, sold_count=1)
    experiment.create_sale("steady")
    experiment.wait_for_clients()
    requests = [Operation(kind, kind, gateway.id, quantity=CAPACITY + 1,
                          query={"after": 0, "limit": CAPACITY, "gaps": 0}) for kind in ROOT_KINDS]
    requests += [Operation("claim", "keys", gateway.id, protocol, f"new-{protocol}")
                 for protocol in ("http", "resp")]
    if isolated_target == "gateway":
        for kind in ("claim", "lookup", "void"):
            winner = Operation("claim", "keys", gateway.id, key=kind)
            assert workload.execute_operation(winner).outcome == "ok"
            requests.append(Operation(kind, "keys", gateway.id, key=kind))
        pairs = [(gateway.host, node.host) for node in cluster.nodes if node != gateway]
    else:
        # The leader still reaches the whole tree.
        roots = experiment.deployment.get_nodes("root")
        pairs = [(left.host, right.host) for left in roots for right in roots if left != right]

    with experiment.record_outage(f"isolate the {isolated_target}"):
        table = cluster.firewall.drop_packets(sorted({*pairs, *(pair[::-1] for pair in pairs)}))
        partition = experiment.record_fault("partition in effect")
        partition.isolated_gateways = [gateway.id]
        workload.send_operations(requests, leave_after=CLIENT_TIMEOUT_SECONDS)
        wait_until(lambda: all(request.end for request in requests), "every request has an outcome")
        partition.end = get_time()
        cluster.firewall.delete_table(table)

    assert [request for request in requests
            if request.outcome not in ("unavailable", "overloaded")] == []
    experiment.wait_for_progress("steady")
    experiment.verify_history()


def test_leaders_without_followers_refuse_sale_and_hold_requests(experiment):
    """Every leader still reaches the whole tree, and has the state to answer each request."""
    cluster, deployment = experiment.cluster, experiment.deployment
    deployment.create_sale("closed", CAPACITY)
    deployment.call_api("POST", "/v1/sales/closed/close")
    path, keys = "/v1/sales/holds", ["a", "b", "c", "d"]
    deployment.call_api("PUT", path,
                        {"capacity": CAPACITY, "hold_seconds": 3600, "waitlist_capacity": 0})
    deployment.call_api("POST", f"{path}/batch/claim", {"keys": keys})
    expiry_times = {key: deployment.call_api(
        "POST", f"{path}/claims", headers={"Idempotency-Key": key})["expires_at"] for key in keys}
    requests = [
        ("PUT", "/v1/sales/new", {"capacity": CAPACITY}),
        ("DELETE", "/v1/sales/closed"),
        ("GET", "/v1/sales"),
        ("GET", "/v1/sales/missing"),
        ("GET", f"{path}/waitlist"),
        ("POST", f"{path}/claims/a/confirm", {"expires_at": expiry_times["a"]}),
        ("POST", f"{path}/claims/b/release"),
        ("POST", f"{path}/batch/confirm", {"keys": ["c"], "expires_at": [expiry_times["c"]]}),
        ("POST", f"{path}/batch/release", {"keys": ["d"]}),
        ("POST", f"{path}/batch/lookup", {"keys": [*keys, "missing"]}),
        ("POST", f"{path}/batch/claim", {"keys": ["e", "f"]})]

    def fetch_codes(request):
        status, reply = deployment.send_request(deployment.gateways[0], *request)
        assert reply, f"{request} got status {status}"
        return {outcome.get("code") for outcome in reply.get("outcomes", [reply])}

    table = cluster.firewall.drop_packets(
        (left.host, right.host) for left, right in permutations(cluster.nodes, 2)
        if right in cluster.get_group(left))
    with ThreadPoolExecutor(len(requests)) as executor:
        for request, codes in zip(requests, executor.map(fetch_codes, requests)):
            assert codes in ({"unavailable"}, {"overloaded"}), request
    cluster.firewall.delete_table(table)
    assert deployment.call_api("GET", path)["granted"] >= len(keys)
