"""The sample aspect ratio and the color description of a stream reach its players."""

import itertools
import json
import pathlib
import struct
import subprocess
import urllib.request
from typing import Any

import pytest
from http_tools import fetch_url
from media_tools import encode_file
from paced_publishers import (
    FLV_HEADER_BYTES,
    VIDEO,
    RtmpPublisher,
    Tag,
    encode_amf_string,
    load_tags,
    read_tags,
)
from replay_tools import download_playlist, fetch_playlist, play_with_hls_js
from test_input_cases import RECENT_FFMPEG, needs_recent_ffmpeg

STREAM = "europe.show"
H264 = "libx264 -tune zerolatency"
HEVC = "libx265 -preset ultrafast -tune zerolatency -x265-params log-level=none"
HDR10 = {
    "colorConfig": {"colorPrimaries": 9, "transferCharacteristics": 16, "matrixCoefficients": 9},
    "hdrCll": {"maxCLL": 1000, "maxFall": 400},
    "hdrMdcv": {"redX": 0.708, "greenY": 0.797, "maxLuminance": 1000, "minLuminance": 0.005},
}


def encode_amf_value(value: Any) -> bytes:
    if not isinstance(value, dict):
        return struct.pack(">Bd", 0, value)
    fields = (encode_amf_string(name)[1:] + encode_amf_value(item) for name, item in value.items())
    return b"\x03" + b"".join(fields) + b"\0\0\x09"


def encode_tags(path: pathlib.Path, encoder: str, filters: str = "") -> list[Tag]:
    """The parameter sets have no color description, and no packet states one."""
    options = f"-f lavfi -i testsrc2=s=160x96:r=15{filters} -t 1 -c:v {encoder} -g 5"
    program = RECENT_FFMPEG if encoder == HEVC else "ffmpeg"
    tags = load_tags(encode_file(path, f"{options} -pix_fmt yuv420p", program))
    return [tag for tag in tags if b"colorInfo" not in tag.body]


def record_tags(relay: Any, wait_until: Any, tags: list[Tag]) -> str:
    """Return the URL of the finished playlist."""
    with RtmpPublisher(relay.create_publish_url(STREAM)) as publisher:
        publisher.send_tags(tags)
    url = f"{relay.get_http_url()}/replay/{STREAM}/index.m3u8"
    wait_until(lambda: "#EXT-X-ENDLIST" in fetch_playlist(url))
    return url


def probe_video(source: Any) -> dict[str, Any]:
    """Return what the container states, which ffmpeg's HEVC decoder would overwrite."""
    command = [*"ffprobe -v error -nofind_stream_info -show_streams -of json".split(), source]
    stream: dict[str, Any] = json.loads(subprocess.check_output(command))["streams"][0]
    return stream


def test_replay_states_the_sample_aspect_ratio(
    start_relay: Any, browser: Any, wait_until: Any, tmp_path: pathlib.Path
) -> None:
    tags = encode_tags(tmp_path / "clip.flv", H264, ",setsar=2")
    url = record_tags(start_relay("auth.anonymous_replay=true"), wait_until, tags)
    assert play_with_hls_js(browser, url)["sizes"] == ["320x96"]
    script = """
        const video = Object.assign(document.createElement("video"), { src: arguments[0] });
        video.onloadeddata = video.onerror = () => arguments[1](video.videoWidth);
    """
    for source in (url, url.replace("index.m3u8", "recording.mp4")):
        assert browser.execute_async_script(script, source) == 320, source
    # Other players get a box.
    download_playlist(url, tmp_path)
    assert b"pasp\0\0\0\x02\0\0\0\x01" in (tmp_path / "0.mp4").read_bytes()


@pytest.mark.parametrize(
    "encoder, fourcc", [(H264, b"avc1"), pytest.param(HEVC, b"hvc1", marks=needs_recent_ffmpeg)]
)
def test_color_info_reaches_viewers_and_the_replay(
    start_relay: Any, wait_until: Any, tmp_path: pathlib.Path, encoder: str, fourcc: bytes
) -> None:
    def read_color_tags(viewer: Any) -> list[bytes]:
        with viewer:
            viewer.read(FLV_HEADER_BYTES)
            tags = itertools.takewhile(lambda t: b"onBroadcastEnd" not in t.body, read_tags(viewer))
            return [tag.body for tag in tags if b"colorInfo" in tag.body]

    tags = encode_tags(tmp_path / "clip.flv", encoder)
    body = b"\xd4" + fourcc + encode_amf_string("colorInfo") + encode_amf_value(HDR10)
    relay = start_relay("auth.anonymous_replay=true")
    live_url = f"{relay.get_http_url()}/live/{STREAM}.flv"
    viewer, browser_viewer = (
        urllib.request.urlopen(urllib.request.Request(live_url, headers=headers), timeout=20)
        for headers in ({}, {"User-Agent": "Mozilla/5.0"})
    )
    url = record_tags(relay, wait_until, [*tags[:2], Tag(VIDEO, 0, body), *tags[2:]])
    # Players of H.264 may not know the enhanced form, and mpegts.js fails at the packet.
    assert read_color_tags(viewer) == [body] * (encoder == HEVC)
    assert read_color_tags(browser_viewer) == []

    download_url = url.replace("index.m3u8", "recording.mp4")
    download_playlist(url, tmp_path)
    stream = probe_video(download_url)
    assert (stream["color_transfer"], stream["color_primaries"]) == ("smpte2084", "bt2020")
    side_data = {name: value for item in stream["side_data_list"] for name, value in item.items()}
    assert (side_data["max_content"], side_data["max_average"]) == (1000, 400)
    assert (side_data["red_x"], side_data["green_y"]) == ("35400/50000", "39850/50000")
    assert side_data["min_luminance"] == "50/10000"
    assert b"colrnclx\0\x09\0\x10\0\x09\0" in (tmp_path / "0.mp4").read_bytes()

    record_tags(relay, wait_until, tags)
    wait_until(lambda: fetch_playlist(url).count("#EXT-X-MAP") == 2)
    status, reason = fetch_url(download_url)
    assert status == 422 and b"color description" in reason
