"""A host stall makes only time bounds inconclusive, and all such skips share one limit."""

import pathlib
import shutil
import subprocess
import sys

import pytest
from scenario_tools import DELAY_DETAILS, judge_report

TESTS_DIRECTORY = pathlib.Path(__file__).resolve().parents[1]
sys.path.append(str(TESTS_DIRECTORY))

from audit.check_timing import Measurements  # noqa: E402
from audit.report import Report  # noqa: E402
from audit.verdict import judge_audit  # noqa: E402

PROMISES = ("order", "deadline", "single_publisher", "durability", "stall")


def get_outcome(judge, *arguments):
    try:
        judge(*arguments)
    except AssertionError:
        return "failed"
    except pytest.skip.Exception as skip:
        return skip.msg.partition(":")[0]
    except pytest.xfail.Exception:
        return "xfailed"
    return "passed"


@pytest.mark.parametrize(
    "counts, frames, details, host_stall_s, expected_outcome",
    [
        ({}, {}, [], 1, "passed"),
        ({"stall": 1}, {}, [], 1, "inconclusive"),
        ({"stall": 1}, {}, [], 0, "passed"),  # The test itself judges the time bounds.
        ({"deadline": 1}, {}, [], 1, "inconclusive"),
        ({"deadline": 1}, {"late": 1}, [], 1, "failed"),
        ({"deadline": 1}, {"unreported": 1}, [], 1, "failed"),
        ({"stall": 1, "order": 1}, {}, [], 1, "failed"),
        ({"stall": 1, "durability": 1}, {}, [], 1, "failed"),
        ({"single_publisher": 2}, {}, DELAY_DETAILS, 1, "inconclusive"),
        ({"single_publisher": 1}, {}, ["was accepted on two connections"], 1, "failed"),
        ({"single_publisher": 1001}, {}, DELAY_DETAILS * 500, 1, "failed"),
    ],
)
def test_verdict_of_a_saturated_scenario(counts, frames, details, host_stall_s, expected_outcome):
    report = {
        "violation_counts": dict.fromkeys(PROMISES, 0) | counts,
        "violations": [{"detail": detail} for detail in details],
        "frames": {"late": 0, "unreported": 0} | frames,
        "harness_saturated": True, "saturation_reasons": [], "relay_crashes": [],
    }
    assert get_outcome(judge_report, report, host_stall_s) == expected_outcome


@pytest.mark.parametrize(
    "rules, lag_s, host_stall_s, expected_outcome",
    [
        (["target/gap/no_fault"], 10, 1, "passed"),
        (["stall/stall"], 10, 1, "inconclusive"),
        (["stall/stall"], 10, 0, "failed"),
        (["stall/stall"], 1, 1, "failed"),
        (["stall/stall", "deadline/late_frame"], 10, 1, "failed"),
        (["deadline/unreported_last_frames"], 10, 1, "failed"),
        (["deadline/late_frame_after_outage"], 0, 0, "failed"),
        (["stall/missed_keyframe"], 0, 0, "xfailed"),
        (["stall/missed_keyframe", "stall/keyframe_wait"], 0, 0, "failed"),
    ],
)
def test_verdict_of_an_audit(rules, lag_s, host_stall_s, expected_outcome):
    report = Report(Measurements(maxima={"client_lag_s": lag_s}), {rule: [] for rule in rules})
    assert get_outcome(judge_audit, report, [], 70, host_stall_s) == expected_outcome


@pytest.mark.parametrize("skip_count, expected_exit_code", [(2, 0), (3, 1)])
def test_third_inconclusive_test_fails_the_run(tmp_path, skip_count, expected_exit_code):
    for name in ("conftest.py", "host_stall_probe.py"):
        shutil.copy(TESTS_DIRECTORY / name, tmp_path)
    tests = [f"def test_{index}(): pytest.skip('inconclusive')" for index in range(skip_count)]
    (tmp_path / "test_skips.py").write_text("\n".join(["import pytest", *tests]))
    result = subprocess.run([sys.executable, "-m", "pytest", "--numprocesses=1"], cwd=tmp_path)
    assert result.returncode == expected_exit_code
