"""The promises of docs/guides/control-api.md about stops, bans and revocations."""

from collections.abc import Iterator

from .check_exclusivity import list_frame_uses
from .history import History, Session, Violation, has_edge_failed, is_single_failure
from .record import Event

PROMISE = "moderation"
MAX_NOTICE_DELAY_S = 1.0
MAX_REVOCATION_DELAY_S = 2.0
# A viewer's watch has reached the stream's cell after this time.
WATCH_SETUP_S = 1.0


def check_moderation(history: History) -> Iterator[Violation]:
    for use, time, session_id, index in list_frame_uses(history):
        session = history.sessions[session_id]
        send_time = session.send_times[index]
        for request in history.moderations:
            if send_time > request["time"] and is_forbidden(history, request, session, send_time):
                detail = f"session {session_id} sent it {send_time - request['time']:.3f} s later"
                yield Violation(PROMISE, f"frame_{use}_after_{request['action']}", time, detail)
    for request in history.moderations:
        is_revocation = request["action"] == "revocation"
        yield from (check_revoked_viewers if is_revocation else check_notices)(history, request)


def is_forbidden(history: History, request: Event, session: Session, send_time: float) -> bool:
    """`send_time` is after the reply to `request`."""
    if request["action"] == "revocation":
        has_revoked_token = session.accept_time < request["end_time"]
        return has_revoked_token and is_revocation_due(history, request, session.edge, send_time)
    is_earlier = session.accept_time < request["start_time"] or (
        session.epoch is not None and session.epoch[0] <= request["generation"]
    )
    # An encoder sends frames before its acceptance, which may follow the ban.
    is_banned = request["action"] == "ban" and session.accept_time < request["end_time"]
    return is_earlier or is_banned


def is_revocation_due(history: History, request: Event, edge: str, time: float) -> bool:
    """An edge that has failed since the request has until the end of its recovery.

    So has one that the reply calls pending, if a partition separates its site from other sites.
    """
    start_time = time - MAX_REVOCATION_DELAY_S - history.measure_lag(request["time"], time)
    faults = history.list_faults(start_time, time)
    is_cut_off = edge.rpartition("-")[0] in request.get("pending_sites", []) and any(
        "partition" in fault.kind for fault in faults
    )
    return bool(start_time > request["time"]) and not (is_cut_off or has_edge_failed(faults, edge))


def check_revoked_viewers(history: History, request: Event) -> Iterator[Violation]:
    for viewer in history.viewers.values():
        connection_time = 0.0
        for event in viewer.events:
            time = event["time"]
            if event["kind"] == "viewer_connect":
                connection_time = time
            elif (
                time > request["time"] and connection_time < request["end_time"] - WATCH_SETUP_S
                or request["time"] < time < request["end_time"]
            ) and is_revocation_due(history, request, viewer.get_edge(time), time):
                detail = f"viewer {viewer.id}, {time - request['time']:.3f} s later"
                yield Violation(PROMISE, "revoked_viewer_served", time, detail)
                break


def check_notices(history: History, request: Event) -> Iterator[Violation]:
    start_time = request["start_time"] - WATCH_SETUP_S
    end_time = request["time"] + MAX_NOTICE_DELAY_S
    end_time += history.measure_lag(request["time"], end_time)
    faults = history.list_faults(start_time, end_time)
    if end_time > history.end_time or not is_single_failure(faults):
        return
    for viewer in history.viewers.values():
        changes = viewer.connections + viewer.disconnections
        if not (
            any(start_time <= event["time"] <= end_time for event in changes)
            or has_edge_failed(faults, viewer.get_edge(start_time))
            or any(start_time <= event["time"] <= end_time for event in viewer.stop_notices)
        ):
            yield Violation(PROMISE, "late_stop_notice", end_time, f"viewer {viewer.id}")
