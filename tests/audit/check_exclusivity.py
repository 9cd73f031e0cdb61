"""The two rules of docs/internals/sessions.md, which hold under every fault."""

import math
from collections.abc import Iterator

from .history import REFUSED_TICKET_REASON, History, Violation

PROMISE = "single_publisher"


def check_exclusivity(history: History) -> Iterator[Violation]:
    yield from check_epochs(history)
    yield from check_tickets(history)
    for use, time, session_id, index in list_frame_uses(history):
        session = history.sessions[session_id]
        excess_s = session.send_times[index] - session.supersession_time
        if excess_s > 0:
            detail = f"session {session_id} sent frame {index} {excess_s:.3f} s after a takeover"
            yield Violation(PROMISE, f"superseded_frame_{use}", time, detail)


def list_frame_uses(history: History) -> Iterator[tuple[str, float, int, int]]:
    """Yield the use, its time, the session and the frame index."""
    for viewer in history.viewers.values():
        for frame in history.list_received_frames(viewer):
            yield "delivered", frame["time"], frame["session"], frame["index"]
    for key, time in history.acknowledgement_times.items():
        if segment := history.segments.get(key):
            yield "acknowledged", time, segment["session"], segment["last_index"]
    for fetch in history.fetches + history.hls_fetches:
        for session, index, _ in fetch["frames"]:
            if history.was_sent(session, index):
                yield "replayed", fetch["time"], session, index


def check_tickets(history: History) -> Iterator[Violation]:
    """Only the last third of a secret rotation's restarts invalidates tickets."""
    times = sorted(fault.start_time for fault in history.faults if fault.kind == "secret_change")
    removal_time = times[len(times) * 2 // 3] if times else math.inf
    for session in history.sessions.values():
        if session.end_reason.startswith(REFUSED_TICKET_REASON) and session.end_time < removal_time:
            yield Violation(PROMISE, "refused_ticket", session.end_time, f"session {session.id}")


def check_epochs(history: History) -> Iterator[Violation]:
    epochs = [(session, session.epoch) for session in history.accepted_sessions if session.epoch]
    for session, epoch in epochs:
        for other, other_epoch in epochs:
            detail = None
            shares_generation = epoch[0] == other_epoch[0] and epoch[1] != other_epoch[1]
            if session.id > other.id and epoch == other_epoch:
                rule, detail = "shared_epoch", "has the epoch of"
            elif session.id > other.id and shares_generation:
                rule, detail = "shared_generation", "has the generation of"
            elif session.start_time > other.accept_time and epoch < other_epoch:
                rule, detail = "lower_epoch_accepted", "started after the acceptance of"
            if detail:
                detail = f"session {session.id} {epoch} {detail} session {other.id} {other_epoch}"
                yield Violation(PROMISE, rule, session.accept_time, detail)
    for viewer in history.viewers.values():
        for frame in history.list_received_frames(viewer):
            session = history.sessions[frame["session"]]
            expected = session.epoch or []
            if frame.get("epoch", expected)[:len(expected)] != expected:
                yield Violation(PROMISE, "wrong_epoch", frame["time"], f"{session.epoch} {frame}")
