"""A name has the ban of its last confirmed request, whatever was delayed, repeated or restarted."""

import collections
from collections.abc import Iterator

from .check_moderation import PROMISE
from .history import Violation
from .record import Event

# A ban starts when the registrars get the request, which can be a repeated one.
MAX_BAN_DELAY_S = 100.0


def is_same_ban(expected_time: float | None, actual_time: float | None) -> bool:
    if expected_time is None or actual_time is None:
        return expected_time is actual_time
    return abs(actual_time - expected_time) < MAX_BAN_DELAY_S


def check_bans(events: list[Event]) -> Iterator[Violation]:
    """The requests and reads of one name do not overlap."""
    # The `banned_until` of the last confirmed request, and of an unconfirmed one after it.
    expected_times: dict[str, list[float | None]] = collections.defaultdict(lambda: [None])
    banned_names = set()
    for event in (event for event in events if event["kind"] != "end"):
        name, banned_until = event["name"], event["banned_until"]
        if event["kind"] == "ban_request":
            expected_times[name].append(banned_until)
            banned_names.add(name)
        elif event["kind"] == "ban_confirmation":
            expected_times[name] = [banned_until]
        elif not any(is_same_ban(time, banned_until) for time in expected_times[name]):
            rule = "wrong_ban" if name in banned_names else "unrequested_ban"
            yield Violation(PROMISE, rule, event["time"], f"{event}, not {expected_times[name]}")
