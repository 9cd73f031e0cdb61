#!/usr/bin/python3
"""With retention_bytes, listings fail permanently after sequential, repaired site losses.

Sites a, b and c form the stream's cell; d and e are in two other regions. All but site a have a
size limit, and have evicted a's first recordings. Sites d, b and a then fail, 15 s apart with
record.replacement_delay_s=5. The newest recording is replayed. --control sets no size limit.
"""

import time

from storage_harness import (
    Cluster,
    get_listing,
    get_playlist,
    log,
    record_long_broadcast,
    run_reproduction,
)


def run_test(directory, arguments):
    cluster = Cluster(directory, {"a": "east", "b": "east", "c": "east", "d": "west", "e": "south"},
                      ["record.replacement_delay_s=5"])
    for site in "" if arguments.control else "bcde":
        cluster[site].settings.append("record.retention_bytes=10000")
    cluster.start_relays()
    for index in range(60):
        record_long_broadcast(cluster, "a", f"east.old{index}", 4)
        time.sleep(0.2)
    time.sleep(3)
    record_long_broadcast(cluster, "e", "east.show", 4)
    time.sleep(20)
    for site in "dba":
        cluster[site].stop_relay()
        time.sleep(15)
        log(f"after the loss of {site}: {get_listing(cluster['e'], 'east.show')}")
    status, body, _ = get_playlist(cluster, "e", "east.show")
    return status != 200, f"HLS at a holder of all 4 segments: {status} {body[:130]}"


run_reproduction(run_test)
