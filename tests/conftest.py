"""Cores for the tests of time bounds, which `make test` runs in a phase of their own."""

import os

import pytest


def pytest_configure(config):
    config.addinivalue_line("markers", "timing: the test uses the fixture dedicated_cores")


def pytest_itemcollected(item):
    if "dedicated_cores" in item.fixturenames:
        item.add_marker("timing")


@pytest.fixture
def dedicated_cores():
    """Restricts the test and its processes to this pytest-xdist worker's share of the cores."""
    index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    worker_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[index % len(cores)::worker_count])
    yield
    os.sched_setaffinity(0, cores)
