"""Live playback of broadcasts that jump, reset, pause, start their tracks apart, or end."""

import concurrent.futures
import dataclasses
import functools
import io
import subprocess
import time
import urllib.request

import pytest
from http_tools import count_durable_segments, fetch_json, fetch_status, read_metrics
from media_tools import FFMPEG, FRAME_RATE, decode_track, encode_file
from mpegts_player import open_mpegts_player
from paced_publishers import (
    AUDIO,
    FLV_HEADER_BYTES,
    SCRIPT,
    VIDEO,
    RtmpPublisher,
    SrtPublisher,
    Tag,
    list_frame_times_ms,
    load_tags,
    read_tags,
    save_tags,
)

STREAM = "show"
VIDEO_INPUT = f"-f lavfi -i testsrc2=size=160x90:rate={FRAME_RATE}"
AUDIO_INPUT = "-f lavfi -i sine=sample_rate=48000"
ENCODERS = f"-c:v libx264 -preset ultrafast -tune zerolatency -g {FRAME_RATE} -c:a aac"
BOTH_TRACK_FLAGS = 5


def encode_clip(path, duration_s, inputs=f"{VIDEO_INPUT} {AUDIO_INPUT}", options=""):
    return encode_file(path, f"{inputs} -t {duration_s} {ENCODERS} {options}")


def shift_tags(tags, offset_ms):
    return [dataclasses.replace(tag, time_ms=tag.time_ms + offset_ms) for tag in tags]


def build_srt_output(relay):
    stream_id = f"live/{STREAM}?token={relay.create_token(STREAM)}"
    return ["-f", "mpegts", "-srt_streamid", stream_id, f"srt://{relay.get_address('SRT')}"]


def build_native_command(relay, command, *arguments):
    return [relay.binary, command, "--edge", relay.get_address("native"), STREAM, *arguments]


def get_flv_url(relay):
    return f"{relay.get_http_url()}/live/{STREAM}.flv"


def read_broadcast(response):
    """Return the tags of an HTTP-FLV response that the edge ends after one broadcast."""
    with response:
        response.read(FLV_HEADER_BYTES)
        tags = list(read_tags(response))
    assert sum(map(is_end_tag, tags)) == 1
    return tags


def is_end_tag(tag):
    return tag.kind == SCRIPT and b"onBroadcastEnd" in tag.body


def start_flv_viewer(relay):
    return urllib.request.urlopen(get_flv_url(relay), timeout=20)


def read_frames(response, kind, frame_count):
    """Return the header's track flags, and the tags through `frame_count` frames of `kind`."""
    flags, tags = response.read(FLV_HEADER_BYTES)[4], []
    for tag in read_tags(response):
        tags.append(tag)
        if len(list_frame_times_ms(tags, kind)) == frame_count:
            break
    return flags, tags


@pytest.fixture
def relay(start_relay, wait_until):
    """A relay that has just become healthy, and has had no publisher."""
    instance = start_relay()
    wait_until(lambda: fetch_status(f"{instance.get_http_url('admin')}/healthz") == 200)
    return instance


@pytest.fixture
def executor():
    with concurrent.futures.ThreadPoolExecutor() as instance:
        yield instance


@pytest.fixture
def start_mpegts_player(browser, wait_until):
    def start_player(relay):
        open_mpegts_player(browser, get_flv_url(relay))
        wait_until(lambda: count_viewers(relay) == 1)

    return start_player


def count_viewers(relay):
    return read_metrics(relay.get_http_url("admin"))["edge_viewers"]


def publish_parts(relay, protocol, offsets_s, directory):
    """Publish one 2 s clip for each timestamp offset on one connection. Return the frame counts."""
    clip = encode_clip(directory / "clip.flv", 2)
    parts = [shift_tags(load_tags(clip), 1000 * offset_s) for offset_s in offsets_s]
    if protocol == "rtmp":
        with RtmpPublisher(relay.create_publish_url(STREAM)) as publisher:
            for part in parts:
                publisher.send_tags(part)
    elif protocol == "native":
        path = save_tags(directory / "parts.flv", sum(parts, []))
        command = build_native_command(relay, "publish", path, "--no-record")
        subprocess.check_call(command + ["--token", relay.create_token(STREAM)], timeout=30)
    else:
        options = f"-i {clip} -c copy -pes_payload_size 0 -output_ts_offset"
        paths = [encode_file(directory / f"{s}.ts", f"-y {options} {s}") for s in offsets_s]
        with SrtPublisher(relay.get_address("SRT"), build_srt_output(relay)[3]) as publisher:
            for path in paths:
                publisher.send_stream(path.read_bytes(), 2)
    return {kind: len(list_frame_times_ms(sum(parts, []), kind)) for kind in (VIDEO, AUDIO)}


@pytest.mark.parametrize("protocol", ["rtmp", "srt", "native"])
def test_jump_and_reset_leave_continuous_synchronized_timeline(
    relay, executor, tmp_path, protocol
):
    result = executor.submit(read_broadcast, start_flv_viewer(relay))
    frame_counts = publish_parts(relay, protocol, [0, 3600, 0], tmp_path)
    tags = result.result()
    source = load_tags(tmp_path / "clip.flv")
    last_times_ms = {}
    for kind, frame_count in frame_counts.items():
        times_ms = list_frame_times_ms(tags, kind)
        assert len(times_ms) >= frame_count * 0.8
        assert times_ms == sorted(set(times_ms))
        assert 4500 < times_ms[-1] - times_ms[0] < 9000
        last_times_ms[kind] = times_ms[-1] - list_frame_times_ms(source, kind)[-1]
    assert abs(last_times_ms[VIDEO] - last_times_ms[AUDIO]) <= 2


def publish_bytes(relay, path, content):
    """Run `zephyr publish` on a file with `content`. Return the completed process."""
    path.write_bytes(content)
    command = build_native_command(relay, "publish", path, "--token", relay.create_token(STREAM))
    return subprocess.run(command, capture_output=True, text=True, timeout=30, check=False)


@pytest.mark.parametrize("is_corrupt", [False, True])
def test_publish_reads_concatenated_files_and_fails_at_invalid_tag(relay, tmp_path, is_corrupt):
    clip = encode_clip(tmp_path / "clip.flv", 1)
    content = clip.read_bytes()
    frame_count = sum(len(list_frame_times_ms(load_tags(clip), kind)) for kind in (VIDEO, AUDIO))
    separator = b"invalid tag header" if is_corrupt else b""
    result = publish_bytes(relay, tmp_path / "input.flv", content + separator + content)
    assert f"published {frame_count * (1 if is_corrupt else 2)} frames" in result.stderr
    assert (f"no valid FLV tag at byte {len(content)}" in result.stderr) == is_corrupt
    assert result.returncode == int(is_corrupt)


def test_mpegts_js_plays_across_jump_and_reset_to_the_end(
    relay, start_mpegts_player, browser, wait_until, tmp_path
):
    start_mpegts_player(relay)
    publish_parts(relay, "srt", [0, 3600, 0], tmp_path)
    wait_until(lambda: browser.execute_script("return video.ended"), description="playback ends")
    assert browser.execute_script("return errors") == []
    assert 4.5 < browser.execute_script("return video.currentTime") < 9


@pytest.mark.parametrize("options", ["-an", "-vn", "-ar 16000 -ac 1", "-ac 6"])
def test_mpegts_js_follows_takeover_with_other_tracks(
    relay, start_mpegts_player, browser, wait_until, tmp_path, options
):
    inputs = f"{VIDEO_INPUT} -f lavfi -i anoisesrc"
    first_tags = load_tags(encode_clip(tmp_path / "first.flv", 2, inputs, "-ac 2"))
    second_tags = load_tags(encode_clip(tmp_path / "second.flv", 3, inputs, options))
    start_mpegts_player(relay)
    for tags, min_position_s in [(first_tags, 0.5), (second_tags, 3), (first_tags, 5.5)]:
        with RtmpPublisher(relay.create_publish_url(STREAM)) as publisher:
            publisher.send_tags(tags)
            # Chromium plays the audio for 3 s beyond the end of the video.
            buffer_end = "video.buffered.end(video.buffered.length - 1)"
            position = f"video.buffered.length && Math.min(video.currentTime, {buffer_end})"
            script = f"return ({position}) > {min_position_s} || video.error"
            wait_until(functools.partial(browser.execute_script, script), description=script)
    assert browser.execute_script("return video.error?.message") is None
    assert browser.execute_script("return errors") == []


@pytest.mark.parametrize("protocol", ["rtmp", "srt"])
def test_viewers_that_join_during_video_pause_get_audio_first(
    relay, start_process, executor, tmp_path, protocol
):
    # The video pauses from 1 s to 5.2 s, and resumes without a keyframe.
    clip = encode_clip(
        tmp_path / "clip.flv", 7, options=r"-vf select=not(between(t\,0.9\,5.2)) -fps_mode vfr"
    )
    early_viewer = start_flv_viewer(relay)
    output = ["-f", "flv", relay.create_publish_url(STREAM)]
    start_process(
        FFMPEG
        + ["-re", "-i", clip, "-c", "copy", "-max_interleave_delta", "1"]
        + (output if protocol == "rtmp" else build_srt_output(relay))
    )
    read_frames(early_viewer, AUDIO, 90)
    result = executor.submit(read_broadcast, start_flv_viewer(relay))
    watcher = start_process(build_native_command(relay, "watch", "-o", tmp_path / "watched.flv"))
    assert watcher.wait(timeout=30) == 0
    for tags in (load_tags(tmp_path / "watched.flv"), result.result()):
        first_video_tag = next(tag for tag in tags if tag.kind == VIDEO and tag.is_frame())
        assert first_video_tag.is_keyframe()
        assert first_video_tag.time_ms - list_frame_times_ms(tags, AUDIO)[0] > 1000


@pytest.mark.parametrize("late_track", ["audio", "video"])
def test_srt_track_that_starts_late_plays_in_mpegts_js(
    relay, start_process, start_mpegts_player, browser, wait_until, tmp_path, late_track
):
    inputs = [VIDEO_INPUT, AUDIO_INPUT][:: 1 if late_track == "audio" else -1]
    clip = encode_clip(tmp_path / "clip.mkv", 4, " -itsoffset 1.5 ".join(inputs), "-fps_mode vfr")
    start_mpegts_player(relay)
    viewer = start_flv_viewer(relay)
    command = [*FFMPEG, "-re", "-i", clip, "-c", "copy", "-max_interleave_delta", "1"]
    start_process(command + build_srt_output(relay))
    flags, tags = read_frames(viewer, VIDEO, 1)
    assert flags == BOTH_TRACK_FLAGS
    assert late_track == "audio" or len(list_frame_times_ms(tags, AUDIO)) > 10
    script = "return video.webkitAudioDecodedByteCount > 0 && video.webkitDecodedFrameCount > 10"
    wait_until(lambda: browser.execute_script(script), description="both tracks decode")
    assert browser.execute_script("return errors") == []


@pytest.mark.parametrize("has_metadata, delay_ms", [(True, 1500), (False, 100)])
def test_rtmp_audio_that_starts_late_is_declared(
    relay, start_process, executor, wait_until, tmp_path, has_metadata, delay_ms
):
    tags = load_tags(encode_clip(tmp_path / "clip.flv", 3))
    audio_record = next(tag for tag in tags if tag.kind == AUDIO)
    tags = [tag for tag in tags if tag.kind != AUDIO or tag.time_ms > delay_ms]
    tags = [tag for tag in tags if tag.kind != SCRIPT or has_metadata]
    tags = sorted(tags + shift_tags([audio_record], delay_ms), key=lambda tag: tag.time_ms)
    watcher = start_process(build_native_command(relay, "watch", "-o", tmp_path / "watched.flv"))
    result = executor.submit(read_frames, start_flv_viewer(relay), AUDIO, 1)
    wait_until(lambda: count_viewers(relay) == 2)
    with RtmpPublisher(relay.create_publish_url(STREAM)) as publisher:
        publisher.send_tags(tags)
    assert result.result()[0] == BOTH_TRACK_FLAGS
    assert watcher.wait(timeout=30) == 0
    assert (tmp_path / "watched.flv").read_bytes()[4] == BOTH_TRACK_FLAGS
    assert len(decode_track(tmp_path / "watched.flv", "a")) > 50


def test_flv_viewers_survive_republish_and_end_after_the_last_broadcast(
    relay, start_process, executor, wait_until, tmp_path
):
    tags = load_tags(encode_clip(tmp_path / "clip.flv", 2))
    urls = [get_flv_url(relay), f"rtmp://{relay.get_address('RTMP')}/live/{STREAM}"]
    players = [start_process(FFMPEG + ["-i", url, "-f", "null", "-"]) for url in urls]
    result = executor.submit(start_flv_viewer(relay).read)
    wait_until(lambda: count_viewers(relay) == 3)
    publish_url = relay.create_publish_url(STREAM)
    for _ in range(2):
        with RtmpPublisher(publish_url) as publisher:
            publisher.send_tags(tags)
        time.sleep(1)
    received_tags = list(read_tags(io.BytesIO(result.result()[FLV_HEADER_BYTES:])))
    assert len(list_frame_times_ms(received_tags, VIDEO)) > 3 * FRAME_RATE
    assert sum(map(is_end_tag, received_tags)) == 2
    probe = ["ffprobe", "-v", "error", "-count_frames", "-show_entries", "stream=codec_type"]
    probe += ["-of", "csv=p=0", save_tags(tmp_path / "received.flv", received_tags)]
    assert sorted(subprocess.check_output(probe, text=True).split()) == ["audio", "video"]
    assert [player.wait(timeout=30) for player in players] == [0, 0]


def test_broadcast_that_ends_during_its_claim_is_recorded(start_cluster, wait_until, tmp_path):
    stream, tags = "europe.show", load_tags(encode_clip(tmp_path / "clip.flv", 1))
    cluster = start_cluster("small")
    with RtmpPublisher(cluster.create_publish_url("cgk", stream), answers_ping=False) as publisher:
        for tag in tags:
            publisher.send_tag(tag)
    node = cluster.get_node("cgk")

    def is_recording_finished():
        reply = fetch_json(f"{node['admin_url']}/v1/streams/{stream}/broadcasts")
        return [broadcast["is_finished"] for broadcast in reply["broadcasts"]] == [True]

    # An earlier replay may end with the first segment, the one audio frame before the keyframe.
    wait_until(is_recording_finished, timeout_s=15, description="the recording is finished")
    path = tmp_path / "replay.flv"
    command = [cluster.binary, "replay", "--edge", node["native_address"], stream, "-o", path]
    subprocess.run(command, timeout=30, check=True)
    assert decode_track(path, "v") == decode_track(tmp_path / "clip.flv", "v")
    url = f"{node['admin_url']}/v1/streams/{stream}/segments"
    wait_until(lambda: not fetch_json(url)["single_region_segments"], timeout_s=15)
    assert count_durable_segments(node, stream) > 0


def test_truncated_messages_do_not_close_publisher(relay, executor, tmp_path):
    tags = load_tags(encode_clip(tmp_path / "clip.flv", 2))
    bodies = [(AUDIO, b"\xaf"), (AUDIO, b"\x91"), (AUDIO, b"\x72"), (VIDEO, b"\x27\x01")]
    truncated_tags = [Tag(kind, 0, body) for kind, body in [*bodies, (SCRIPT, b"\x02")]]
    result = executor.submit(read_frames, start_flv_viewer(relay), VIDEO, FRAME_RATE)
    with RtmpPublisher(relay.create_publish_url(STREAM)) as publisher:
        publisher.send_tags(truncated_tags + tags)
    assert b"error" not in publisher.received
    assert len(list_frame_times_ms(result.result()[1], VIDEO)) == FRAME_RATE


@pytest.mark.parametrize(
    "protocol, encoders, codec_name",
    [
        ("rtmp", "", "H.263"),
        ("rtmp", "-c:v libx264 -c:a adpcm_swf -ar 44100", "ADPCM"),
        ("srt", "", "MPEG-2"),
        ("srt", "-c:v libx264", "MP2"),
    ],
)
def test_unsupported_codec_is_reported_to_publisher_and_log(
    relay, wait_until, protocol, encoders, codec_name
):
    output = ["-f", "flv", relay.create_publish_url(STREAM)]
    result = subprocess.run(
        FFMPEG
        + f"-re {VIDEO_INPUT} {AUDIO_INPUT} -t 8 {encoders}".split()
        + (output if protocol == "rtmp" else build_srt_output(relay)),
        capture_output=True,
        text=True,
        timeout=60,
    )
    wait_until(lambda: codec_name in relay.read_log())
    assert result.returncode != 0
    # SRT has no message for a reason.
    assert protocol == "srt" or codec_name in result.stderr
