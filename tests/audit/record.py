"""The record: one JSON object per line, with its `kind` and its monotonic `time`."""

import itertools
import json
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Event = dict[str, Any]
# Events that are parsed together share their key strings.
PARSE_BATCH_SIZE = 4096


class Recorder:
    def __init__(self, path: Path) -> None:
        self.file = path.open("a")

    def write_event(self, kind: str, **fields: object) -> None:
        """Append an event; its time is the current time unless `fields` has one."""
        self.file.write(json.dumps({"kind": kind, "time": time.monotonic(), **fields}) + "\n")

    def flush_events(self) -> None:
        self.file.flush()

    def end_record(self) -> None:
        """Mark the record as complete; the checker rejects one without the mark."""
        self.write_event("end")
        self.file.close()


def read_events(path: Path, kind_prefix: str = "") -> Iterator[Event]:
    """Skip an incomplete last line, so that a record can be checked while it is written."""
    prefix = '{"kind": "' + kind_prefix
    with path.open() as file:
        lines = (line for line in file if line.startswith(prefix) and line.endswith("\n"))
        while batch := ",".join(itertools.islice(lines, PARSE_BATCH_SIZE)):
            yield from json.loads(f"[{batch}]")
