"""`zephyr publish` with FLV on its standard input. One session spans all its failovers."""

import asyncio
import re

from . import flv
from .child_process import start_child_process
from .deployment import Node
from .library_command import build_library_command, get_edge_address
from .publisher_session import PublisherSession
from .stream_context import StreamContext

ACCEPTANCE_PATTERN = re.compile(r"live at (\S+);")


class LibrarySession(PublisherSession):
    protocol = "library"

    def __init__(self, stream: StreamContext, edge: Node) -> None:
        super().__init__(stream, edge)
        self.acceptance = asyncio.Event()
        # Set to close the input after the next frame, which ends the broadcast.
        self.is_ending = False

    async def publish_frames(self) -> None:
        token = self.stream.deployment.create_publish_token(self.stream.name).decode()
        command = build_library_command("publish", self.stream, self.edge, self.carrier)
        command += ["-", f"--token={token}", *([] if self.stream.is_recorded else ["--no-record"])]
        async with start_child_process(
            command, stdin=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.PIPE
        ) as process:
            sender = asyncio.create_task(self.send_frames(process.stdin))
            try:
                last_line = await self.read_log(process.stderr)
                exit_status = await process.wait()
            finally:
                sender.cancel()
        if exit_status == 0 and self.stream.is_recorded:
            self.write_event("complete_acknowledgement")
        if exit_status == 0 and self.is_ending:
            raise EOFError("ended")
        reason = "superseded" if "superseded" in last_line else "exited"
        raise ConnectionError(f"{reason}: status {exit_status} after {last_line!r}")

    async def read_log(self, log: asyncio.StreamReader) -> str:
        """Follow each acceptance with a keyframe, as the library requires. Return the last line."""
        edges = self.stream.deployment.nodes + self.stream.deployment.spare_nodes
        nodes = {get_edge_address(edge, self.carrier): edge for edge in edges}
        line = b""
        async for line in log:
            if match := ACCEPTANCE_PATTERN.search(line.decode()):
                self.write_event("library_accept", edge=nodes[match[1]].name)
                self.is_keyframe_requested = self.acceptance.is_set()
                self.acceptance.set()
        return line.decode()

    async def send_frames(self, pipe: asyncio.StreamWriter) -> None:
        """The command claims the stream once it has read a frame, and holds that frame."""
        pipe.write(flv.FILE_HEADER)
        pipe.writelines(map(flv.encode_tag, flv.create_configuration_tags(self.stream.has_audio)))
        async for frame in self.generate_frames():
            pipe.write(flv.encode_tag(flv.create_media_tag(frame)))
            await self.acceptance.wait()
            if self.is_ending:
                pipe.close()
                return
