"""The audit of tests/audit on one machine: every promise under seeded faults."""

import asyncio
import pathlib
import sys

import pytest
from releases import find_release

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1]))

from audit import (  # noqa: E402
    check_timing, deployment, local_audit, local_cluster, missed_keyframe, report, schedule,
)
from audit.ban_client import BANS_FILE  # noqa: E402
from audit.history import History  # noqa: E402
from audit.record import read_events  # noqa: E402
from audit.verdict import judge_audit  # noqa: E402

SEED = 8
DURATION_S = 70
UPGRADE_START_S = 25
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
MODERATION_COUNTS = (
    "confirmed/stop", "confirmed/ban", "confirmed/revocation", "stop_notices", "ban_reads",
    "ban_confirmations", "token_probes/403", "fetched_segments/final",
    "events/live/broadcast.ended", "events/final/recording.completed",
)


@pytest.mark.parametrize("workload", WORKLOADS)
def test_promises_hold_under_random_faults(zephyr_binary, host_stall_probe, tmp_path, workload):
    stream_numbers, count_names = WORKLOADS[workload]
    with local_cluster.run_local_cluster(zephyr_binary, tmp_path, SEED) as relays:
        local_audit.run_local_audit(
            relays, tmp_path, SEED, stream_numbers, DURATION_S, FAILED_SITE,
            uses_udp=workload == "udp",
        )

    result = report.check_directory(tmp_path, checks_timing=True, is_complete=True)
    required_counts = (
        *count_names, "frames/native", "frames/flv", "frames/library", "received_audio_frames",
        "accepted/library", "playlists", "hls_frames",
        "faults/stale_disk", "faults/lost_disk", "faults/pause", "faults/kill",
        "faults/link_removal", "events/live/broadcast.started", "events/final/broadcast.ended",
    )
    counts = result.measurements.counts
    assert counts["confirmed_segments"] > counts["acknowledged_segments"]
    judge_audit(result, required_counts, DURATION_S, host_stall_probe.get_longest_stall_s())


def run_upgrade(binary, directory, stream_numbers, **options):
    """Return the report, the run's duration, and the time of the first restart."""
    with local_cluster.run_local_cluster(
        binary, directory, SEED, first_binary=find_release("0.4.0")
    ) as relays:
        faults = schedule.generate_upgrade_schedule(relays[0].deployment, SEED, UPGRADE_START_S)
        duration_s = faults[-1].get_end_time() + schedule.RECOVERY_S
        local_audit.run_local_audit(
            relays, directory, SEED, stream_numbers, duration_s, FAILED_SITE, faults=faults,
            **options,
        )
        for relay in (relay for relay in relays if relay.node.site != FAILED_SITE):
            assert pathlib.Path(f"/proc/{relay.get_pid()}/exe").samefile(binary)
    result = report.check_directory(directory, checks_timing=True, is_complete=True)
    return result, duration_s, schedule.load_faults(*directory.glob("*.faults"))[0].start_time


def load_earlier_history(directory, stream_number, end_time):
    (path,) = directory.glob(f"*.audit-{stream_number}.record")
    return History((event for event in read_events(path) if event["time"] < end_time), [])


def test_promises_hold_during_an_upgrade_from_0_4_0(zephyr_binary, host_stall_probe, tmp_path):
    result, duration_s, upgrade_time = run_upgrade(zephyr_binary, tmp_path, [0, 1, 3, 4])

    history = load_earlier_history(tmp_path, 0, upgrade_time)
    assert history.confirmation_times and any(page["events"] for page in history.event_pages)
    required_counts = (
        "accepted/native", "accepted/rtmp", "accepted/srt", "accepted/library", "frames/native",
        "frames/flv", "frames/rtmp", "frames/library", "playlists", "hls_frames",
        "fetched_segments/final", "events/final/broadcast.started", "faults/lost_disk",
    )
    judge_audit(result, required_counts, duration_s, host_stall_probe.get_longest_stall_s())


def test_moderation_and_deletions_outlast_an_upgrade_from_0_4_0(
    zephyr_binary, dedicated_cores, tmp_path
):
    result, duration_s, upgrade_time = run_upgrade(
        zephyr_binary, tmp_path, [0, 1, 3, 6], deletes_recordings=True
    )

    # These streams have no deletion after the first restart.
    histories = [load_earlier_history(tmp_path, number, upgrade_time) for number in (1, 6)]
    assert any(history.deletions for history in histories)
    assert any(history.list_retained_segments() for history in histories)
    assert any(r["action"] == "revocation" for history in histories for r in history.moderations)
    assert next(read_events(tmp_path / BANS_FILE, "ban_confirmation"))["time"] < upgrade_time
    required_counts = (
        *MODERATION_COUNTS, "deletions/erased", "generations_on_disks", "faults/lost_disk",
    )
    judge_audit(result, required_counts, duration_s)


def test_stops_bans_and_revocations_hold_under_random_faults(
    zephyr_binary, dedicated_cores, tmp_path
):
    with local_cluster.run_local_cluster(zephyr_binary, tmp_path, SEED) as relays:
        local_audit.run_local_audit(
            relays, tmp_path, SEED, [0, 1, 3, 4], 40, FAILED_SITE, is_moderated=True
        )

    result = report.check_directory(tmp_path, checks_timing=True, is_complete=True)
    required_counts = (
        *MODERATION_COUNTS, "accepted/native", "accepted/rtmp", "accepted/srt",
        "sessions/concurrent", "faults/stale_disk",
    )
    judge_audit(result, required_counts, 40)


def test_deletions_hold_under_random_faults(zephyr_binary, dedicated_cores, tmp_path):
    with local_cluster.run_local_cluster(zephyr_binary, tmp_path, SEED) as relays:
        local_audit.run_local_audit(
            relays, tmp_path, SEED, [0, 2, 3, 4], 50, FAILED_SITE, deletes_recordings=True
        )

    result = report.check_directory(tmp_path, checks_timing=True, is_complete=True)
    required_counts = (
        "deletions/erased", "deletions/pending", "generations_on_disks", "confirmed_segments",
        "fetched_segments/final", "faults/stale_disk",
    )
    judge_audit(result, required_counts, 50)


def test_browsers_and_recordings_survive_topology_changes_under_random_faults(
    zephyr_binary, host_stall_probe, tmp_path
):
    sites = local_cluster.SITES + deployment.SPARE_NODES
    with local_cluster.run_local_cluster(zephyr_binary, tmp_path, SEED, sites) as relays:
        local_audit.run_local_audit(
            relays, tmp_path, SEED, [0, 2], 40, FAILED_SITE, uses_browsers=True
        )

    result = report.check_directory(tmp_path, checks_timing=True, is_complete=True)
    required_counts = (
        "frames/browser", "browser_subscriptions/webtransport", "committed_changes/toggle_site",
        "committed_changes/drain_site", "confirmed_segments", "faults/stale_disk",
    )
    judge_audit(result, required_counts, 40, host_stall_probe.get_longest_stall_s())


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
        if list(checker.check_reconnects(viewer, history.list_presented_frames(viewer))):
            late_protocols.append(viewer.protocol)
    assert "native" not in late_protocols
    max_delay_s = check_timing.MAX_RECONNECT_S + check_timing.KEYFRAME_INTERVAL_S
    assert measurements.maxima.get("reconnect_s", 0) < max_delay_s
    if late_protocols:
        pytest.xfail(f"known issue: the viewers {late_protocols} follow after more than 2 s")
