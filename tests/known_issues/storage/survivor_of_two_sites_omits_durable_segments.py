#!/usr/bin/python3
"""With two sites, the survivor of a site failure omits segments that were listed as durable.

The catalog member b/0 is partitioned while another node of b stores the second copies. Site a
fails, and the partition ends. The control has no partition.
"""

import json
import time

from storage_harness import (
    Cluster, drop_backbone_packets, get_http, get_listing, run_command, run_reproduction,
    start_broadcast,
)

STREAM = "east.show"


def run_test(directory, arguments):
    site_regions = {"a": "east", "b": "west", "b1": "west", "b2": "west"}
    cluster = Cluster(directory, site_regions).start_relays()
    time.sleep(3)
    if not arguments.control:
        drop_backbone_packets(cluster["b"])
    time.sleep(2)
    start_broadcast(cluster, "a", STREAM, 4)
    time.sleep(6)
    status, body, _ = get_http(cluster["a"].admin_port, f"/v1/streams/{STREAM}/segments")
    assert status == 200, (status, body)
    durable_count = len(json.loads(body)["segments"])
    assert durable_count or not arguments.control, "no segment is durable"
    cluster["a"].stop_relay()
    run_command("nft", "flush ruleset")
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        status, listed_count, lost_count = get_listing(cluster["b"], STREAM)
        if status in (200, 404) and listed_count + lost_count < durable_count:
            return True, f"a listed {durable_count} durable segments, and b lists {listed_count}"
        time.sleep(0.3)
    return False, f"no listing at b omits one of the {durable_count} durable segments"


run_reproduction(run_test)
