"""Extracts the part of a stream's record that explains its violations."""

import gzip
import json
from pathlib import Path

from .history import Violation
from .record import Event

EVIDENCE_DIRECTORY = "evidence"
# Frames are kept for this long before and after a violation.
CONTEXT_S = 4
FRAME_EVENTS = ("send", "frame")


def write_evidence(record_path: Path, events: list[Event], violations: list[Violation]) -> None:
    """Keep the frames near `violations` and every other event."""
    seconds = {
        int(violation.time) + offset
        for violation in violations for offset in range(-CONTEXT_S, CONTEXT_S + 1)
    }
    path = record_path.parent / EVIDENCE_DIRECTORY / (record_path.name + ".gz")
    with gzip.open(path, "wt") as file:
        for event in events:
            if int(event["time"]) in seconds:
                print(json.dumps(event), file=file)
            elif event["kind"] not in FRAME_EVENTS:
                summary = {name: event[name] for name in event if name not in ("frames", "keys")}
                print(json.dumps(summary), file=file)
