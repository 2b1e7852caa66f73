"""`python3 -m blackbox` against a cluster with client TLS, beside `tallytree load`."""

import subprocess
import sys
from pathlib import Path

from blackbox.history import read_history
from harness.cluster import BINARY, Shape, run_cluster


def start_command(*arguments):
    return subprocess.Popen([sys.executable, "-m", "blackbox", *map(str, arguments)], text=True,
                            cwd=Path(__file__).parent, stdout=subprocess.PIPE)


def test_two_recorders_share_a_sale_with_the_load_generator(cluster_directory, tmp_path):
    histories = [tmp_path / f"history-{index}.jsonl" for index in range(2)]
    scenario = tmp_path / "scenario.toml"
    scenario.write_text("[sales]\ncapacity = 10000\n[[phase]]\nseconds = 3\nrate = 4000\n")
    with run_cluster(cluster_directory, Shape(uses_client_tls=True)) as cluster:
        config = cluster.deployment.config_path
        cluster.deployment.create_sale("sale", 10_000)
        recorders = [
            start_command("record", "--config", config, "--sale", "sale", "--seconds", 4,
                          "--claim-rate", 200, "--recorder-index", index, "--recorder-count", 2,
                          "--out", history)
            for index, history in enumerate(histories)]
        load = subprocess.run([BINARY, "load", scenario, "--config", config, "--sale", "sale"],
                              capture_output=True, text=True)
        assert [recorder.wait() for recorder in recorders] == [0, 0]

        check = start_command("check", "--config", config, "--shared-sale", *histories)
        output = check.communicate()[0]
        assert check.returncode == 0, output
        assert "alarm delay" in output, load.stdout + load.stderr

        # Without --shared-sale, the generator's seats belong to no recorded client.
        check = start_command("check", "--config", config, *histories)
        assert "unknown_key" in check.communicate()[0]
        assert check.returncode == 1
    for history in histories:
        assert {operation.protocol for operation in read_history(history).operations
                if operation.outcome == "ok"} == {"http", "resp"}
