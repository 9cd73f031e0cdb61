#!/usr/bin/python3
"""A catalog quorum that is restored from a backup omits the later segments of an absent holder.

The members a/0 and b/0 are restored while the ingest node a/1 is down. The control restarts them
with their own data directories.
"""

import shutil
import signal
import time

from storage_harness import (
    Cluster, get_listing, record_long_broadcast, run_reproduction, wait_until,
)

STREAM = "east.show"


def run_test(directory, arguments):
    cluster = Cluster(directory, {"a": "east", "a1": "east", "b": "west"}).start_relays()
    members = [cluster["a"], cluster["b"]]
    time.sleep(3)
    record_long_broadcast(cluster, "a1", STREAM, 2)
    for relay in members:
        relay.stop_relay(signal.SIGTERM)
        shutil.copytree(relay.data_directory, f"{relay.data_directory}-backup")
    for relay in members:
        relay.start_relay()
    wait_until(lambda: get_listing(cluster["a1"], STREAM) == (200, 2, 0), 30, "a/1 lists")
    wait_until(lambda: all(relay.is_healthy() for relay in members), 30, "members are healthy")
    record_long_broadcast(cluster, "a1", STREAM, 4)
    for relay in cluster.relays.values():
        relay.stop_relay()
    for relay in members:
        if not arguments.control:
            shutil.rmtree(relay.data_directory)
            shutil.move(f"{relay.data_directory}-backup", relay.data_directory)
        relay.start_relay()
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        status, listed_count, lost_count = get_listing(cluster["b"], STREAM)
        if status in (200, 404) and listed_count + lost_count < 6:
            return True, f"b lists {listed_count} of 6 acknowledged segments"
        time.sleep(0.3)
    cluster["a1"].start_relay()
    wait_until(lambda: get_listing(cluster["b"], STREAM) == (200, 6, 0), 30, "b lists 6 segments")
    return False, f"b answered {status} while a/1 was down, and then listed all 6 segments"


run_reproduction(run_test)
