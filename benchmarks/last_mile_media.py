"""The source of compare_last_mile.py, and the figures that a viewer's arrivals give."""

import bisect
import collections
import dataclasses
import io
import itertools
import subprocess
from collections.abc import Iterator
from typing import IO

from benchmark_tools import BUILD_DIRECTORY

CLIP_DURATION_MS = 20_000
DEADLINE_S = 0.5
FLV_HEADER = b"FLV\x01\x05\x00\x00\x00\x09\x00\x00\x00\x00"
AUDIO_TAG, VIDEO_TAG = 8, 9
# The last bytes of a frame identify it in every container. whep_probe.html uses the same count.
FINGERPRINT_BYTES = 40
OPUS_FRAME_MS, OPUS_FRAME_BYTES = 20, 240
# The sequence start of Enhanced RTMP, with the identification header of 48 kHz stereo.
OPUS_CONFIGURATION = b"\x90Opus" + b"OpusHead\x01\x02\x38\x01\x80\xbb\x00\x00\x00\x00\x00"

# A fingerprint and a Unix time.
Arrivals = list[tuple[bytes, float]]


@dataclasses.dataclass(frozen=True)
class Tag:
    kind: int
    time_ms: int
    body: bytes

    def is_configuration(self) -> bool:
        return self.body == OPUS_CONFIGURATION or self.body[1] == 0

    def get_fingerprint(self) -> bytes:
        return self.body[-FINGERPRINT_BYTES:]

    def encode_flv(self) -> bytes:
        size = len(self.body)
        header = bytes([self.kind]) + size.to_bytes(3, "big") + self.time_ms.to_bytes(3, "big")
        return header + bytes(4) + self.body + (size + 11).to_bytes(4, "big")


def read_flv_tags(stream: IO[bytes]) -> Iterator[Tag]:
    """Yield each audio and video tag as soon as its body has arrived."""
    stream.read(len(FLV_HEADER))
    while len(header := stream.read(11)) == 11:
        body = stream.read(int.from_bytes(header[1:4], "big"))
        if header[0] in (AUDIO_TAG, VIDEO_TAG) and len(body) > 1:
            yield Tag(header[0], int.from_bytes(header[4:7], "big"), body)
        stream.read(4)


def encode_clip(name: str, options: str) -> bytes:
    path = BUILD_DIRECTORY / name
    if not path.exists():
        command = f"ffmpeg -nostdin -loglevel error {options} -t {CLIP_DURATION_MS / 1000} -"
        path.write_bytes(subprocess.check_output(command.split()))
    return path.read_bytes()


def load_clip(uses_opus: bool) -> list[Tag]:
    """3 Mbit/s of H.264 with a keyframe of about 90 KB every 2 s, and 96 kbit/s of audio."""
    # A browser drains its buffer by shortening a tone or speech. The noise makes frames differ.
    sound = "-f lavfi -i aevalsrc=0.3*sin(2*PI*220*t)+0.01*random(0):sample_rate=48000"
    flv = encode_clip(
        "last-mile-clip.flv",
        f"-f lavfi -i testsrc2=size=960x540:rate=30,noise=alls=7 {sound} -pix_fmt yuv420p"
        " -c:v libx264 -preset veryfast -profile:v baseline -g 60 -sc_threshold 0 -b:v 3M"
        " -maxrate 3M -bufsize 850k -threads 1 -c:a aac -ac 2 -b:a 96k -f flv",
    )
    tags = [
        tag
        for tag in read_flv_tags(io.BytesIO(flv))
        if tag.time_ms < CLIP_DURATION_MS + 20 and tag.body[1] != 2  # The end of the sequence.
    ]
    if uses_opus:
        opus = encode_clip(
            "last-mile-clip.opus", f"{sound} -map 0 -c:a libopus -ac 2 -b:a 96k -vbr off -f data"
        )
        tags = [tag for tag in tags if tag.kind == VIDEO_TAG]
        tags.insert(0, Tag(AUDIO_TAG, 0, OPUS_CONFIGURATION))
        for index in range(CLIP_DURATION_MS // OPUS_FRAME_MS):
            packet = opus[index * OPUS_FRAME_BYTES:(index + 1) * OPUS_FRAME_BYTES]
            tags.append(Tag(AUDIO_TAG, index * OPUS_FRAME_MS, b"\x91Opus" + packet))
    return sorted(tags, key=lambda tag: tag.time_ms)


def load_low_rendition() -> dict[int, Tag]:
    """The pictures of `load_clip` at 1.2 Mbit/s, by time; the configuration has the key -1."""
    flv = encode_clip(
        "last-mile-clip-low.flv",
        "-f lavfi -i testsrc2=size=640x360:rate=30,noise=alls=7 -pix_fmt yuv420p -c:v libx264"
        " -preset veryfast -profile:v baseline -g 60 -sc_threshold 0 -b:v 1200k -maxrate 1200k"
        " -bufsize 340k -threads 1 -f flv",
    )
    configuration, *frames = read_flv_tags(io.BytesIO(flv))
    tags = [tag for tag in load_clip(uses_opus=False) if tag.kind == VIDEO_TAG]
    times_ms = [tag.time_ms for tag in tags if not tag.is_configuration()]
    return {-1: configuration} | dict(zip(times_ms, frames))


def loop_clip(clip: list[Tag]) -> Iterator[Tag]:
    yield from filter(Tag.is_configuration, clip)
    for offset_ms in itertools.count(0, CLIP_DURATION_MS):
        for tag in itertools.filterfalse(Tag.is_configuration, clip):
            yield dataclasses.replace(tag, time_ms=tag.time_ms + offset_ms)


def measure_delays(
    sent: list[tuple[Tag, float]], arrivals: Arrivals, kind: int
) -> list[tuple[Tag, float]]:
    """Return each sent frame of `kind` with its delay, which is infinite if it never arrived."""
    times_by_fingerprint = collections.defaultdict(list)
    for fingerprint, time_s in arrivals:
        times_by_fingerprint[fingerprint].append(time_s)
    delays = []
    for tag, send_time_s in sent:
        if tag.kind == kind:
            times = times_by_fingerprint[tag.get_fingerprint()]
            # A browser's clock has a resolution of 1 ms.
            index = bisect.bisect_left(times, send_time_s - 0.002)
            delay_s = times[index] - send_time_s if index < len(times) else float("inf")
            is_same_loop = delay_s < CLIP_DURATION_MS / 1000 - 0.1
            delays.append((tag, delay_s if is_same_loop else float("inf")))
    return delays


def count_broken_frames(delays: list[tuple[Tag, float]]) -> int:
    """Count the video frames that are late, or follow a late one since the last keyframe."""
    broken_count, is_decodable = 0, True
    for tag, delay_s in delays:
        is_decodable = delay_s <= DEADLINE_S and (is_decodable or tag.body[0] >> 4 == 1)
        broken_count += not is_decodable
    return broken_count
