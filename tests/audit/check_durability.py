"""Every acknowledged segment is listed and replayed with the bytes that were published."""

import math
from collections.abc import Iterator

from .history import History, Violation, get_key, is_single_failure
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
    faults = history.list_faults(start_time, end_time)
    faults += [
        fault for fault in history.list_faults(start_time - REPAIR_S, end_time)
        if fault.kind in ("lost_disk", "stale_disk") and fault not in faults
    ]
    has_removal = any(
        change["removes_nodes"] and start_time - REPAIR_S < change["start_time"] < end_time
        for change in history.topology_changes
    )
    return bool(request["is_final"]) or is_single_failure(faults) and not (has_removal and faults)


def check_listing(history: History, listing: Event) -> Iterator[Violation]:
    if not is_within_fault_limit(history, listing):
        return
    if listing["keys"] is None:
        yield Violation(PROMISE, "failed_listing", listing["time"], str(listing["errors"]))
        return
    listed_keys = set(map(get_key, listing["keys"]))
    for key, time in history.list_retained_segments(listing["time"]).items():
        if time < listing["start_time"] and key not in listed_keys:
            detail = f"{key}, acknowledged {listing['start_time'] - time:.1f} s earlier"
            yield Violation(PROMISE, "unlisted_segment", listing["time"], detail)


def check_fetch(history: History, fetch: Event) -> Iterator[Violation]:
    key, time = get_key(fetch["key"]), fetch["time"]
    if fetch["digest"] is None:
        is_acknowledged = history.confirmation_times.get(key, time) < fetch["start_time"]
        is_retained = not history.may_be_deleted(key[0], time)
        if is_acknowledged and is_retained and is_within_fault_limit(history, fetch):
            yield Violation(PROMISE, "failed_fetch", time, f"{key} {fetch['errors']}")
        return
    frames = fetch["frames"]
    if key in history.segments and history.segments[key]["digest"] != fetch["digest"]:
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
