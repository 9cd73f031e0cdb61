"""Checks of decode-only frames, which hold under every fault.

These frames are not in `Viewer.events`, so no other check counts one as a delivery or a gap.
"""

import itertools
from collections.abc import Iterator

from .history import History, Viewer, Violation
from .media import FrameType
from .record import Event


def check_decode_only_frames(history: History) -> Iterator[Violation]:
    for viewer in history.viewers.values():
        for event_index, frames in viewer.decode_only_frames.items():
            for rule in list_broken_rules(history, viewer, event_index):
                detail = f"{frames[0]} to {frames[-1]}"
                yield Violation("order", f"decode_only_{rule}", frames[0]["time"], detail)


def list_broken_rules(history: History, viewer: Viewer, event_index: int) -> Iterator[str]:
    frames = viewer.decode_only_frames[event_index]
    earlier_events, later_events = viewer.events[:event_index], viewer.events[event_index:]
    if viewer.protocol != "native":
        yield "unrequested"
    if not all(f["is_intact"] and history.was_sent(f["session"], f["index"]) for f in frames):
        yield "corrupt"
        return
    # The end of the connection can prevent the live frame.
    successors = [event for event in later_events[:1] if event["kind"] != "viewer_connect"]
    if not is_reference_chain(history, frames + successors):
        yield "broken_chain"
    if not all(
        was_reported_as_gap(frame, earlier_events) or is_in_initial_gap(frame, viewer)
        for frame in frames
    ):
        yield "not_in_gap"
    epoch = frames[0]["epoch"]
    if (
        any(event.get("epoch", epoch) > epoch for event in earlier_events)
        or any(event.get("epoch", epoch) < epoch for event in later_events)
    ):
        yield "older_session"


def is_reference_chain(history: History, events: list[Event]) -> bool:
    """Return whether `events` are a keyframe and the consecutive video frames of its session."""
    first = events[0]
    session = history.sessions[first["session"]]
    return session.frame_types[first["index"]] == FrameType.KEYFRAME and all(
        event.get("session") == session.id and event["epoch"] == first["epoch"]
        and history.was_sent(session.id, event["index"])
        and session.frame_types[event["index"]] != FrameType.AUDIO
        and session.get_previous_video_index(event["index"]) == previous["index"]
        and event["sequence"] > previous["sequence"]
        for previous, event in itertools.pairwise(events)
    )


def was_reported_as_gap(frame: Event, events: list[Event]) -> bool:
    return any(
        event["epoch"] == frame["epoch"] and event["first"] <= frame["sequence"] <= event["last"]
        for event in events if event["kind"] == "gap"
    )


def is_in_initial_gap(frame: Event, viewer: Viewer) -> bool:
    """An unknown gap before a viewer's first position reports that session's earlier frames."""
    start = next((event for event in viewer.events if event["kind"] != "viewer_connect"), None)
    return (
        start is not None and start["kind"] == "gap" and start["epoch"] == frame["epoch"]
        and frame["sequence"] < start["first"]
        and any(
            gap["epoch"] == start["epoch"] and gap["time"] <= start["time"]
            for gap in viewer.unknown_gaps
        )
    )
