import os
import zlib

import pytest

from harness.cluster import BINARY
from harness.experiment import run_experiment
from harness.libraries import build_drivers
from harness.namespace import find_missing_requirement

CORES_PER_CLUSTER = 4


def pytest_xdist_auto_num_workers():
    core_count = int(os.environ.get("TALLYTREE_JOBS") or len(os.sched_getaffinity(0)))
    return max(1, core_count // CORES_PER_CLUSTER)


@pytest.fixture(scope="session")
def library_drivers():
    """Its scope makes it precede the fixtures that enter a network namespace."""
    build_drivers()


@pytest.fixture
def cluster_directory(tmp_path):
    if reason := find_missing_requirement():
        pytest.skip(reason)
    print(f"logs and history.jsonl are in {tmp_path / 'cluster'}")
    assert BINARY.is_file(), f"{BINARY} does not exist; build it or set TALLYTREE_BINARY"
    return tmp_path / "cluster"


@pytest.fixture
def seed(request):
    """Fixed for each test. TALLYTREE_FAULT_SEED selects another set of seeds."""
    return zlib.crc32(request.node.name.encode()) + int(os.environ.get("TALLYTREE_FAULT_SEED", 0))


@pytest.fixture
def experiment(cluster_directory, seed):
    with run_experiment(cluster_directory, seed) as running_experiment:
        yield running_experiment
