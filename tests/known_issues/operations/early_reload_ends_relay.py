#!/usr/bin/python3
"""SIGHUP ends a relay while its executable is being loaded.

--control sends the signal once the relay is healthy.
"""

import signal
import time

from deployment import IS_CONTROL, format_topology, require_condition, run_reproduction


def run_scenario(deployment):
    deployment.set_topology(format_topology(["sin"]))
    deployment.start_nodes(["sin/0"])
    if IS_CONTROL:
        require_condition(deployment.wait_until_healthy(), "the deployment is not healthy")
    relay = deployment.relays["sin/0"]
    relay.send_signal(signal.SIGHUP)
    time.sleep(1)
    return relay.poll() is not None, f"the relay's exit code is {relay.poll()}"


run_reproduction(run_scenario)
