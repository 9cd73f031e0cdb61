"""The relay's SRT receiver works with each option of libsrt's callers, and keeps their deadline."""

import concurrent.futures
import contextlib
import subprocess
import time
import urllib.request

import pytest
from media_tools import FFMPEG, FRAME_RATE, encode_file
from paced_publishers import (
    FLV_HEADER_BYTES,
    SRTO_KMPREANNOUNCE,
    SRTO_KMREFRESHRATE,
    SRTO_LATENCY,
    SRTO_PACKETFILTER,
    SRTO_PASSPHRASE,
    SRTO_PBKEYLEN,
    SRTO_TRANSTYPE,
    SRTO_TSBPDMODE,
    VIDEO,
    SrtPublisher,
    load_tags,
    read_tags,
)

STREAM = "europe.show"
PASSPHRASE = "p" * 32
TRANSPORT_PACKET_BYTES = 188
# The start flag and the PID of ffmpeg's first stream.
VIDEO_START = b"\x47\x41\0"
# The last bytes of a frame, which neither container changes.
COMPARED_BYTES = 40


def encode_clip(directory, duration_s, frame_rate=FRAME_RATE):
    """Return the paths of the same video as FLV and as MPEG-TS."""
    clip = encode_file(
        directory / "clip.flv",
        f"-f lavfi -i testsrc2=size=320x180:rate={frame_rate} -t {duration_s}"
        f" -c:v libx264 -preset ultrafast -g {frame_rate}",
    )
    return clip, encode_file(directory / "clip.ts", f"-i {clip} -c copy")


@pytest.fixture(scope="module")
def clips(tmp_path_factory):
    return encode_clip(tmp_path_factory.mktemp("srt"), 2)


@pytest.fixture
def encrypted_relay(start_relay, tmp_path):
    (tmp_path / "passphrase").write_text(PASSPHRASE)
    # No frame is lost to the latency, however slow the machine is.
    settings = ["auth.anonymous_replay=true", "srt.latency_ms=5000"]
    return start_relay(f"srt.passphrase_file={tmp_path / 'passphrase'}", *settings)


def create_stream_id(relay):
    return f"live/{STREAM}?token={relay.create_token(STREAM)}"


def list_pictures(path):
    tags = load_tags(path)
    return [tag.body[-COMPARED_BYTES:] for tag in tags if tag.kind == VIDEO and tag.is_frame()]


def wait_for_pictures(wait_until, relay, pictures, path):
    command = [relay.binary, "replay", "--edge", relay.get_address("native"), STREAM, "-o", path]

    def is_recorded():
        result = subprocess.run(command, timeout=30)
        return result.returncode == 0 and list_pictures(path)[: len(pictures)] == pictures

    wait_until(is_recorded, timeout_s=15, description="the recording has the source's pictures")


@pytest.mark.parametrize(
    "options",
    [
        {SRTO_PBKEYLEN: 16, SRTO_TSBPDMODE: 0},
        {SRTO_PBKEYLEN: 24, SRTO_PACKETFILTER: b"fec,cols:4,rows:3"},
        {SRTO_PBKEYLEN: 32, SRTO_KMREFRESHRATE: 40, SRTO_KMPREANNOUNCE: 15},
    ],
    ids=["aes128_without_tsbpd", "aes192_with_fec", "aes256_with_key_rotation"],
)
def test_encrypted_stream_is_repaired_and_recorded(
    encrypted_relay, start_lossy_proxy, clips, wait_until, tmp_path, options
):
    clip, stream = clips
    port = start_lossy_proxy(encrypted_relay.get_address("SRT"), delay_ms=5, loss_percent=3)
    wait_until(lambda: "has recovered" in encrypted_relay.read_log())
    options = {SRTO_PASSPHRASE: PASSPHRASE.encode(), **options}
    with SrtPublisher(f"127.0.0.1:{port}", create_stream_id(encrypted_relay), options) as publisher:
        # The second copy reveals a loss at the end of the first one, and completes its segment.
        publisher.send_stream(2 * stream.read_bytes(), 3)
    wait_for_pictures(wait_until, encrypted_relay, list_pictures(clip), tmp_path / "replay.flv")


def test_ffmpeg_publishes_with_encryption_and_small_packets(
    encrypted_relay, clips, wait_until, tmp_path
):
    clip, _ = clips
    query = f"passphrase={PASSPHRASE}&pbkeylen=32&kmrefreshrate=40&kmpreannounce=15&mss=1260"
    url = f"srt://{encrypted_relay.get_address('SRT')}?{query}&payload_size=1128&linger=1"
    wait_until(lambda: "has recovered" in encrypted_relay.read_log())
    subprocess.check_call(
        [*FFMPEG, "-re", "-i", clip, "-c", "copy", "-f", "mpegts"]
        + ["-srt_streamid", create_stream_id(encrypted_relay), url],
        timeout=60,
    )
    # ffmpeg may close before it has sent its last frames.
    pictures = list_pictures(clip)[:FRAME_RATE]
    wait_for_pictures(wait_until, encrypted_relay, pictures, tmp_path / "replay.flv")


def test_refusal_names_its_cause(encrypted_relay):
    passphrase = {SRTO_PASSPHRASE: PASSPHRASE.encode()}
    valid_id = create_stream_id(encrypted_relay)
    for code, stream_id, options in [
        (10, valid_id, {SRTO_PASSPHRASE: b"q" * 32}),
        (11, valid_id, {}),
        (13, valid_id, {SRTO_TRANSTYPE: 1, **passphrase}),
        (1400, "#!::r=live/show,m=request", passphrase),
        (1401, f"live/{STREAM}?token=invalid", passphrase),
    ]:
        with pytest.raises(ConnectionRefusedError, match=f"code {code}$"):
            SrtPublisher(encrypted_relay.get_address("SRT"), stream_id, options)


def split_frames(stream):
    """Return the transport packets of each video frame, with the tables that follow it."""
    offsets = range(0, len(stream), TRANSPORT_PACKET_BYTES)
    starts = [offset for offset in offsets if stream.startswith(VIDEO_START, offset)][1:]
    return [stream[start:end] for start, end in zip([0, *starts], [*starts, len(stream)])]


def measure_frame_ages(cluster, stream, frame_rate, options, handle_frame=lambda index: None):
    """Publish at lon. Return the age of each frame that a viewer at fra gets, by its index."""
    frames, send_times = split_frames(stream.read_bytes()), []

    def read_ages(viewer):
        viewer.read(FLV_HEADER_BYTES)
        ages_s, start_ms = {}, None
        for tag in read_tags(viewer):
            if b"onBroadcastEnd" in tag.body:
                return ages_s
            if tag.kind == VIDEO and tag.is_frame():
                start_ms = tag.time_ms if start_ms is None else start_ms
                index = round((tag.time_ms - start_ms) * frame_rate / 1000)
                ages_s[index] = time.monotonic() - send_times[index]

    url = f"{cluster.get_node('fra')['http_url']}/live/{STREAM}.flv"
    address = cluster.get_node("lon")["srt_url"].removeprefix("srt://")
    with (
        urllib.request.urlopen(url, timeout=30) as viewer,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        ages_s = executor.submit(read_ages, viewer)
        with SrtPublisher(address, create_stream_id(cluster), options) as publisher:
            for index, frame in enumerate(frames):
                send_times.append(time.monotonic())
                publisher.send_stream(frame, 0)
                handle_frame(index)
                time.sleep(max(send_times[0] + (index + 1) / frame_rate - time.monotonic(), 0))
        return ages_s.result()


@pytest.mark.parametrize("latency_ms", [120, 2000])
def test_no_frame_is_played_after_its_deadline(
    dedicated_cores, start_cluster, tmp_path, latency_ms
):
    _, stream = encode_clip(tmp_path, 4)
    cluster = start_cluster("small")

    def pause_viewer_edge(index):
        if index in (FRAME_RATE, 2 * FRAME_RATE):
            duration_s = 0.3 * index / FRAME_RATE
            executor.submit(
                cluster.apply_fault, type="pause_site", site="fra", duration_s=duration_s
            )

    with concurrent.futures.ThreadPoolExecutor() as executor:
        options = {SRTO_LATENCY: latency_ms}
        ages_s = measure_frame_ages(cluster, stream, FRAME_RATE, options, pause_viewer_edge)
    assert max(ages_s.values()) <= 0.5
    # The first pause delays these frames, and expires none.
    assert max(ages_s[index] for index in range(FRAME_RATE, 2 * FRAME_RATE - 5)) > 0.25


def test_frame_does_not_wait_for_its_successor(dedicated_cores, start_cluster, tmp_path):
    _, stream = encode_clip(tmp_path, 3, frame_rate=1)
    ages_s = measure_frame_ages(start_cluster("small"), stream, 1, {})
    assert set(ages_s) == {0, 1, 2} and max(ages_s.values()) <= 0.5


def test_callers_of_one_stream_leave_room_for_others(start_relay, wait_until):
    def try_connect(stack, stream):
        stream_id = f"live/{stream}?token={tokens[stream]}"
        with contextlib.suppress(ConnectionRefusedError):
            return stack.enter_context(SrtPublisher(relay.get_address("SRT"), stream_id))
        return None

    relay = start_relay("edge.workers=1", "edge.max_publishers=20")
    tokens = {stream: relay.create_token(stream) for stream in (STREAM, "other")}
    with contextlib.ExitStack() as stack:
        # No caller sends a frame, so none supersedes another.
        assert sum(try_connect(stack, STREAM) is not None for _ in range(20)) == 16
        assert try_connect(stack, "other")
    with contextlib.ExitStack() as stack:
        wait_until(lambda: try_connect(stack, STREAM))
