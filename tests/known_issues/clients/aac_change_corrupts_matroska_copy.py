#!/usr/bin/python3
"""A viewer's `ffmpeg -c copy` to Matroska is unreadable after a republish with another AAC format.

With --control, both broadcasts have the same format.
"""

from connector_harness import (
    H264_OPTIONS,
    HTTP_URL,
    decode_media,
    get_rtmp_url,
    run_command,
    run_reproduction,
)


def count_copied_frames(relay, is_control):
    output_path = relay.directory / "output.mkv"
    viewer = relay.start_process(
        f"ffmpeg -v quiet -i {HTTP_URL}/live/show.flv -c copy {output_path}"
    )
    for sample_rate in (44100, 44100 if is_control else 48000):
        run_command(
            "ffmpeg -v error -re -f lavfi -i testsrc=d=2:s=160x90"
            f" -f lavfi -i sine=d=2:r={sample_rate} {H264_OPTIONS} -c:a aac"
            f" -f flv {get_rtmp_url('show')}",
            check=True,
        )
    viewer.wait(30)
    frame_count = len(decode_media(output_path)["video"])
    return frame_count == 0, f"{frame_count} of 100 video frames decode"


run_reproduction(count_copied_frames)
