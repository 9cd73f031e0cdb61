"""Checks that hold under every fault: frame order, frame contents and gap reports."""

from collections.abc import Iterator

from .history import NATIVE_VIEWER_PROTOCOLS, History, Viewer, Violation
from .media import FrameType
from .record import Event

# A frame of the library's new attempt can be read before the log line of its acceptance.
MAX_LOG_DELAY_S = 0.1


def check_order(history: History) -> Iterator[Violation]:
    for viewer in history.viewers.values():
        yield from check_published_order(history, viewer)
        yield from check_keyframes(history, viewer)
        if viewer.protocol in (*NATIVE_VIEWER_PROTOCOLS, "browser"):
            yield from check_sequence_numbers(viewer)
            yield from check_gap_numbers(history, viewer)
        if viewer.protocol in ("library", "browser"):
            for event in viewer.disconnections:
                yield Violation("stall", "library_viewer_exit", event["time"], str(event))
    for session in history.sessions.values():
        if session.end_reason.startswith("exited"):
            yield Violation("stall", "library_publisher_exit", session.end_time, session.end_reason)


def check_published_order(history: History, viewer: Viewer) -> Iterator[Violation]:
    """Judge by the identities in the payloads, which no relay interprets."""
    previous: Event | None = None
    previous_sessions = set()
    may_skip = True
    for event in viewer.events:
        if event["kind"] != "frame":
            may_skip = True
            continue
        rule = None
        if not event["is_intact"] or not history.was_sent(event["session"], event["index"]):
            yield Violation("order", "corrupt_frame", event["time"], str(event))
            continue
        session = history.sessions[event["session"]]
        if previous and previous["session"] == session.id:
            expected_index = event["index"] - 1
            if viewer.protocol == "whep":  # WebRTC carries no AAC.
                expected_index = session.get_previous_video_index(event["index"])
            if event["index"] <= previous["index"]:
                rule = "repeated_or_reordered_frame"
            elif previous["index"] < expected_index and not (
                # No edge ingests the frames between two attempts of the library.
                may_skip or session.has_failed_over(
                    session.send_times[previous["index"]], event["time"] + MAX_LOG_DELAY_S
                )
            ):
                yield Violation("deadline", "unreported_gap", event["time"], f"{previous} {event}")
        elif previous:
            previous_sessions.add(previous["session"])
            previous_session = history.sessions[previous["session"]]
            if session.id in previous_sessions or previous_session.is_higher_than(session):
                rule = "older_session"
        if previous and event.get("timestamp_ms", 0) < previous.get("timestamp_ms", 0):
            rule = rule or "decreasing_timestamp"
        if rule:
            yield Violation("order", rule, event["time"], f"{previous} {event}")
        # The output of `zephyr watch` has no gap reports.
        previous, may_skip = event, viewer.protocol == "library"


def check_keyframes(history: History, viewer: Viewer) -> Iterator[Violation]:
    """The video of each session begins with a keyframe, or after a gap report."""
    session_id, has_gap = None, False
    for event in viewer.events:
        # A native client detects by itself what it missed between two connections.
        has_gap |= event["kind"] == "gap" or (
            event["kind"] == "viewer_connect" and event is not viewer.events[0]
        )
        if event["kind"] != "frame" or not history.was_sent(event["session"], event["index"]):
            continue
        frame_type = history.sessions[event["session"]].frame_types[event["index"]]
        # check_decoder_input finds the keyframe of a frame that is marked as decodable.
        is_excused = has_gap or event.get("is_decodable")
        if frame_type == FrameType.DELTA and event["session"] != session_id and not is_excused:
            yield Violation("order", "missing_keyframe", event["time"], str(event))
        if frame_type != FrameType.AUDIO:
            session_id, has_gap = event["session"], False


def check_gap_numbers(history: History, viewer: Viewer) -> Iterator[Violation]:
    """A gap names no frame that was not sent. Only a native publisher knows its frames' numbers."""
    sessions = [session for session in history.accepted_sessions if session.protocol == "native"]
    for gap in (event for event in viewer.events if event["kind"] == "gap"):
        if any(s.epoch == gap["epoch"] and gap["last"] >= len(s.send_times) for s in sessions):
            yield Violation("order", "unsent_frame_in_gap", gap["time"], str(gap))


def check_sequence_numbers(viewer: Viewer) -> Iterator[Violation]:
    """Positions rise across connections; within one, frames and gaps omit no number."""
    position: tuple[list[int], int] | None = None
    is_new_connection = True
    for event in viewer.events:
        if event["kind"] == "viewer_connect":
            is_new_connection = True
            continue
        epoch = event["epoch"]
        is_gap = event["kind"] == "gap"
        first, last = (event["first"], event["last"]) if is_gap else (event["sequence"],) * 2
        if position and (epoch, first) <= position:
            yield Violation("order", "repeated_sequence", event["time"], f"{position} {event}")
        elif position and not is_new_connection:
            if first != (position[1] + 1 if epoch == position[0] else 0):
                detail = f"{position} {event}"
                yield Violation("deadline", "omitted_sequence", event["time"], detail)
        position, is_new_connection = (epoch, last), False
