"""Scenario files, and the reports of `zephyr run`."""

import pathlib

import pytest

SOURCE_DIRECTORY = pathlib.Path(__file__).resolve().parents[2]
INCONCLUSIVE_EXIT_CODE = 3
# The details of the single_publisher violations that a lack of processor time can cause.
DELAY_DETAILS = ("attempts was accepted", "no frame of the reconnected publisher arrived")


def resolve_scenario(scenario):
    """Return the path of a scenario given as a path or as a name in scenarios/."""
    is_name = isinstance(scenario, str)
    return SOURCE_DIRECTORY / f"scenarios/{scenario}.toml" if is_name else scenario


def write_small_scenario(directory, duration_s, events, viewer_keys=""):
    """Write small.toml with these events and a final replay. Its publishers are at sin and fra."""
    text = resolve_scenario("small").read_text().split("[[events]]")[0]
    events = [*events, f'at_s = {duration_s - 1}\ntype = "replay"\ngroup = "live"']
    path = directory / "scenario.toml"
    path.write_text(
        text.replace("duration_s = 10", f"duration_s = {duration_s}")
        + viewer_keys
        + "".join(f"[[events]]\n{event}\n" for event in events)
    )
    return path


def judge_report(report, host_stall_s):
    """Fail the test after any violation but that of a time bound, whatever the host did.

    Skip it if time bounds broke while the host stalled and the harness fell behind.
    """
    counts, frames = report["violation_counts"], report["frames"]
    details = [violation["detail"] for violation in report["violations"]]
    # `violations` is truncated, so an unlisted violation of single_publisher counts as no delay.
    delay_count = sum(any(text in detail for text in DELAY_DETAILS) for detail in details)
    assert report["relay_crashes"] == []
    assert counts["order"] == counts["durability"] == 0, (counts, details[:10])
    assert frames["late"] == frames["unreported"] == 0, (frames, details[:10])
    assert counts["single_publisher"] == delay_count, (counts, details[:10])
    if host_stall_s and report["harness_saturated"] and any(counts.values()):
        pytest.skip(
            f"inconclusive: the host stalled for {host_stall_s:.3f} s, and "
            f"{report['saturation_reasons']}, with the violations {counts}"
        )


def assert_promises_held(report):
    assert all(report["promises"].values()), report["violations"][:10]
    expected_code = INCONCLUSIVE_EXIT_CODE if report["harness_saturated"] else 0
    assert report["exit_code"] == expected_code, f"exit code {report['exit_code']}"
    assert report["frames"]["expected"] > 3000, report["frames"]
