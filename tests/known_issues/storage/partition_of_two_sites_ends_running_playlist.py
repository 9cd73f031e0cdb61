#!/usr/bin/python3
"""With two sites in a partition, the site without the registrar ends a running playlist.

The playlist covers a finished broadcast and one that has started at a during the partition. It is
reloaded at a and at b. The control has no partition.
"""

import time

from storage_harness import (
    Cluster, drop_backbone_packets, get_http, get_playlist, record_long_broadcast,
    run_reproduction, start_broadcast,
)

STREAM = "east.show"


def run_test(directory, arguments):
    cluster = Cluster(directory, {"a": "east", "b": "west"}).start_relays()
    time.sleep(3)
    record_long_broadcast(cluster, "a", STREAM, 4)
    time.sleep(3)
    if not arguments.control:
        drop_backbone_packets(cluster["b"])
    time.sleep(3)
    start_broadcast(cluster, "a", STREAM, 4)
    time.sleep(3)
    status, body, location = get_playlist(cluster, "a", STREAM)
    assert status == 302, (status, body)
    path = f"/replay/{STREAM}/{location}"
    status, full_body, _ = get_http(cluster["a"].http_port, path)
    assert status == 200 and b"#EXT-X-ENDLIST" not in full_body, (status, full_body)
    status, body, _ = get_http(cluster["b"].http_port, path)
    assert status in (200, 503), (status, body)
    is_prefix = status == 503 or full_body.startswith(body)
    return not is_prefix, f"the reload at b has status {status}; is a prefix of a's: {is_prefix}"


run_reproduction(run_test)
