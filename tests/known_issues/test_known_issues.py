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
# Whether their bug shows depends on the machine's speed. Any other open bug must show in every run.
INTERMITTENT_SCRIPTS = {
    "early_reload_ends_relay",
    "flv_viewer_gets_late_frames_after_short_outage",
    "replay_damages_live_on_degraded_link",
    "srt_repair_expires_for_distant_viewer",
    "viewer_yields_to_bbr_download",
}
# Their bugs are fixed, so any exit code but 0 fails the test.
FIXED_SCRIPTS = {
    "catch_up_freezes_after_publisher_failover",
    "dead_tunnel_stalls_viewer",
    "distant_client_failover_stalls",
    "drain_loses_publisher_frames",
    "drain_stalls_slow_quic_viewer",
    "edge_pause_misses_deadline",
    "flv_viewer_gets_late_frames",
    "gap_tag_crashes_ffprobe",
    "lease_lapses_on_longer_path",
    "network_change_selects_distant_edge",
    "parity_sustains_congestion",
    "partition_of_two_sites_ends_running_playlist",
    "rate_limited_udp_stalls_viewer",
    "restored_quorum_omits_segments",
    "survivor_of_two_sites_omits_durable_segments",
    "viewer_failover_overloads_best_path",
    "uplink_queue_expires_timely_frames",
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
                strict=path.stem not in INTERMITTENT_SCRIPTS,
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


def judge_script(name, exit_code, lines, host_stall_s):
    """Only a host stall excuses a harness error, and only in the script of an open bug."""
    # An uncaught Python exception also exits with 1, but prints no such line.
    bug_lines = [line for line in lines if line.startswith("BUG: ")]
    if exit_code == 1 and bug_lines:
        raise KnownIssueError(bug_lines[-1])
    cause = f"timeout after {TIMEOUT_S} s" if exit_code is None else f"exit code {exit_code}"
    summary = f"{name} ended with {cause}, last output {lines[-1:]}"
    if exit_code != 0 and host_stall_s and name not in FIXED_SCRIPTS:
        pytest.skip(f"inconclusive: the host stalled for {host_stall_s:.3f} s, and {summary}")
    assert exit_code == 0, summary


@pytest.mark.parametrize("script_path", list_script_parameters())
def test_known_issue(script_path, host_stall_probe, tmp_path):
    log_path = tmp_path / "script.log"
    with log_path.open("w") as log:
        exit_code = run_script(script_path, log)
    lines = log_path.read_text(errors="replace").splitlines()
    print(*lines, sep="\n")
    judge_script(script_path.stem, exit_code, lines, host_stall_probe.get_longest_stall_s())


@pytest.mark.parametrize("exit_code", [1, 2, None])
@pytest.mark.parametrize(
    "name, host_stall_s, expected_error",
    [
        (min(FIXED_SCRIPTS), 1, AssertionError), ("open_bug", 0, AssertionError),
        ("open_bug", 1, pytest.skip.Exception),
    ],
)
@pytest.mark.timing
def test_verdict_of_a_harness_error(exit_code, name, host_stall_s, expected_error):
    with pytest.raises((AssertionError, pytest.skip.Exception)) as error:
        judge_script(name, exit_code, [], host_stall_s)
    assert error.type is expected_error
