"""The load, check, bench and demo commands against real clusters."""

import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import pytest

from local_cluster import BINARY, REPOSITORY, run_tallytree, wait_until

# max_lag_ms and the retry limits are high because these tests verify results and not speed.
SCENARIO = """
[sales]
count = 3
capacity = 300
max_quantity = 3

[traffic]
read_fraction = 0.1
hot_key_fraction = 0.1
double_click_fraction = 0.1
leave_fraction = 0.05
return_fraction = 0.5
return_delay_ms = 100

[retry]
max_attempts = 32
deadline_ms = 60_000

[generator]
threads = 2
max_lag_ms = 60_000

[[phase]]
seconds = 1.5
rate = 2000
"""


@pytest.fixture
def scenario_path(tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_text(SCENARIO)
    return path


def check_histories(cluster, tmp_path, *arguments):
    report_path = tmp_path / "report.json"
    result = cluster.run_command("check", *arguments, "--json", report_path, check=False)
    assert report_path.exists(), result.stderr
    return result.returncode, json.loads(report_path.read_text())


def list_processes_using(directory):
    return subprocess.run(["pgrep", "--full", "--", f"--data-dir {directory}"],
                          capture_output=True).stdout.split()


@pytest.mark.parametrize("protocol", ["resp", "http"])
def test_recorded_history_passes_check(shared_cluster, scenario_path, tmp_path, protocol):
    history_path = tmp_path / "history"
    shared_cluster.run_command("load", scenario_path, "--set", f"generator.protocol={protocol}",
                               "--history", history_path)
    exit_code, report = check_histories(shared_cluster, tmp_path, history_path)
    assert exit_code == 0, report["check"]["examples"]
    assert report["check"]["seat_count"] == 900
    assert report["alarm_delay"]["count"] == 9 and report["alarm_delay"]["failed_count"] == 0
    assert report["reads"]["count"] > 0 and report["sold_out"]["count"] > 0
    assert report["errors"]["abandoned"] > 0 and "rejected" not in report["errors"]


def test_load_reports_the_stages_of_its_own_claims(shared_cluster, scenario_path, tmp_path):
    report_path = tmp_path / "report.json"
    for _ in range(2):
        result = shared_cluster.run_command("load", scenario_path, "--json", report_path,
                                            "--set", "sales.capacity=100000")
        report = json.loads(report_path.read_text())
        # Each of the three gateways may be just before its next sample.
        assert 0 < report["trace"]["count"] <= report["attempt_count"] / 256 + 3
    means = {name: stage["p50_ms"] for name, stage in report["trace"]["stages"].items()}
    assert all(means[name] > 0 for name in ("gateway_link", "shard_commit", "root_commit"))
    assert sum(means.values()) <= report["granted"]["max_ms"] + 0.001
    assert report["limit"]["shard_round_trip"]["each_ms"] > 0
    assert report["event_loops"]["shard"]["count"] == 6
    assert 0 < report["event_loops"]["shard"]["busiest"] <= 100
    assert all(f" {name} " in result.stdout.splitlines()[-1] for name in means)


def test_load_staggers_unequal_sales_and_deletes_them(shared_cluster, scenario_path, tmp_path):
    history_path = tmp_path / "history"
    shared_cluster.run_command(
        "load", scenario_path, "--history", history_path, "--set", "sales.capacity_ratio=4",
        "--set", "sales.openings=3", "--set", "sales.opening_interval_ms=200")
    header = json.loads(history_path.read_bytes().split(b"\n")[1])
    sales = [json.loads(shared_cluster.run_command("sale", "show", sale["name"], "--json").stdout)
             for sale in header["sales"]]
    assert [sale["capacity"] for sale in sales] == [190, 447, 263]
    assert [datetime.fromisoformat(sale["opens_at"]).timestamp() - header["start_time"] / 1e6
            for sale in sales[1:]] == pytest.approx([0.1, 0.3], abs=0.001)
    exit_code, report = check_histories(shared_cluster, tmp_path, history_path, "--delete-sales")
    assert (exit_code, report["check"]["capacity"]) == (0, 900)
    assert sales[0]["sale"][:-1] not in shared_cluster.run_command("sale", "list").stdout


def test_check_exports_many_sales_while_a_gateway_is_down(cluster, scenario_path, tmp_path):
    history_path = tmp_path / "history"
    cluster.run_command("load", scenario_path, "--history", history_path,
                        "--set", "sales.count=200", "--set", "sales.capacity=10",
                        "--set", "sales.hold_seconds=600", "--set", "sales.waitlist_capacity=5")
    cluster.kill_nodes("gateway-1")
    exit_code, report = check_histories(cluster, tmp_path, history_path, "--delete-sales")
    assert exit_code == 0, report["check"]["examples"]
    assert report["check"]["seat_count"] > 1000 and report["check"]["offer_count"] > 0
    assert "load-" not in cluster.run_command("sale", "list").stdout


def test_bench_reports_failed_requests(scenario_path, tmp_path):
    with scenario_path.open("a") as file:
        file.write('[[fault]]\nat_seconds = 0.2\nduration_seconds = 0.8\n'
                   'action = "pause"\ntarget = "gateway"\n')
    result = run_tallytree("bench", scenario_path, "--set", "retry.max_attempts=1",
                           "--set", "retry.timeout_ms=300", check=False,
                           env={**os.environ, "TMPDIR": str(tmp_path)})
    summary = dict(pair.split("=") for pair in result.stdout.splitlines()[-1].split())
    assert (result.returncode, summary["violations"]) == (4, "0")
    assert int(summary["failed_claims"]) > 0 and float(summary["granted_p50_ms"]) > 0


def test_check_detects_seat_outside_history(shared_cluster, scenario_path, tmp_path):
    history_path = tmp_path / "history"
    shared_cluster.run_command("load", scenario_path, "--set", "sales.capacity=100000",
                               "--history", history_path)
    header = json.loads(history_path.read_bytes().split(b"\n")[1])
    assert shared_cluster.claim_seat(header["sales"][0]["name"], 'a,"b').status == 200
    exit_code, report = check_histories(shared_cluster, tmp_path, history_path)
    assert exit_code == 1
    assert [text.split(":")[0] for text in report["check"]["examples"]] == ["unclaimed_seat"]


@pytest.mark.parametrize("options", [[], ["--all-gateways"]])
def test_check_merges_histories_of_two_generators(shared_cluster, scenario_path, tmp_path, options):
    paths = [tmp_path / f"history-{index}" for index in range(2)]
    start_time = time.time() + 5

    def run_generator(index):
        shared_cluster.run_command("load", scenario_path, "--generator-count", 2,
                                   "--generator-index", index, "--start-at", start_time,
                                   "--history", paths[index], *options)

    with ThreadPoolExecutor() as executor:
        list(executor.map(run_generator, range(2)))
    exit_code, report = check_histories(shared_cluster, tmp_path, *paths,
                                        "--clock-uncertainty-ms", 1)
    assert (exit_code, report["check"]["is_history_complete"]) == (0, True)
    exit_code, report = check_histories(shared_cluster, tmp_path, *paths)
    assert (exit_code, report["check"]["is_history_complete"]) == (0, True)
    # Both generators have the same clock.
    assert report["clock_offset_ms"] <= report["clock_uncertainty_ms"] > 0
    assert report["offered_rate"] == pytest.approx(2100, rel=0.2)
    assert report["alarm_delay"]["count"] == (18 if options else 9)
    exit_code, report = check_histories(shared_cluster, tmp_path, paths[1])
    assert (exit_code, report["check"]["is_history_complete"]) == (0, False)


def test_check_refuses_history_of_unfinished_run(shared_cluster, scenario_path, tmp_path):
    path = tmp_path / "history"
    result = shared_cluster.run_command("load", scenario_path, "--history", path, "--start-at", 1,
                                        check=False)
    assert "the start time passed" in result.stderr
    result = shared_cluster.run_command("check", path, check=False)
    assert result.returncode == 1 and "its run did not finish" in result.stderr


def test_load_reports_missed_schedule(shared_cluster, scenario_path):
    result = shared_cluster.run_command(
        "load", scenario_path, "--set", "generator.max_lag_ms=0",
        "--set", "generator.flush_interval_ms=0", check=False)
    assert result.returncode == 3 and "INVALID" in result.stdout


def test_bench_retries_through_other_gateways_and_cleans_up(scenario_path, tmp_path):
    with scenario_path.open("a") as file:
        file.write('[[fault]]\nat_seconds = 0.5\naction = "pause"\ntarget = "gateway"\n')
    report_path = tmp_path / "report.json"
    result = subprocess.run(
        [REPOSITORY / "bench/run", scenario_path, "--json", report_path], capture_output=True,
        text=True, env={**os.environ, "TALLYTREE_BINARY": BINARY})
    assert result.returncode == 0, result.stdout + result.stderr
    summary = dict(pair.split("=") for pair in result.stdout.splitlines()[-1].split())
    assert (summary["valid"], summary["violations"], summary["seats"]) == ("true", "0", "900")
    assert float(summary["granted_p99_ms"]) > 0 and int(summary["achieved_rate"]) > 0
    assert int(summary["peak_messages_per_second"]) > 0
    report = json.loads(report_path.read_text())
    assert report["retry_count"] > 0 and report["errors"]["timed_out"] > 0
    assert report["granted"]["failed_count"] == report["sold_out"]["failed_count"] == 0
    directory = os.path.dirname(result.stderr.split("config: ")[1].splitlines()[0])
    assert not os.path.exists(directory) and not list_processes_using(directory)


@pytest.mark.parametrize("fault", [
    'action = "pause"\ntarget = "roots"',
    'action = "slow_sync"\ntarget = "shards"\ndelay_ms = 300',
    'action = "cut"\ntarget = "combiner"\nshard = 0',
    'action = "starve"\nthreads = 2\ncores = "0"'], ids=lambda fault: fault.split('"')[1])
def test_bench_injects_fault_into_confined_nodes(scenario_path, tmp_path, fault):
    with scenario_path.open("a") as file:
        file.write('[cores]\nnodes = "0"\n')
        file.write(f"[[fault]]\nat_seconds = 0.3\nduration_seconds = 0.8\n{fault}")
    report_path = tmp_path / "report.json"
    run_tallytree("bench", scenario_path, "--json", report_path, "--set", "sales.capacity=100000",
                  "--set", "traffic.max_key_bytes=255", "--set", "cluster.combiners=2",
                  env={**os.environ, "TMPDIR": str(tmp_path)})
    report = json.loads(report_path.read_text())
    assert report["check"]["seat_count"] > 0 and len(report["faults"]) == 1
    min_stall_ms = {"pause": 300, "slow_sync": 300, "cut": 50, "starve": 0}
    assert report["stall_ms"] > min_stall_ms[report["faults"][0]["action"]]


def test_bench_refuses_more_cores_than_it_has(scenario_path):
    result = run_tallytree("bench", scenario_path, "--set", "cores.shard=0-1023", check=False)
    assert result.returncode == 1 and "the scenario needs 1024 cores" in result.stderr


def test_demo_passes_and_cleans_up(tmp_path):
    result = run_tallytree("demo", env={**os.environ, "TMPDIR": str(tmp_path)})
    assert "Killed combiner" in result.stderr
    assert result.stdout.splitlines()[-1].startswith("Demo passed: 100000 of 100000 seats")
    assert not list(tmp_path.iterdir()) and not list_processes_using(tmp_path)


def test_interrupted_demo_cleans_up(tmp_path):
    with subprocess.Popen([BINARY, "demo"], env={**os.environ, "TMPDIR": str(tmp_path)}) as demo:
        wait_until(lambda: list_processes_using(tmp_path), "a node runs")
        demo.send_signal(signal.SIGINT)
    assert demo.returncode == 1
    assert not list(tmp_path.iterdir()) and not list_processes_using(tmp_path)


@pytest.mark.parametrize("path", sorted((REPOSITORY / "bench/scenarios").iterdir()),
                         ids=lambda path: path.stem)
def test_benchmark_scenario_is_valid(path, tmp_path):
    # load reads the scenario before the cluster's configuration.
    config_path = tmp_path / "absent.toml"
    result = run_tallytree("load", path, "--config", config_path, check=False)
    assert f"{config_path}: cannot read" in result.stderr
