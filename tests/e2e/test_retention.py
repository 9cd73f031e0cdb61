"""Retention on real relays: trims, restored backups, and the data of earlier releases."""

import shutil
import time

import pytest
from releases import find_release
from restartable_deployment import deployment, encode_short_clip  # noqa: F401

REGIONS = {"east": ["a"], "west": ["b"]}
SEGMENT_COUNT = 1


@pytest.fixture(scope="module")
def clip(tmp_path_factory):
    return encode_short_clip(tmp_path_factory.mktemp("retention") / "clip.flv", 2 * SEGMENT_COUNT)


def sum_metric(relays, name):
    return sum(relays.read_metrics(site)[f"storage_{name}"] for site in relays.processes)


def test_restored_backup_deletes_no_newer_recording_and_restores_no_deleted_one(
    deployment, clip, wait_until, tmp_path  # noqa: F811
):
    deployment.write_topology(REGIONS)
    deployment.start_relays()
    deployment.publish_clip("a", ["old"], clip)
    recording_bytes = deployment.read_metrics("a")["storage_stored_bytes"]
    deployment.kill_relays()
    shutil.copytree(deployment.get_data_directory("a"), tmp_path / "backup")
    settings = [f"record.retention_bytes={int(2.5 * recording_bytes)}"]
    deployment.start_relays(settings=settings)
    streams = ["first", "second"]
    for stream in streams:
        deployment.publish_clip("a", [stream], clip)
    copy_count = 2 * len(streams) * SEGMENT_COUNT
    wait_until(lambda: sum_metric(deployment, "stored_segments") == copy_count)
    expected_segments = {stream: deployment.replay_segments("b", stream) for stream in streams}

    deployment.kill_relays(["a"])
    shutil.rmtree(deployment.get_data_directory("a"))
    (tmp_path / "backup").rename(deployment.get_data_directory("a"))
    deployment.start_relays(["a"], settings)
    assert deployment.replay_segments("a", "old") == {}
    wait_until(
        lambda: sum_metric(deployment, "repaired_segments_total") == copy_count / 2
        and sum_metric(deployment, "stored_segments") == copy_count
    )

    deployment.kill_relays(["b"])
    assert deployment.replay_segments("a", "old") == {}
    for stream, segments in expected_segments.items():
        assert len(segments) == SEGMENT_COUNT
        assert deployment.replay_segments("a", stream) == segments


@pytest.mark.parametrize("version", ["0.2.0", "0.3.0", "0.3.1"])
def test_recordings_of_a_release_are_trimmed_in_their_order(
    deployment, clip, wait_until, version  # noqa: F811
):
    released_binary = find_release(version)
    deployment.write_topology(REGIONS)
    deployment.start_relays(binary=released_binary)
    deployment.publish_clip("a", ["old"], clip, binary=released_binary)
    recording_bytes = deployment.read_metrics("a")["storage_stored_bytes"]
    time.sleep(1)
    deployment.publish_clip("a", ["new"], clip, binary=released_binary)
    deployment.kill_relays()
    # The first boot of the upgrade ends at once.
    deployment.launch_relays(deployment.sites)
    time.sleep(0.3)
    deployment.kill_relays()

    deployment.start_relays(settings=[f"record.retention_bytes={int(1.5 * recording_bytes)}"])
    wait_until(lambda: deployment.replay_segments("b", "old") == {})
    assert len(deployment.replay_segments("b", "new")) == SEGMENT_COUNT
