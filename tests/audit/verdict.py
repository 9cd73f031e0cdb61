"""The outcome of a pytest test that runs the audit."""

from collections.abc import Iterable

import pytest

from .check_targets import TARGET
from .check_timing import KNOWN_ISSUE_RULES, TIME_BOUND_RULES
from .report import Report

# Clients that lag for this part of a run have not measured its time bounds.
MAX_CLIENT_LAG_RATIO = 0.05


def judge_audit(
    report: Report, required_counts: Iterable[str], duration_s: float, host_stall_s: float = 0
) -> None:
    """A host stall excuses only time bounds. Each of `required_counts` must be positive."""
    counts, maxima = report.measurements.counts, report.measurements.maxima
    print(counts, maxima, sep="\n")
    violations = {
        rule: descriptions[:5] for rule, descriptions in report.violations.items()
        if not rule.startswith(TARGET)
    }
    assert set(violations) <= set(TIME_BOUND_RULES), violations
    absent_counts = [name for name in required_counts if not counts[name]]
    assert not absent_counts, f"the run has no {absent_counts}"
    if not set(violations) <= set(KNOWN_ISSUE_RULES):
        lag_s = maxima.get("client_lag_s", 0)
        assert host_stall_s and lag_s > MAX_CLIENT_LAG_RATIO * duration_s, violations
        pytest.skip(
            f"inconclusive: the host stalled for {host_stall_s:.3f} s and the clients for "
            f"{lag_s} s, with the violations {sorted(violations)}"
        )
    if violations:
        pytest.xfail(f"known issues: {sorted(violations)}")
