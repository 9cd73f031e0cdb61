"""Targets that the documents state beyond the promises. A miss is reported and fails no audit."""

from collections.abc import Iterator

from .history import HARMLESS_FAULTS, History, Viewer, Violation, has_edge_failed, is_single_failure

TARGET = "target"
# A gap is reported at most this long after the send of its frames.
MAX_GAP_DELAY_S = 1.0
LOSSLESS_FAULTS = (*HARMLESS_FAULTS, "graceful_restart", "secret_change")


def check_targets(history: History) -> Iterator[Violation]:
    for viewer in history.viewers.values():
        if viewer.protocol == "native":
            yield from check_gaps(history, viewer)
    yield from check_session_ends(history)


def check_gaps(history: History, viewer: Viewer) -> Iterator[Violation]:
    """A link failure, a disk fault, a clock step or a planned change loses no frame."""
    has_frame = False
    for event in viewer.events:
        has_frame |= event["kind"] == "frame"
        if event["kind"] != "gap":
            continue
        interval = event["time"] - MAX_GAP_DELAY_S, event["time"]
        faults, sessions = history.list_faults(*interval), history.list_sessions(*interval)
        edges = [client.get_edge(interval[0]) for client in (*sessions, viewer)]
        if (
            is_single_failure(faults) and all(fault.kind in LOSSLESS_FAULTS for fault in faults)
            and len(sessions) == 1 and not any(has_edge_failed(faults, edge) for edge in edges)
        ):
            cause = faults[0].kind if faults else "no_fault"
            rule = f"gap/{cause if has_frame else 'before_first_frame'}"
            yield Violation(TARGET, rule, event["time"], f"{edges} {event}")


def check_session_ends(history: History) -> Iterator[Violation]:
    """One failure ends no accepted session of another edge (docs/internals/sessions.md)."""
    for session in history.accepted_sessions:
        if session.end_reason.partition(":")[0] in ("", "cancelled", "ended", "superseded"):
            continue
        faults = history.list_faults(session.end_time, session.end_time)
        # SRT gives no reason for closing a connection.
        successors = history.list_sessions(session.end_time, session.end_time)
        if session.protocol == "srt" and any(other.id > session.id for other in successors):
            continue
        if is_single_failure(faults) and not has_edge_failed(faults, session.edge):
            detail = f"session {session.id} at {session.edge}: {session.end_reason}"
            yield Violation(TARGET, "interrupted_session", session.end_time, detail)
