"""Players continue past a lost segment, and the loss is stated."""

import subprocess

import pytest
from http_tools import fetch_url
from media_tools import FFMPEG, decode_video, encode_file, parse_checksums
from replay_tools import fetch_playlist, play_with_hls_js, sum_durations
from restartable_deployment import deployment, ports  # noqa: F401
from test_input_cases import RECENT_FFMPEG

SETTINGS = ["auth.anonymous_replay=true"]
SEGMENT_FRAME_COUNT = 50
# hls.js reports a gap, and its seek past it, as errors that are not fatal.
GAP_ERRORS = ("fragGap", "bufferSeekOverHole")


def lose_segment(relays, index):
    """Damage the only copy of the segment at `index` of the stream "show"."""
    segment = list(relays.replay_segments("a", "show").values())[index]
    pattern = segment[len(segment) // 2:][:32]
    relays.kill_relays()
    (path,) = (relays.get_data_directory("a") / "segments").glob("*.log")
    with path.open("r+b") as log:
        log.seek(log.read().index(pattern))
        log.write(bytes(len(pattern)))
    relays.start_relays(settings=SETTINGS)


def encode_gap_clip(directory):
    return encode_file(
        directory / "clip.flv",
        "-f lavfi -i testsrc2=size=160x90:rate=25 -f lavfi -i sine -t 9.9 -pix_fmt yuv420p"
        f" -c:v libx264 -preset veryfast -g {SEGMENT_FRAME_COUNT} -sc_threshold 0 -c:a aac",
    )


def record_with_lost_segment(relays, wait_until, clip, lost_index):
    """Return the URL of the playlist."""
    relays.write_topology({"east": ["a"]})
    relays.start_relays(settings=SETTINGS)
    relays.publish_clip("a", ["show"], clip)
    url = f"http://{relays.get_address('a', ports.HTTP_PORT)}/replay/show/index.m3u8"
    wait_until(lambda: "#EXT-X-ENDLIST" in fetch_playlist(url))
    lose_segment(relays, lost_index)
    return url


def decode_available_video(url, program):
    command = [program, *FFMPEG[1:], "-i", url, "-an", "-fps_mode", "passthrough"]
    output = subprocess.check_output([*command, "-f", "framecrc", "-"], text=True, timeout=60)
    return parse_checksums(output)


@pytest.mark.parametrize("lost_index", [0, 2, 4])
def test_players_skip_loss(deployment, browser, wait_until, tmp_path, lost_index):  # noqa: F811
    clip = encode_gap_clip(tmp_path)
    url = record_with_lost_segment(deployment, wait_until, clip, lost_index)

    edge = deployment.get_address("a", ports.NATIVE_PORT)
    replay = subprocess.run(
        [deployment.binary, "replay", "show", "--edge", edge], capture_output=True, text=True
    )
    assert replay.returncode == 1 and "1 of 5 segments" in replay.stderr, replay.stderr
    wait_until(lambda: "#EXT-X-GAP" in fetch_playlist(url))
    playlist = fetch_playlist(url)
    entries = playlist.split("#EXTINF")
    assert [index for index, text in enumerate(entries) if "#EXT-X-GAP" in text] == [lost_index]
    assert fetch_url(url.replace("index.m3u8", entries[lost_index + 1].splitlines()[1]))[0] == 410

    expected_checksums = decode_video(clip)
    first_lost_frame = SEGMENT_FRAME_COUNT * lost_index
    del expected_checksums[first_lost_frame:first_lost_frame + SEGMENT_FRAME_COUNT]
    for program in filter(None, ["ffmpeg", RECENT_FFMPEG]):
        result = subprocess.run([program, *FFMPEG[1:], "-i", url, "-f", "null", "-"], timeout=60)
        assert result.returncode != 0, program
        assert decode_available_video(f"{url}?partial=1", program) == expected_checksums, program
    report = play_with_hls_js(browser, url)
    assert [error for error in report["errors"] if not error.startswith(GAP_ERRORS)] == [], playlist
    assert report["end_time_s"] == pytest.approx(sum_durations(playlist), abs=0.5)
