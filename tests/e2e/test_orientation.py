"""Rotated video is upright in the live players and in the replay."""

import itertools
import pathlib
import re
import subprocess

import pytest
from http_tools import fetch_status
from media_tools import FFMPEG
from replay_tools import HLS_SCRIPT, count_stored_segments, fetch_playlist

STREAM = "show"
PROBE_SCRIPT = pathlib.Path(__file__).with_name("orientation_probe.js")
CORNERS = ("top left", "top right", "bottom left", "bottom right")
# The size and the white quarter of the source after each clockwise rotation.
PICTURES = {
    0: "320x180 top left",
    90: "180x320 top right",
    180: "320x180 bottom right",
    270: "180x320 bottom left",
}


def get_chromium_replay_picture(picture):
    """Chromium's initialization segment adds one pixel after a quarter turn."""
    return picture.replace("180x320", "180x321")


def describe_ffmpeg_pictures(url, *options):
    """Return the description of each picture that differs from the previous one."""
    output_options = "-vsync passthrough -c:v pgm -f image2pipe -".split()
    data = subprocess.check_output([*FFMPEG, "-i", url, *options, *output_options])
    descriptions = []
    position = 0
    while header := re.match(rb"P5\n(\d+) (\d+)\n255\n", data[position:position + 32]):
        width, height = int(header[1]), int(header[2])
        position += header.end()
        offsets = [height * y // 4 * width + width * x // 4 for y in (1, 3) for x in (1, 3)]
        corners = [name for name, offset in zip(CORNERS, offsets) if data[position + offset] > 200]
        descriptions.append(f"{width}x{height} {','.join(corners)}")
        position += width * height
    return [description for description, _ in itertools.groupby(descriptions)]


def list_ffmpeg_picture_sizes(url):
    """Return the size of each upright picture that differs from the previous one."""
    command = [*FFMPEG, "-v", "info", "-i", url, *"-vf showinfo -f null -".split()]
    log = subprocess.check_output(command, stderr=subprocess.STDOUT, text=True)
    return [size for size, _ in itertools.groupby(re.findall(r" s:(\d+x\d+) ", log))]


@pytest.fixture
def relay(start_relay, browser):
    instance = start_relay()
    browser.get(f"{instance.get_http_url()}/v1/edges")
    browser.execute_script(HLS_SCRIPT.read_text())
    browser.execute_script(PROBE_SCRIPT.read_text())
    return instance


@pytest.fixture
def call_function(browser):
    browser.set_script_timeout(90)
    return lambda name, *arguments: browser.execute_script(
        f"return {name}(...arguments)", *arguments
    )


@pytest.fixture
def wait_for_picture(call_function, wait_until):
    return lambda player, expected: wait_until(
        lambda: call_function("describeLivePicture", player) == expected,
        description=f"the {player} player shows {expected}",
    )


def create_replay_url(relay):
    token = relay.create_token(STREAM, "replay")
    return f"{relay.get_http_url()}/replay/{STREAM}/index.m3u8?token={token}"


def test_whip_rotation_reaches_every_player(relay, call_function, wait_for_picture, wait_until):
    rotations = [90, 0, 270, 180]
    http_url = relay.get_http_url()
    replay_url = create_replay_url(relay)
    call_function("setRotation", rotations[0])
    whip_url = f"{http_url}/live/{STREAM}/whip?token={relay.create_token(STREAM)}"
    session_url = call_function("publishRotatingSource", whip_url)
    call_function("startLivePlayers", http_url, STREAM)
    for rotation in rotations:
        segment_count = count_stored_segments(fetch_playlist(replay_url))
        call_function("setRotation", rotation)
        for player in ("whep", "websocket"):
            wait_for_picture(player, PICTURES[rotation])
        # The segment that was open, and one that starts with this rotation.
        wait_until(lambda: count_stored_segments(fetch_playlist(replay_url)) >= segment_count + 2)
    flv_url = f"{http_url}/live/{STREAM}.flv"
    assert describe_ffmpeg_pictures(flv_url, "-frames:v", "5") == [PICTURES[rotations[-1]]]
    assert fetch_status(session_url, "DELETE") == 200

    wait_until(lambda: "#EXT-X-ENDLIST" in fetch_playlist(replay_url))
    expected = [PICTURES[rotation] for rotation in rotations]
    assert list_ffmpeg_picture_sizes(replay_url) == [picture.split()[0] for picture in expected]
    # An encoder has one size, so ffmpeg scales every picture of an output file to the first.
    assert describe_ffmpeg_pictures(replay_url) == [
        picture.replace("320x180", "180x320") for picture in expected
    ]
    assert call_function("describeReplay", replay_url) == [
        get_chromium_replay_picture(picture) for picture in expected
    ]


@pytest.mark.parametrize(
    ("orientation", "expected"),
    [("rotate=90", PICTURES[270]), ("flip=horizontal", "320x180 top right")],
)
def test_orientation_in_the_bitstream_is_applied_as_by_ffmpeg(
    relay, start_process, call_function, wait_for_picture, wait_until, orientation, expected
):
    source = "color=black:s=320x180:r=15,drawbox=w=160:h=90:c=white:t=fill"
    encoder = "-c:v libx264 -preset ultrafast -tune zerolatency -g 15 -pix_fmt yuv420p"
    clip_path = relay.directory / "clip.flv"
    subprocess.check_call(
        [*FFMPEG, "-f", "lavfi", "-i", source, "-t", "120", *encoder.split(), "-bsf:v"]
        + [f"h264_metadata=display_orientation=insert:{orientation}", clip_path]
    )
    publisher = start_process(
        [*FFMPEG, "-re", "-i", clip_path, *"-c copy -f flv".split()]
        + [relay.create_publish_url(STREAM)]
    )
    http_url = relay.get_http_url()
    assert describe_ffmpeg_pictures(clip_path, "-frames:v", "1") == [expected]
    call_function("startLivePlayers", http_url, STREAM)
    wait_for_picture("websocket", expected)
    if orientation.startswith("rotate"):
        wait_for_picture("whep", expected)
    publisher.terminate()
    replay_url = create_replay_url(relay)
    wait_until(lambda: "#EXT-X-ENDLIST" in fetch_playlist(replay_url))
    assert call_function("describeReplay", replay_url) == [get_chromium_replay_picture(expected)]
