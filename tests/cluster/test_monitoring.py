"""What a node reports to load balancers, Prometheus and `status`."""

import re
import signal
from pathlib import Path

from known_issues import start_small_cluster
from local_cluster import REPOSITORY, Cluster, run_tallytree, wait_until


def get_metrics(cluster, node_id):
    return cluster.send_request("GET", "/metrics", node_id=node_id, token="monitor").body


def get_sale_samples(cluster, name):
    return {sale: int(value) for sale, value in re.findall(
        rf'^{name}{{sale="(.+?)".*}} (\d+)$', get_metrics(cluster, "root-0"), re.MULTILINE)}


def test_only_a_ready_gateway_passes_the_check_for_load_balancers(plan_cluster):
    cluster = plan_cluster()

    def get_check_status(node_id):
        return cluster.send_request("GET", "/readyz/gateway", node_id=node_id, token=None).status

    cluster.start_nodes("gateway-0")
    wait_until(lambda: "serves HTTP" in cluster.get_log_path("gateway-0").read_text(), "it listens")
    assert get_check_status("gateway-0") == 503
    cluster.kill_nodes()
    cluster.start_cluster()
    assert {(node["role"], get_check_status(node_id)) for node_id, node in cluster.nodes.items()} \
        == {("gateway", 200), ("combiner", 404), ("shard", 404), ("root", 404)}


def test_version_is_reported(shared_cluster):
    version = run_tallytree("--version").stdout.split()[1]
    nodes = shared_cluster.run_json_command("status")["nodes"]
    assert {node["version"] for node in nodes} == {version}
    assert shared_cluster.run_command("status").stdout.count(version + "\n") == len(nodes)
    assert f'version="{version}"' in get_metrics(shared_cluster, "gateway-0")


def test_sale_metrics_are_bounded_and_prefer_open_sales(shared_cluster):
    cluster = shared_cluster
    sale = cluster.create_sale(10)
    cluster.claim_seats(sale, ["a", "b", "c"])
    scheduled_sales = [cluster.create_sale(5, opens_at="2200-01-01T00:00:00Z") for _ in range(105)]
    expected = {sale: 3} | dict.fromkeys(scheduled_sales[-99:], 0)
    wait_until(lambda: get_sale_samples(cluster, "tallytree_sale_granted_seats") == expected,
               "the open sale and the 99 latest others are reported")
    assert get_sale_samples(cluster, "tallytree_sale_capacity_seats")[sale] == 10
    assert f'tallytree_sale_state{{sale="{sale}",state="open"}} 1' in get_metrics(cluster, "root-0")

    cluster.run_command("sale", "close", sale)
    cluster.run_command("sale", "delete", sale)
    wait_until(lambda: get_sale_samples(cluster, "tallytree_sale_state").keys()
               == set(scheduled_sales[-100:]), "the deleted sale is not reported")


def test_idle_sales_do_not_displace_a_busy_one_and_names_outlast_deletions(plan_cluster):
    cluster = start_small_cluster(plan_cluster)
    busy_sale = cluster.create_sale(10)
    idle_sales = [cluster.create_sale(5) for _ in range(102)]
    cluster.claim_seats(busy_sale, ["a", "b", "c"])
    for action in "close", "delete":
        cluster.run_command("sale", action, idle_sales[0])
    wait_until(lambda: get_sale_samples(cluster, "tallytree_sale_granted_seats")
               == {busy_sale: 3} | dict.fromkeys(idle_sales[-99:], 0), "the busy sale is reported")
    wait_until(lambda: "\ntallytree_sales 102\n" in get_metrics(cluster, "root-0"), "it is deleted")
    assert 'tallytree_sale_names{group="root"} 103\n' in get_metrics(cluster, "root-0")
    assert cluster.run_json_command("status")["nodes"][0]["sale_name_count"] == 103


def test_alerts_name_exported_bucket_bounds_and_are_evaluated_at_each_scrape(shared_cluster):
    rules = (REPOSITORY / "deploy/alerts.yml").read_text()
    buckets = re.findall(r"\w+_bucket{.*?}", rules)
    metrics = get_metrics(shared_cluster, "gateway-0")
    assert buckets and [bucket for bucket in buckets if bucket not in metrics] == []
    # promtool evaluates every group at the interval of the test file.
    interval = re.search(r"evaluation_interval: (.*)",
                         (REPOSITORY / "deploy/alerts_test.yml").read_text())[1]
    assert set(re.findall(r"- name: .*\n +(.*)", rules)) == {f"interval: {interval}"}


def test_reload_keeps_the_heap_reserve(shared_cluster):
    def get_resident_kibibytes():
        status = Path(f"/proc/{shared_cluster.processes['shard-0-0'].pid}/status").read_text()
        return int(re.search(r"RssAnon:\s*(\d+)", status)[1])

    initial_size = get_resident_kibibytes()
    shared_cluster.send_signal(signal.SIGHUP, "shard-0-0")
    wait_until(lambda: "reloaded the certificates"
               in shared_cluster.get_log_path("shard-0-0").read_text(), "the replica has reloaded")
    # A shard's reserve is 28 MiB.
    assert get_resident_kibibytes() > initial_size - 4096


def test_election_is_counted_by_its_winner(shared_cluster: Cluster) -> None:
    counts = [int(count) for node_id in shared_cluster.list_nodes("root") for count in re.findall(
        r"(?m)^tallytree_raft_elections_won_total\S* (\d+)$", get_metrics(shared_cluster, node_id))]
    assert len(counts) == 3 and sum(counts) >= 1
