"""After the reply to a deletion no edge serves its broadcasts, and finally no disk has them.

The durability checks apply to all other broadcasts.
"""

from collections.abc import Iterator

from .history import History, Violation

PROMISE = "deletion"


def is_deleted(history: History, generation: int, time: float) -> bool:
    return any(
        deletion["time"] < time and first <= generation <= last
        for deletion in history.deletions for first, last in [deletion["generations"]]
    )


def check_deletions(history: History) -> Iterator[Violation]:
    for listing in history.listings:
        for key in listing["keys"] or []:
            if is_deleted(history, key[0], listing["start_time"]):
                yield Violation(PROMISE, "deleted_segment_listed", listing["time"], str(key))
    for fetch in history.fetches:
        if fetch["digest"] and is_deleted(history, fetch["key"][0], fetch["start_time"]):
            yield Violation(PROMISE, "deleted_segment_fetched", fetch["time"], str(fetch["key"]))
    for fetch in history.hls_fetches:
        session_ids = {s for s, index, _ in fetch["frames"] if history.was_sent(s, index)}
        epochs = [history.sessions[session_id].epoch for session_id in session_ids]
        if any(epoch and is_deleted(history, epoch[0], fetch["start_time"]) for epoch in epochs):
            yield Violation(PROMISE, "deleted_hls_frame", fetch["time"], fetch["url"])
    for content in history.disk_contents:
        for generation in content["generations"]:
            if is_deleted(history, generation, content["time"]):
                detail = f"generation {generation} at {content['node']}"
                yield Violation(PROMISE, "erased_segment_on_disk", content["time"], detail)
