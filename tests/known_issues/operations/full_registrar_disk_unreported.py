#!/usr/bin/python3
"""The disk of a registrar that receives no segment fills up.

Expected: `zephyr_storage_disk_writable` is 0, so that `ZephyrDiskNotWritable` fires.
--control restarts the node on the full disk, which makes it check the free space.
"""

import subprocess
import time

from deployment import IS_CONTROL, format_topology, log_message, require_condition, run_reproduction

NODES = ["sin/0", "cgk/0", "bkk/0", "fra/0"]


def run_scenario(deployment):
    deployment.set_topology(format_topology([node[:3] for node in NODES]))
    data_directory = deployment.get_directory("cgk/0") / "data"
    deployment.mount_image(deployment.directory / "disk.img", data_directory, 1300)
    deployment.start_nodes(NODES)
    require_condition(deployment.wait_until_healthy(), "the deployment is not healthy")
    subprocess.run(["fallocate", "-l", "2G", data_directory / "filler"], capture_output=True)
    subprocess.run(
        ["dd", "if=/dev/zero", f"of={data_directory}/filler2", "bs=4k", "count=9999"],
        capture_output=True,
    )
    if IS_CONTROL:
        deployment.stop_nodes(["cgk/0"])
        deployment.start_nodes(["cgk/0"])
    publishers = [
        deployment.start_publisher(f"asia.{number}", ["sin/0"], 10) for number in range(4)
    ]
    log_message([publisher.wait(30) for publisher in publishers])
    time.sleep(5)
    is_writable = deployment.get_metric("cgk/0", "storage_disk_writable")
    failed_count = deployment.get_metric("cgk/0", "session_failed_commits_total")
    health = deployment.get_health()
    return (
        is_writable == 1,
        (
            f"storage_disk_writable is {is_writable} after {failed_count} failed "
            f"commits; health {health}"
        ),
    )


run_reproduction(run_scenario)
