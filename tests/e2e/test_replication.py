"""Recordings on real relays after sequences of site losses, in one region, and with full disks."""

import contextlib
import itertools
import json
import os
import subprocess

import pytest
from http_tools import count_durable_segments, fetch_json, fetch_status, read_metrics
from media_tools import FFMPEG, decode_video, encode_clip
from releases import find_release
from webhook_receiver import WebhookReceiver

STREAM = "east.show"
SEGMENT_INDEXES = [0, 1, 2]


@pytest.fixture(scope="module")
def source_file(tmp_path_factory):
    path = tmp_path_factory.mktemp("replication") / "source.flv"
    return encode_clip(path, "testsrc2", "160x90", duration_s=5)


class SegmentEventReceiver(WebhookReceiver):
    def __init__(self, secret_file):
        super().__init__()
        secret_file.write_text("0123456789abcdef" * 4)
        self.settings = [f"webhook.url={self.url}", f"webhook.secret_file={secret_file}"]

    def list_indexes(self, event_type):
        return sorted(event["segment_index"] for event in self.list_events(event_type))


@pytest.fixture
def webhooks(tmp_path):
    with SegmentEventReceiver(tmp_path / "webhook.key") as receiver:
        yield receiver


@pytest.fixture
def start_mesh(start_cluster, tmp_path):
    """start_mesh({region: site_count}, "KEY=VALUE", ...) links the sites east0, east1, ..."""

    def start(site_counts, *settings, up_arguments=()):
        sites = [(f"{r}{index}", r) for r, count in site_counts.items() for index in range(count)]
        tables = ['name = "mesh"\nseed = 1\nduration_s = 10']
        for longitude, (name, region) in enumerate(sites):
            tables.append(f'[[sites]]\nname = "{name}"\nregion = "{region}"')
            tables.append(f"latitude = 0.0\nlongitude = {longitude}.0")
        for (first, _), (second, _) in itertools.combinations(sites, 2):
            tables.append(f'[[links]]\nsites = ["{first}", "{second}"]')
            tables.append("delay_ms = 2.0\ncapacity_mbps = 1000")
        path = tmp_path / "mesh.toml"
        path.write_text("\n".join(tables))
        return start_cluster(path, *up_arguments, *(f"--set={setting}" for setting in settings))

    return start


def publish_file(url, path):
    command = FFMPEG + ["-readrate", "5", "-i", path, "-c", "copy", "-f", "flv", url]
    subprocess.run(command, check=True, timeout=60)


def read_metric(cluster, site, name):
    return read_metrics(cluster.get_node(site)["admin_url"])[name]


def list_single_region_indexes(admin_url):
    listing = fetch_json(f"{admin_url}/v1/streams/{STREAM}/segments")
    return [segment["index"] for segment in listing["single_region_segments"]]


def lose_holder(cluster, sites, region, wait_until):
    """Wait for a copy in each region; kill the holder in `region`, and remove it from `sites`."""

    def find_holder(prefix):
        candidates = (site for site in sites if site.startswith(prefix))
        counts = {s: read_metric(cluster, s, "storage_stored_segments") for s in candidates}
        return next((site for site, count in counts.items() if count == len(SEGMENT_INDEXES)), None)

    wait_until(lambda: find_holder("east") and find_holder("west"), 60, "two live copies")
    holder = find_holder(region)
    sites.remove(holder)
    cluster.apply_fault(type="kill_site", site=holder)
    return holder


def create_partial_query(cluster):
    token = cluster.run_command("token", "--replay", STREAM, "--without-quorum").strip()
    return f"?partial=1&token={token}"


def test_replay_survives_permanent_loss_of_one_holder_after_another(
    start_mesh, source_file, wait_until
):
    """The last losses also take the catalog's quorum, and then all of its members."""
    cluster = start_mesh({"east": 3, "west": 4}, "record.replacement_delay_s=2")
    expected_frames = decode_video(source_file)
    sites = [node["site"] for node in cluster.list_nodes()]
    publish_file(cluster.create_publish_url("east0", STREAM), source_file)

    query = create_partial_query(cluster)
    for region in ("west", "east") * 3:
        holder = lose_holder(cluster, sites, region, wait_until)
        has_quorum = sum(site.startswith("east") for site in sites) >= 2
        url = cluster.get_replay_url(sites[-1], STREAM) + ("" if has_quorum else query)
        assert decode_video(url) == expected_frames, holder


def test_upgrade_reveals_recording_that_oldest_release_hides(start_mesh, source_file, wait_until):
    cluster = start_mesh(
        {"east": 3, "west": 3},
        "record.replacement_delay_s=2",
        up_arguments=["--upgrade-from", find_release("0.2.0")],
    )
    sites = [node["site"] for node in cluster.list_nodes()]
    publish_file(cluster.create_publish_url("east0", STREAM), source_file)
    for region in ("west", "east"):
        lose_holder(cluster, sites, region, wait_until)
    # One member of the catalog is lost, and the others restart.
    replay_url = cluster.get_replay_url(sites[-1], STREAM) + "?partial=1"
    for fault in ("kill_site", "restart_site"):
        for site in reversed(sites):
            cluster.apply_fault(type=fault, site=site)

    def is_replay_served():
        with contextlib.suppress(OSError):
            return fetch_status(replay_url) == 200

    wait_until(is_replay_served, 60)
    assert decode_video(replay_url) == decode_video(source_file)


def test_segments_leave_memory_while_other_region_is_down(
    start_mesh, source_file, webhooks, wait_until
):
    cluster = start_mesh({"east": 2, "west": 1}, *webhooks.settings)
    cluster.apply_fault(type="kill_site", site="west0")
    publish_file(cluster.create_publish_url("east0", STREAM), source_file)
    wait_until(lambda: read_metric(cluster, "east0", "storage_stored_segments") == 3)
    wait_until(lambda: read_metric(cluster, "east0", "storage_pending_bytes") == 0)
    assert list_single_region_indexes(cluster.get_node("east1")["admin_url"]) == SEGMENT_INDEXES
    assert webhooks.list_indexes("segment.acknowledged") == []

    cluster.apply_fault(type="restart_site", site="west0", disk="kept")
    wait_until(lambda: webhooks.list_indexes("segment.acknowledged") == SEGMENT_INDEXES, 60)
    cluster.apply_fault(type="kill_site", site="east0")
    assert decode_video(cluster.get_replay_url("east1", STREAM)) == decode_video(source_file)


def test_last_segment_of_broadcast_gets_its_webhook(start_mesh, source_file, webhooks, wait_until):
    cluster = start_mesh({"east": 1, "west": 1}, *webhooks.settings)
    publish_file(cluster.create_publish_url("east0", STREAM), source_file)
    wait_until(lambda: webhooks.list_indexes("segment.acknowledged") == SEGMENT_INDEXES)


def test_retention_of_zero_keeps_segments(start_mesh, source_file, wait_until):
    cluster = start_mesh({"east": 1, "west": 1}, "record.retention_s=0")
    # Retention runs every second, so it has run several times when the broadcast ends.
    command = FFMPEG + ["-re", "-i", source_file, "-c", "copy", "-f", "flv"]
    subprocess.run(command + [cluster.create_publish_url("east0", STREAM)], check=True, timeout=60)
    wait_until(lambda: count_durable_segments(cluster.get_node("west0"), STREAM) == 3)
    assert decode_video(cluster.get_replay_url("west0", STREAM)) == decode_video(source_file)


def test_one_region_replays_at_another_site(start_mesh, source_file, wait_until):
    cluster = start_mesh({"east": 3})
    publish_file(cluster.create_publish_url("east0", STREAM), source_file)
    wait_until(lambda: read_metric(cluster, "east0", "storage_stored_segments") == 3)
    assert decode_video(cluster.get_replay_url("east2", STREAM)) == decode_video(source_file)


@pytest.mark.parametrize("protocol", ["rtmp", "native"])
def test_lone_relay_records_without_acknowledging(
    start_relay, source_file, webhooks, wait_until, protocol
):
    relay = start_relay(*webhooks.settings)
    if protocol == "rtmp":
        publish_file(relay.create_publish_url(STREAM), source_file)
    else:
        with source_file.open("rb") as source:
            subprocess.run(
                [relay.binary, "publish", "--edge", relay.get_address("native"), STREAM, "-"],
                stdin=source,
                env=os.environ | {"ZEPHYR_TOKEN": relay.create_token(STREAM)},
                check=True,
                timeout=60,
            )
    admin_url = relay.get_http_url("admin")
    wait_until(lambda: read_metrics(admin_url)["storage_stored_segments"] == 3)
    assert len(list_single_region_indexes(admin_url)) == 3
    token = relay.create_token(STREAM, "replay")
    replay_url = f"{relay.get_http_url()}/replay/{STREAM}/index.m3u8?token={token}"
    assert decode_video(replay_url) == decode_video(source_file)
    assert webhooks.list_indexes("segment.acknowledged") == []


def test_full_stores_show_in_webhooks_and_status(start_mesh, source_file, webhooks, wait_until):
    settings = [f"record.min_free_bytes={2**60}", *webhooks.settings]
    cluster = start_mesh({"east": 1, "west": 1}, *settings)
    publish_file(cluster.create_publish_url("east0", STREAM), source_file)
    wait_until(lambda: webhooks.list_indexes("segment.store_failed") == SEGMENT_INDEXES)
    assert read_metric(cluster, "east0", "storage_unstored_segments") == 3
    command = [cluster.binary, "status", "--admin-url", cluster.get_node("east0")["admin_url"]]
    assert "RECORDING FAILS" in subprocess.check_output(command, text=True)
    storage = json.loads(subprocess.check_output(command + ["--json"]))["storage"]
    assert (storage["store_writable"], storage["unstored_segments"]) == (False, 3)
