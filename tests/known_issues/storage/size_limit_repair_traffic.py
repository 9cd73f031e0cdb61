#!/usr/bin/python3
"""With one retention_bytes on every node, eviction causes continuous repair that never completes.

Six sites in three regions record for 60 s without a fault. --control sets no size limit.
"""

import itertools
import time

from storage_harness import (
    Cluster,
    record_long_broadcast,
    run_reproduction,
)


def run_test(directory, arguments):
    cluster = Cluster(directory, dict(zip("abcdef", ["east", "west", "south"] * 2)),
                      [] if arguments.control else ["record.retention_bytes=20000"]).start_relays()
    sites = itertools.cycle(arguments.ingest_sites)
    for index in range(300):
        record_long_broadcast(cluster, next(sites), f"show{index}", 4)
        time.sleep(0.1)
    time.sleep(45)
    metrics = [relay.get_metrics() for relay in cluster.relays.values()]
    repaired_count = sum(int(entry["storage_repaired_segments_total"]) for entry in metrics)
    single_region_counts = [int(entry["storage_single_region_segments"]) for entry in metrics]
    return any(single_region_counts), (
        f"1200 segments caused {repaired_count} repair copies; single_region_segments 45 s after "
        f"the last broadcast: {single_region_counts}")


run_reproduction(
    run_test, lambda parser: parser.add_argument("--ingest-sites", default="aaabbcdef"))
