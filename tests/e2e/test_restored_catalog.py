"""Every member of a catalog is restored from a backup of its files while a holder is down."""

import json
import pathlib
import shutil
import signal
import subprocess
import time
from collections.abc import Callable

import pytest
from file_backup import restore_changed_files
from http_tools import fetch_url
from restartable_deployment import (  # noqa: F401
    RestartableDeployment,
    deployment,
    encode_short_clip,
)

STREAM = "europe.show"
MEMBERS = ["a", "b", "c"]
HOLDER = "d"
# Exceeds the 2 s in which a member discovers its peers, and the 2 s of a document's confirmation.
OBSERVATION_S = 8


@pytest.mark.parametrize("procedure", ["incremental", "declared", "in_place"])
def test_restored_members_omit_no_segment(
    deployment: RestartableDeployment,  # noqa: F811
    wait_until: Callable[..., object],
    tmp_path: pathlib.Path,
    procedure: str,
) -> None:
    def count_listed_segments() -> int | None:
        """Return None if the listing fails."""
        url = f"{deployment.get_admin_url('a')}/v1/streams/{STREAM}/segments"
        try:
            status, body = fetch_url(url)
        except OSError:
            return None
        if status != 200:
            return 0 if status == 404 else None
        listing = json.loads(body)
        return len(listing["segments"]) + len(listing["single_region_segments"])

    clip = encode_short_clip(tmp_path / "clip.flv", 0.3)
    deployment.write_topology({"europe": ["a", "b", HOLDER], "asia": ["c"]}, {"europe": MEMBERS})
    deployment.start_relays()
    deployment.publish_clip(HOLDER, [STREAM], clip)
    wait_until(lambda: count_listed_segments() == 1)
    for site in MEMBERS:
        deployment.processes[site].send_signal(signal.SIGSTOP)
        shutil.copytree(deployment.get_data_directory(site), tmp_path / f"{site}.backup")
        deployment.processes[site].send_signal(signal.SIGCONT)
    deployment.publish_clip(HOLDER, [STREAM], clip)
    deployment.kill_relays()

    for site in MEMBERS:
        directory, backup = deployment.get_data_directory(site), tmp_path / f"{site}.backup"
        if procedure == "declared":
            shutil.rmtree(directory)
            backup.rename(directory)
            command = [deployment.binary, "recover", "--data-dir", directory, "--incarnation=50"]
            subprocess.run(command, check=True)
        else:
            restore_changed_files(directory, backup, in_place=procedure == "in_place")
    deployment.launch_relays(MEMBERS)
    deadline = time.monotonic() + OBSERVATION_S
    while time.monotonic() < deadline:
        segment_count = count_listed_segments()
        assert segment_count in (None, 2), f"{segment_count} of 2 segments are listed"
        time.sleep(0.2)
    deployment.start_relays([HOLDER])
    wait_until(lambda: count_listed_segments() == 2)
