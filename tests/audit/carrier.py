"""The transports below the client protocols: TCP or TLS, and WebSocket for the native protocol."""

import asyncio
import contextlib
import re
import ssl
from collections.abc import AsyncIterator
from dataclasses import dataclass
from typing import Any

from .deployment import CERTIFICATE_NAME, HTTP_PORT, TLS_PORTS, Node


class RedirectError(ConnectionError):
    """A response with status 307. The argument is its Location."""


@dataclass(frozen=True)
class Carrier:
    tls_context: ssl.SSLContext | None
    uses_websocket: bool
    # The client library gets no fallback to TCP.
    uses_quic: bool = False

    def get_name(self) -> str:
        name = "quic" if self.uses_quic else "tls" if self.tls_context else "tcp"
        return name + "+websocket" * self.uses_websocket

    def get_connection_arguments(self, edge: Node, port_offset: int) -> dict[str, Any]:
        """Return asyncio's arguments; `port_offset` is that of the protocol without TLS."""
        if not self.tls_context:
            return {"host": edge.host, "port": edge.base_port + port_offset}
        return {
            "host": edge.host, "port": edge.base_port + TLS_PORTS[port_offset],
            "ssl": self.tls_context, "server_hostname": CERTIFICATE_NAME,
        }

    @contextlib.asynccontextmanager
    async def open_connection(
        self, edge: Node, port_offset: int
    ) -> AsyncIterator[tuple[asyncio.StreamReader, asyncio.StreamWriter]]:
        arguments = self.get_connection_arguments(edge, port_offset)
        reader, writer = await asyncio.open_connection(**arguments)
        try:
            yield reader, writer
        finally:
            writer.transport.abort()

    @contextlib.asynccontextmanager
    async def open_response(
        self, edge: Node, method: str, path: str, body: str = "", port_offset: int = HTTP_PORT,
        token: str = "", content_type: str = "application/sdp",
    ) -> AsyncIterator[tuple[str, asyncio.StreamReader]]:
        """Yield the HTTP header and the body. Raise ConnectionError unless 2xx or 302."""
        fields = f"Content-Type: {content_type}\r\nContent-Length: {len(body)}\r\n" if body else ""
        fields += f"Authorization: Bearer {token}\r\n" if token else ""
        async with self.open_connection(edge, port_offset) as (reader, writer):
            # An HTTP/1.0 response has no chunked coding.
            writer.write(f"{method} {path} HTTP/1.0\r\n{fields}\r\n{body}".encode())
            header = (await reader.readuntil(b"\r\n\r\n")).decode()
            if location := re.match(r"\S+ 307 .*\nLocation: (\S+)", header, re.DOTALL | re.I):
                raise RedirectError(location[1])
            if not header.split()[1].startswith(("2", "302")):
                raise ConnectionError(header.splitlines()[0])
            yield header, reader

    async def send_request(self, *arguments: Any, **options: Any) -> tuple[str, bytes]:
        """Return the header and the whole body of `open_response`."""
        async with self.open_response(*arguments, **options) as (header, reader):
            return header, await reader.read()
