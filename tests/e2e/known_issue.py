"""Expected failures that no error of a test's set-up can satisfy."""

import pytest


class KnownIssueError(AssertionError):
    """An open bug has broken a promise."""


def expect_known_issue(reason, is_intermittent=False):
    """Return the mark of a test whose `check_promise` fails, in every run unless intermittent."""
    return pytest.mark.xfail(strict=not is_intermittent, raises=KnownIssueError, reason=reason)


def check_promise(is_kept, detail):
    if not is_kept:
        raise KnownIssueError(detail)
