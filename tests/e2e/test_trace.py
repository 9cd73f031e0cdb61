"""`/v1/streams/NAME/trace` while the registrars have different records."""

import signal

from http_tools import fetch_json
from restartable_deployment import deployment, encode_short_clip  # noqa: F401

MEMBERS = ["r1", "r2", "r3"]


def test_trace_shows_broadcast_that_root_missed(deployment, wait_until, tmp_path):  # noqa: F811
    def fetch_trace():
        return fetch_json(f"{deployment.get_admin_url('observer')}/v1/streams/show/trace")

    deployment.write_topology({"north": [*MEMBERS, "edge", "observer"]}, {"north": MEMBERS})
    deployment.start_relays(["observer", "edge", *MEMBERS])
    clip = encode_short_clip(tmp_path / "clip.flv", 1)
    deployment.publish_clip("edge", ["show"], clip, "--no-record")
    root = fetch_trace()["root"]
    root_process = deployment.processes[root.removesuffix("/0")]
    root_process.send_signal(signal.SIGSTOP)

    def is_root_down():
        sites = fetch_json(f"{deployment.get_admin_url('edge')}/v1/network")["sites"]
        return any(f"{site['name']}/0" == root and not site["nodes"][0]["alive"] for site in sites)

    wait_until(is_root_down)
    generation = deployment.publish_clip("edge", ["show"], clip, "--no-record")["show"]
    # The edge would repeat its release to the root.
    deployment.kill_relays(["edge"])
    root_process.send_signal(signal.SIGCONT)
    wait_until(lambda: fetch_trace()["root"] == root, 30)
    assert fetch_trace()["record"]["epoch"]["generation"] == generation
