"""Media that waits for a lease or a store: the spool, recovered recordings and lost segments."""

import contextlib
import signal
import subprocess
import time
import types

import pytest
from control_client import ControlClient
from http_tools import fetch_json, fetch_url
from media_tools import decode_video
from restartable_deployment import deployment, ports  # noqa: F401
from scripted_broadcast import ScriptedPublisher, encode_packets

STREAM = "home.show"
MAX_LEASE_S = 0.9
DEFAULT_RESERVE = f"record.min_free_bytes={2**30}"


@pytest.fixture(scope="module")
def clip(tmp_path_factory):
    """Eight seconds, and so four segments."""
    path = tmp_path_factory.mktemp("clip") / "clip.mp4"
    packets = encode_packets(path, 8, video="libx264 -preset ultrafast -sc_threshold 0")
    packets = [packet for packet in packets if packet.track == "video"]
    return types.SimpleNamespace(packets=packets, checksums=decode_video(path))


def select_packets(clip, start_s, end_s=100):
    return [packet for packet in clip.packets if start_s <= packet.decode_time_s < end_s]


def connect_publisher(relays, site):
    token = relays.create_token(STREAM, "publish").decode()
    url = f"rtmp://{relays.get_address(site, ports.RTMP_PORT)}/live/{STREAM}?token={token}"
    cluster = types.SimpleNamespace(
        get_node=lambda name: {"admin_url": relays.get_admin_url(name)},
        create_publish_url=lambda *_: url,
    )
    return ScriptedPublisher(cluster, site, STREAM)


def run_command(relays, *arguments):
    return subprocess.run([relays.binary, *arguments], capture_output=True, text=True, timeout=60)


def run_replay(relays, site, path):
    edge, token = relays.get_address(site, ports.NATIVE_PORT), relays.create_token(STREAM, "replay")
    return run_command(relays, "replay", STREAM, "--edge", edge, "--token", token, "-o", path)


def fetch_replay_playlist(relays, site):
    address = relays.get_address(site, ports.HTTP_PORT)
    token = relays.create_token(STREAM, "replay")
    status, body = fetch_url(f"http://{address}/replay/{STREAM}/index.m3u8?token={token.decode()}")
    return status, body.decode()


def run_recovered(relays, *arguments):
    data_directory = relays.get_data_directory("edge")
    return run_command(relays, "recovered", *arguments, "--data-dir", data_directory)


def read_status(relays, site):
    return run_command(relays, "status", "--admin-url", relays.get_admin_url(site)).stdout


def read_storage(relays, site):
    return fetch_json(relays.get_admin_url(site) + "/v1/network")["storage"]


def hold_frames_and_end_edge(relays, wait_until, clip, signal_number):
    """The edge admits 3 s of `clip`, and holds the rest while the only registrar is paused."""
    relays.write_topology({"home": ["cell"], "away": ["edge"]}, {"home": ["cell"]})
    relays.start_relays()
    publisher = connect_publisher(relays, "edge")
    publisher.send_packets(select_packets(clip, 0, 3))
    wait_until(lambda: relays.read_metrics("edge")["storage_durable_segments_total"] == 1)
    relays.processes["cell"].send_signal(signal.SIGSTOP)
    time.sleep(MAX_LEASE_S)
    publisher.send_packets(select_packets(clip, 3))
    spool_directory = relays.get_data_directory("edge") / "spool"
    last_payload = clip.packets[-1].payload

    def is_last_frame_spooled():
        return any(last_payload in path.read_bytes() for path in spool_directory.glob("*.held"))

    if signal_number == signal.SIGKILL:
        wait_until(is_last_frame_spooled)
    else:
        frame_count = len(clip.packets)
        wait_until(lambda: count_published_frames(relays) == frame_count)
    edge = relays.processes.pop("edge")
    edge.send_signal(signal_number)
    edge.wait(timeout=60)
    publisher.socket.close()
    relays.processes["cell"].send_signal(signal.SIGCONT)


def count_published_frames(relays):
    metrics = relays.read_metrics("edge")
    return sum(value for name, value in metrics.items() if name.startswith("edge_published_frames"))


def wait_for_whole_replay(relays, wait_until, clip, site):
    path = relays.directory / "replay.flv"
    wait_until(
        lambda: run_replay(relays, site, path).returncode == 0
        and decode_video(path) == clip.checksums,
        description="the replay has every picture",
    )


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM], ids=["kill", "stop"])
def test_held_frames_are_replayed_after_their_edge_restarts(
    deployment, wait_until, clip, signal_number  # noqa: F811
):
    hold_frames_and_end_edge(deployment, wait_until, clip, signal_number)
    deployment.start_relays(["edge"])
    wait_for_whole_replay(deployment, wait_until, clip, "cell")
    assert run_recovered(deployment, "list").stdout == ""


def test_held_frames_without_proof_become_a_recovered_recording(
    deployment, wait_until, clip, tmp_path  # noqa: F811
):
    hold_frames_and_end_edge(deployment, wait_until, clip, signal.SIGKILL)
    wait_until(lambda: deployment.is_healthy("cell"))
    with connect_publisher(deployment, "cell") as successor:
        successor.send_packets(select_packets(clip, 0, 1))
    deployment.start_relays(["edge"])
    wait_until(lambda: "recovered recordings: 1" in read_status(deployment, "edge"))
    wait_until(lambda: deployment.read_metrics("edge")["storage_spooled_segments"] == 0)

    recording_id = run_recovered(deployment, "list").stdout.split()[0]
    assert recording_id.startswith(f"{STREAM}@")
    export_path, replay_path = tmp_path / "export.flv", tmp_path / "replay.flv"
    assert run_recovered(deployment, "export", recording_id, "-o", export_path).returncode == 0
    assert decode_video(export_path) == clip.checksums[50:]
    wait_until(lambda: run_replay(deployment, "edge", replay_path).returncode == 0)
    assert set(decode_video(replay_path)) == set(clip.checksums[:75])

    assert run_recovered(deployment, "delete", recording_id).returncode == 0
    wait_until(lambda: read_storage(deployment, "edge")["recovered_recordings"] == 0)
    result = run_recovered(deployment, "delete", recording_id)
    assert result.returncode == 1 and "has no recovered recording" in result.stderr


class SmallDisks:
    """Puts the data directory of each relay on a tmpfs, in a private mount namespace."""

    def __init__(self, relays, start_process):
        self.directories = [relays.get_data_directory(site) for site in relays.sites]
        holder = start_process(
            ["unshare", "--map-root-user", "--mount", "sh", "-c", "echo; exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        assert holder.stdout.readline(), "unshare failed"
        self.prefix = ["nsenter", f"--target={holder.pid}", "--user", "--mount"]
        self.prefix += ["--preserve-credentials", f"--wd={relays.directory}"]
        relays.start_process = lambda command, **options: start_process(
            [*self.prefix, *command], **options
        )
        for directory in self.directories:
            directory.mkdir()
            self.run_command("mount", "-t", "tmpfs", "-o", "size=1100m", "tmpfs", directory)

    def run_command(self, *arguments):
        return subprocess.check_output([*self.prefix, *arguments], text=True)

    def set_free_space(self, free_mib):
        for directory in self.directories:
            used_kib = int(self.run_command("df", "-k", "--output=used", directory).split()[1])
            size_kib = used_kib + 1024 * free_mib
            self.run_command("mount", "-o", f"remount,size={size_kib}k", directory)


def publish_while_disks_fill(relays, start_process, wait_until, clip, free_mib):
    """The stores get only the first segment. Return the disks once the others have failed."""
    relays.write_topology({"home": ["edge"], "away": ["other"]})
    disks = SmallDisks(relays, start_process)
    relays.start_relays(settings=[DEFAULT_RESERVE])
    with connect_publisher(relays, "edge") as publisher:
        publisher.send_packets(select_packets(clip, 0, 3))
        wait_until(lambda: relays.read_metrics("edge")["storage_durable_segments_total"] == 1)
        disks.set_free_space(free_mib)
        wait_until(lambda: not any(read_storage(relays, s)["store_writable"] for s in relays.sites))
        publisher.send_packets(select_packets(clip, 3))
    wait_until(lambda: read_storage(relays, "edge")["unstored_segments"] == 3)
    return disks


def restart_with_free_space(relays, disks, signal_number):
    for process in relays.processes.values():
        process.send_signal(signal_number)
    while relays.processes:
        relays.processes.popitem()[1].wait(timeout=60)
    disks.set_free_space(1500)
    relays.start_relays(settings=[DEFAULT_RESERVE])


def test_spool_keeps_segments_that_full_stores_refuse(
    deployment, start_process, wait_until, clip  # noqa: F811
):
    disks = publish_while_disks_fill(deployment, start_process, wait_until, clip, free_mib=800)
    wait_until(lambda: deployment.read_metrics("edge")["storage_spooled_segments"] == 3)
    wait_until(lambda: deployment.read_metrics("edge")["storage_spool_memory_bytes"] == 0)
    restart_with_free_space(deployment, disks, signal.SIGKILL)
    wait_for_whole_replay(deployment, wait_until, clip, "other")
    assert "segments: 0 lost, 0 only in memory" in read_status(deployment, "edge")


@pytest.mark.parametrize(
    ("free_mib", "signal_number"),
    [(400, signal.SIGTERM), (0, signal.SIGKILL)],
    ids=["below_the_reserve", "full_metadata_disks"],
)
def test_full_disks_state_their_loss(
    deployment, start_process, wait_until, clip, tmp_path, free_mib, signal_number  # noqa: F811
):
    disks = publish_while_disks_fill(deployment, start_process, wait_until, clip, free_mib)
    wait_until(lambda: "0 lost, 3 only in memory" in read_status(deployment, "edge"))
    assert run_replay(deployment, "other", tmp_path / "full.flv").returncode == 1
    status, playlist = fetch_replay_playlist(deployment, "other")
    assert status != 200 or "#EXT-X-ENDLIST" not in playlist
    listing = fetch_json(f"{deployment.get_admin_url('other')}/v1/streams/{STREAM}/segments")
    assert [segment["index"] for segment in listing["segments"]] == [0]
    assert [segment["index"] for segment in listing["lost_segments"]] == [1, 2, 3]

    restart_with_free_space(deployment, disks, signal_number)
    assert "segments: 3 lost, 0 only in memory" in read_status(deployment, "edge")
    wait_until(lambda: "#EXT-X-ENDLIST" in fetch_replay_playlist(deployment, "other")[1])
    assert "#EXT-X-GAP" in fetch_replay_playlist(deployment, "other")[1]
    result = run_replay(deployment, "other", tmp_path / "replay.flv")
    assert result.returncode == 1 and "3 of 4 segments" in result.stderr
    assert decode_video(tmp_path / "replay.flv") == clip.checksums[:50]


def test_full_disk_still_commits_a_deletion(
    deployment, start_process, wait_until, clip  # noqa: F811
):
    publish_while_disks_fill(deployment, start_process, wait_until, clip, free_mib=0)
    # A restart needs new blocks for the catalog, whatever room its log had left.
    deployment.kill_relays()
    deployment.launch_relays(deployment.sites, [DEFAULT_RESERVE])
    client = ControlClient(deployment.get_admin_url("other"))

    def is_deleted():
        with contextlib.suppress(OSError):
            target = f"/v1/streams/{STREAM}/recordings"
            return client.send_request("DELETE", target)[0] == 200

    wait_until(is_deleted)
    assert deployment.read_metrics("other")["storage_stored_segments"] == 0


def test_killed_edge_replays_its_open_segment(deployment, wait_until, clip):  # noqa: F811
    deployment.write_topology({"home": ["cell"], "away": ["edge"]}, {"home": ["cell"]})
    deployment.start_relays()
    publisher = connect_publisher(deployment, "edge")
    publisher.send_packets(clip.packets)
    journal_directory = deployment.get_data_directory("edge") / "spool/journal"

    def is_last_frame_journaled():
        with contextlib.suppress(FileNotFoundError):
            payload = clip.packets[-1].payload
            return any(payload in path.read_bytes() for path in journal_directory.iterdir())

    wait_until(is_last_frame_journaled)
    deployment.kill_relays(["edge"])
    publisher.socket.close()
    deployment.start_relays(["edge"])
    wait_for_whole_replay(deployment, wait_until, clip, "cell")
    wait_until(lambda: not any(journal_directory.iterdir()))
    assert run_recovered(deployment, "list").stdout == ""


def test_damaged_journal_record_loses_no_later_frame_unreported(
    deployment, wait_until, clip, tmp_path  # noqa: F811
):
    deployment.write_topology({"home": ["cell"], "away": ["edge"]}, {"home": ["cell"]})
    deployment.start_relays()
    publisher = connect_publisher(deployment, "edge")
    publisher.send_packets(select_packets(clip, 0, 6.1))
    wait_until(lambda: deployment.read_metrics("edge")["storage_durable_segments_total"] == 3)
    journal_directory = deployment.get_data_directory("edge") / "spool/journal"

    def find_journal_file(packet):
        with contextlib.suppress(FileNotFoundError):
            paths = journal_directory.iterdir()
            return next((path for path in paths if packet.payload in path.read_bytes()), None)

    damaged_packet = select_packets(clip, 0, 6.1)[-1]
    path = wait_until(lambda: find_journal_file(damaged_packet))
    publisher.send_packets(select_packets(clip, 6.1))
    wait_until(lambda: find_journal_file(clip.packets[-1]))
    deployment.kill_relays(["edge"])
    publisher.socket.close()
    content = bytearray(path.read_bytes())
    content[content.rindex(damaged_packet.payload)] ^= 1
    path.write_bytes(content)
    deployment.start_relays(["edge"])

    wait_until(lambda: "#EXT-X-ENDLIST" in fetch_replay_playlist(deployment, "cell")[1])
    result = run_replay(deployment, "cell", tmp_path / "replay.flv")
    assert result.returncode == 1
    stored_count = len(select_packets(clip, 0, 6))
    assert decode_video(tmp_path / "replay.flv") == clip.checksums[:stored_count]
    assert "#EXT-X-GAP" in fetch_replay_playlist(deployment, "cell")[1]
    assert deployment.read_metrics("edge")["storage_dropped_segments_total"] == 1
    assert deployment.list_damaged_files("edge")
    recording_id = run_recovered(deployment, "list").stdout.split()[0]
    export_path = tmp_path / "recovered.flv"
    assert run_recovered(deployment, "export", recording_id, "-o", export_path).returncode == 0
    # One record has the frames of one write, which ended before the later frames were sent.
    assert all(packet.payload in export_path.read_bytes() for packet in select_packets(clip, 6.1))
