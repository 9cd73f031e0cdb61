"""Restarts of a whole cell or cluster, and full disks, under load on real relays."""

import pytest
from http_tools import read_metrics
from media_tools import FlvViewer
from scenario_tools import write_small_scenario

STREAM = "europe.show"
RESTART_TIME_S = 5
DURATION_S = 16
REGISTRAR_BOOT_SILENCE_MS = 2000
MAX_RECONNECT_MS = 2000


@pytest.mark.parametrize(
    "disks",
    [
        {"cgk": "empty", "sin": "kept", "fra": "kept", "lon": "kept"},
        {"fra": "empty", "lon": "kept", "sin": "kept"},
    ],
    ids=["cluster", "cell"],
)
def test_simultaneous_restart_recovers_by_itself(run_scenario, tmp_path, disks):
    """Several faults at once may cost time, but never order or an acknowledged segment."""
    events = [
        f'at_s = {RESTART_TIME_S}\ntype = "restart_site"\nsite = "{site}"\ndisk = "{disk}"'
        for site, disk in disks.items()
    ]
    report = run_scenario(write_small_scenario(tmp_path, DURATION_S, events))
    assert report["promises"]["order"] and report["promises"]["durability"], report["violations"]
    # The reconnect bound applies from when a quorum exists. The rest of the promise has no limit.
    for violation in report["violations"]:
        if violation["promise"] == "single_publisher":
            assert violation["detail"].startswith("no frame of the reconnected publisher arrived")
    assert report["reconnect_ms"]["max"] < REGISTRAR_BOOT_SILENCE_MS + MAX_RECONNECT_MS
    assert report["frames"]["late"] == 0
    # Six streams of 2 s segments cannot reach this count before the restart.
    assert report["segments"]["acknowledged"] > 6 * (RESTART_TIME_S + 4) / 2
    assert report["segments"]["replayed"] > 0
    assert report["segments"]["missing"] == 0


def test_full_disks_withhold_acknowledgements_and_leave_live_video_alone(
    start_cluster, publish_stream, wait_until
):
    cluster = start_cluster("small", "--set", f"record.min_free_bytes={2**60}")
    edge = cluster.get_node("sin")
    viewer = FlvViewer(cluster, "lon", STREAM)
    publish_stream(cluster.create_publish_url("sin", STREAM))
    wait_until(lambda: read_metrics(edge["admin_url"])["storage_pending_bytes"] > 0)
    # Two further segments at 15 frames per second.
    viewer.read_video_frames(90)
    metrics = read_metrics(edge["admin_url"])
    assert (metrics["storage_disk_writable"], metrics["storage_durable_segments_total"]) == (0, 0)
