"""Each rule of the checker fails on a record that breaks it, and passes on a correct one."""

import gzip
import json
import random
from collections.abc import Callable
from pathlib import Path

import pytest

from .check_events import check_ends, check_events
from .check_timing import Measurements
from .check_topology import check_topology
from .history import REFUSED_TICKET_REASON, History, Session, has_edge_failed
from .last_mile_probe import load_unscheduled_outages
from .media import FrameType, create_payload, identify_payload
from .record import Event, Recorder
from .report import check_directory, check_history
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
        add_event("viewer_connect", 0, viewer=viewer, edge="egress", carrier="tcp")
    for session, time in START_TIMES.items():
        epoch = [session, 7, 0, 9]
        add_event(
            "session_start", time, session=session, protocol="native", carrier="tcp", edge="ingest",
            cause="switch",
        )
        add_event("accept", time + 0.01, session=session, epoch=epoch)
        for index in range(FRAMES_PER_SESSION):
            send_time = time + 0.02 + index * FRAME_INTERVAL_S
            frame_type = FrameType.DELTA if index % 10 else FrameType.KEYFRAME
            frame_type = FrameType.AUDIO if index % 2 else frame_type
            add_event("send", send_time, session=session, index=index, type=frame_type)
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
    request = {"edge": "egress", "url": "index.m3u8", "error": None}
    for time, is_final in ((4, False), (5, False), (21, True)):
        add_event(
            "playlist", time, start_time=time, is_final=is_final, is_original=is_final,
            is_ended=is_final, first_number=0, entries=[{"url": "a", "tags": []}], **request,
        )
    add_event("hls_fetch", 21, start_time=21, is_final=True, frames=[[1, 0, True]], **request)
    return events


def find_rules(
    *mutations: Mutation, faults: tuple[Fault, ...] = (), checks_timing: bool = True
) -> set[str]:
    events = create_record()
    for mutate in mutations:
        mutate(events)
    history = History(sorted(events, key=lambda event: float(event["time"])), list(faults))
    violations = check_history(history, Measurements(), checks_timing, is_complete=True)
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


def insert_event(kind: str, time: float, **fields: object) -> Mutation:
    return lambda events: events.append({"kind": kind, "time": time, **fields})


def select_frame(viewer: int, index: int, session: int = FIRST_SESSION) -> Event:
    return {"kind": "frame", "viewer": viewer, "session": session, "index": index}


def remove_frame(viewer: int, index: int) -> Mutation:
    return lambda events: events.remove(select_events(events, select_frame(viewer, index))[0])


def expire_frames(indexes: range, session: int = FIRST_SESSION) -> Mutation:
    def mutate(events: list[Event]) -> None:
        for index in indexes:
            update_events(select_frame(NATIVE_VIEWER, index, session), is_presented=False)(events)

    return mutate


def replace_with_decode_only_frames(events: list[Event]) -> None:
    """Report the second session's frames 0 to 5 as a gap, and send their video before frame 6."""
    for index in range(6):
        (frame,) = select_events(events, select_frame(NATIVE_VIEWER, index, SECOND_SESSION))
        if index % 2:
            events.remove(frame)
        else:
            frame.update(kind="decode_only_frame")
    insert_event("gap", 8.11, viewer=NATIVE_VIEWER, epoch=frame["epoch"], first=0, last=5)(events)


def update_decode_only_frame(frame_index: int, **changes: object) -> list[Mutation]:
    selector = {"kind": "decode_only_frame", "index": frame_index}
    return [replace_with_decode_only_frames, update_events(selector, **changes)]


FETCH, LISTING = {"kind": "fetch"}, {"kind": "listing"}
SECOND_ACCEPT = {"kind": "accept", "session": SECOND_SESSION}
LAST_FRAME = select_frame(FLV_VIEWER, FRAMES_PER_SESSION - 1, SECOND_SESSION)
SUPERSEDED_SEND = update_events({"kind": "send", "session": FIRST_SESSION, "index": 199}, time=8.05)
LATE_FRAME = update_events(LAST_FRAME, time=16.49)
STALL = expire_frames(range(50, 80))
LIBRARY_VIEWER = update_events({"kind": "viewer_start", "viewer": FLV_VIEWER}, protocol="library")
GAP = update_events(select_frame(NATIVE_VIEWER, 99), kind="gap", first=99, last=99)
SESSION_END = insert_event("session_end", 7, session=FIRST_SESSION, reason="unavailable: quorum")
FIRST_START = {"kind": "session_start", "session": FIRST_SESSION}
WHEP_VIEWER = [
    update_events({"kind": "viewer_start", "viewer": FLV_VIEWER}, protocol="whep"),
    *(remove_frame(FLV_VIEWER, index) for index in range(1, FRAMES_PER_SESSION, 2)),
]
MARK_DECODABLE = update_events({"kind": "frame", "viewer": NATIVE_VIEWER}, is_decodable=True)
RELOAD, HLS_FETCH = {"kind": "playlist", "time": 5}, {"kind": "hls_fetch"}
VIOLATIONS: dict[str, list[Mutation]] = {
    "order/corrupt_frame": [update_events(select_frame(FLV_VIEWER, 5), is_intact=False)],
    "order/repeated_or_reordered_frame": [update_events(select_frame(FLV_VIEWER, 5), time=0.37)],
    "order/repeated_sequence": [duplicate_event(select_frame(NATIVE_VIEWER, 5))],
    "order/older_session": [update_events(select_frame(FLV_VIEWER, 199), time=8.13)],
    "order/decreasing_timestamp": [update_events(LAST_FRAME, timestamp_ms=0)],
    "order/missing_keyframe": [
        update_events({"session": SECOND_SESSION, "index": 0}, type=FrameType.DELTA),
    ],
    "order/decode_only_corrupt": update_decode_only_frame(2, is_intact=False),
    "order/decode_only_broken_chain": update_decode_only_frame(2, index=1),
    "order/decode_only_not_in_gap": [
        replace_with_decode_only_frames, update_events({"kind": "gap"}, last=3),
    ],
    "order/decode_only_older_session": update_decode_only_frame(0, epoch=[1, 7, 0, 9]),
    "order/decode_only_unrequested": [
        replace_with_decode_only_frames,
        update_events({"viewer": NATIVE_VIEWER}, protocol="native_live_only"),
    ],
    "order/missing_reference": [MARK_DECODABLE, remove_frame(NATIVE_VIEWER, 4)],
    "order/repeated_picture": [
        MARK_DECODABLE,
        duplicate_event(select_frame(NATIVE_VIEWER, 0), kind="reference_frame", time=1),
    ],
    "order/corrupt_decoder_input": [
        duplicate_event(select_frame(NATIVE_VIEWER, 0), kind="reference_frame", is_intact=False),
    ],
    "order/unsent_frame_in_gap": [
        update_events(select_frame(NATIVE_VIEWER, 199), kind="gap", first=199, last=200),
    ],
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
    "single_publisher/shared_generation": [update_events(SECOND_ACCEPT, epoch=[1, 8, 0, 9])],
    "single_publisher/wrong_epoch": [update_events(SECOND_ACCEPT, epoch=[3, 7, 0, 9])],
    "single_publisher/reconnect": [expire_frames(range(50), SECOND_SESSION)],
    "single_publisher/switch_stall": [expire_frames(range(50), SECOND_SESSION)],
    "single_publisher/join": [expire_frames(range(110))],
    "durability/unpublished_segment_acknowledged": [
        duplicate_event({"kind": "acknowledgement"}, key=[1, 7, 1]),
    ],
    "durability/failed_listing": [update_events(LISTING, keys=None)],
    "durability/unlisted_segment": [update_events(LISTING, keys=[])],
    "durability/segment_listed_as_missing": [update_events(LISTING, missing_keys=[SEGMENT_KEY])],
    "durability/failed_fetch": [update_events(FETCH, digest=None)],
    "durability/lost_segment": [update_events(FETCH, is_final=False)],
    "durability/lost_frames": [insert_event("complete_acknowledgement", 8, session=FIRST_SESSION)],
    "durability/wrong_bytes": [update_events(FETCH, digest="b")],
    "durability/corrupt_frame": [update_events(FETCH, frames=[[1, 0, False]])],
    "durability/reordered_frames": [update_events(FETCH, frames=[[1, 1, True], [1, 0, True]])],
    "durability/failed_hls_request": [update_events(RELOAD, error="HTTP/1.1 503")],
    "durability/corrupt_hls_frame": [update_events(HLS_FETCH, frames=[[1, 0, False]])],
    "durability/missing_hls_frame": [update_events(HLS_FETCH, frames=[])],
    "durability/repeated_hls_frame": [
        update_events(FETCH, frames=[[1, 2, True]]),
        update_events(HLS_FETCH, frames=[[1, 2, True]] * 2),
    ],
    "playlists/removed_entry": [update_events(RELOAD, entries=[])],
    "playlists/changed_entry": [update_events(RELOAD, entries=[{"url": "b", "tags": []}])],
    "single_publisher/refused_ticket": [
        insert_event("session_end", 7, session=FIRST_SESSION, reason=REFUSED_TICKET_REASON),
    ],
    "playlists/reopened": [update_events({"kind": "playlist", "time": 4}, is_ended=True)],
    "playlists/no_end": [update_events({"kind": "playlist"}, is_ended=False)],
    "stall/stall": [STALL],
    "stall/library_viewer_exit": [
        LIBRARY_VIEWER, insert_event("viewer_disconnect", 16, viewer=FLV_VIEWER),
    ],
    "stall/library_publisher_exit": [
        insert_event("session_end", 7, session=FIRST_SESSION, reason="exited: status 1"),
    ],
    "target/gap/no_fault": [GAP],
    "target/gap/before_first_frame": [
        update_events(select_frame(NATIVE_VIEWER, 0), kind="gap", first=0, last=0),
    ],
    "target/interrupted_session": [SESSION_END],
}


def test_correct_record_has_no_violation() -> None:
    assert find_rules() == set()


@pytest.mark.parametrize("rule", VIOLATIONS)
def test_violation_is_found(rule: str) -> None:
    assert rule in find_rules(*VIOLATIONS[rule])


def test_whep_viewer_may_lack_only_audio() -> None:
    assert find_rules(*WHEP_VIEWER) == set()
    assert find_rules(*WHEP_VIEWER, remove_frame(FLV_VIEWER, 4)) == {"deadline/unreported_gap"}


def test_decode_only_frames_are_no_deliveries() -> None:
    rules = find_rules(replace_with_decode_only_frames)
    assert all(rule.startswith("target/") for rule in rules)
    rules = find_rules(replace_with_decode_only_frames, expire_frames(range(50), SECOND_SESSION))
    assert {"single_publisher/reconnect", "single_publisher/switch_stall"} <= rules


@pytest.mark.parametrize(
    "unknown_gap_time, joins_late, is_violation",
    [(8.1, True, False), (None, True, True), (8.115, True, True), (8.1, False, True)],
)
def test_decode_only_frames_before_the_first_position_need_an_unknown_gap(
    unknown_gap_time: float | None, joins_late: bool, is_violation: bool
) -> None:
    mutations = [replace_with_decode_only_frames, update_events({"kind": "gap"}, first=4)]
    if joins_late:
        mutations += [remove_frame(NATIVE_VIEWER, index) for index in range(FRAMES_PER_SESSION)]
    if unknown_gap_time:
        fields = {"viewer": NATIVE_VIEWER, "epoch": [SECOND_SESSION, 7, 0, 9]}
        mutations.append(insert_event("unknown_gap", unknown_gap_time, **fields))
    assert ("order/decode_only_not_in_gap" in find_rules(*mutations)) == is_violation


@pytest.mark.parametrize("index", [0, 2, 4, 6])
def test_decode_only_chain_needs_every_frame_up_to_the_live_one(index: int) -> None:
    selector = {"viewer": NATIVE_VIEWER, "session": SECOND_SESSION, "index": index}
    assert "order/decode_only_broken_chain" in find_rules(
        replace_with_decode_only_frames,
        lambda events: events.remove(select_events(events, selector)[0]),
    )


def test_decode_only_frame_of_a_superseded_session_is_found() -> None:
    assert "single_publisher/superseded_frame_delivered" in find_rules(
        SUPERSEDED_SEND, remove_frame(FLV_VIEWER, 199),
        update_events(select_frame(NATIVE_VIEWER, 199), kind="decode_only_frame"),
    )


@pytest.mark.parametrize("viewer", [NATIVE_VIEWER, FLV_VIEWER])
def test_last_frames_of_an_ended_broadcast_must_be_reported(viewer: int) -> None:
    rule = "deadline/unreported_last_frames"
    loss = remove_frame(viewer, 198), remove_frame(viewer, 199)
    end = insert_event("session_end", 7.99, session=FIRST_SESSION, reason="ended")
    assert rule not in find_rules(*loss)
    for node, is_violation in (("transit", True), ("ingest", False), ("egress", False)):
        rules = find_rules(*loss, end, faults=(Fault("pause", 7, 2, [node], []),))
        assert (rule in rules) == is_violation
    for last, is_violation in ((198, viewer == NATIVE_VIEWER), (199, False)):
        gap = insert_event("gap", 8.1, viewer=viewer, epoch=[1, 7, 0, 9], first=198, last=last)
        assert (rule in find_rules(*loss, end, gap)) == is_violation
    epoch = {"epoch": [1, 7, 0, 9]} if viewer == NATIVE_VIEWER else {}
    for time, is_violation in ((5, True), (8.1, False), (9, True)):
        gap = insert_event("unknown_gap", time, viewer=viewer, **epoch)
        assert (rule in find_rules(*loss, end, gap)) == is_violation


def test_unknown_gap_excuses_no_hole_within_a_session() -> None:
    gap = insert_event("unknown_gap", 0.32, viewer=NATIVE_VIEWER, epoch=[1, 7, 0, 9])
    assert "deadline/omitted_sequence" in find_rules(remove_frame(NATIVE_VIEWER, 5), gap)


def test_overlapping_faults_excuse_only_time() -> None:
    first, second = (Fault("kill", 0, 20, [node], []) for node in ("a", "b"))
    assert "stall/stall" in find_rules(STALL, faults=(first,))
    assert find_rules(STALL, faults=(first, second)) == set()
    for rule in ("deadline/late_frame", "order/older_session", "durability/lost_segment"):
        assert rule in find_rules(*VIOLATIONS[rule], faults=(first, second))


def test_partitioned_site_is_the_failed_side_whatever_its_node_count() -> None:
    faults = [Fault("one_way_site_partition", 0, 1, ["a-0", "b-0"], ["c-0", "c-1", "c-2"])]
    assert has_edge_failed(faults, "c-1")
    assert not has_edge_failed(faults, "a-0")


def test_audio_does_not_hide_a_video_stall() -> None:
    assert "stall/stall" in find_rules(expire_frames(range(50, 80, 2)))
    assert "stall/stall" not in find_rules(expire_frames(range(51, 81, 2)))


def test_failed_edge_must_not_be_offered_after_its_detection() -> None:
    faults = (Fault("kill", 1, 10, ["a"], []),)
    for time, edge, is_violation in ((6, "a", True), (6, "b", False), (1.5, "a", False)):
        reply = insert_event("edge_list", time, start_time=time, edge="c", offered_edges=[edge])
        rules = find_rules(reply, faults=faults)
        assert ("edge_selection/failed_edge_offered" in rules) == is_violation


def test_targets_depend_on_the_fault() -> None:
    short_stall = expire_frames(range(52, 60, 2)), expire_frames(range(50, 51))
    node_failure = Fault("kill", 0, 20, ["a"], [], is_part_of_site=True)
    assert "target/other_node_stall" in find_rules(*short_stall, faults=(node_failure,))
    assert find_rules(GAP, faults=(Fault("link_cut", 0, 20, ["a"], ["b"]),)) == {
        "target/gap/link_cut"
    }
    edge_failure = Fault("kill", 0, 20, ["ingest"], [], is_part_of_site=True)
    assert find_rules(*short_stall, GAP, SESSION_END, faults=(edge_failure,)) == set()


def test_client_lag_excuses_only_its_own_duration() -> None:
    assert "stall/stall" in find_rules(STALL, insert_event("lag", 2.6, start_time=2.5))
    rules = find_rules(STALL, insert_event("lag", 3.0, start_time=2.5))
    assert "stall/stall" not in rules and "target/client_lag" in rules


def test_short_client_lags_do_not_add_up() -> None:
    lags = [insert_event("lag", 2.25 + step / 10, start_time=2.2 + step / 10) for step in range(10)]
    assert "stall/stall" in find_rules(STALL, *lags)


@pytest.mark.parametrize("seed", range(20))
def test_random_frame_defect_is_found(seed: int) -> None:
    generator = random.Random(seed)
    viewer = generator.choice((NATIVE_VIEWER, FLV_VIEWER))
    index = generator.randrange(1, FRAMES_PER_SESSION - 1)
    frame = select_frame(viewer, index)
    later_time = DELAY_S + (index + 2) * FRAME_INTERVAL_S + generator.uniform(0, 7)
    for mutation in (
        remove_frame(viewer, index), duplicate_event(frame, time=later_time),
        update_events(frame, time=later_time), update_events(frame, session=SECOND_SESSION),
    ):
        assert any(rule.startswith(("order/", "deadline/")) for rule in find_rules(mutation))


def test_relay_crash_is_found(tmp_path: Path) -> None:
    recorder = Recorder(tmp_path / "ams-0.host")
    recorder.write_event("crash", node="ams-0")
    recorder.flush_events()
    assert list(check_directory(tmp_path, True, True).violations) == ["relay/crash"]


def test_unscheduled_outage_excuses_late_frames_only_at_its_edge(tmp_path: Path) -> None:
    for edge, is_excused in (("other", False), ("egress", True)):
        recorder = Recorder(tmp_path / f"{edge}.probe")
        recorder.write_event("outage", start_time=16, time=16.4)
        recorder.flush_events()
        outages = tuple(load_unscheduled_outages(tmp_path, []))
        rule = "deadline/late_frame_after_outage" if is_excused else "deadline/late_frame"
        assert find_rules(LATE_FRAME, faults=outages) == {rule}
    for kind, expected_count in (("site_outage", 0), ("power_loss", 0), ("kill", 2)):
        scheduled_fault = Fault(kind, 16, 1, ["other", "egress"], [])
        assert len(load_unscheduled_outages(tmp_path, [scheduled_fault])) == expected_count


def test_segment_that_the_admin_api_calls_durable_must_be_replayed() -> None:
    assert find_rules(insert_event("durable_segments", 5, new_keys=[SEGMENT_KEY])) == set()
    assert find_rules(insert_event("durable_segments", 5, new_keys=[[1, 7, 1]])) == {
        "durability/lost_segment", "durability/unlisted_segment"
    }


def test_srt_deadline_starts_at_the_send() -> None:
    srt_sessions = update_events({"kind": "session_start"}, protocol="srt")
    for time, is_violation in ((16.47, False), (16.49, True)):
        rules = find_rules(srt_sessions, update_events(LAST_FRAME, time=time))
        assert ("deadline/late_frame" in rules) == is_violation


def test_encoder_whose_edge_failed_gets_the_reconnect_bound() -> None:
    reconnect = (
        update_events({"kind": "session_start"}, protocol="srt", cause="failure"),
        update_events({"kind": "session_start", "session": SECOND_SESSION}, edge="other"),
        insert_event("session_end", 7.99, session=FIRST_SESSION, reason="disconnected"),
    )
    for node, frame_count, expected_rules in (
        ("ingest", 30, set()), ("ingest", 50, {"single_publisher/reconnect"}),
        ("transit", 30, {"stall/stall", "target/interrupted_session"}),
    ):
        stall = expire_frames(range(frame_count), SECOND_SESSION)
        rules = find_rules(*reconnect, stall, faults=(Fault("kill", 7.9, 1, [node], []),))
        assert rules - {"deadline/on_time_ratio"} == expected_rules


def test_library_publisher_may_omit_frames_only_at_a_failover() -> None:
    for time, is_violation in ((4.03, False), (3.9, True), (4.5, True)):
        rules = find_rules(
            update_events(FIRST_START, protocol="library"), remove_frame(FLV_VIEWER, 100),
            insert_event("library_accept", 0.03, session=FIRST_SESSION, edge="ingest"),
            insert_event("library_accept", time, session=FIRST_SESSION, edge="other"),
        )
        assert ("deadline/unreported_gap" in rules) == is_violation


def write_record(path: Path, events: list[Event], is_complete: bool = True) -> None:
    recorder = Recorder(path)
    for event in sorted(events, key=lambda event: float(event["time"])):
        recorder.write_event(**event)
    recorder.flush_events()
    if is_complete:
        recorder.end_record()


@pytest.mark.parametrize("interrupted_suffix", [".record", ".replay", None])
def test_interrupted_record_is_rejected(tmp_path: Path, interrupted_suffix: str | None) -> None:
    for suffix, events in ((".record", create_record()), (".replay", [])):
        write_record(tmp_path / f"stream{suffix}", events, suffix != interrupted_suffix)
    rules = list(check_directory(tmp_path, True, True).violations)
    assert rules == (["audit/incomplete_record"] if interrupted_suffix else [])


def test_evidence_has_only_the_frames_near_a_violation(tmp_path: Path) -> None:
    events = create_record()
    LATE_FRAME(events)
    write_record(tmp_path / "stream.record", events)
    delay = {"kind": "delay", "start_time": 16.4, "time": 16.45}
    write_record(tmp_path / "egress.probe", [delay], is_complete=False)
    (description,) = check_directory(tmp_path, True, False).violations["deadline/late_frame"]
    assert "probe of egress took 0.050s" in description
    with gzip.open(tmp_path / "evidence/stream.record.gz") as file:
        evidence = list(map(json.loads, file))
    assert select_events(evidence, LAST_FRAME) and select_events(evidence, FIRST_START)
    assert not select_events(evidence, select_frame(FLV_VIEWER, 0))
    assert "deadline/late_frame" in (tmp_path / "evidence/report.json").read_text()


def test_payload_verification_detects_changed_bytes() -> None:
    frame_type = FrameType.DELTA
    payload = create_payload("stream", 3, 4, frame_type, 500)
    assert identify_payload("stream", payload, frame_type) == (3, 4, True)
    assert not identify_payload("other", payload, frame_type).is_intact
    for other_type in (FrameType.KEYFRAME, FrameType.AUDIO):
        assert not identify_payload("stream", payload, other_type).is_intact
    for changed_payload in (payload[:-1], payload[:-1] + bytes([payload[-1] ^ 1])):
        assert not identify_payload("stream", changed_payload, frame_type).is_intact


@pytest.mark.parametrize(
    "action, reply_time, end_time, notice_time, expected_rules",
    [
        ("stop", 8.0, 8.0, 8.9, set()),
        ("stop", 8.0, 8.0, 9.1, {"late_stop_notice"}),
        ("stop", 6.0, 6.0, 7.1, {"late_stop_notice", "frame_delivered_after_stop"}),
        ("stop", 7.9, 7.9, 8.0, {"frame_delivered_after_stop"}),
        ("ban", 8.0, 8.005, 8.0, set()),
        ("ban", 8.0, 9.0, 8.0, {"frame_delivered_after_ban"}),
        ("revocation", 14.2, 20.0, 0.0, set()),
        ("revocation", 14.0, 20.0, 0.0, {"revoked_viewer_served"}),
        ("revocation", 5, 5.5, 0, {"frame_delivered_after_revocation", "revoked_viewer_served"}),
    ],
)
def test_moderation_rules(
    action: str, reply_time: float, end_time: float, notice_time: float, expected_rules: set[str]
) -> None:
    request = insert_event(
        "moderation", reply_time, action=action, start_time=reply_time - 0.1, end_time=end_time,
        generation=FIRST_SESSION,
    )
    viewers = (NATIVE_VIEWER, FLV_VIEWER)
    notices = [insert_event("stop_notice", notice_time, viewer=viewer) for viewer in viewers]
    assert find_rules(request, *notices) == {f"moderation/{rule}" for rule in expected_rules}


@pytest.mark.parametrize(
    "read_time, has_completion, expected_rules",
    [(9, True, set()), (7, True, {"end_of_live_broadcast"}), (9, False, {"missing_completion"})],
)
def test_end_event_rules(read_time: float, has_completion: bool, expected_rules: set[str]) -> None:
    epoch = {"generation": FIRST_SESSION, "start_nonce": "7"}
    events = {
        name: {"type": name, "time": 0, "read_time": read_time, "epoch": epoch}
        for name in ["broadcast.ended", *["recording.completed"] * has_completion]
    }
    violations = check_ends(History(create_record(), []), events, end_time=100)
    assert {violation.rule for violation in violations} == expected_rules


@pytest.mark.parametrize(
    "live_types, final_types, expected_rules",
    [
        ("started ended", "started ended", set()),
        ("started started ended", "started ended", set()),
        ("ended started", "started ended", {"event_out_of_order"}),
        ("started ended ended-2", "started ended ended-2", {"event_out_of_order"}),
        ("started ended", "started", {"lost_event"}),
        ("started", "started ended", {"skipped_event"}),
        ("", "", {"missing_start"}),
    ],
)
def test_event_rules(live_types: str, final_types: str, expected_rules: set[str]) -> None:
    def create_page(reader: str, ids: str) -> Event:
        epoch = {"generation": 7, "start_nonce": "a"}
        events = [
            {"id": name, "type": "broadcast." + name.partition("-")[0], "time": 0, "epoch": epoch}
            for name in ids.split()
        ]
        page = {"reader": reader, "events": events, "is_complete": True, "unix_time": 100}
        return {"kind": "event_page", "time": 9.0} | page

    history = History([create_page("live", live_types), create_page("final", final_types)], [])
    history.accepted_sessions = [
        Session(1, "native", "tcp", "a", "start", 0.0, 1.0, epoch=[7, 10, 1, 0], send_times=[5.0])
    ]
    assert {violation.rule for violation in check_events(history)} == expected_rules


@pytest.mark.parametrize(
    "generations, reply_time, expected_rules",
    [
        ([2, 2], 19.0, set()),
        ([0, 1], 20.5, {"deleted_hls_frame", "erased_segment_on_disk"}),
        (
            [1, 1], 19.0,
            {
                "deleted_segment_listed", "deleted_segment_fetched", "deleted_hls_frame",
                "erased_segment_on_disk",
            },
        ),
    ],
)
def test_deletion_rules(
    generations: list[int], reply_time: float, expected_rules: set[str]
) -> None:
    assert find_rules(
        insert_event("deletion_request", 18, generations=generations),
        insert_event("deletion", reply_time, generations=generations, is_erased=True),
        insert_event("disk_content", 22, node="ingest", generations=[1]),
    ) == {f"deletion/{rule}" for rule in expected_rules}


@pytest.mark.parametrize(
    "is_deleted, final_keys, status, is_violation",
    [(True, [], 404, False), (False, [], 404, True), (True, [SEGMENT_KEY], 404, True),
     (True, None, 404, True), (True, [], 503, True)],
)
def test_final_playlist_may_be_absent_only_after_a_deletion_of_every_segment(
    is_deleted: bool, final_keys: list[list[int]] | None, status: int, is_violation: bool
) -> None:
    deletion = (
        insert_event("deletion_request", 18, generations=[0, 2]),
        insert_event("deletion", 19, generations=[0, 2], is_erased=True),
    )
    rules = find_rules(
        *deletion * is_deleted, update_events({"kind": "listing"}, keys=final_keys),
        update_events({"kind": "playlist", "time": 21}, is_ended=False, error=f"HTTP {status} "),
    )
    assert ("playlists/no_end" in rules) == is_violation


def test_move_of_a_browser_excuses_no_missing_frame() -> None:
    browser = update_events({"kind": "viewer_start", "viewer": NATIVE_VIEWER}, protocol="browser")
    move = insert_event("viewer_move", 0.3, viewer=NATIVE_VIEWER, edge="other", carrier="websocket")
    assert find_rules(browser, move, MARK_DECODABLE) == set()
    assert find_rules(browser, move, remove_frame(NATIVE_VIEWER, 5)) == {
        "deadline/unreported_gap", "deadline/omitted_sequence",
    }


@pytest.mark.parametrize(
    "last_event, expected_rules",
    [
        ({"kind": "final_topology", "versions": {"a": 2, "b": 2}}, []),
        ({"kind": "final_topology", "versions": {"a": 2, "b": 1}}, ["lagging_node"]),
        ({"kind": "topology", "version": 1, "digest": "b"}, ["two_contents"]),
        ({"kind": "topology_change", "base_version": 1, "version": 3}, ["stale_file_accepted"]),
        ({"kind": "incomplete_topology_change"}, ["incomplete_change"]),
    ],
)
def test_topology_rules(last_event: Event, expected_rules: list[str]) -> None:
    events: list[Event] = [
        {"kind": "topology", "version": 1, "digest": "a"},
        {"kind": "topology_change", "base_version": 1, "version": 2}, last_event,
    ]
    events = [event | {"time": 0, "differences": ["add site"]} for event in events]
    assert [violation.rule for violation in check_topology(events)] == expected_rules


@pytest.mark.parametrize("listing_time, is_violation", [(17, True), (18.5, False)])
def test_segment_must_be_listed_until_its_deletion_is_requested(
    listing_time: float, is_violation: bool
) -> None:
    rules = find_rules(
        insert_event("deletion_request", 18, generations=[1, 1]),
        insert_event("listing", listing_time, start_time=16, is_final=False, keys=[], errors=[]),
    )
    assert rules == ({"durability/unlisted_segment"} if is_violation else set())


@pytest.mark.parametrize(
    "url, indexes, is_violation",
    [
        ("b&late=1", [0, 2, 4], False), ("b", [0, 2, 4], True), ("b&late=1", [4, 2], True),
        ("b&late=1", [2, 4], True), ("b&late=1", [0, 2, 2, 4], True),
        ("b&late=1", [0, 2, 0, 2, 4], True),
    ],
)
def test_only_the_start_of_a_late_part_may_repeat_pictures(
    url: str, indexes: list[int], is_violation: bool
) -> None:
    frames = [[FIRST_SESSION, index, True] for index in (0, 2)]
    rules = find_rules(
        update_events(FETCH, frames=frames), update_events(HLS_FETCH, frames=frames),
        duplicate_event(HLS_FETCH, url=url, frames=[[FIRST_SESSION, i, True] for i in indexes]),
    )
    assert rules == ({"durability/repeated_hls_frame"} if is_violation else set())
