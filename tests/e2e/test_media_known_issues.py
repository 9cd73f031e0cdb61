"""Open bugs of previews, picture descriptions and SRT tokens, as expected failures."""

import subprocess
import time
import urllib.request

from http_tools import fetch_status
from known_issue import check_promise, expect_known_issue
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
from replay_tools import fetch_playlist

STREAM = "europe.show"
MAX_SRT_STREAM_ID_BYTES = 512
# An Enhanced RTMP metadata packet for H.264, which states the transfer function of HDR10.
COLOR_INFO_BODY = (
    b"\xd4avc1" + encode_amf_string("colorInfo") + b"\x03\0\x0bcolorConfig\x03"
    b"\0\x17transferCharacteristics\0\x40\x30\0\0\0\0\0\0\0\0\x09\0\0\x09"
)


def encode_tags(path, filters=""):
    source = f"-f lavfi -i testsrc2=s=160x96:r=15{filters} -t 3 -pix_fmt yuv420p"
    return load_tags(encode_file(path, f"{source} -c:v libx264 -tune zerolatency -g 15"))


@expect_known_issue("a preview is a fast start, which needs a recent frame")
def test_preview_of_a_still_picture_is_its_last_keyframe(start_relay, tmp_path):
    tags = encode_tags(tmp_path / "clip.flv")
    relay = start_relay()
    with RtmpPublisher(relay.create_publish_url(STREAM)) as publisher:
        publisher.send_tags(tags)
        time.sleep(2)
        status = fetch_status(f"{relay.get_http_url()}/live/{STREAM}/keyframe.mp4")
    assert status in (200, 503)
    check_promise(status == 200, "keyframe.mp4 answers 503")


@expect_known_issue("the initialization segment has no pasp box")
def test_replay_states_the_sample_aspect_ratio(start_relay, browser, wait_until, tmp_path):
    tags = encode_tags(tmp_path / "clip.flv", ",setsar=2")
    relay = start_relay("auth.anonymous_replay=true")
    with RtmpPublisher(relay.create_publish_url(STREAM)) as publisher:
        publisher.send_tags(tags)
    url = f"{relay.get_http_url()}/replay/{STREAM}/index.m3u8"
    wait_until(lambda: "#EXT-X-ENDLIST" in fetch_playlist(url))
    browser.get(relay.get_http_url())
    script = """
        const video = Object.assign(document.createElement("video"), { src: arguments[0] });
        video.onloadeddata = video.onerror = () => arguments[1](video.videoWidth);
    """
    width = browser.execute_async_script(script, url)
    assert width in (160, 320)
    check_promise(width == 320, "the picture has its coded width")


@expect_known_issue("the edge discards Enhanced RTMP metadata packets")
def test_flv_viewer_gets_color_info(start_relay, tmp_path):
    tags = encode_tags(tmp_path / "clip.flv")
    first_index = next(index for index, tag in enumerate(tags) if tag.is_frame())
    tags.insert(first_index, Tag(VIDEO, 0, COLOR_INFO_BODY))
    relay = start_relay()
    url = f"{relay.get_http_url()}/live/{STREAM}.flv"
    with urllib.request.urlopen(url, timeout=20) as viewer:
        with RtmpPublisher(relay.create_publish_url(STREAM)) as publisher:
            publisher.send_tags(tags)
        viewer.read(FLV_HEADER_BYTES)
        received_tags = list(read_tags(viewer))
    assert any(tag.is_keyframe() for tag in received_tags)
    check_promise(any(b"colorInfo" in tag.body for tag in received_tags), "no tag has colorInfo")


@expect_known_issue("SRT limits the stream id")
def test_revocable_rs256_token_fits_into_an_srt_stream_id(zephyr_binary, tmp_path):
    key_path = tmp_path / "backend.pem"
    key_options = ["-algorithm", "RSA", "-pkeyopt", "rsa_keygen_bits:2048", "-quiet"]
    subprocess.check_call(["openssl", "genpkey", "-out", key_path, *key_options])
    command = [zephyr_binary, "token", "--private-key-file", key_path, "--publish", STREAM]
    token = subprocess.check_output([*command, "--user-id", "4711"], text=True).strip()
    size_bytes = len(f"#!::r=live/{STREAM},m=publish,token={token}")
    check_promise(size_bytes <= MAX_SRT_STREAM_ID_BYTES, f"the stream id has {size_bytes} bytes")
