"""Viewers behind `zephyr shape`, which record when each frame arrives."""

import contextlib
import dataclasses
import http.server
import itertools
import json
import os
import pathlib
import signal
import subprocess
import threading
import time
import urllib.parse
from collections.abc import Callable, Iterator, Sequence
from typing import IO, Any

from benchmark_tools import BUILD_DIRECTORY
from last_mile_media import Arrivals, read_flv_tags

# Firefox has H.264 in WebRTC only with the OpenH264 plugin; set MOZ_GMP_PATH to its directory.
FIREFOX_PREFERENCES = """
user_pref("media.gmp-gmpopenh264.version", "system-installed");
user_pref("media.peerconnection.ice.obfuscate_host_addresses", false);
"""


@dataclasses.dataclass
class Viewer:
    counters_path: pathlib.Path
    arrivals: Arrivals = dataclasses.field(default_factory=list)
    # Only browsers fill these two.
    displays: Arrivals = dataclasses.field(default_factory=list)
    statistics: list[dict[str, Any]] = dataclasses.field(default_factory=list)


def read_flv_fingerprints(stream: IO[bytes]) -> Iterator[bytes]:
    return (tag.get_fingerprint() for tag in read_flv_tags(stream))


class Run:
    """The processes and files of one measurement, which ends at the Unix time `end_time_s`."""

    def __init__(
        self, stack: contextlib.ExitStack, directory: pathlib.Path, shape_options: list[str]
    ) -> None:
        self.stack = stack
        self.directory = directory
        self.shape_options = shape_options
        self.end_time_s = 0.0
        self.viewers: list[Viewer] = []
        self.shapers: list[subprocess.Popen[bytes]] = []
        self.log = stack.enter_context((directory / "processes.log").open("w"))
        self.ports = itertools.count(3000)
        self.page_port = next(self.ports)
        self.serve_probe_page()

    def start_process(self, command: Sequence[object], **options: Any) -> subprocess.Popen[bytes]:
        """Its process group ends with the run."""
        defaults: dict[str, Any] = {"stdin": subprocess.DEVNULL, "stdout": self.log}
        options = defaults | {"stderr": self.log} | options
        process: subprocess.Popen[bytes] = subprocess.Popen(
            [str(word) for word in command], cwd=self.directory, process_group=0, **options
        )

        def stop_process() -> None:
            process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(2)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()

        self.stack.callback(stop_process)
        return process

    def open_input(self, command: Sequence[object]) -> IO[bytes]:
        """Start `command`, and return its unbuffered standard input."""
        pipe = self.start_process(command, stdin=subprocess.PIPE, bufsize=0).stdin
        assert pipe is not None
        return pipe

    def start_shaped_process(
        self, command: Sequence[object], seed: int, **options: Any
    ) -> tuple[Viewer, subprocess.Popen[bytes]]:
        viewer = Viewer(self.directory / f"counters-{len(self.viewers)}.json")
        self.viewers.append(viewer)
        shaper = [BUILD_DIRECTORY / "zephyr", "shape", *self.shape_options, f"--seed={seed}"]
        shaper.append(f"--counters={viewer.counters_path}")
        self.shapers.append(self.start_process([*shaper, "--", *command], **options))
        return viewer, self.shapers[-1]

    def stop_viewers(self) -> None:
        """Their shapers then write the counters."""
        for shaper in self.shapers:
            shaper.terminate()
        for shaper in self.shapers:
            with contextlib.suppress(subprocess.TimeoutExpired):
                shaper.wait(3)

    def start_pipe_viewer(
        self,
        command: Sequence[object],
        seed: int,
        read_fingerprints: Callable[[IO[bytes]], Iterator[bytes]] = read_flv_fingerprints,
    ) -> Viewer:
        """`command` writes the stream to its standard output."""
        viewer, process = self.start_shaped_process(command, seed, stdout=subprocess.PIPE)

        def record_arrivals(stream: IO[bytes]) -> None:
            for fingerprint in read_fingerprints(stream):
                viewer.arrivals.append((fingerprint, time.time()))

        threading.Thread(target=record_arrivals, args=[process.stdout], daemon=True).start()
        return viewer

    def start_browser_viewer(self, parameters: dict[str, str], seed: int, browser: str) -> Viewer:
        """`parameters` are those of whep_probe.html or of player_probe.html."""
        index = len(self.viewers)
        home = self.directory / f"browser-{index}"
        home.mkdir()
        if browser == "firefox":
            (home / "user.js").write_text(FIREFOX_PREFERENCES)
            command = ["firefox-esr", "--headless", "--profile", str(home)]
        else:
            command = ["chromium", "--headless", "--no-sandbox", "--disable-gpu"]
            command += ["--disable-dev-shm-usage"]
            command += ["--disable-background-networking", "--disable-component-update"]
            command += ["--remote-debugging-port=0", f"--user-data-dir={home}"]
        query = urllib.parse.urlencode(parameters | {"viewer": index, "end": self.end_time_s})
        command.append(f"http://127.0.0.1:{self.page_port}/?{query}")
        environment = os.environ | {"HOME": str(home), "TMPDIR": str(home)}
        return self.start_shaped_process(command, seed, env=environment)[0]

    def serve_probe_page(self) -> None:
        viewers = self.viewers

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_response(200)
                self.send_header("Content-Type", "text/html")
                self.end_headers()
                page = "whep_probe.html" if "whep=" in self.path else "player_probe.html"
                self.wfile.write(pathlib.Path(__file__).with_name(page).read_bytes())

            def do_POST(self) -> None:
                query = urllib.parse.parse_qs(urllib.parse.urlsplit(self.path).query)
                viewer = viewers[int(query["viewer"][0])]
                result = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                viewer.statistics = result["statistics"]
                viewer.displays = [(bytes.fromhex(key), at) for key, at in result["displays"]]
                viewer.arrivals = [(bytes.fromhex(key), at) for key, at in result["arrivals"]]
                self.send_response(204)
                self.end_headers()

            def log_message(self, *arguments: Any) -> None:
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", self.page_port), Handler)
        self.stack.enter_context(server)
        self.stack.callback(server.shutdown)
        threading.Thread(target=server.serve_forever, daemon=True).start()
