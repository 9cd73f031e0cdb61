#!/usr/bin/python3
"""Rotates the token key while two clients run, and then restarts the clients' edge.

The old key is removed after its tokens have expired. --control keeps it.
"""

import os
import subprocess
import time

from deployment import (
    IS_CONTROL,
    ZEPHYR,
    format_topology,
    log_message,
    require_condition,
    run_reproduction,
)

NODES = ["sin/0", "cgk/0", "fra/0"]


def replace_config_text(deployment, old_text, new_text):
    for node in NODES:
        path = deployment.get_directory(node) / "relay.toml"
        path.write_text(path.read_text().replace(old_text, new_text))
        require_condition(
            "applied: auth." in deployment.reload_node(node), f"{node} did not apply {new_text}"
        )


def start_client(deployment, command, scope, *arguments):
    token = subprocess.check_output(
        [
            ZEPHYR,
            "token",
            "--key-file",
            deployment.directory / "init" / "token.key",
            f"--{scope}",
            "asia.1",
            "--lifetime-s",
            "5",
        ],
        text=True,
    ).strip()
    return deployment.start_process(
        [
            ZEPHYR,
            command,
            "asia.1",
            *arguments,
            "--token",
            token,
            *deployment.format_edge_options(NODES),
        ],
        f"{command}.log",
    )


def run_scenario(deployment):
    deployment.set_topology(format_topology(["sin", "cgk", "fra"]))
    deployment.start_nodes(NODES)
    require_condition(deployment.wait_until_healthy(), "the deployment is not healthy")
    replace_config_text(deployment, "[auth]\n", "[auth]\nanonymous_play = false\n")
    clients = [
        start_client(deployment, "publish", "publish", deployment.encode_clip(40)),
        start_client(deployment, "watch", "play"),
    ]
    (deployment.directory / "new.key").write_text(os.urandom(32).hex())
    replace_config_text(deployment, '["token.key"]', '["token.key", "../new.key"]')
    time.sleep(8)
    if not IS_CONTROL:
        replace_config_text(deployment, '["token.key", "../new.key"]', '["../new.key"]')
    time.sleep(1)
    require_condition(
        all(client.poll() is None for client in clients), "a client ended before the restart"
    )
    deployment.stop_nodes(["sin/0"])
    deployment.start_nodes(["sin/0"])
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline and any(client.poll() is None for client in clients):
        time.sleep(0.2)
    for client in clients:
        log_message(client.log_path.read_text().splitlines()[-1])
    ended_count = sum(client.poll() is not None for client in clients)
    return (
        ended_count > 0,
        f"{ended_count} of 2 running clients (publisher, viewer) ended at the restart",
    )


run_reproduction(run_scenario)
