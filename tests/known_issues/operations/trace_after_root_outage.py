#!/usr/bin/python3
"""The stream's root registrar is cut off during a whole broadcast, and is then reachable again.

Expected: `zephyr trace` shows the ended broadcast. --control has no outage.
"""

import time

from deployment import (
    IS_CONTROL,
    ZEPHYR,
    format_topology,
    get_host,
    require_condition,
    run_command,
    run_reproduction,
)

NODES = ["sin/0", "cgk/0", "fra/0", "lon/0"]
STREAM = "asia.1"


def trace_stream(node):
    return run_command(
        ZEPHYR, "trace", STREAM, "--admin-url", f"http://{get_host(node)}:7402"
    ).splitlines()[0]


def run_scenario(deployment):
    deployment.set_topology(format_topology([node[:3] for node in NODES]))
    deployment.start_nodes(NODES)
    require_condition(deployment.wait_until_healthy(), "the deployment is not healthy")
    time.sleep(1)
    root = trace_stream("sin/0")[-6:-1]
    edge = next(node for node in NODES if node != root)
    run_command(
        "nft", "add table ip fault; add chain ip fault input { type filter hook input priority 0; }"
    )
    for field in [] if IS_CONTROL else ["saddr", "daddr"]:
        run_command(
            "nft", f"add rule ip fault input ip {field} {get_host(root)} udp dport 7400 drop"
        )
    require_condition(deployment.start_publisher(STREAM, [edge], 2).wait(30) == 0, "publish failed")
    time.sleep(30)
    run_command("nft", "delete table ip fault")
    require_condition(deployment.wait_until_healthy(), "not healthy after the outage")
    time.sleep(15)
    answer = trace_stream(edge)
    return (
        "is ended" not in answer,
        f"{answer}; listing {deployment.count_listed_segments(STREAM, edge)}",
    )


run_reproduction(run_scenario)
