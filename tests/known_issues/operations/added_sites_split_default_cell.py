#!/usr/bin/python3
"""Two sites are added to a region of one, with default cells: copy, reload, start the new nodes.

The reloads are refused, and the region's old node restarts with the new file.
Expected: one session at a time. --control restarts every old node.
"""

import time

from deployment import (
    IS_CONTROL,
    format_topology,
    log_message,
    require_condition,
    run_reproduction,
    wait_until,
)

OLD_NODES = ["sin/0", "fra/0", "lon/0"]
NEW_NODES = ["cgk/0", "bkk/0"]
STREAM = "asia.1"


def start_broadcast(deployment, node):
    count = len(deployment.list_generations(STREAM))
    publisher = deployment.start_publisher(STREAM, [node], 20)
    require_condition(
        wait_until(lambda: len(deployment.list_generations(STREAM)) > count, 8),
        f"the publisher at {node} was not accepted",
    )
    return publisher


def run_scenario(deployment):
    deployment.encode_clip(20)
    deployment.set_topology(format_topology([node[:3] for node in OLD_NODES]))
    deployment.start_nodes(OLD_NODES)
    require_condition(deployment.wait_until_healthy(), "the deployment is not healthy")
    deployment.set_topology(format_topology([node[:3] for node in OLD_NODES + NEW_NODES]))
    log_message([deployment.reload_node(node)[:14] for node in OLD_NODES])
    deployment.start_nodes(NEW_NODES)
    restarted_nodes = OLD_NODES if IS_CONTROL else ["sin/0"]
    deployment.stop_nodes(restarted_nodes)
    deployment.start_nodes(restarted_nodes)
    require_condition(deployment.wait_until_healthy(OLD_NODES), "not healthy after the restart")

    first = start_broadcast(deployment, "sin/0")
    start_broadcast(deployment, "fra/0")
    time.sleep(5)
    generations = deployment.list_generations(STREAM)
    is_superseded = first.poll() is not None
    return (
        generations[1] <= generations[0] or not is_superseded,
        (
            f"generations {generations}; 5 s after the second acceptance the first publisher is "
            f"{'superseded' if is_superseded else 'still accepted'}; {deployment.get_health()}"
        ),
    )


run_reproduction(run_scenario)
