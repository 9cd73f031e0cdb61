"""An upgrade of a deployment whose catalog is spread over a site of eight nodes."""

import json
import pathlib
import subprocess
import sys
import urllib.request

from media_tools import encode_clip
from releases import find_release

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1]))

from audit.local_cluster import run_local_cluster, wait_until_healthy  # noqa: E402

NATIVE_PORT_OFFSET = 1
ADMIN_PORT_OFFSET = 4


def publish_clips(relay, names, clip, timeout_s):
    """Return the names whose segments were all acknowledged."""
    deployment = relay.deployment
    options = [f"--timeout-s={timeout_s}", "--edge", relay.node.get_address(NATIVE_PORT_OFFSET)]
    publishers = {
        name: subprocess.Popen(
            [deployment.binary, "publish", name, clip, *options]
            + ["--token", deployment.create_publish_token(name).decode()]
        )
        for name in names
    }
    return [name for name, publisher in publishers.items() if publisher.wait() == 0]


def count_listed_segments(relay, name):
    request = urllib.request.Request(
        f"http://{relay.node.get_address(ADMIN_PORT_OFFSET)}/v1/streams/{name}/segments",
        headers={"Authorization": "Bearer " + relay.deployment.get_admin_token_path().read_text()},
    )
    with urllib.request.urlopen(request, timeout=20) as response:
        return len(json.load(response)["segments"])


def test_older_edge_lists_every_acknowledged_recording(zephyr_binary, tmp_path):
    clip = encode_clip(tmp_path / "clip.flv", "testsrc2", "160x90", duration_s=3)
    sites = ["east:ams"] * 8 + ["west:sea", "south:lim"]
    with run_local_cluster(
        zephyr_binary, tmp_path, 1, sites, ("edge.workers=1",), first_binary=find_release()
    ) as relays:
        older_edge, ingest_relay = relays[0], relays[1]
        # First a majority of most shards is upgraded, and then also one of the cell.
        for phase, upgraded_relays in enumerate([relays[1:9], relays[9:]]):
            for relay in upgraded_relays:
                relay.stop_relay()
                relay.start_relay()
                wait_until_healthy(relays)
            names = [f"east.show-{phase}-{index}" for index in range(4)]
            acknowledged_names = publish_clips(ingest_relay, names, clip, 5 + 25 * phase)
            for name in acknowledged_names:
                assert count_listed_segments(older_edge, name) == 2
        assert acknowledged_names == names
