"""An HLS player that sends each request to another edge, and records playlists and frames."""

import asyncio
import re
import time
from typing import Any

from .media import FrameIdentity, FrameType, identify_payload
from .stream_context import EdgeSelector, StreamContext

REQUEST_TIMEOUT_S = 10.0
RELOAD_INTERVAL_RANGE_S = (0.3, 2.0)
RELOAD_COUNT_RANGE = (5, 60)
FETCH_PROBABILITY = 0.2
RETRY_DELAY_S = 1.0
# A broadcast without a publisher ends after the orphan timeout of 10 s and one more poll.
FINAL_ATTEMPT_COUNT = 30
# The type byte and the identity of a video payload, which follow its length.
VIDEO_HEADER_PATTERN = re.compile(rb"[\x65\x41]0000[0-9a-f]{12}")
LENGTH_BYTES = 4


def parse_playlist(text: str) -> dict[str, Any]:
    entries, tags = [], []
    for line in text.splitlines():
        if line.startswith(("#EXTINF", "#EXT-X-GAP")) or line == "#EXT-X-DISCONTINUITY":
            tags.append(line)
        elif line and not line.startswith("#"):
            is_gap = "#EXT-X-GAP" in tags
            tags = [tag for tag in tags if tag != "#EXT-X-GAP"]
            entries.append({"url": line, "tags": tags, "is_gap": is_gap})
            tags = []
    first_number = re.search(r"#EXT-X-MEDIA-SEQUENCE:(\d+)", text)
    return {
        "first_number": int(first_number[1]) if first_number else 0, "entries": entries,
        "is_ended": "#EXT-X-ENDLIST" in text,
    }


def find_video_frames(stream: str, content: bytes) -> list[FrameIdentity]:
    """Identify the video samples of a fragmented MP4 segment."""
    frames = []
    for match in VIDEO_HEADER_PATTERN.finditer(content):
        start = match.start() - LENGTH_BYTES
        end = match.start() + int.from_bytes(content[start:match.start()], "big")
        frames.append(identify_payload(stream, content[start:end], FrameType(match[0][0])))
    return frames


class HlsClient:
    def __init__(self, stream: StreamContext, is_final: bool) -> None:
        self.stream = stream
        self.is_final = is_final
        self.edges = EdgeSelector(stream)
        token = stream.deployment.create_token(stream.name, "replay").decode()
        self.original_url = f"index.m3u8?token={token}"

    async def send_request(self, url: str) -> tuple[str, bytes, dict[str, Any]]:
        """Return the URL after a redirect, the body, and the fields of the request's event."""
        edge, carrier = self.edges.choose_edge(), self.stream.choose_carrier("http")
        fields = {"start_time": time.monotonic(), "edge": edge.name, "is_final": self.is_final}
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                path = f"/replay/{self.stream.name}/{url}"
                header, body = await carrier.send_request(edge, "GET", path)
        except (OSError, EOFError) as error:
            self.edges.record_failure(edge)
            return url, b"", fields | {"error": str(error) or type(error).__name__}
        if location := re.search(r"\nLocation: (\S+)", header):
            return await self.send_request(location[1])
        length = re.search(r"\nContent-Length: (\d+)", header)
        is_truncated = length and int(length[1]) != len(body)
        return url, body, fields | {"error": "truncated" if is_truncated else None}

    async def load_playlist(self, url: str) -> tuple[str, dict[str, Any]]:
        url, body, fields = await self.send_request(url)
        playlist = parse_playlist("" if fields["error"] else body.decode())
        self.stream.recorder.write_event(
            "playlist", url=url, is_original=url == self.original_url, **fields, **playlist
        )
        return url, playlist

    async def fetch_entry(self, url: str) -> bool:
        _, body, fields = await self.send_request(url)
        frames = [] if fields["error"] else find_video_frames(self.stream.name, body)
        self.stream.recorder.write_event("hls_fetch", url=url, frames=frames, **fields)
        return not fields["error"]

    async def follow_playlists(self) -> None:
        """Open the original URL, reload the result for some time, and start again."""
        generator = self.stream.generator
        while True:
            url = self.original_url
            for _ in range(generator.randint(*RELOAD_COUNT_RANGE)):
                await asyncio.sleep(generator.uniform(*RELOAD_INTERVAL_RANGE_S))
                url, playlist = await self.load_playlist(url)
                if playlist["entries"] and generator.random() < FETCH_PROBABILITY:
                    await self.fetch_entry(playlist["entries"][-1]["url"])

    async def fetch_ended_playlist(self) -> None:
        for _ in range(FINAL_ATTEMPT_COUNT):
            url, playlist = await self.load_playlist(self.original_url)
            # The target of a redirect omits the late parts.
            if url == self.original_url and playlist["is_ended"]:
                break
            await asyncio.sleep(RETRY_DELAY_S)
        for entry in playlist["entries"]:
            if not entry["is_gap"]:
                await self.fetch_entry(entry["url"])
