"""A client program whose lifetime is that of a context."""

import asyncio
import contextlib
import signal
from collections.abc import AsyncIterator
from pathlib import Path


@contextlib.asynccontextmanager
async def run_child_process(
    command: list[str | Path], stop_signal: signal.Signals = signal.SIGKILL
) -> AsyncIterator[asyncio.StreamReader]:
    """Yield the standard output of `command`."""
    process = await asyncio.create_subprocess_exec(
        *command, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.DEVNULL
    )
    try:
        yield process.stdout
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.send_signal(stop_signal)
        await process.communicate()
