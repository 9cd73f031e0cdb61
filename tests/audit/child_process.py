"""A client program whose lifetime is that of a context."""

import asyncio
import contextlib
import signal
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any


@contextlib.asynccontextmanager
async def start_child_process(
    command: list[str | Path], stop_signal: signal.Signals = signal.SIGKILL, **pipes: Any
) -> AsyncIterator[asyncio.subprocess.Process]:
    process = await asyncio.create_subprocess_exec(*command, **pipes)
    try:
        yield process
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.send_signal(stop_signal)
        await process.communicate()
        if process.stdin:
            with contextlib.suppress(BrokenPipeError):
                await process.stdin.wait_closed()


@contextlib.asynccontextmanager
async def run_child_process(
    command: list[str | Path], stop_signal: signal.Signals = signal.SIGKILL
) -> AsyncIterator[asyncio.StreamReader]:
    """Yield the standard output of `command`."""
    async with start_child_process(
        command, stop_signal, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.DEVNULL
    ) as process:
        yield process.stdout
