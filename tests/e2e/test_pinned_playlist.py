"""A pinned playlist keeps its entries at another edge after a segment has been stored late."""

import os
import pathlib
import subprocess
import sys

import pytest

DIRECTORY = pathlib.Path(__file__).resolve().parent


@pytest.mark.parametrize("case", ["other_edge", "restarted_edge", "older_relay"])
def test_late_segment_changes_no_entry(zephyr_binary, released_binary, case):
    command = [sys.executable, DIRECTORY / "pinned_playlist_case.py"]
    if case == "restarted_edge":
        command.append("--restart")
    elif case == "older_relay":
        command += ["--ingest-binary", released_binary.parent / "8b53ca3/zephyr"]
    harness_directory = DIRECTORY.parent / "known_issues/storage"
    environment = {**os.environ, "ZEPHYR": str(zephyr_binary), "PYTHONPATH": str(harness_directory)}
    subprocess.run(command, env=environment, check=True)
