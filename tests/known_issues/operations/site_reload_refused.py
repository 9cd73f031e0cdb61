#!/usr/bin/python3
"""A site of an existing region is added as deployment.md says: copy, reload, start the node.

Expected: the reload is applied and the new site links. The topology has default cells.
It adds a third site, or with --site-count N the Nth one. --control lists the cells in the file.
"""

import sys

from deployment import IS_CONTROL, format_topology, log_message, require_condition, run_reproduction

SITE_COUNT = int(sys.argv[sys.argv.index("--site-count") + 1]) if "--site-count" in sys.argv else 3
SITES = ["sin", "fra", "cgk", "mnl", "kul", "sgn"][:SITE_COUNT]
CELLS = [("asia", 1, ["sin/0"]), ("europe", 1, ["fra/0"])] if IS_CONTROL else []
NODES = [f"{site}/0" for site in SITES]


def run_scenario(deployment):
    deployment.set_topology(format_topology(SITES[:-1], cells=CELLS))
    deployment.start_nodes(NODES[:-1])
    require_condition(deployment.wait_until_healthy(), "the deployment is not healthy")
    deployment.set_topology(format_topology(SITES, cells=CELLS))
    outcomes = [deployment.reload_node(node) for node in NODES[:-1]]
    log_message(outcomes[0])
    deployment.start_nodes(NODES[-1:])
    is_healthy = deployment.wait_until_healthy(timeout_s=8)
    refusal_count = sum("refused" in outcome for outcome in outcomes)
    return (
        refusal_count > 0 or not is_healthy,
        f"{refusal_count} of {len(outcomes)} reloads refused; {deployment.get_health()}",
    )


run_reproduction(run_scenario)
