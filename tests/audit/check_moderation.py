"""The promises of docs/guides/control-api.md about stops, bans and revocations."""

from collections.abc import Iterator

from .check_exclusivity import list_frame_uses
from .history import History, Session, Violation, has_edge_failed, is_single_failure
from .record import Event
from .schedule import RESTART_FAULTS

PROMISE = "moderation"
MAX_NOTICE_DELAY_S = 1.0
MAX_REVOCATION_DELAY_S = 2.0
# A viewer's watch has reached the stream's cell after this time.
WATCH_SETUP_S = 1.0
# A stop and a start this close can count as simultaneous.
MAX_SIMULTANEOUS_S = 0.5
REFUSAL_STATUSES = (401, 403)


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
    yield from check_stopped_sessions(history)
    yield from check_token_probes(history)


def check_stopped_sessions(history: History) -> Iterator[Violation]:
    """A delayed stop ends no later broadcast. The run's last request can lack its event."""
    stops = [request for request in history.moderations if request["action"] != "revocation"]
    record_end_time = max(request["end_time"] for request in history.moderations)
    for session in history.accepted_sessions:
        if session.end_reason.startswith("stopped") and session.end_time < record_end_time:
            if not any(
                stop["start_time"] <= session.end_time
                and session.start_time <= stop["time"] + MAX_SIMULTANEOUS_S
                for stop in stops
            ):
                detail = f"session {session.id}"
                yield Violation(PROMISE, "unrequested_stop", session.end_time, detail)


def check_token_probes(history: History) -> Iterator[Violation]:
    revoked_ids = {r.get("user_id") for r in history.moderations if r["action"] == "revocation"}
    for probe in history.token_probes:
        is_revoked = probe["user_id"] in revoked_ids
        if is_revoked != (probe["status"] in REFUSAL_STATUSES):
            rule = "lost_revocation" if is_revoked else "unrequested_revocation"
            yield Violation(PROMISE, rule, probe["time"], str(probe))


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
    """A paused or cut-off edge has until the end of its recovery, and a restarted one has no time.

    A site that the reply calls pending is also cut off if a partition separates it from the
    request's node.
    """
    start_time = time - MAX_REVOCATION_DELAY_S - history.measure_lag(request["time"], time)
    faults = [f for f in history.list_faults(start_time, time) if f.kind not in RESTART_FAULTS]
    is_cut_off = edge.rpartition("-")[0] in request.get("pending_sites", []) and any(
        "partition" in fault.kind and (edge in fault.nodes) != (request["node"] in fault.nodes)
        for fault in faults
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
