#!/usr/bin/python3
"""Chromium cannot seek in the HLS replay of a broadcast with B-frames and open GOPs.

--control encodes closed GOPs.
"""

from connector_harness import (
    get_rtmp_url,
    open_browser,
    play_with_hls_js,
    run_command,
    run_reproduction,
    wait_for_playlist_end,
)


def seek_in_replay(relay, is_control):
    run_command(
        (
            "ffmpeg -v error -readrate 4 -f lavfi -i testsrc2=size=320x180:rate=25 -t 16 -c:v"
            " libx264 -preset veryfast -pix_fmt yuv420p -g 50 -bf 3 -x264-params"
            f" open-gop={int(not is_control)}:scenecut=0:b-adapt=0 -f flv {get_rtmp_url('show')}"
        ),
        check=True,
    )
    wait_for_playlist_end("show")
    report = play_with_hls_js(open_browser(relay.stack), "show", seek_time_s=11, timeout_s=10)
    return bool(report["errors"]), f"after a seek to 11 s of 16 s: {report}"


run_reproduction(seek_in_replay)
