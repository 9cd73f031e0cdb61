#!/usr/bin/python3
"""The lookup of a publisher's first edge takes 10 s. Its second edge is an IP address.

Expected: the client library's thread keeps running, and the second edge accepts the publisher.
With --control, the lookup takes no time.
"""

import pathlib

from deployment import (
    IS_CONTROL,
    ZEPHYR,
    format_topology,
    require_condition,
    run_command,
    run_reproduction,
    wait_until,
)

STREAM = "asia.1"
LIBRARY_SOURCE = pathlib.Path(__file__).resolve().parents[2] / "e2e/slow_lookups.c"


def run_scenario(deployment):
    deployment.set_topology(format_topology(["sin"]))
    deployment.start_nodes(["sin/0"])
    require_condition(deployment.wait_until_healthy(), "the deployment is not healthy")
    library = deployment.directory / "slow_lookups.so"
    run_command("cc", "-shared", "-fPIC", "-o", library, LIBRARY_SOURCE)
    publisher = deployment.start_process(
        ["env", f"LD_PRELOAD={library}", f"LOOKUP_DELAY_S={0 if IS_CONTROL else 10}"]
        + [ZEPHYR, "publish", STREAM, deployment.encode_clip(10)]
        + ["--token", deployment.create_token("publish", STREAM), "--edge", "slow.test:1"]
        + deployment.format_edge_options(["sin/0"]),
        "publish.log",
    )
    is_accepted = wait_until(lambda: deployment.list_generations(STREAM), 6)
    require_condition(publisher.poll() is None, "the publisher has exited")
    return not is_accepted, f"the publisher was {'' if is_accepted else 'not '}accepted within 6 s"


run_reproduction(run_scenario)
