"""From docs/guides/replay.md: a playlist only appends, and replays every confirmed segment."""

import collections
from collections.abc import Iterator

from .check_durability import is_within_fault_limit
from .history import History, Violation, get_key, has_edge_failed
from .media import FrameType
from .record import Event

PROMISE = "playlists"
LATE_PARAMETER = "&late=1"
# A session and the index of one of its frames.
Position = tuple[int, int]


def check_playlists(history: History) -> Iterator[Violation]:
    replies = collections.defaultdict(list)
    for playlist in history.playlists:
        if not playlist["error"] and not playlist["is_original"]:
            replies[playlist["url"]].append(playlist)
    for playlists in replies.values():
        for previous, playlist in zip(playlists, playlists[1:]):
            if rule := find_reload_violation(previous, playlist):
                detail = f"at {previous['edge']}, then at {playlist['edge']}"
                yield Violation(PROMISE, rule, playlist["time"], detail)
    for request in history.playlists + history.hls_fetches:
        faults = history.list_faults(request["start_time"], request["time"])
        if (
            request["error"] and " 5" in request["error"]
            and is_within_fault_limit(history, request)
            and not has_edge_failed(faults, request["edge"])
        ):
            detail = f"{request['kind']} at {request['edge']}: {request['error']}"
            yield Violation("durability", "failed_hls_request", request["time"], detail)
    for fetch in history.hls_fetches:
        if not all(is_intact and history.was_sent(s, i) for s, i, is_intact in fetch["frames"]):
            yield Violation("durability", "corrupt_hls_frame", fetch["time"], fetch["url"])


def find_reload_violation(previous: Event, playlist: Event) -> str | None:
    """The audit trims no recording, so the first entry stays too."""
    old_entries, new_entries = (
        [(entry["url"], entry["tags"]) for entry in reply["entries"]]
        for reply in (previous, playlist)
    )
    if len(new_entries) < len(old_entries):
        return "removed_entry"
    if (
        new_entries[:len(old_entries)] != old_entries
        or previous["first_number"] != playlist["first_number"]
    ):
        return "changed_entry"
    if previous["is_ended"] and (not playlist["is_ended"] or new_entries != old_entries):
        return "reopened"
    return None


def is_recording_deleted(history: History) -> bool:
    """A deletion was confirmed, and the final native listing succeeded without any segment."""
    final_keys = [listing["keys"] for listing in history.listings if listing["is_final"]]
    return bool(history.deletions) and final_keys == [[]]


def count_reference_frames(
    history: History, positions: list[Position], counts: collections.Counter[Position]
) -> int:
    """Return how many of the first `positions` are in `counts`, and are the start of one group."""
    for count, (session_id, index) in enumerate(positions):
        if not counts[session_id, index] or not history.was_sent(session_id, index):
            return count
        session = history.sessions[session_id]
        reference = session_id, session.get_previous_video_index(index)
        if session.frame_types[index] == FrameType.KEYFRAME:
            is_in_group = positions[max(count - 1, 0)] == (session_id, index)
        else:
            is_in_group = count > 0 and positions[count - 1] == reference
        if not is_in_group:
            return count
    return len(positions)


def count_final_frames(history: History) -> collections.Counter[Position]:
    """A late part may begin with the earlier pictures of its group, which count only once."""
    counts: collections.Counter[Position] = collections.Counter()
    fetches = (fetch for fetch in history.hls_fetches if fetch["is_final"])
    # The segment with those pictures can be a later entry.
    for fetch in sorted(fetches, key=lambda fetch: LATE_PARAMETER in fetch["url"]):
        positions = [(session, index) for session, index, _ in fetch["frames"]]
        if LATE_PARAMETER in fetch["url"]:
            positions = positions[count_reference_frames(history, positions, counts):]
        counts.update(positions)
    return counts


def check_final_playlist(history: History) -> Iterator[Violation]:
    """Compare with the native replay, which check_final_replay compares with the confirmations."""
    playlists = [playlist for playlist in history.playlists if playlist["is_final"]]
    if not playlists:
        return
    if is_recording_deleted(history) and " 404 " in str(playlists[-1]["error"]):
        return
    if not playlists[-1]["is_ended"]:
        yield Violation(PROMISE, "no_end", playlists[-1]["time"], str(playlists[-1]["error"]))
        return
    counts = count_final_frames(history)
    retained_segments = history.list_retained_segments()
    for fetch in history.fetches:
        if fetch["is_final"] and get_key(fetch["key"]) in retained_segments:
            frames = [(s, index) for s, index, _ in fetch["frames"] if history.was_sent(s, index)]
            for session, index in frames:
                frame_type = history.sessions[session].frame_types[index]
                # A keyframe is repeated as a filler.
                if frame_type == FrameType.DELTA and counts[session, index] > 1:
                    rule = "repeated_hls_frame"
                elif frame_type != FrameType.AUDIO and counts[session, index] == 0:
                    rule = "missing_hls_frame"
                else:
                    continue
                detail = f"frame {index} of session {session} in {fetch['key']}"
                yield Violation("durability", rule, fetch["time"], detail)
                break
