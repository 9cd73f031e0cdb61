"""The last frames of a broadcast that its publisher ended are delivered or reported."""

from collections.abc import Iterator

from .check_timing import MAX_RECONNECT_S, is_flv_edge_failed
from .history import History, Viewer, Violation, has_edge_failed, is_single_failure
from .record import Event

# A frame has the time of its arrival, and a gap that of its recording.
MAX_RECORDING_DELAY_S = 0.1


def check_broadcast_ends(history: History) -> Iterator[Violation]:
    """A frame was ingested if any viewer received it or a later one."""
    last_indexes = {s.id: 0 for s in history.sessions.values() if s.end_reason == "ended"}
    for viewer in history.viewers.values():
        for frame in viewer.list_frames():
            if frame["session"] in last_indexes:
                last_indexes[frame["session"]] = max(last_indexes[frame["session"]], frame["index"])
    for viewer in history.viewers.values():
        # The library's output has no gap reports, and WHEP's follow only with the next frame.
        if viewer.protocol in ("library", "whep"):
            continue
        for frame, gaps in list_last_frames(viewer):
            missing_count = last_indexes.get(frame["session"], frame["index"]) - frame["index"]
            if (
                missing_count > 0 and is_report_required(history, viewer, frame)
                and not any(covers_last_frame(gap, frame, missing_count) for gap in gaps)
                and not has_unknown_end(viewer, frame)
            ):
                detail = f"{missing_count} frames after {frame}"
                yield Violation("deadline", "unreported_last_frames", frame["time"], detail)


def list_last_frames(viewer: Viewer) -> Iterator[tuple[Event, list[Event]]]:
    """Yield each frame whose successor is of another session, and the gaps between the two."""
    last_frame: Event | None = None
    gaps = []
    for event in viewer.events:
        if event["kind"] == "gap":
            gaps.append(event)
        elif event["kind"] == "frame":
            if last_frame and last_frame["session"] != event["session"]:
                yield last_frame, gaps
            last_frame, gaps = event, []


def covers_last_frame(gap: Event, frame: Event, missing_count: int) -> bool:
    """An FLV gap has no position."""
    return "epoch" not in frame or (
        gap["epoch"] == frame["epoch"] and gap["last"] >= frame["sequence"] + missing_count
    )


def has_unknown_end(viewer: Viewer, frame: Event) -> bool:
    """Return whether a gap of unknown length comes between `frame` and the next frame."""
    next_time = next(f["time"] for f in viewer.list_frames() if f["time"] >= frame["time"]
                     and f["session"] != frame["session"])
    return any(
        frame["time"] <= gap["time"] <= next_time + MAX_RECORDING_DELAY_S
        and gap.get("epoch") == frame.get("epoch")
        for gap in viewer.unknown_gaps
    )


def is_report_required(history: History, viewer: Viewer, frame: Event) -> bool:
    """Return whether the viewer had a healthy path to the session's edge before a successor."""
    session = history.sessions[frame["session"]]
    send_time = session.send_times[frame["index"]]
    faults = history.list_faults(send_time, session.end_time)
    if (
        not is_single_failure(faults) or has_edge_failed(faults, session.get_edge(send_time))
        or is_flv_edge_failed(viewer, faults)
    ):
        return False
    return (
        not has_edge_failed(faults, viewer.get_edge(frame["time"]))
        or session.supersession_time > session.end_time + MAX_RECONNECT_S
    )
