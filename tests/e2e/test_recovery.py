"""Restarts of a whole cell or cluster, and full disks, under load on real relays."""

import pytest
from conftest import resolve_scenario
from media_tools import FlvViewer
from relay_metrics import read_metrics

STREAM = "europe.show"
RESTART_TIME_S = 5
DURATION_S = 16


def write_scenario(tmp_path, events):
    """Return small.toml with these events; its publishers are at sin and fra."""
    text = resolve_scenario("small").read_text().split("[[events]]")[0]
    path = tmp_path / "scenario.toml"
    path.write_text(
        text.replace("duration_s = 10", f"duration_s = {DURATION_S}")
        + "".join(f"[[events]]\n{event}\n" for event in events)
    )
    return path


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
    events.append(f'at_s = {DURATION_S - 1}\ntype = "replay"\ngroup = "live"')
    report = run_scenario(write_scenario(tmp_path, events))
    assert report["promises"]["order"] and report["promises"]["durability"], report["violations"]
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
    publish_stream(edge["rtmp_url"], STREAM, cluster.create_token(STREAM))
    wait_until(lambda: read_metrics(edge["admin_url"])["storage_pending_bytes"] > 0)
    # Two further segments at 15 frames per second.
    viewer.read_video_frames(90)
    metrics = read_metrics(edge["admin_url"])
    assert (metrics["storage_disk_writable"], metrics["storage_durable_segments_total"]) == (0, 0)
