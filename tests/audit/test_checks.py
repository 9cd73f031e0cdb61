"""Each rule of the checker fails on a record that breaks it, and passes on a correct one."""

from collections.abc import Callable

import pytest

from .check_timing import Measurements
from .history import History
from .media import create_payload, identify_payload
from .record import Event
from .report import check_history
from .schedule import Fault

FRAME_INTERVAL_S, DELAY_S = 0.04, 0.1
FRAMES_PER_SESSION = 200
FIRST_SESSION, SECOND_SESSION, NATIVE_VIEWER, FLV_VIEWER = 1, 2, 3, 4
START_TIMES = {FIRST_SESSION: 0.0, SECOND_SESSION: 8.0}
SEGMENT_KEY = [1, 7, 0]
Mutation = Callable[[list[Event]], object]


def create_record() -> list[Event]:
    """Return two consecutive sessions, a viewer of each protocol and one replayed segment."""
    events: list[Event] = []

    def add_event(kind: str, time: float, **fields: object) -> None:
        events.append({"kind": kind, "time": time, **fields})

    for viewer, protocol in ((NATIVE_VIEWER, "native"), (FLV_VIEWER, "flv")):
        add_event("viewer_start", 0, viewer=viewer, protocol=protocol)
        add_event("viewer_connect", 0, viewer=viewer, edge="egress")
    for session, time in START_TIMES.items():
        epoch = [session, 7, 0, 9]
        add_event(
            "session_start", time, session=session, protocol="native", edge="ingest", cause="switch"
        )
        add_event("accept", time + 0.01, session=session, epoch=epoch)
        for index in range(FRAMES_PER_SESSION):
            send_time = time + 0.02 + index * FRAME_INTERVAL_S
            add_event("send", send_time, session=session, index=index, is_keyframe=index % 10 == 0)
            frame = {"session": session, "index": index, "is_intact": True, "is_presented": True}
            frame["sequence"] = index
            arrival_time, time_ms = send_time + DELAY_S, int(send_time * 1000)
            add_event("frame", arrival_time, viewer=FLV_VIEWER, timestamp_ms=time_ms, **frame)
            add_event("frame", arrival_time, viewer=NATIVE_VIEWER, epoch=epoch, **frame)
    add_event("segment", 2, session=FIRST_SESSION, key=SEGMENT_KEY, digest="a", last_index=1)
    add_event("acknowledgement", 3, session=FIRST_SESSION, key=SEGMENT_KEY)
    request = {"start_time": 20, "is_final": True, "errors": []}
    add_event("listing", 21, keys=[SEGMENT_KEY], **request)
    add_event("fetch", 21, key=SEGMENT_KEY, digest="a", frames=[[1, 0, True]], **request)
    return events


def find_rules(*mutations: Mutation, faults: tuple[Fault, ...] = ()) -> set[str]:
    events = create_record()
    for mutate in mutations:
        mutate(events)
    history = History(sorted(events, key=lambda event: float(event["time"])), list(faults))
    violations = check_history(history, Measurements(), checks_timing=True, is_complete=True)
    return {f"{violation.promise}/{violation.rule}" for violation in violations}


def select_events(events: list[Event], selector: Event) -> list[Event]:
    return [event for event in events if selector.items() <= event.items()]


def update_events(selector: Event, **changes: object) -> Mutation:
    def mutate(events: list[Event]) -> None:
        for event in select_events(events, selector):
            event.update(changes)

    return mutate


def duplicate_event(selector: Event, **changes: object) -> Mutation:
    return lambda events: events.append(select_events(events, selector)[0] | changes)


def select_frame(viewer: int, index: int, session: int = FIRST_SESSION) -> Event:
    return {"kind": "frame", "viewer": viewer, "session": session, "index": index}


def remove_frame(viewer: int, index: int) -> Mutation:
    return lambda events: events.remove(select_events(events, select_frame(viewer, index))[0])


def expire_frames(indexes: range, session: int = FIRST_SESSION) -> Mutation:
    def mutate(events: list[Event]) -> None:
        for index in indexes:
            update_events(select_frame(NATIVE_VIEWER, index, session), is_presented=False)(events)

    return mutate


FETCH, LISTING = {"kind": "fetch"}, {"kind": "listing"}
SECOND_ACCEPT = {"kind": "accept", "session": SECOND_SESSION}
LAST_FRAME = select_frame(FLV_VIEWER, FRAMES_PER_SESSION - 1, SECOND_SESSION)
SUPERSEDED_SEND = update_events({"kind": "send", "session": FIRST_SESSION, "index": 199}, time=8.05)
LATE_FRAME = update_events(LAST_FRAME, time=16.49)
STALL = expire_frames(range(50, 80))
VIOLATIONS: dict[str, list[Mutation]] = {
    "order/corrupt_frame": [update_events(select_frame(FLV_VIEWER, 5), is_intact=False)],
    "order/repeated_or_reordered_frame": [update_events(select_frame(FLV_VIEWER, 5), time=0.37)],
    "order/repeated_sequence": [duplicate_event(select_frame(NATIVE_VIEWER, 5))],
    "order/older_session": [update_events(select_frame(FLV_VIEWER, 199), time=8.13)],
    "order/decreasing_timestamp": [update_events(LAST_FRAME, timestamp_ms=0)],
    "deadline/unreported_gap": [remove_frame(FLV_VIEWER, 5)],
    "deadline/omitted_sequence": [remove_frame(NATIVE_VIEWER, 5)],
    "deadline/late_frame": [LATE_FRAME],
    "deadline/on_time_ratio": [expire_frames(range(9, 200, 10))],
    "single_publisher/superseded_frame_delivered": [SUPERSEDED_SEND],
    "single_publisher/superseded_frame_acknowledged": [
        SUPERSEDED_SEND, update_events({"kind": "segment"}, last_index=199),
    ],
    "single_publisher/superseded_frame_replayed": [
        SUPERSEDED_SEND, update_events(FETCH, frames=[[1, 199, True]]),
    ],
    "single_publisher/lower_epoch_accepted": [update_events(SECOND_ACCEPT, epoch=[0, 7, 0, 9])],
    "single_publisher/shared_epoch": [update_events(SECOND_ACCEPT, epoch=[1, 7, 0, 9])],
    "single_publisher/wrong_epoch": [update_events(SECOND_ACCEPT, epoch=[3, 7, 0, 9])],
    "single_publisher/reconnect": [expire_frames(range(50), SECOND_SESSION)],
    "single_publisher/switch_stall": [expire_frames(range(50), SECOND_SESSION)],
    "single_publisher/join": [expire_frames(range(110))],
    "durability/unpublished_segment_acknowledged": [
        duplicate_event({"kind": "acknowledgement"}, key=[1, 7, 1]),
    ],
    "durability/failed_listing": [update_events(LISTING, keys=None)],
    "durability/unlisted_segment": [update_events(LISTING, keys=[])],
    "durability/failed_fetch": [update_events(FETCH, digest=None)],
    "durability/lost_segment": [update_events(FETCH, is_final=False)],
    "durability/wrong_bytes": [update_events(FETCH, digest="b")],
    "durability/corrupt_frame": [update_events(FETCH, frames=[[1, 0, False]])],
    "durability/reordered_frames": [update_events(FETCH, frames=[[1, 1, True], [1, 0, True]])],
    "stall/stall": [STALL],
}


def test_correct_record_has_no_violation() -> None:
    assert find_rules() == set()


@pytest.mark.parametrize("rule", VIOLATIONS)
def test_violation_is_found(rule: str) -> None:
    assert rule in find_rules(*VIOLATIONS[rule])


def test_overlapping_faults_excuse_only_time() -> None:
    first, second = (Fault("kill", 0, 20, [node], []) for node in ("a", "b"))
    assert "stall/stall" in find_rules(STALL, faults=(first,))
    assert find_rules(STALL, faults=(first, second)) == set()
    for rule in ("deadline/late_frame", "order/older_session", "durability/lost_segment"):
        assert rule in find_rules(*VIOLATIONS[rule], faults=(first, second))


def test_payload_verification_detects_changed_bytes() -> None:
    payload = create_payload("stream", 3, 4, False, 500)
    assert identify_payload("stream", payload, False) == (3, 4, True)
    assert not identify_payload("other", payload, False).is_intact
    assert not identify_payload("stream", payload, True).is_intact
    assert not identify_payload("stream", payload[:-1], False).is_intact
    assert not identify_payload("stream", payload[:-1] + bytes([payload[-1] ^ 1]), False).is_intact
