"""Measures a watch page from outside: a marked clip, a paced publisher and a probe in the page."""

import contextlib
import math
import pathlib
import subprocess
import threading
import time

from media_tools import encode_file

FRAME_RATE = 30
FLV_HEADER_SIZE = 13
FLV_TAG_HEADER_SIZE = 11


def encode_marked_clip(path, duration_s, width, height, video_options):
    """Write H.264 whose top edge is a barcode of the frame index, and a beep every second."""
    barcode = (
        f"color=s=16x2:r={FRAME_RATE},format=gray,geq='255*mod(floor(N/pow(2,X)),2)',"
        f"scale={width}:{height // 12}:flags=neighbor"
    )
    return encode_file(
        path,
        f"-f lavfi -i testsrc2=s={width}x{height}:r={FRAME_RATE}"
        f" -f lavfi -i {barcode} -f lavfi -i aevalsrc='sin(6000*t)*lt(mod(t,1),0.1)/2'"
        f" -filter_complex overlay -t {duration_s} -c:a aac -c:v libx264 -preset veryfast"
        f" -pix_fmt yuv420p -sc_threshold 0 {video_options}",
    )


def split_flv_tags(clip):
    """Yield each tag with its timestamp in seconds."""
    offset = FLV_HEADER_SIZE
    while offset < len(clip):
        size = FLV_TAG_HEADER_SIZE + int.from_bytes(clip[offset + 1:offset + 4]) + 4
        tag = clip[offset:offset + size]
        yield tag, int.from_bytes(tag[4:7]) / 1000
        offset += size


@contextlib.contextmanager
def publish_clip(path, *rtmp_urls):
    """Publish to every URL in real time. Yields the video frames' send times, in decode order."""
    command = "ffmpeg -v quiet -analyzeduration 200k -i - -c copy -max_interleave_delta 1 -f flv"
    send_times_ms = []
    stop_event = threading.Event()

    def send_tags(pipes):
        clip = path.read_bytes()
        start_time = time.monotonic()
        for pipe in pipes:
            pipe.write(clip[:FLV_HEADER_SIZE])
        for tag, timestamp_s in split_flv_tags(clip):
            if stop_event.wait(start_time + timestamp_s - time.monotonic()):
                return
            if tag[0] == 9 and tag[FLV_TAG_HEADER_SIZE + 1] == 1:  # A coded H.264 frame.
                send_times_ms.append(time.time() * 1000)
            for pipe in pipes:
                with contextlib.suppress(BrokenPipeError):  # The session was superseded or ended.
                    pipe.write(tag)

    with contextlib.ExitStack() as stack:
        muxers = [
            subprocess.Popen([*command.split(), url], stdin=subprocess.PIPE, bufsize=0)
            for url in rtmp_urls
        ]
        thread = threading.Thread(target=send_tags, args=[[muxer.stdin for muxer in muxers]])
        for muxer in muxers:
            stack.enter_context(muxer)
        thread.start()
        stack.callback(thread.join)
        stack.callback(stop_event.set)
        for muxer in muxers:
            stack.callback(muxer.kill)
        yield send_times_ms


class DisplayProbe:
    """Observes the watch page that `browser` shows. Times are wall-clock milliseconds."""

    def __init__(self, browser):
        self.browser = browser
        browser.execute_script(pathlib.Path(__file__).with_suffix(".js").read_text())

    def list_pictures(self, panel_index=0):
        """Return each displayed frame's index and time, in display order."""
        return self.browser.execute_script("return probe.pictures[arguments[0]]", panel_index)

    def list_audio_offsets_ms(self):
        """Return how long after its video frame each beep was played."""
        pictures = self.list_pictures()
        offsets_ms = []
        for beep_ms in self.browser.execute_script("return probe.beepTimesMs") if pictures else []:
            index, time_ms = min(pictures, key=lambda picture: abs(picture[1] - beep_ms))
            offsets_ms.append(math.remainder(beep_ms - time_ms + 1000 * index / FRAME_RATE, 1000))
        return offsets_ms

    def list_battle_skews_ms(self):
        """Return how far apart the two panels displayed each frame that both displayed."""
        left, right = dict(self.list_pictures(0)), dict(self.list_pictures(1))
        return [abs(left[index] - right[index]) for index in left if index in right]
