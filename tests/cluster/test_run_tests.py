"""The outcomes that tools/run_tests reports for a stage."""

import runpy

import pytest

from local_cluster import REPOSITORY


@pytest.mark.parametrize("statement, outcome, totals", [
    ("pass", "passed", "1 passed, 0 incomplete, 0 failed"),
    ("pytest.skip('no loop device')", "INCOMPLETE, 1 skipped", "0 passed, 1 incomplete, 0 failed"),
    ("pytest.xfail('a known issue')", "passed", "1 passed, 0 incomplete, 0 failed"),
    ("assert False", "FAILED", "0 passed, 0 incomplete, 1 failed")])
def test_stage_with_a_skipped_test_is_not_passed(tmp_path, capsys, statement, outcome, totals):
    script = runpy.run_path(str(REPOSITORY / "tools/run_tests"))
    script["run_stage"].__globals__["LOG_DIRECTORY"] = tmp_path
    test_path = tmp_path / "test_example.py"
    test_path.write_text(f"import pytest\ndef test_first(): pass\ndef test_second(): {statement}\n")

    stage = script["Stage"]("example", "", f"{script['PYTEST']} {test_path}")
    result = script["run_stage"](stage, 1)
    output = capsys.readouterr().out
    assert f"example: {outcome}" in output
    assert ("1 skipped: no loop device" in output) == ("skip" in statement)
    assert script["format_summary"]([result]).endswith(f"{outcome}\nstages: {totals}")
