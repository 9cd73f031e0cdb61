"""Shared by the reproduction scripts: one relay in a private network namespace, and its clients."""

import argparse
import contextlib
import dataclasses
import os
import pathlib
import shlex
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request


ZEPHYR = os.path.abspath(os.environ.get("ZEPHYR_BINARY", "build/release/zephyr"))
RECENT_FFMPEG = os.environ.get("ZEPHYR_RECENT_FFMPEG")
HTTP_URL = "http://127.0.0.1:8080"
H264_OPTIONS = "-c:v libx264 -preset veryfast -tune zerolatency -pix_fmt yuv420p -g 25"
AUDIO_TAG, VIDEO_TAG, SCRIPT_TAG = 8, 9, 18


class HarnessError(Exception):
    """The experiment could not be set up; the exit code is 2."""


def wait_until(predicate, timeout_s, description):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise HarnessError(f"timed out after {timeout_s} s: {description}")
        time.sleep(0.1)
    return result


def fetch_url(url):
    """Return the status and the body; the status is 0 if the connection fails."""
    try:
        with urllib.request.urlopen(url, timeout=20) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()
    except OSError:
        return 0, b""


def run_command(command, timeout_s=90, check=False):
    result = subprocess.run(
        shlex.split(command),
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        errors="replace",
        timeout=timeout_s,
    )
    if check and result.returncode != 0:
        raise HarnessError(f"exit code {result.returncode}: {command}: {result.stderr[-400:]}")
    return result


def require_recent_ffmpeg():
    if not RECENT_FFMPEG:
        raise HarnessError("set ZEPHYR_RECENT_FFMPEG to the path of ffmpeg 8 or later")
    return RECENT_FFMPEG


class Relay:
    """A one-site deployment on the default ports, which needs no tokens."""

    def __init__(self, stack, directory, settings=()):
        self.stack = stack
        self.directory = directory
        self.log_path = directory / "relay.log"
        run_command(f"{ZEPHYR} init {directory}/data", check=True)
        settings = ["auth.anonymous_publish=true", "auth.anonymous_replay=true", *settings]
        options = " ".join(f"--set={setting}" for setting in settings)
        self.process = self.start_process(
            f"{ZEPHYR} relay --data-dir {directory}/data {options}", stderr=self.log_path.open("w")
        )
        wait_until(lambda: fetch_url("http://127.0.0.1:7402/healthz")[0] == 200, 30, "/healthz")

    def start_process(self, command, **options):
        options.setdefault("stdin", subprocess.DEVNULL)
        process = subprocess.Popen(shlex.split(command), **options)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def read_log_lines(self, text):
        return [line for line in self.log_path.read_text().splitlines() if text in line]


def get_rtmp_url(stream):
    return f"rtmp://127.0.0.1/live/{stream}"


def get_srt_output(stream, query=""):
    """Return the output options of the ffmpeg command in docs/guides/srt.md."""
    return (
        f"-pes_payload_size 0 -f mpegts -srt_streamid '#!::r=live/{stream},m=publish'"
        f" 'srt://127.0.0.1:1935?linger=1{query}'"
    )


def get_replay_url(stream):
    return f"{HTTP_URL}/replay/{stream}/index.m3u8"


def wait_for_playlist_end(stream, timeout_s=20):
    def fetch_final_playlist():
        body = fetch_url(get_replay_url(stream))[1].decode()
        return body if "#EXT-X-ENDLIST" in body else None

    return wait_until(fetch_final_playlist, timeout_s, f"the final playlist of {stream}")


@dataclasses.dataclass
class FlvTag:
    type: int
    timestamp_ms: int
    body: bytes
    arrival_time: float = 0

    def is_frame(self):
        if self.type == VIDEO_TAG:
            return self.body[0] & 15 in (1, 3) if self.body[0] & 0x80 else self.body[1] == 1
        if self.type == AUDIO_TAG:
            sound_format = self.body[0] >> 4
            return {9: self.body[0] & 15, 10: self.body[1]}.get(sound_format, 1) == 1
        return False

    def get_presentation_ms(self):
        """Requires an H.264 tag."""
        return self.timestamp_ms + int.from_bytes(self.body[2:5], "big", signed=True)


def read_flv_tags(file):
    file.read(13)
    while len(header := file.read(11)) == 11:
        size = int.from_bytes(header[1:4], "big")
        body = file.read(size + 4)
        if len(body) < size + 4:
            return
        timestamp_ms = int.from_bytes(header[7:8] + header[4:7], "big")
        yield FlvTag(header[0], timestamp_ms, body[:size], time.monotonic())


def list_frames(tags, tag_type):
    return [tag for tag in tags if tag.type == tag_type and tag.is_frame()]


def serialize_flv_tag(tag):
    timestamp = (tag.timestamp_ms % 2**32).to_bytes(4, "big")
    header = bytes([tag.type]) + len(tag.body).to_bytes(3, "big") + timestamp[1:] + timestamp[:1]
    return header + bytes(3) + tag.body + (11 + len(tag.body)).to_bytes(4, "big")


def write_flv_file(path, tags):
    path.write_bytes(b"FLV\x01\x05\0\0\0\x09\0\0\0\0" + b"".join(map(serialize_flv_tag, tags)))
    return path


class FlvViewer(threading.Thread):
    """Collects the tags of an HTTP-FLV response in `tags`."""

    def __init__(self, stream, delay_s=0, http_url=HTTP_URL):
        super().__init__(daemon=True)
        self.url = f"{http_url}/live/{stream}.flv"
        self.delay_s = delay_s
        self.tags = []
        self.start()

    def run(self):
        time.sleep(self.delay_s)
        with contextlib.suppress(OSError), urllib.request.urlopen(self.url, timeout=90) as response:
            for tag in read_flv_tags(response):
                self.tags.append(tag)


def decode_media(source, ffmpeg="ffmpeg", input_options=""):
    """Return the rows (time in seconds, checksum) of each track, and the decoder's error lines."""
    result = run_command(
        f"{ffmpeg} -v error {input_options} -i '{source}' -map 0:v? -map 0:a?"
        " -fps_mode passthrough -enc_time_base:v 1/1000 -noautoscale -f framecrc -"
    )
    rows, time_bases, kinds = {"video": [], "audio": []}, {}, {}
    for line in result.stdout.splitlines():
        words = line.replace(":", " ").replace(",", " ").split()
        if words[0] == "#tb":
            numerator, denominator = map(int, words[2].split("/"))
            time_bases[words[1]] = numerator / denominator
        elif words[0] == "#media_type":
            kinds[words[1]] = words[2]
        elif not line.startswith("#"):
            rows[kinds[words[0]]].append((int(words[2]) * time_bases[words[0]], words[5]))
    return rows | {"errors": result.stderr.splitlines(), "exit_code": result.returncode}


def open_browser(stack):
    """Return headless Chromium, from the project's end-to-end tests."""
    sys.path.insert(0, "tests/e2e")
    from browser import Browser

    return stack.enter_context(Browser())


def play_with_hls_js(browser, stream, seek_time_s=None, timeout_s=20):
    """Return the report of tests/e2e/hls_player.js."""
    browser.get(f"{HTTP_URL}/no-page")
    browser.set_script_timeout(90)
    browser.execute_script(pathlib.Path("web/node_modules/hls.js/dist/hls.min.js").read_text())
    script = pathlib.Path("tests/e2e/hls_player.js").read_text()
    script = script.replace("60000", str(timeout_s * 1000))
    return browser.execute_async_script(script, get_replay_url(stream), seek_time_s)


def run_reproduction(experiment, settings=()):
    """experiment(relay, is_control) returns whether the bug showed, and a one-line summary."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    arguments, _ = parser.parse_known_args()
    if "ZEPHYR_PRIVATE_NAMESPACE" not in os.environ:
        environment = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
        environment["ZEPHYR_PRIVATE_NAMESPACE"] = "1"
        if subprocess.call(["unshare", "-n", "true"]) != 0:
            print("HARNESS ERROR: cannot create a network namespace")
            sys.exit(2)
        os.execvpe("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv], environment)
    try:
        subprocess.check_call(["ip", "link", "set", "lo", "up"])
        with contextlib.ExitStack() as stack:
            directory = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()))
            has_bug, summary = experiment(Relay(stack, directory, settings), arguments.control)
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error}")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'PASS'}: {summary}")
    sys.exit(1 if has_bug else 0)
