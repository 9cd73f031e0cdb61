#!/usr/bin/python3
"""The block device of one holder stops answering; the other holder is healthy.

Expected: a replay is at least as fast as real time, and the disk is reported.
The device is a loop file on a frozen file system. --control does not freeze it.
"""

import time

from deployment import (
    IS_CONTROL,
    format_topology,
    log_message,
    require_condition,
    run_command,
    run_reproduction,
)

NODES = ["sin/0", "cgk/0", "fra/0"]
DURATION_S = 12


def run_scenario(deployment):
    deployment.set_topology(format_topology([node[:3] for node in NODES]))
    pool = deployment.directory / "pool"
    deployment.mount_image(deployment.directory / "pool.img", pool, 300)
    deployment.mount_image(pool / "disk.img", deployment.get_directory("sin/0") / "data", 1400)
    deployment.start_nodes(NODES)
    require_condition(deployment.wait_until_healthy(), "the deployment is not healthy")
    publisher = deployment.start_publisher("asia.1", ["sin/0"], DURATION_S)
    require_condition(publisher.wait(40) == 0, "publish failed")
    if not IS_CONTROL:
        deployment.cleanup_commands.append(["fsfreeze", "-u", pool])
        run_command("fsfreeze", "-f", pool)
    # The write of this broadcast blocks the device's only queue, and with it later reads.
    require_condition(deployment.start_publisher("asia.2", ["sin/0"], 2).wait(40) == 0, "publish")
    start_time = time.monotonic()
    exit_code, segments, message = deployment.replay_stream("asia.1", "sin/0")
    elapsed_s = time.monotonic() - start_time
    log_message(message)
    is_writable = deployment.get_metric("sin/0", "storage_disk_writable")
    return (
        exit_code != 0 or elapsed_s > DURATION_S or is_writable == 1,
        (
            f"{len(segments)} segments of 2 s took {elapsed_s:.1f} s, exit code {exit_code}; "
            f"storage_disk_writable {is_writable}; health {deployment.get_health(['sin/0'])}"
        ),
    )


run_reproduction(run_scenario)
