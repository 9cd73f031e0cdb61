"""The record: one JSON object per line, with its `kind` and its monotonic `time`."""

import json
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Event = dict[str, Any]


class Recorder:
    def __init__(self, path: Path) -> None:
        self.file = path.open("a")

    def write_event(self, kind: str, **fields: object) -> None:
        """Append an event; its time is the current time unless `fields` has one."""
        self.file.write(json.dumps({"kind": kind, "time": time.monotonic(), **fields}) + "\n")

    def flush_events(self) -> None:
        self.file.flush()


def read_events(path: Path, kind_prefix: str = "") -> Iterator[Event]:
    """Skip an incomplete last line, so that a record can be checked while it is written."""
    prefix = '{"kind": "' + kind_prefix
    with path.open() as file:
        lines = (line for line in file if line.startswith(prefix) and line.endswith("\n"))
        yield from map(json.loads, lines)
