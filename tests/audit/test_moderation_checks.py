"""The rules for bans of idle names, delayed stops, and tokens after the run."""

import pytest

from .check_bans import check_bans
from .test_checks import SECOND_SESSION, find_rules, insert_event

BAN = [("ban_request", 2000.0), ("ban_confirmation", 2000.0)]
UNBAN = [("ban_request", None), ("ban_confirmation", None)]


@pytest.mark.parametrize(
    "requests, banned_until, expected_rules",
    [
        ([], None, []), ([], 2000, ["unrequested_ban"]),
        (BAN, 2003, []), (BAN, None, ["wrong_ban"]), (BAN, 3000, ["wrong_ban"]),
        (BAN + UNBAN, None, []), (BAN + UNBAN, 2000, ["wrong_ban"]),
        (BAN + UNBAN[:1], None, []), (BAN + UNBAN[:1], 2000, []),
    ],
)
def test_name_has_the_ban_of_its_last_request(
    requests: list[tuple[str, float | None]], banned_until: float | None, expected_rules: list[str]
) -> None:
    events = [
        {"kind": kind, "time": 0, "name": "east.a", "banned_until": time}
        for kind, time in [*requests, ("ban_read", banned_until)]
    ]
    assert [violation.rule for violation in check_bans(events)] == expected_rules


@pytest.mark.parametrize("stop_time, is_violation", [(15.9, False), (5, True), (16.5, True)])
def test_stop_ends_no_later_broadcast(stop_time: float, is_violation: bool) -> None:
    rules = find_rules(
        insert_event(
            "moderation", stop_time, action="stop", start_time=stop_time, end_time=20, generation=1
        ),
        insert_event("session_end", 16, session=SECOND_SESSION, reason="stopped: "),
    )
    assert ("moderation/unrequested_stop" in rules) == is_violation


@pytest.mark.parametrize(
    "user_id, status, expected_rules",
    [
        ("revoked", 403, set()), ("revoked", 200, {"moderation/lost_revocation"}),
        ("other", 200, set()), ("other", 403, {"moderation/unrequested_revocation"}),
    ],
)
def test_exactly_the_revoked_tokens_are_refused(
    user_id: str, status: int, expected_rules: set[str]
) -> None:
    assert expected_rules == find_rules(
        insert_event(
            "moderation", 18, action="revocation", start_time=18, end_time=19, user_id="revoked"
        ),
        insert_event("token_probe", 30, user_id=user_id, edge="egress", status=status),
    )
