"""A reloaded playlist keeps its entries and their numbers after late segments and outages."""

import os
import pathlib
import subprocess
import sys

import pytest

DIRECTORY = pathlib.Path(__file__).resolve().parent


@pytest.mark.parametrize("case", ["other_edge", "restarted_edge"])
def test_late_segment_changes_no_entry(zephyr_binary, case):
    command = [sys.executable, DIRECTORY / "late_segment_playlist_case.py"]
    if case == "restarted_edge":
        command.append("--restart")
    harness_directory = DIRECTORY.parent / "known_issues/storage"
    environment = {**os.environ, "ZEPHYR": str(zephyr_binary), "PYTHONPATH": str(harness_directory)}
    subprocess.run(command, env=environment, check=True)


@pytest.mark.parametrize("case", ["lost_store", "paused", "restarted_relay"])
def test_outage_in_one_region_changes_no_entry(zephyr_binary, case):
    command = ["unshare", "--map-root-user", sys.executable, DIRECTORY / f"{case}_playlist_case.py"]
    environment = {
        **os.environ,
        "ZEPHYR_BINARY": str(zephyr_binary),
        "PYTHONPATH": str(DIRECTORY.parent / "known_issues/clients"),
        # DIRECTORY has another module named media_tools.
        "PYTHONSAFEPATH": "1",
    }
    subprocess.run(command, env=environment, check=True)
