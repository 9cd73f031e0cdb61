"""Open bugs of players and SRT tokens, as expected failures."""

import re
import subprocess
import time

from control_client import ControlClient
from http_tools import fetch_url
from known_issue import check_promise, expect_known_issue
from media_tools import FFMPEG
from replay_tools import HLS_SCRIPT, fetch_playlist, list_segment_urls
from restartable_deployment import deployment  # noqa: F401
from test_replay_gaps import encode_gap_clip, record_with_lost_segment

STREAM = "europe.show"
MAX_SRT_STREAM_ID_BYTES = 512


@expect_known_issue("SRT limits the stream id")
def test_revocable_rs256_token_fits_into_an_srt_stream_id(zephyr_binary, tmp_path):
    key_path = tmp_path / "backend.pem"
    key_options = ["-algorithm", "RSA", "-pkeyopt", "rsa_keygen_bits:2048", "-quiet"]
    subprocess.check_call(["openssl", "genpkey", "-out", key_path, *key_options])
    command = [zephyr_binary, "token", "--private-key-file", key_path, "--publish", STREAM]
    token = subprocess.check_output([*command, "--user-id", "4711"], text=True).strip()
    size_bytes = len(f"#!::r=live/{STREAM},m=publish,token={token}")
    check_promise(size_bytes <= MAX_SRT_STREAM_ID_BYTES, f"the stream id has {size_bytes} bytes")


@expect_known_issue("ffprobe 5.1 crashes at a stream that opens after the start")
def test_ffprobe_survives_timed_metadata_over_rtmp(
    start_relay, publish_stream, start_process, wait_until, tmp_path
):
    relay = start_relay()
    publisher = publish_stream(relay.create_publish_url(STREAM))
    command = "ffprobe -v quiet -analyzeduration 200000 -count_frames -show_frames -show_streams"
    output_path = tmp_path / "ffprobe.txt"
    with output_path.open("w") as output:
        url = f"rtmp://{relay.get_address('RTMP')}/live/{STREAM}"
        ffprobe = start_process([*command.split(), url], stdout=output)
    wait_until(lambda: "[FRAME]" in output_path.read_text(), description="ffprobe has probed")
    client = ControlClient(relay.get_http_url("admin"))
    client.call_operation("POST", f"/v1/streams/{STREAM}/metadata", name="gift", data="rose")
    time.sleep(1)
    publisher.terminate()
    check_promise(ffprobe.wait(timeout=60) == 0, f"ffprobe exited with {ffprobe.returncode}")


@expect_known_issue("hls.js loads nothing for 1 s after a gap", is_intermittent=True)
def test_hls_js_plays_past_a_gap_that_it_reaches_at_once(
    deployment, browser, wait_until, tmp_path  # noqa: F811
):
    url = record_with_lost_segment(deployment, wait_until, encode_gap_clip(tmp_path), 1)
    # The store notices the damage when the segment is read.
    fetch_url(list_segment_urls(url, wait_until(lambda: fetch_playlist(url)))[1])
    wait_until(lambda: "#EXT-X-GAP" in fetch_playlist(url))
    browser.get(url.partition("/replay")[0] + "/no-page")
    browser.execute_script(HLS_SCRIPT.read_text())
    script = """
        const [url, finish] = arguments;
        const video = document.body.appendChild(document.createElement("video"));
        const hls = new Hls({ enableWorker: false });
        video.onloadeddata = () => Object.assign(video, { muted: true, playbackRate: 8 }).play();
        video.onended = () => finish(video.currentTime);
        setTimeout(video.onended, 10000);
        hls.loadSource(url);
        hls.attachMedia(video);
    """
    # About one playback in eight hangs.
    for _ in range(8):
        time_s = browser.execute_async_script(script, url)
        assert time_s > 1
        check_promise(time_s > 9, f"hls.js hangs at {time_s} s")


@expect_known_issue("ffmpeg continues after a segment's error")
def test_ffmpeg_fails_at_a_segment_that_is_lost_after_it_has_the_playlist(
    deployment, wait_until, tmp_path  # noqa: F811
):
    url = record_with_lost_segment(deployment, wait_until, encode_gap_clip(tmp_path), 2)
    # The playlist from before the loss lacks only the tag.
    playlist = wait_until(lambda: fetch_playlist(url)).replace("#EXT-X-GAP\n", "")
    path = tmp_path / "index.m3u8"
    base_url = url.removesuffix(path.name)
    path.write_text(re.sub(r"[\w-]+\.(m4s|mp4)", lambda match: base_url + match[0], playlist))
    command = [*FFMPEG, "-protocol_whitelist", "file,http,tcp", "-i", path, "-f", "framecrc", "-"]
    result = subprocess.run(command, timeout=60, stdout=subprocess.PIPE)
    assert result.stdout.count(b"\n0,") >= 100
    check_promise(result.returncode != 0, "ffmpeg exits with 0")
