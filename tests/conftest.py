"""Cores for the tests of time bounds, which `make test` runs in a phase of their own."""

import contextlib
import os

import pytest
from host_stall_probe import HostStallProbe

MAX_INCONCLUSIVE_TEST_COUNT = 2


def pytest_configure(config):
    config.addinivalue_line("markers", "timing: the test uses the fixture dedicated_cores")


def pytest_itemcollected(item):
    if "dedicated_cores" in item.fixturenames:
        item.add_marker("timing")


def pytest_sessionfinish(session):
    """Fail if so many tests are skipped as inconclusive that the run shows little."""
    reporter = session.config.pluginmanager.get_plugin("terminalreporter")
    skips = reporter.stats.get("skipped", []) if reporter else []
    count = sum("inconclusive" in str(report.longrepr) for report in skips)
    if count > MAX_INCONCLUSIVE_TEST_COUNT:
        message = f"{count} tests are inconclusive; the limit is {MAX_INCONCLUSIVE_TEST_COUNT}"
        reporter.write_line(f"\n{message}", red=True)
        session.exitstatus = pytest.ExitCode.TESTS_FAILED


@pytest.fixture
def dedicated_cores():
    """Restricts the test and its processes to this pytest-xdist worker's share of the cores."""
    index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    worker_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[index % len(cores)::worker_count])
    yield
    os.sched_setaffinity(0, cores)


@pytest.fixture
def host_stall_probe(dedicated_cores):
    """Measures the host's stalls on the test's cores. Only such a stall excuses a time bound."""
    with contextlib.closing(HostStallProbe()) as probe:
        yield probe
