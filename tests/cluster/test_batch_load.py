"""The generator's batch requests against real clusters, with every history checked."""

import json
import os

import pytest

from local_cluster import run_tallytree
from test_load import SCENARIO

HOLD_SETTINGS = ["sales.hold_seconds=1", "sales.waitlist_capacity=100", "checkout.max_delay_ms=100",
                 "checkout.release_fraction=0.3", "cluster.tls_on_loopback=true"]
FAULT = """
[[fault]]
at_seconds = 0.1
duration_seconds = 0.5
action = "kill"
target = "shard_leader"
"""


@pytest.mark.parametrize("has_holds", [False, True], ids=["failed_shard", "holds_over_tls"])
@pytest.mark.parametrize(("protocol", "combiner_count"), [("resp", 2), ("http", 0)])
def test_batched_history_passes_check(tmp_path, protocol, combiner_count, has_holds):
    scenario_path, report_path = tmp_path / "scenario.toml", tmp_path / "report.json"
    scenario_path.write_text(SCENARIO + ("" if has_holds else FAULT))
    settings = [f"generator.protocol={protocol}", "generator.batch_size=16", "cluster.shards=2",
                f"cluster.combiners={combiner_count}", "generator.flush_interval_ms=50",
                *(HOLD_SETTINGS if has_holds else [])]
    run_tallytree("bench", scenario_path, "--json", report_path,
                  *(argument for setting in settings for argument in ("--set", setting)),
                  env={**os.environ, "TMPDIR": str(tmp_path)})
    report = json.loads(report_path.read_text())
    assert report["check"]["seat_count"] == 900 and not report["check"]["examples"]
    assert report["sold_out"]["count"] > 0 and report["cpu_us_per_grant"] > 0
    assert report["errors"]["abandoned"] > 0 and "rejected" not in report["errors"]
    assert (report["check"]["offer_count"] > 0) == has_holds
