"""Fixtures that provide real clusters. local_cluster.Cluster has the operations."""

import os
import shutil
import subprocess
from contextlib import ExitStack, contextmanager

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from local_cluster import REPOSITORY, Cluster

BROWSER_ARGUMENTS = [
    "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
    "--disable-background-networking", "--disable-component-update", "--window-size=1440,1000",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line(
        "markers", "exclusive: needs so much CPU time, memory or disk that no other stage may run")


@contextmanager
def manage_cluster(directory, *plan_arguments, **shape):
    """Fails if a node exited by itself. Removes the data directories and keeps the logs."""
    cluster = Cluster(directory, *plan_arguments, **shape)
    try:
        yield cluster
        exited_nodes = cluster.list_exited_nodes()
        assert not exited_nodes, {
            node_id: cluster.get_log_path(node_id).read_text()[-2000:] for node_id in exited_nodes}
    finally:
        cluster.kill_nodes()
        shutil.rmtree(directory / "data", ignore_errors=True)


@pytest.fixture(scope="session")
def require_namespaces():
    if subprocess.run(["unshare", "--map-root-user", "--net", "true"]).returncode != 0:
        pytest.skip("user and network namespaces are unavailable")


@pytest.fixture(scope="session")
def build_clients():
    subprocess.run([REPOSITORY / "tools/build_clients"], check=True)


@pytest.fixture
def plan_cluster(tmp_path_factory):
    """A function that takes the arguments of Cluster and returns one that is not started."""
    with ExitStack() as stack:
        yield lambda *plan_arguments, **shape: stack.enter_context(
            manage_cluster(tmp_path_factory.mktemp("cluster"), *plan_arguments, **shape))


@pytest.fixture
def cluster(plan_cluster):
    """A running cluster of 3 gateways, 2 combiners and 2 shards, for one test."""
    new_cluster = plan_cluster()
    new_cluster.start_cluster()
    return new_cluster


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """Like cluster, but shared by a module's tests, which must leave every node running."""
    with manage_cluster(tmp_path_factory.mktemp("cluster")) as new_cluster:
        new_cluster.start_cluster()
        yield new_cluster


@pytest.fixture
def browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for argument in BROWSER_ARGUMENTS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(argument)
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver
