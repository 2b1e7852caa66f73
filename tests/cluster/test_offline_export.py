"""Exports from the data directories of stopped replicas."""

import fcntl
import hashlib
import os
import shutil
from collections.abc import Callable
from pathlib import Path
from subprocess import CompletedProcess

import pytest

from data_fixture import load_fixture, send_admin_request
from local_cluster import Cluster
from test_data_fixture import FIXTURE_DIRECTORY, load_configuration

FIXTURE_NAMES = sorted(path.name.removeprefix("data-").removesuffix(".tar.xz")
                       for path in FIXTURE_DIRECTORY.glob("data-*.tar.xz")
                       if "paused" not in path.name)
FIXTURE_COMMANDS = ["sale export snapshot-open", "sale gaps log-open", "sale export log-failed",
                    "sale export log-holds --json", "sale waitlist snapshot-holds",
                    "sale export snapshot-added --status unsold"]


def describe_files(directory: Path) -> dict[Path, tuple[int, bytes]]:
    return {path: (path.stat().st_mtime_ns,
                   hashlib.sha256(path.read_bytes()).digest() if path.is_file() else b"")
            for path in directory.rglob("*")}


def export_offline(cluster: Cluster, sale: str, *directories: Path) -> CompletedProcess[str]:
    result: CompletedProcess[str] = cluster.run_command(
        "sale", "export", sale, "--data-dir", ",".join(map(str, directories)), check=False)
    return result


@pytest.mark.parametrize("name", FIXTURE_NAMES)
def test_directories_of_a_release_give_the_rows_of_the_online_export(
        plan_cluster: Callable[..., Cluster], name: str) -> None:
    cluster = plan_cluster()
    load_configuration(cluster, FIXTURE_DIRECTORY / f"cluster-{name.split('-')[0]}.toml")
    expected = load_fixture(cluster, FIXTURE_DIRECTORY / f"data-{name}.tar.xz")
    # Each command reads every segment, so the test takes one sale of each kind.
    commands = [command for command in map(str.split, FIXTURE_COMMANDS)
                if command[2] in expected["sales"]]
    commands += [["tour", "export", tour["tour"]] for tour in expected.get("tours", [])[:1]]
    assert commands

    data_directory = cluster.directory / "data"
    files = describe_files(data_directory)
    results = [cluster.run_command(*command, "--data-dir", data_directory, check=False)
               for command in commands]
    assert describe_files(data_directory) == files

    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_ready(*cluster.nodes)
    for command, offline in zip(commands, results):
        online = cluster.run_command(*command, check=False)
        assert (offline.stdout, offline.returncode) == (online.stdout, online.returncode), (
            command, offline.stderr)


def test_old_or_absent_shard_directories_are_reported(cluster: Cluster, tmp_path: Path) -> None:
    sale = cluster.create_sale(1000, hold_seconds=3600, waitlist_capacity=0)
    old_seats = cluster.claim_seats(sale, [f"old-{index}" for index in range(40)])
    with cluster.pause_nodes(*cluster.list_nodes("shard")):
        for index in range(3):
            shutil.copytree(cluster.get_data_directory(f"shard-1-{index}"), tmp_path / str(index))
    cluster.claim_seats(sale, [f"new-{index}" for index in range(40)])
    for key in old_seats:
        send_admin_request(cluster, "POST", f"/{sale}/claims/{key}/release")
    online_rows = cluster.run_command("sale", "export", sale).stdout
    cluster.kill_nodes()
    directories = [cluster.get_data_directory(node_id) for node_id in cluster.nodes
                   if node_id.startswith(("root-", "shard-0-"))]

    result = export_offline(cluster, sale, *directories, tmp_path)
    row_count = result.stdout.count("\n") - 1
    assert result.returncode == 3 and result.stdout.count(",old-") == 40
    assert f"{80 - row_count} of its first 80 seats are missing" in result.stderr
    assert "the log of shard-1 lacks a confirmation, return" in result.stderr
    assert ",unverified_held," in result.stdout and ",held," not in result.stdout

    result = export_offline(cluster, sale, *directories)
    assert result.returncode == 3 and ",old-" in result.stdout
    assert "shard-1 has an intact directory of only 0 of its 3 replicas" in result.stderr

    # Beside two recent directories, an old one does no harm.
    result = export_offline(cluster, sale, *directories, tmp_path / "0",
                            *map(cluster.get_data_directory, ("shard-1-1", "shard-1-2")))
    assert result.stdout == online_rows and "missing" not in result.stderr


def test_unusable_directories_get_a_clear_error(plan_cluster: Callable[..., Cluster],
                                                cluster: Cluster, tmp_path: Path) -> None:
    def get_error(owner: Cluster, sale: str, *directories: Path) -> str:
        result = export_offline(owner, sale, *directories)
        assert result.returncode == 1 and result.stdout == ""
        return result.stderr

    sale = cluster.create_sale(1)
    data_directory = cluster.directory / "data"
    assert "is in use by another process" in get_error(cluster, sale, data_directory)
    cluster.kill_nodes()
    reader_descriptor = os.open(data_directory / "root-0", os.O_RDONLY)
    fcntl.flock(reader_descriptor, fcntl.LOCK_SH)
    assert "unknown_sale" in get_error(cluster, "other", data_directory)
    os.close(reader_descriptor)
    assert "belongs to another node, cluster" in get_error(plan_cluster(), sale, data_directory)
    assert "must include a root replica" in get_error(cluster, sale, data_directory / "shard-0-0")
    assert "give only one" in get_error(cluster, sale, data_directory, data_directory / "root-0")
    assert "has an intact identity file" in get_error(cluster, sale, tmp_path)
    assert "is not a directory" in get_error(cluster, sale, tmp_path / "absent")
    assert not list(tmp_path.iterdir())
