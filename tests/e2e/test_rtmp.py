"""Publishes and plays real H.264 and AAC with ffmpeg against running clusters."""

import signal
import subprocess
import urllib.request

import pytest

FRAME_RATE = 25
FFMPEG = ["ffmpeg", "-nostdin", "-loglevel", "error"]


def encode_clip(path, pattern, size):
    """Write 40 s of H.264 with B-frames and one keyframe a second, and AAC."""
    subprocess.run(
        FFMPEG
        + ["-f", "lavfi", "-i", f"{pattern}=size={size}:rate={FRAME_RATE}"]
        + ["-f", "lavfi", "-i", "sine", "-t", "40", "-pix_fmt", "yuv420p"]
        + ["-c:v", "libx264", "-preset", "veryfast", "-bf", "2", "-g", str(FRAME_RATE)]
        + ["-sc_threshold", "0", "-c:a", "aac", path],
        check=True,
    )
    return path


@pytest.fixture(scope="module")
def clips(tmp_path_factory):
    directory = tmp_path_factory.mktemp("clips")
    return (
        encode_clip(directory / "first.flv", "testsrc2", "320x180"),
        encode_clip(directory / "second.flv", "testsrc", "160x90"),
    )


@pytest.fixture
def start_publisher(start_process):
    def start(cluster, site, stream, clip, token=None):
        token = token or cluster.create_token(stream)
        url = f"{cluster.get_node(site)['rtmp_url']}/live/{stream}?token={token}"
        return start_process(
            FFMPEG + ["-re", "-i", clip, "-c", "copy", "-f", "flv", url],
            stderr=subprocess.PIPE,
            text=True,
        )

    return start


def build_decode_command(source, *options):
    """Return a command that prints each decoded frame's checksum and stops at any error."""
    output_options = ["-fps_mode", "passthrough", "-autoscale", "0", "-f", "framecrc", "-"]
    return FFMPEG + ["-xerror", "-err_detect", "explode", "-i", source, *options, *output_options]


def parse_checksums(output, stream_index=0):
    rows = [line.split(",") for line in output.splitlines() if not line.startswith("#")]
    return [row[5].strip() for row in rows if int(row[0]) == stream_index]


def decode_video(path):
    return parse_checksums(subprocess.check_output(build_decode_command(path, "-an"), text=True))


class FlvViewer:
    """Reads HTTP-FLV tag by tag, and keeps the bytes."""

    def __init__(self, cluster, site, stream):
        url = f"{cluster.get_node(site)['http_url']}/live/{stream}.flv"
        self.response = urllib.request.urlopen(url, timeout=30)
        self.data = b""
        self.video_records = []
        self.video_timestamps_ms = []

    def read_tag(self):
        if not self.data:
            self.data = self.response.read(13)
        header = self.response.read(11)
        body = self.response.read(int.from_bytes(header[1:4], "big") + 4)
        self.data += header + body
        if header[0] == 9 and body[1] == 0:
            self.video_records.append(body)
        elif header[0] == 9:
            self.video_timestamps_ms.append(int.from_bytes(header[7:8] + header[4:7], "big"))

    def read_video_frames(self, frame_count):
        expected_count = len(self.video_timestamps_ms) + frame_count
        while len(self.video_timestamps_ms) < expected_count:
            self.read_tag()


def test_media_from_cgk_decodes_at_gru(start_cluster, start_process, start_publisher, clips):
    cluster = start_cluster("steady")
    stream = "southeast-asia.show"
    node = cluster.get_node("gru")
    viewers = [
        start_process(
            build_decode_command(url, "-t", "6"),
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        for url in (f"{node['http_url']}/live/{stream}.flv", f"{node['rtmp_url']}/live/{stream}")
    ]
    expected_checksums = decode_video(clips[0])
    start_publisher(cluster, "cgk", stream, clips[0])
    for viewer in viewers:
        output, errors = viewer.communicate(timeout=60)
        assert (viewer.returncode, errors) == (0, "")
        checksums = parse_checksums(output)
        assert len(checksums) >= 5 * FRAME_RATE
        first_index = expected_checksums.index(checksums[0])
        assert checksums == expected_checksums[first_index:][: len(checksums)]
        assert len(parse_checksums(output, stream_index=1)) >= 200


@pytest.mark.parametrize("old_state", ["sending", "frozen", "edge_paused"])
def test_new_publisher_takes_over(start_cluster, start_publisher, clips, tmp_path, old_state):
    cluster = start_cluster("small")
    stream = "europe.show"
    viewer = FlvViewer(cluster, "cgk", stream)
    old_publisher = start_publisher(cluster, "sin", stream, clips[0])
    viewer.read_video_frames(FRAME_RATE)

    if old_state == "frozen":
        old_publisher.send_signal(signal.SIGSTOP)
    elif old_state == "edge_paused":
        cluster.apply_fault(type="pause_site", site="sin", duration_s=4)
    new_publisher = start_publisher(cluster, "fra", stream, clips[1])
    while len(viewer.video_records) < 2:
        viewer.read_tag()
    switch_index = len(viewer.video_timestamps_ms)
    old_publisher.send_signal(signal.SIGCONT)
    viewer.read_video_frames(5 * FRAME_RATE)

    assert "a newer session" in old_publisher.communicate(timeout=30)[1]
    assert new_publisher.poll() is None
    assert len(viewer.video_records) == 2
    assert viewer.video_timestamps_ms == sorted(set(viewer.video_timestamps_ms))
    recording = tmp_path / "viewer.flv"
    recording.write_bytes(viewer.data)
    new_checksums = decode_video(recording)[switch_index:]
    assert len(new_checksums) == 5 * FRAME_RATE
    assert set(new_checksums) <= set(decode_video(clips[1]))


def test_wrong_token_leaves_live_stream_alone(start_cluster, start_publisher, clips):
    cluster = start_cluster("small")
    stream = "europe.show"
    viewer = FlvViewer(cluster, "lon", stream)
    publisher = start_publisher(cluster, "fra", stream, clips[0])
    viewer.read_video_frames(1)
    token = cluster.create_token("europe.other")
    intruder = start_publisher(cluster, "lon", stream, clips[1], token)
    viewer.read_video_frames(3 * FRAME_RATE)
    assert "Server error" in intruder.communicate(timeout=30)[1]
    assert publisher.poll() is None
    assert len(viewer.video_records) == 1
    assert b"onGap" not in viewer.data
