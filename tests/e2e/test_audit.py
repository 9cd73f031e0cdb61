"""The audit of tests/audit on one machine: every promise under seeded faults."""

import asyncio
import pathlib
import sys

import pytest

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1]))

from audit import (  # noqa: E402
    check_timing, deployment, local_audit, local_cluster, missed_keyframe, report,
)

SEED = 8
DURATION_S = 70
MAX_CLIENT_LAG_S = 0.05 * DURATION_S
FAILED_SITE = "sea"
# The stream numbers, and the counts that show that the workload's clients were served.
WORKLOADS = {
    "tcp": (
        [0, 2, 4, 6, 8],
        [
            "frames/rtmp", "accepted/native", "accepted/rtmp", "accepted/srt",
            "acknowledged_segments",
        ],
    ),
    "udp": (
        [0, 1, 2, 4], ["frames/whep", "accepted/whip", "accepted_over/quic", "served/library/quic"]
    ),
}


@pytest.mark.parametrize("workload", WORKLOADS)
def test_promises_hold_under_random_faults(zephyr_binary, host_stall_probe, tmp_path, workload):
    stream_numbers, count_names = WORKLOADS[workload]
    with local_cluster.run_local_cluster(zephyr_binary, tmp_path, SEED) as relays:
        local_audit.run_local_audit(
            relays, tmp_path, SEED, stream_numbers, DURATION_S, FAILED_SITE,
            uses_udp=workload == "udp",
        )

    result = report.check_directory(tmp_path, checks_timing=False, is_complete=True)
    assert result.violations == {}
    counts = result.measurements.counts
    print(counts)
    for name in (
        *count_names, "frames/native", "frames/flv", "frames/library", "received_audio_frames",
        "accepted/library", "playlists", "hls_frames",
        "faults/stale_disk", "faults/lost_disk", "faults/pause", "faults/kill",
        "faults/link_removal", "events/live/broadcast.started", "events/final/broadcast.ended",
    ):
        assert counts[name] > 0, f"the run has no {name}: {counts}"
    assert counts["confirmed_segments"] > counts["acknowledged_segments"]

    result = report.check_directory(tmp_path, checks_timing=True, is_complete=True)
    lag_s = result.measurements.maxima["client_lag_s"]
    if lag_s > MAX_CLIENT_LAG_S and (stall_s := host_stall_probe.get_longest_stall_s()):
        pytest.skip(f"inconclusive: the host stalled for {stall_s} s, and clients for {lag_s} s")
    violations = {r: v for r, v in result.violations.items() if not r.startswith("target/")}
    assert set(violations) <= set(check_timing.KNOWN_ISSUE_RULES), violations
    if violations:
        pytest.xfail(f"known issues: {sorted(violations)}")


def test_stops_bans_and_revocations_hold_under_random_faults(
    zephyr_binary, dedicated_cores, tmp_path
):
    with local_cluster.run_local_cluster(zephyr_binary, tmp_path, SEED) as relays:
        local_audit.run_local_audit(
            relays, tmp_path, SEED, [0, 1, 3, 4], 40, FAILED_SITE, is_moderated=True
        )

    result = report.check_directory(tmp_path, checks_timing=True, is_complete=True)
    assert result.violations == {}
    counts = result.measurements.counts
    for name in (
        "confirmed/stop", "confirmed/ban", "confirmed/revocation", "stop_notices",
        "accepted/native", "accepted/rtmp", "accepted/srt", "fetched_segments/final",
        "faults/stale_disk", "events/live/broadcast.ended", "events/final/recording.completed",
    ):
        assert counts[name] > 0, f"the run has no {name}: {counts}"


def test_deletions_hold_under_random_faults(zephyr_binary, dedicated_cores, tmp_path):
    with local_cluster.run_local_cluster(zephyr_binary, tmp_path, SEED) as relays:
        local_audit.run_local_audit(
            relays, tmp_path, SEED, [0, 2, 3, 4], 50, FAILED_SITE, deletes_recordings=True
        )

    result = report.check_directory(tmp_path, checks_timing=True, is_complete=True)
    assert not result.violations
    counts = result.measurements.counts
    for name in (
        "deletions/erased", "deletions/pending", "generations_on_disks", "confirmed_segments",
        "fetched_segments/final", "faults/stale_disk",
    ):
        assert counts[name] > 0, f"the run has no {name}: {counts}"


def test_browsers_and_recordings_survive_topology_changes_under_random_faults(
    zephyr_binary, dedicated_cores, tmp_path
):
    sites = local_cluster.SITES + deployment.SPARE_NODES
    with local_cluster.run_local_cluster(zephyr_binary, tmp_path, SEED, sites) as relays:
        local_audit.run_local_audit(
            relays, tmp_path, SEED, [0, 2], 40, FAILED_SITE, uses_browsers=True
        )

    result = report.check_directory(tmp_path, checks_timing=False, is_complete=True)
    assert result.violations == {}
    counts = result.measurements.counts
    for name in (
        "frames/browser", "browser_subscriptions/webtransport", "committed_changes/toggle_site",
        "committed_changes/drain_site", "confirmed_segments", "faults/stale_disk",
    ):
        assert counts[name] > 0, f"the run has no {name}: {counts}"


def test_viewers_follow_a_takeover_after_missing_its_first_keyframe(
    zephyr_binary, dedicated_cores, tmp_path
):
    with local_cluster.run_local_cluster(zephyr_binary, tmp_path, SEED) as relays:
        history = asyncio.run(missed_keyframe.run_missed_keyframe(relays[0], relays[-1], tmp_path))

    measurements = check_timing.Measurements()
    violations = report.check_history(history, measurements, checks_timing=False, is_complete=False)
    assert list(violations) == []
    viewers = history.viewers.values()
    assert [viewer.protocol for viewer in viewers if viewer.decode_only_frames] == ["native"]

    checker = check_timing.TimingChecker(history, measurements)
    late_protocols = []
    for viewer in viewers:
        frames = [frame for frame in history.list_valid_frames(viewer) if frame["is_presented"]]
        assert list(checker.check_deadline(viewer, frames)) == []
        if list(checker.check_reconnects(viewer, frames)):
            late_protocols.append(viewer.protocol)
    assert "native" not in late_protocols
    if late_protocols:
        pytest.xfail(f"known issue: the viewers {late_protocols} follow after more than 2 s")
