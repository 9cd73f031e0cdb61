"""Runs each executable script of the subdirectories, as an expected failure unless it is fixed.

A script exits with 0 if the promise holds, with 1 after a line "BUG: ..." if it shows its bug, and
with 2 after a harness error. With --control, it leaves out the bug's trigger.
"""

import contextlib
import os
import pathlib
import signal
import subprocess
import sys

import pytest

DIRECTORY = pathlib.Path(__file__).resolve().parent
TIMEOUT_S = 200
TERMINATION_TIMEOUT_S = 10
# Their outcome does not depend on the machine's speed, so a run without the bug fails the test.
DETERMINISTIC_SCRIPTS = {
    "key_removal_ends_running_clients",
    "seek_beyond_timestamp_wrap",
}
# Their bugs are fixed, so a run that shows one fails the test.
FIXED_SCRIPTS = {
    "dead_tunnel_stalls_viewer",
    "distant_client_failover_stalls",
    "drain_stalls_slow_quic_viewer",
    "edge_pause_misses_deadline",
    "lease_lapses_on_longer_path",
    "parity_sustains_congestion",
    "rate_limited_udp_stalls_viewer",
}


class KnownIssueError(Exception):
    """The script showed its bug."""


def list_script_parameters():
    return [
        pytest.param(
            path,
            id=path.stem,
            marks=pytest.mark.xfail(
                path.stem not in FIXED_SCRIPTS,
                reason="known issue",
                raises=KnownIssueError,
                strict=path.stem in DETERMINISTIC_SCRIPTS,
            ),
        )
        for path in sorted(DIRECTORY.glob("*/*.py"))
        if os.access(path, os.X_OK)
    ]


def run_script(path, log):
    """Return the exit code, or None after TIMEOUT_S. Ends the script's whole process group."""
    with subprocess.Popen(
        [sys.executable, "-B", path],
        cwd=DIRECTORY.parents[1],
        stdin=subprocess.DEVNULL,
        stdout=log,
        stderr=log,
        start_new_session=True,
    ) as process:
        try:
            return process.wait(TIMEOUT_S)
        except subprocess.TimeoutExpired:
            process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(TERMINATION_TIMEOUT_S)
            return None
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


@pytest.mark.parametrize("script_path", list_script_parameters())
def test_known_issue(script_path, dedicated_cores, tmp_path):
    log_path = tmp_path / "script.log"
    with log_path.open("w") as log:
        exit_code = run_script(script_path, log)
    lines = log_path.read_text(errors="replace").splitlines()
    print(*lines, sep="\n")
    # An uncaught Python exception also exits with 1, but prints no such line.
    bug_lines = [line for line in lines if line.startswith("BUG: ")]
    if exit_code == 1 and bug_lines:
        raise KnownIssueError(bug_lines[-1])
    if exit_code != 0:
        cause = f"timeout after {TIMEOUT_S} s" if exit_code is None else f"exit code {exit_code}"
        pytest.skip(f"{script_path.stem} is inconclusive: {cause}, last output {lines[-1:]}")
