"""Each exemption of the checker covers its documented case, and no neighboring one."""

import pytest

from .schedule import Fault
from .test_checks import (
    FIRST_SESSION, FLV_VIEWER, LAST_FRAME, LATE_FRAME, LIBRARY_VIEWER, NATIVE_VIEWER, SEGMENT_KEY,
    Mutation, expire_frames, find_rules, insert_event, remove_frame, update_events,
)

TRANSIT_FAILURE = Fault("kill", 0, 20, ["transit-0"], [])
OTHER_FAILURE = Fault("kill", 0, 20, ["other-0"], [])
EARLIER_DISK_LOSS = Fault("lost_disk", -30, 1, ["other-0"], [])
LINK_FAILURE = Fault("link_removal", 0, 20, ["transit-0"], ["other-0"])
NAME_MOVE = Fault("name_move", 2, 0, [], [])


def set_publisher_protocol(protocol: str) -> Mutation:
    return update_events({"kind": "session_start"}, protocol=protocol)


def insert_listing(**fields: object) -> Mutation:
    return insert_event("listing", 11, start_time=10, is_final=False, errors=[], **fields)


def test_late_frame_is_found_in_a_run_without_time_bounds() -> None:
    assert find_rules(LATE_FRAME, checks_timing=False) == {"deadline/late_frame"}
    stop = insert_event("moderation", 30, action="stop", start_time=30, end_time=30, generation=2)
    assert find_rules(LATE_FRAME, stop) == {"deadline/late_frame"}


def test_unreported_last_frames_are_found_in_a_run_without_time_bounds() -> None:
    end = insert_event("session_end", 7.99, session=FIRST_SESSION, reason="ended")
    rules = find_rules(remove_frame(FLV_VIEWER, 199), end, checks_timing=False)
    assert rules == {"deadline/unreported_last_frames"}


@pytest.mark.parametrize("lag_time, is_late", [(15.98, False), (16.15, True), (16.38, False)])
def test_only_a_lag_at_the_send_or_the_arrival_excuses_a_late_frame(
    lag_time: float, is_late: bool
) -> None:
    lag = insert_event("lag", lag_time + 0.15, start_time=lag_time)
    rules = find_rules(update_events(LAST_FRAME, time=16.55), lag)
    assert ("deadline/late_frame" in rules) == is_late


@pytest.mark.parametrize(
    "protocol, faults, lost_ranges, expected_rules",
    [
        ("rtmp", [TRANSIT_FAILURE], [(50, 80)], {"stall/missed_keyframe"}),
        ("rtmp", [TRANSIT_FAILURE], [(50, 130)], {"stall/keyframe_wait"}),
        ("rtmp", [], [(50, 80)], {"stall/stall"}),
        ("whip", [TRANSIT_FAILURE], [(50, 80)], {"stall/stall"}),
        (
            "rtmp", [TRANSIT_FAILURE], [(50, 80), (100, 130)],
            {"stall/missed_keyframe", "stall/keyframe_wait"},
        ),
    ],
)
def test_fault_explains_one_wait_for_a_keyframe_that_cannot_be_requested(
    protocol: str, faults: list[Fault], lost_ranges: list[tuple[int, int]], expected_rules: set[str]
) -> None:
    losses = [remove_frame(FLV_VIEWER, i) for bounds in lost_ranges for i in range(*bounds)]
    mutations = LIBRARY_VIEWER, set_publisher_protocol(protocol), *losses
    assert find_rules(*mutations, faults=tuple(faults)) == expected_rules


@pytest.mark.parametrize("protocol, is_stall", [("native", True), ("whip", True), ("rtmp", False)])
def test_undecodable_video_is_progress_only_without_keyframe_requests(
    protocol: str, is_stall: bool
) -> None:
    keyframe_losses = expire_frames(range(50, 80, 10))
    rules = find_rules(set_publisher_protocol(protocol), keyframe_losses)
    assert ("stall/stall" in rules) == is_stall


@pytest.mark.parametrize(
    "is_stopped, is_confirmed, indexes, is_violation",
    [
        (True, False, [2, 3], False), (False, False, [2, 3], True), (True, True, [2, 3], True),
        (True, False, [3, 4], True), (True, False, [2, 4], True), (True, False, [2, 3, 4, 5], True),
    ],
)
def test_only_an_unconfirmed_segment_of_a_moderated_stream_may_be_truncated(
    is_stopped: bool, is_confirmed: bool, indexes: list[int], is_violation: bool
) -> None:
    segment = {"session": FIRST_SESSION, "key": [1, 7, 1]}
    stop = insert_event("moderation", 30, action="stop", start_time=30, end_time=30, generation=2)
    rules = find_rules(
        insert_event("segment", 2, digest="a", first_index=2, last_index=5, **segment),
        *[stop] * is_stopped, *[insert_event("acknowledgement", 3, **segment)] * is_confirmed,
        insert_event(
            "fetch", 21, start_time=20, is_final=True, key=segment["key"], digest="b",
            frames=[[FIRST_SESSION, index, True] for index in indexes],
        ),
    )
    assert ("durability/wrong_bytes" in rules) == is_violation


@pytest.mark.parametrize("end_index, is_violation", [(90, False), (110, True)])
def test_move_of_a_name_has_the_bound_of_a_reconnect(end_index: int, is_violation: bool) -> None:
    rules = find_rules(expire_frames(range(50, end_index)), faults=(NAME_MOVE,))
    assert rules == ({"single_publisher/switch_stall"} if is_violation else set())


def test_no_fault_excuses_a_listing_that_omits_a_segment() -> None:
    faults = TRANSIT_FAILURE, OTHER_FAILURE
    assert find_rules(insert_listing(keys=[]), faults=faults) == {"durability/unlisted_segment"}
    stated_loss = insert_listing(keys=[SEGMENT_KEY], missing_keys=[SEGMENT_KEY])
    assert find_rules(stated_loss, faults=faults) == set()


@pytest.mark.parametrize(
    "faults, may_fail",
    [
        ([EARLIER_DISK_LOSS, TRANSIT_FAILURE], True), ([EARLIER_DISK_LOSS, OTHER_FAILURE], False),
        ([EARLIER_DISK_LOSS, LINK_FAILURE], False), ([Fault("name_move", 9, 0, [], [])], False),
    ],
)
def test_listing_may_fail_only_without_two_sites(faults: list[Fault], may_fail: bool) -> None:
    rules = find_rules(insert_listing(keys=None), faults=tuple(faults))
    assert rules == (set() if may_fail else {"durability/failed_listing"})


@pytest.mark.parametrize(
    "fault, error, completed_version, may_fail",
    [
        (TRANSIT_FAILURE, None, 1, True), (TRANSIT_FAILURE, "503 ", 1, True),
        (TRANSIT_FAILURE, None, 2, False), (TRANSIT_FAILURE, "409 ", 1, False),
        (LINK_FAILURE, None, 1, False),
    ],
)
def test_removal_counts_as_a_failure_until_it_is_complete(
    fault: Fault, error: str | None, completed_version: int, may_fail: bool
) -> None:
    change = {"start_time": 4, "removes_nodes": True, "base_version": 1, "error": error}
    rules = find_rules(
        insert_listing(keys=None), insert_event("topology_change", 5, **change),
        insert_event("topology_change_completion", 8, version=completed_version), faults=(fault,),
    )
    assert rules == (set() if may_fail else {"durability/failed_listing"})


@pytest.mark.parametrize(
    "fault, pending_sites, may_serve",
    [
        (Fault("pause", 13, 1, ["egress-0"], []), [], True),
        (Fault("kill", 13, 1, ["egress-0"], []), ["egress"], False),
        (Fault("region_partition", 13, 1, ["api-0"], ["egress-0", "a-0"]), ["egress"], True),
        (Fault("region_partition", 13, 1, ["api-0"], ["egress-0", "a-0"]), [], False),
        (Fault("site_partition", 13, 1, ["a-0"], ["egress-0", "api-0"]), ["egress"], False),
    ],
)
def test_only_a_paused_or_cut_off_edge_may_serve_a_revoked_viewer(
    fault: Fault, pending_sites: list[str], may_serve: bool
) -> None:
    revocation = insert_event(
        "moderation", 13.5, action="revocation", start_time=13.4, end_time=20, node="api-0",
        pending_sites=pending_sites,
    )
    edges = [update_events({"viewer": v}, edge="egress-0") for v in (NATIVE_VIEWER, FLV_VIEWER)]
    rules = find_rules(revocation, *edges, faults=(fault,))
    assert ("moderation/revoked_viewer_served" not in rules) == may_serve
