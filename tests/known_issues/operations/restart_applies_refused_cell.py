#!/usr/bin/python3
"""Every node refuses the reload of a cell with three new members. One edge then restarts.

Expected: the running cell stays, with one session at a time and rising generations.
--control restores the edge's previous topology file before its restart.
"""

import signal
import time

from deployment import (
    IS_CONTROL,
    format_topology,
    require_condition,
    run_reproduction,
    wait_until,
)

SITES = ["sin", "cgk", "bkk", "kul", "sgn", "mnl", "fra"]
NODES = [f"{site}/0" for site in SITES]
STREAM = "asia.1"


def run_scenario(deployment):
    europe_cell = ("europe", 1, NODES[:3])
    old_topology = format_topology(SITES, cells=[("asia", 1, NODES[:3]), europe_cell])
    deployment.set_topology(old_topology)
    deployment.encode_clip(12)
    deployment.start_nodes(NODES)
    require_condition(deployment.wait_until_healthy(), "the deployment is not healthy")
    for _ in range(3):
        publisher = deployment.start_publisher(STREAM, ["sin/0"], 2)
        require_condition(publisher.wait(30) == 0, "publish failed")

    deployment.set_topology(format_topology(SITES, cells=[("asia", 2, NODES[3:6]), europe_cell]))
    outcomes = [deployment.reload_node(node) for node in NODES]
    require_condition(all("refused" in outcome for outcome in outcomes), "a reload was accepted")
    if IS_CONTROL:
        deployment.set_topology(old_topology)
    deployment.stop_nodes(["fra/0"], signal.SIGKILL)
    deployment.start_nodes(["fra/0"])
    require_condition(deployment.wait_until_healthy(), "not healthy after the restart")
    first = deployment.start_publisher(STREAM, ["sin/0"], 12)
    require_condition(
        wait_until(lambda: len(deployment.list_generations(STREAM)) == 4, 10),
        "the publisher at sin/0 was not accepted",
    )
    deployment.start_publisher(STREAM, ["fra/0"], 12)
    is_accepted = wait_until(lambda: len(deployment.list_generations(STREAM)) >= 5, 5)
    time.sleep(3)
    versions = deployment.collect_metric('registrar_cell_version{region="asia"}')
    has_changed = versions["sin/0"] == 2
    require_condition(is_accepted or has_changed, "the publisher at fra/0 was not accepted")
    generations = deployment.list_generations(STREAM)
    is_superseded = first.poll() is not None
    return (
        has_changed or generations[-1] <= generations[-2] or not is_superseded,
        (
            f"cell versions {versions}; generations {generations}; the first publisher is "
            f"{'superseded' if is_superseded else 'still accepted'}"
        ),
    )


run_reproduction(run_scenario)
