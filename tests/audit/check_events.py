"""The promises of docs/guides/events.md."""

import collections
from collections.abc import Iterator

from .history import History, Violation, is_single_failure
from .record import Event

PROMISE = "events"
OPENING_TYPES = ("broadcast.started", "broadcast.resumed")
END_TYPES = ("broadcast.ended", "broadcast.resumption_ended")
# A session may have no events if its edge and its voters fail within a round trip.
MIN_SESSION_S = 1.0
# Two members need not agree on an event that is this recent.
MAX_SPREAD_S = 5.0
# `recording.completed` follows an end within 32 s, and after the recovery from a fault.
MAX_COMPLETION_DELAY_S = 45.0


def get_broadcast(event: Event) -> tuple[int, int]:
    return event["epoch"]["generation"], int(event["epoch"]["start_nonce"], 16)


def list_first_occurrences(history: History, reader: str) -> dict[str, Event]:
    events: dict[str, Event] = {}
    for page in history.event_pages:
        for event in page["events"] if page["reader"] == reader else []:
            events.setdefault(event["id"], event | {"read_time": page["time"]})
    return events


def check_sequence(events: dict[str, Event]) -> Iterator[Violation]:
    """Openings and ends alternate, and each broadcast starts once, after the earlier ones."""
    last_broadcast, is_open, ended_broadcasts = (0, 0), False, set()
    for event in events.values():
        broadcast, event_type = get_broadcast(event), event["type"]
        is_valid = {
            "broadcast.started": not is_open and broadcast > last_broadcast,
            "broadcast.ended": is_open and broadcast not in ended_broadcasts,
            "broadcast.resumed": not is_open and broadcast == last_broadcast,
            "broadcast.resumption_ended": is_open and broadcast in ended_broadcasts,
            "recording.completed": broadcast in ended_broadcasts,
        }[event_type]
        if not is_valid or (event_type in END_TYPES and broadcast != last_broadcast):
            yield Violation(PROMISE, "event_out_of_order", event["read_time"], str(event))
        if event_type in OPENING_TYPES:
            last_broadcast, is_open = broadcast, True
        elif event_type in END_TYPES:
            is_open = False
            ended_broadcasts.add(broadcast)


def check_ends(history: History, events: dict[str, Event], end_time: float) -> Iterator[Violation]:
    """Compare the ends with the clients' record. `end_time` is the Unix time of the last read."""
    types = collections.defaultdict(set)
    for event in events.values():
        types[get_broadcast(event)].add(event["type"])
    last_send_times: dict[tuple[int, ...], float] = collections.defaultdict(float)
    for viewer in history.viewers.values():
        for frame in history.list_valid_frames(viewer):
            session = history.sessions[frame["session"]]
            key = tuple((session.epoch or [])[:2])
            last_send_times[key] = max(last_send_times[key], session.send_times[frame["index"]])
    recorded_broadcasts = {key[:2] for key in history.list_retained_segments()}
    for event in (event for event in events.values() if event["type"] == "broadcast.ended"):
        broadcast = get_broadcast(event)
        if "broadcast.resumed" in types[broadcast]:
            continue
        if last_send_times[broadcast] > event["read_time"]:
            yield Violation(PROMISE, "end_of_live_broadcast", event["read_time"], str(event))
        if (
            broadcast in recorded_broadcasts and "recording.completed" not in types[broadcast]
            and event["time"] < end_time - MAX_COMPLETION_DELAY_S
        ):
            yield Violation(PROMISE, "missing_completion", event["read_time"], str(event))


def check_events(history: History) -> Iterator[Violation]:
    """The reader "live" has followed the run. The reader "final" has started after its end."""
    live, final = (list_first_occurrences(history, reader) for reader in ("live", "final"))
    yield from check_sequence(live)
    yield from check_sequence(final)
    last_pages = {page["reader"]: page for page in history.event_pages}
    if "final" not in last_pages:
        return
    if not all(page["is_complete"] for page in last_pages.values()):
        yield Violation(PROMISE, "events_unavailable", history.end_time, "after the run")
        return
    end_time = min(page["unix_time"] for page in last_pages.values()) - MAX_SPREAD_S
    for rule, events, others in (("lost_event", live, final), ("skipped_event", final, live)):
        for event in events.values():
            if event["id"] not in others and event["time"] < end_time:
                yield Violation(PROMISE, rule, event["read_time"], str(event))
    yield from check_ends(history, live, end_time)
    started = {get_broadcast(event) for event in final.values()}
    for session in history.accepted_sessions:
        last_send_time = max(session.send_times, default=0.0)
        served_s = min(last_send_time, session.supersession_time) - session.accept_time
        faults = history.list_faults(session.accept_time, session.accept_time + MIN_SESSION_S)
        if session.epoch and (served_s >= MIN_SESSION_S or is_single_failure(faults)):
            if (session.epoch[0], session.epoch[1]) not in started:
                detail = f"session {session.id} with epoch {session.epoch}"
                yield Violation(PROMISE, "missing_start", session.accept_time, detail)
