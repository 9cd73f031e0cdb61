#!/usr/bin/python3
"""A node with an empty disk founds its deployment again, and accepts a second publisher.

`zephyr init` creates a deployment of site a, and `zephyr topology apply` adds two sites. While a
publisher runs at b, a restarts with an empty data directory and its unchanged files, and cannot
reach the others. --control keeps that directory.
"""

import shutil
import signal

from storage_harness import (
    ZEPHYR,
    Cluster,
    NativeConnection,
    run_command,
    run_reproduction,
    wait_until,
)

CELL = '[[cells]]\nregion = "east"\nmembers = ["a/0", "b/0", "c/0"]\n'
CLAIM_TIMEOUT_S = 8


def claim_stream(cluster, site, timeout_s):
    """Return the generation, or None if the claim is not accepted within timeout_s."""
    token = cluster.create_token("publish", "east.show")

    def try_claim():
        try:
            return NativeConnection(cluster[site].native_port).claim_stream("east.show", token)[0]
        except OSError:
            return None

    try:
        return wait_until(try_claim, timeout_s, f"{site} accepts a publisher")
    except TimeoutError:
        return None


def run_test(directory, arguments):
    (directory / "grown").mkdir()
    grown_cluster = Cluster(directory / "grown", dict.fromkeys("abc", "east"), extra_topology=CELL)
    cluster = Cluster(directory, {"a": "east"}).start_relays()
    founder = cluster["a"]
    apply_command = [ZEPHYR, "topology", "apply", directory / "grown/source.toml",
                     "--admin-url", f"http://127.0.0.1:{founder.admin_port}"]
    run_command(*apply_command, "--timeout-s", 0, check=False)
    for site in "bc":
        relay = cluster.relays[site] = grown_cluster[site]
        relay.cluster = cluster
        (cluster.configuration_directory / f"relay-{site}-0.toml").write_text(
            f'[node]\nname = "{site}/0"\njoin_address = "127.0.0.1:{founder.backbone_port}"\n'
            f'secret_file = "cluster.secret"\n'
            f'[backbone]\nlisten = "127.0.0.1:{relay.backbone_port}"\n')
        relay.start_relay()
    run_command(*apply_command, "--timeout-s", 40)
    wait_until(lambda: all(relay.is_healthy() for relay in cluster.relays.values()), 40,
               "every relay is healthy")
    founder.stop_relay()
    first_generation = claim_stream(cluster, "b", 30)
    assert first_generation is not None, "b and c are a quorum, but accept no publisher"
    if not arguments.control:
        shutil.rmtree(founder.data_directory)
    for site in "bc":
        cluster[site].process.send_signal(signal.SIGSTOP)
    founder.start_relay()
    second_generation = claim_stream(cluster, "a", CLAIM_TIMEOUT_S)
    return second_generation is not None, (
        f"b accepted generation {first_generation}; a, without a quorum of the cell, then "
        f"accepted generation {second_generation}")


run_reproduction(run_test)
