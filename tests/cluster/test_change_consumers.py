"""`tallytree changes` and examples/postgres_mirror.mjs."""

import itertools
import json
import random
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest

from local_cluster import REPOSITORY, Cluster, wait_until
from postgres_server import PostgresServer, run_postgres
from test_client_libraries import list_leaders, list_urls

Row = tuple[str, int, str, str, bool]


@pytest.fixture
def database(build_clients: None) -> Iterator[PostgresServer]:
    with run_postgres() as server:
        yield server


@contextmanager
def run_until_killed(*command: Any, **options: Any) -> Iterator[subprocess.Popen[str]]:
    """Fails if the process has exited by itself."""
    with subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *command], text=True,
                          **options) as process:
        try:
            yield process
            assert process.poll() is None
        finally:
            process.kill()


@contextmanager
def run_mirror(cluster: Cluster, database: PostgresServer, log_path: Path) -> Iterator[None]:
    with log_path.open("a") as log, run_until_killed(
            "node", REPOSITORY / "examples/postgres_mirror.mjs", ",".join(list_urls(cluster)),
            env=database.environment | {"TALLYTREE_TOKEN": cluster.read_token("auditor")},
            stderr=log):
        yield


def export_rows(cluster: Cluster) -> set[Row]:
    return {(sale["sale"], row["seat"], row["key"],
             row.get("status", "voided" if row["voided"] else "confirmed"), row["voided"])
            for sale in cluster.send_with_retries("GET", "/v1/sales").body["sales"]
            for row in map(json.loads, cluster.run_command(
                "sale", "export", sale["sale"], "--json").stdout.splitlines())}


def wait_for_table(database: PostgresServer, expected_rows: set[Row]) -> None:
    def read_rows() -> set[Row]:
        return {(row["sale"], row["seat"], row["key"], row["status"], row["voided"])
                for row in database.select_rows("seats")}
    try:
        wait_until(lambda: read_rows() == expected_rows, "the table equals the export")
    finally:
        assert read_rows() == expected_rows


def wait_for_commits(database: PostgresServer, count: int) -> None:
    for _ in range(count):
        cursor = database.select_rows("change_cursor")
        wait_until(lambda: database.select_rows("change_cursor") != cursor, "a page is committed")


def run_customers(cluster: Cluster, sales: list[str], seed: int, stop: threading.Event) -> None:
    """Claims or waits, and then confirms, releases, voids or lets the seats expire."""
    generator = random.Random(seed)
    waiting_paths: list[str] = []
    for index in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        sale, key = generator.choice(sales), f"{{{seed}-{index}}}1"
        cluster.claim_seat(sale, key, body={"quantity": generator.randint(1, 4), "waitlist": True})
        waiting_paths.append(f"/v1/sales/{sale}/claims/%7B{seed}-{index}%7D1")
        path = waiting_paths.pop(generator.choice([0, -1]))
        state = cluster.send_with_retries("GET", path).body
        if state.get("status") == "waiting" and generator.random() < 0.8:
            waiting_paths.append(path)
            continue
        for action in generator.choice([["confirm"], ["release"], ["release"], [], ["void"],
                                        ["confirm", "void"], ["release", "void"]]):
            cluster.send_with_retries("POST", f"{path}/{action}", {
                "expires_at": state.get("expires_at")} if action == "confirm" else None)


def test_table_equals_the_export_after_a_tour_under_faults(
        cluster: Cluster, database: PostgresServer, tmp_path: Path) -> None:
    log_path = tmp_path / "mirror.log"
    cluster.send_with_retries("PUT", "/v1/tours/world", {"max_per_customer": 4})
    sales = [cluster.create_sale(capacity, tour="world", max_quantity=4, hold_seconds=1)
             for capacity in (20, 40, 80, 100_000)]
    deleted_sale = cluster.create_sale(100_000, max_quantity=4)
    sales += [cluster.create_sale(100_000, max_quantity=4), deleted_sale]
    stop = threading.Event()
    with ThreadPoolExecutor() as executor:
        customers = [executor.submit(run_customers, cluster, sales, seed, stop)
                     for seed in range(8)]
        try:
            for round_index in range(3):
                with run_mirror(cluster, database, log_path):
                    wait_for_commits(database, 5)
                    leaders = wait_until(lambda: list_leaders(cluster), "a group has a leader")
                    leaders = [leaders[:1], leaders[-1:], leaders][round_index]
                    cluster.kill_nodes(*leaders)
                    wait_for_commits(database, 5)
                cluster.start_nodes(*leaders)
                cluster.wait_until_ready(*leaders)
            wait_until(lambda: cluster.send_with_retries("GET", "/v1/tours/world").body["expired"],
                       "a hold has expired")
        finally:
            stop.set()
        for customer in customers:
            customer.result()
    for command in "tour close world", f"sale close {deleted_sale}", f"sale delete {deleted_sale}":
        cluster.run_command(*command.split())

    def export_final_rows() -> set[Row] | None:
        rows = export_rows(cluster)
        return None if any(row[3] in ("held", "offered") for row in rows) else rows

    with run_mirror(cluster, database, log_path):
        rows = wait_until(export_final_rows, "every hold and offer has ended")
        wait_for_table(database, rows)
    assert {row[3] for row in rows} == {"confirmed", "released", "expired", "voided"}
    assert len(rows) > len({row[:2] for row in rows}), "no seat was offered"
    assert log_path.read_text().count("loaded the export") == 1


def test_mirror_reloads_after_an_expired_cursor(shared_cluster: Cluster, cluster: Cluster,
                                                database: PostgresServer, tmp_path: Path) -> None:
    """The cursor of one cluster has expired for the other."""
    for source in cluster, shared_cluster:
        sale = source.create_sale(10, hold_seconds=3600, waitlist_capacity=0)
        source.claim_seat(sale, "exported")
        with run_mirror(source, database, tmp_path / "mirror.log"):
            wait_for_table(database, export_rows(source))
            source.claim_seat(sale, "followed")
            source.run_command("sale", "void", sale, "exported")
            wait_for_table(database, export_rows(source))
    assert (tmp_path / "mirror.log").read_text().count("the cursor has expired") == 1


def test_command_continues_at_its_cursor(shared_cluster: Cluster, tmp_path: Path) -> None:
    cluster, cursor_path = shared_cluster, tmp_path / "cursor"
    sale = cluster.create_sale(10)
    options = ["changes", "--prefix", sale, "--after", "latest", "--cursor-file", cursor_path]
    cluster.claim_seat(sale, "skipped")
    assert cluster.run_command(*options).stdout == ""
    grant = cluster.claim_seat(sale, 'a"b').body
    assert [json.loads(line) for line in cluster.run_command(*options).stdout.splitlines()] == [
        {"sale": sale, "key": 'a"b', "type": "granted", "seats": [2], "time": grant["granted_at"],
         "expires_at": None}]
    with run_until_killed(cluster.binary, *options, "--follow", "--config", cluster.config_path,
                          stdout=subprocess.PIPE) as process:
        assert process.stdout
        for key in "first", "second":
            cluster.claim_seat(sale, key)
            assert json.loads(process.stdout.readline())["key"] == key
    result = cluster.run_command("changes", "--prefix", sale)
    assert len(result.stdout.splitlines()) == 4
    assert cluster.run_command("changes", "--prefix", sale, result.stderr.split()[-1]).stdout == ""
    for text, message in ("", "has no cursor"), ("AAAA", "invalid_request"):
        cursor_path.write_text(text)
        result = cluster.run_command(*options, check=False)
        assert (result.returncode, result.stdout) == (1, "") and message in result.stderr
