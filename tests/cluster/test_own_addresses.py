"""The scenario setting cluster.own_addresses."""

import re

from local_cluster import REPOSITORY, run_tallytree


def test_each_node_listens_on_its_own_address(tmp_path):
    overrides = ["cluster.gateways=3", "cluster.peak_rate=1000", "sales.capacity=100",
                 "phase.0.seconds=0.1", "phase.1.seconds=1", "phase.1.rate=1000",
                 "generator.max_lag_ms=1000"]
    result = run_tallytree("bench", REPOSITORY / "bench/scenarios/own-addresses.toml",
                           "--logs", tmp_path, *(f"--set={override}" for override in overrides))
    assert " violations=0 " in result.stdout
    addresses = [re.findall(r"serves HTTP on (127\.[0-9.]+):", path.read_text())[0]
                 for path in tmp_path.glob("*.log")]
    assert len(set(addresses)) == len(addresses) > 3
