"""The browser client in Chromium. A page reports its callbacks to a server in this process."""

import asyncio
import base64
import contextlib
import json
import math
import re
import signal
import tempfile
import time
from pathlib import Path
from typing import Any

from .child_process import start_child_process
from .deployment import HTTP_PORT, Node
from .media import FrameType, identify_payload
from .record import Event
from .stream_context import StreamContext

SCRIPT_PATH = Path(__file__).with_suffix(".js")
CHROMIUM_COMMAND = (
    "chromium --headless --no-sandbox --disable-gpu --disable-dev-shm-usage"
    " --disable-background-networking --disable-component-update --remote-debugging-port=0"
).split()
WEBTRANSPORT_PROBABILITY = DECODE_ONLY_PROBABILITY = 0.8
CONFIGURED_EDGE_COUNT = 3


def get_http_url(node: Node) -> str:
    return f"http://{node.get_address(HTTP_PORT)}"


class BrowserViewer:
    def __init__(self, stream: StreamContext, duration_range_s: tuple[float, float]) -> None:
        self.stream = stream
        self.duration_range_s = duration_range_s
        # An upper bound of the monotonic time minus the page's, so no age is underestimated.
        self.clock_offset_s = math.inf
        nodes = stream.deployment.nodes + stream.deployment.spare_nodes
        self.edge_names = {get_http_url(node): node.name for node in nodes}
        # The last event of the viewer that is running.
        self.last_event: Event | None = None

    async def run_viewers(self) -> None:
        try:
            async with await asyncio.start_server(self.handle_connection, "127.0.0.1") as server:
                url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/"
                with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as profile:
                    async with start_child_process(
                        [*CHROMIUM_COMMAND, f"--user-data-dir={profile}", url], signal.SIGTERM,
                        stdout=asyncio.subprocess.DEVNULL, stderr=asyncio.subprocess.DEVNULL,
                    ):
                        try:
                            await asyncio.Future()
                        finally:
                            end_time = time.monotonic()
        finally:
            if self.last_event:  # The page has not posted the events of its last moments.
                self.stream.recorder.write_event(
                    "viewer_end", viewer=self.last_event["viewer"], time=end_time - 1
                )

    async def handle_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError, EOFError, asyncio.CancelledError):
            with contextlib.closing(writer):
                while True:
                    header = (await reader.readuntil(b"\r\n\r\n")).decode()
                    if length := re.search(r"\nContent-Length: (\d+)", header):
                        body = json.loads(await reader.readexactly(int(length[1])))
                        reply = json.dumps(self.handle_request(header.split()[1], body))
                    else:
                        reply = f'<script type="module">{SCRIPT_PATH.read_text()}</script>'
                    fields = f"Content-Type: text/html\r\nContent-Length: {len(reply)}"
                    writer.write(f"HTTP/1.1 200 OK\r\n{fields}\r\n\r\n{reply}".encode())

    def handle_request(self, path: str, body: Any) -> dict[str, Any]:
        generator = self.stream.generator
        if path == "/clock":
            self.clock_offset_s = min(self.clock_offset_s, time.monotonic() - body / 1000)
        elif path == "/events":
            for event in body:
                self.record_event(event)
        else:
            edges = generator.sample(self.stream.deployment.nodes, CONFIGURED_EDGE_COUNT)
            return {
                "viewer": self.stream.allocate_id(), "stream": self.stream.name,
                "edgeUrls": list(map(get_http_url, edges)),
                "usesWebTransport": generator.random() < WEBTRANSPORT_PROBABILITY,
                "acceptsDecodeOnly": generator.random() < DECODE_ONLY_PROBABILITY,
                "durationMs": 1000 * generator.uniform(*self.duration_range_s),
            }
        return {}

    def record_event(self, event: Event) -> None:
        event["time"] = event.pop("timeMs") / 1000 + self.clock_offset_s
        if "epoch" in event:
            event["epoch"] = list(map(int, event["epoch"]))
        if "payload" in event:
            payload = base64.b64decode(event.pop("payload"))
            frame_type = FrameType[event.pop("type")]
            session, index, is_intact = identify_payload(self.stream.name, payload, frame_type)
            event.update(session=session, index=index, is_intact=is_intact, is_presented=True)
        elif event["kind"] == "viewer_move":
            event["edge"] = self.edge_names[event.pop("url")]
        self.last_event = None if event["kind"] == "viewer_end" else event
        self.stream.recorder.write_event(**event)
