"""Every acknowledged segment is listed and replayed with the bytes that were published."""

import math
from collections.abc import Iterator

from .history import NAME_MOVE, History, Violation, count_sites, get_key, is_single_failure
from .record import Event

PROMISE = "durability"
# For this long after a disk loss, its segments may have one copy.
REPAIR_S = 120.0


def check_durability(history: History) -> Iterator[Violation]:
    for key, time in history.acknowledgement_times.items():
        if key not in history.segments:
            yield Violation(PROMISE, "unpublished_segment_acknowledged", time, str(key))
    for listing in history.listings:
        yield from check_listing(history, listing)
    for fetch in history.fetches:
        yield from check_fetch(history, fetch)


def is_within_fault_limit(history: History, request: Event) -> bool:
    """Return whether at most one site was unavailable or under repair during `request`."""
    start_time, end_time = request["start_time"], request["time"]
    if request["is_final"]:
        return True
    faults = [f for f in history.list_faults(start_time, end_time) if f.kind != NAME_MOVE]
    if not is_single_failure(faults):
        return False
    # Every site stays reachable without one of its links.
    failed_nodes = [
        node for fault in faults if "link" not in fault.kind
        for node in min(fault.nodes, fault.peers or fault.nodes, key=count_sites)
    ]
    failed_nodes += [
        node for fault in history.list_faults(start_time - REPAIR_S, end_time)
        if fault.kind in ("lost_disk", "stale_disk") for node in fault.nodes
    ]
    return count_sites(failed_nodes) + is_removing_nodes(history, start_time, end_time) <= 1


def is_removing_nodes(history: History, start_time: float, end_time: float) -> bool:
    """A removal lasts until a node reports that the change, and so its repair, is complete."""
    for change in history.topology_changes:
        is_refused = str(change["error"]).startswith("4")
        if change["removes_nodes"] and not is_refused and change["start_time"] < end_time:
            if start_time < change["start_time"] + REPAIR_S and not any(
                completion["version"] > change["base_version"] and completion["time"] < start_time
                for completion in history.topology_completions
            ):
                return True
    return False


def check_listing(history: History, listing: Event) -> Iterator[Violation]:
    """Beyond the fault limit, a listing may fail or state a loss. It never omits a segment."""
    must_succeed = is_within_fault_limit(history, listing)
    if listing["keys"] is None:
        if must_succeed:
            yield Violation(PROMISE, "failed_listing", listing["time"], str(listing["errors"]))
        return
    listed_keys = set(map(get_key, listing["keys"]))
    missing_keys = set(map(get_key, listing.get("missing_keys", []))) if must_succeed else set()
    for key, time in history.list_retained_segments(listing["time"]).items():
        if time < listing["start_time"] and (key not in listed_keys or key in missing_keys):
            rule = "segment_listed_as_missing" if key in missing_keys else "unlisted_segment"
            detail = f"{key}, acknowledged {listing['start_time'] - time:.1f} s earlier"
            yield Violation(PROMISE, rule, listing["time"], detail)


def is_truncated_by_moderator(history: History, fetch: Event) -> bool:
    """An edge stores the start of a stopped publisher's open segment, and does not confirm it."""
    key = get_key(fetch["key"])
    is_confirmed = history.confirmation_times.get(key, math.inf) < fetch["start_time"]
    if is_confirmed or not history.moderations:
        return False
    segment, frames = history.segments[key], fetch["frames"]
    indexes = range(segment["first_index"], segment["last_index"])
    return bool(frames and frames == [[segment["session"], i, True] for i in indexes[:len(frames)]])


def check_fetch(history: History, fetch: Event) -> Iterator[Violation]:
    key, time = get_key(fetch["key"]), fetch["time"]
    if fetch["digest"] is None:
        is_acknowledged = history.confirmation_times.get(key, time) < fetch["start_time"]
        is_retained = not history.may_be_deleted(key[0], time)
        if is_acknowledged and is_retained and is_within_fault_limit(history, fetch):
            yield Violation(PROMISE, "failed_fetch", time, f"{key} {fetch['errors']}")
        return
    frames = fetch["frames"]
    has_other_bytes = key in history.segments and history.segments[key]["digest"] != fetch["digest"]
    if has_other_bytes and not is_truncated_by_moderator(history, fetch):
        yield Violation(PROMISE, "wrong_bytes", time, str(key))
    elif not all(is_intact and history.was_sent(s, index) for s, index, is_intact in frames):
        yield Violation(PROMISE, "corrupt_frame", time, str(key))
    elif frames != sorted(frames) or len(set(map(tuple, frames))) < len(frames):
        yield Violation(PROMISE, "reordered_frames", time, str(key))


def check_final_replay(history: History) -> Iterator[Violation]:
    """Apply to a complete record only."""
    replayed = {get_key(f["key"]) for f in history.fetches if f["is_final"] and f["digest"]}
    for key, time in history.list_retained_segments().items():
        if key not in replayed:
            yield Violation(PROMISE, "lost_segment", time, str(key))
    final_fetches = (fetch for fetch in history.fetches if fetch["is_final"])
    frames = {(session, index) for f in final_fetches for session, index, _ in f["frames"]}
    for session in history.sessions.values():
        if session.epoch and history.may_be_deleted(session.epoch[0]):
            continue
        if (time := session.complete_acknowledgement_time) < math.inf:
            indexes = [i for i in range(len(session.send_times)) if (session.id, i) not in frames]
            if indexes:
                yield Violation(PROMISE, "lost_frames", time, f"session {session.id}: {indexes}")
