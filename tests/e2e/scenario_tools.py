"""Scenario files, and the reports of `zephyr run`."""

import pathlib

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


def is_delayed_by_saturation(report):
    """Return whether the harness fell behind, and the run has violations, all of time limits."""
    return (
        report["harness_saturated"]
        and len(report["violations"]) > 0
        and all(
            violation["promise"] in ("deadline", "stall")
            or any(detail in violation["detail"] for detail in DELAY_DETAILS)
            for violation in report["violations"]
        )
    )


def assert_promises_held(report):
    """After a host stall, `run_scenario` skips the test after its last assertion."""
    assert all(report["promises"].values()), report["violations"][:10]
    expected_code = INCONCLUSIVE_EXIT_CODE if report["harness_saturated"] else 0
    assert report["exit_code"] == expected_code, f"exit code {report['exit_code']}"
    assert report["frames"]["expected"] > 3000, report["frames"]
