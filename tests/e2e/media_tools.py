"""Encodes, receives and decodes real media for the protocol tests."""

import subprocess
import urllib.request

FRAME_RATE = 25
FFMPEG = ["ffmpeg", "-nostdin", "-loglevel", "error"]


def encode_file(path, arguments, program="ffmpeg"):
    subprocess.check_call([program, *FFMPEG[1:], *arguments.split(), path])
    return path


def encode_clip(path, pattern, size, duration_s=40):
    """Write H.264 with B-frames and one keyframe a second, and AAC."""
    return encode_file(
        path,
        f"-f lavfi -i {pattern}=size={size}:rate={FRAME_RATE} -f lavfi -i sine -t {duration_s}"
        f" -pix_fmt yuv420p -c:v libx264 -preset veryfast -bf 2 -g {FRAME_RATE} -sc_threshold 0"
        " -c:a aac",
    )


def build_decode_command(source, *options):
    """Return a command that prints each decoded frame's checksum and stops at any error."""
    output_options = ["-fps_mode", "passthrough", "-noautoscale", "-f", "framecrc", "-"]
    return FFMPEG + ["-xerror", "-err_detect", "explode", "-i", source, *options, *output_options]


def parse_checksums(output, stream_index=0):
    rows = [line.split(",") for line in output.splitlines() if not line.startswith("#")]
    return [row[5].strip() for row in rows if int(row[0]) == stream_index]


def decode_track(source, track, program="ffmpeg"):
    """Return the checksums of the frames of `track`, which is "v" or "a"."""
    command = [program, *build_decode_command(source, "-map", f"0:{track}")[1:]]
    return parse_checksums(subprocess.check_output(command, text=True))


def decode_video(source, program="ffmpeg"):
    return decode_track(source, "v", program)


def assert_is_contiguous_part(checksums, source_checksums):
    first_index = source_checksums.index(checksums[0])
    expected_checksums = source_checksums[first_index:][: len(checksums)]
    assert checksums == expected_checksums, f"the frames from source frame {first_index} differ"


class FlvViewer:
    """Reads HTTP-FLV tag by tag, and keeps the bytes."""

    def __init__(self, cluster, site, stream, index=0):
        url = f"{cluster.get_node(site, index)['http_url']}/live/{stream}.flv?affinity=0"
        self.response = urllib.request.urlopen(url, timeout=30)
        self.data = b""
        self.video_records = []
        self.video_timestamps_ms = []

    def read_tag(self):
        if not self.data:
            self.data = self.response.read(13)
        header = self.response.read(11)
        body = self.response.read(int.from_bytes(header[1:4], "big") + 4)
        self.data += header + body
        if header[0] == 9 and body[1] == 0:
            self.video_records.append(body)
        elif header[0] == 9:
            self.video_timestamps_ms.append(int.from_bytes(header[7:8] + header[4:7], "big"))

    def read_video_frames(self, frame_count):
        expected_count = len(self.video_timestamps_ms) + frame_count
        while len(self.video_timestamps_ms) < expected_count:
            self.read_tag()

    def read_until_second_configuration(self):
        while len(self.video_records) < 2:
            self.read_tag()

    def decode_received_video(self, directory, program="ffmpeg"):
        path = directory / "viewer.flv"
        path.write_bytes(self.data)
        return decode_video(path, program)
