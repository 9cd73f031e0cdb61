"""A deployment on the loopback interface."""

import contextlib
import socket
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from .deployment import CLOSED_PORT, PORTS_PER_NODE, create_deployment, load_deployment
from .link_proxy import run_link_proxies
from .relay_process import RelayProcess

SITES = ("east:ams", "east:ber", "west:sea", "west:sea", "west:den", "south:lim")
# Below the ephemeral range, so that no connection takes the port of a stopped relay.
BASE_PORTS = range(14000, 16000, PORTS_PER_NODE)
HEALTH_TIMEOUT_S = 90.0


def reserve_port_range(cleanup: contextlib.ExitStack) -> int:
    """Return a base port. Its CLOSED_PORT stays bound, so that no other run takes the range."""
    for base_port in BASE_PORTS:
        with contextlib.suppress(OSError), socket.socket() as reservation:
            reservation.bind(("127.0.0.1", base_port + CLOSED_PORT))
            for port in range(base_port, base_port + CLOSED_PORT):
                socket.create_server(("127.0.0.1", port)).close()
                with socket.socket(type=socket.SOCK_DGRAM) as datagram_socket:
                    datagram_socket.bind(("127.0.0.1", port))
            cleanup.enter_context(reservation.dup())
            return base_port
    raise OSError(f"no {PORTS_PER_NODE} consecutive ports are free in {BASE_PORTS}")


def wait_until_healthy(relays: list[RelayProcess]) -> None:
    deadline = time.monotonic() + HEALTH_TIMEOUT_S
    while names := [relay.node.name for relay in relays if not relay.is_healthy()]:
        if time.monotonic() > deadline:
            raise TimeoutError(f"the relays {names} are not healthy after {HEALTH_TIMEOUT_S} s")
        time.sleep(0.1)


@contextlib.contextmanager
def run_local_cluster(
    binary: Path, directory: Path, seed: int, sites: Sequence[str] = SITES,
    settings: tuple[str, ...] = (), uses_proxies: bool = False, first_binary: Path | None = None,
) -> Iterator[list[RelayProcess]]:
    """Yield a healthy relay for each REGION:SITE of `sites`, with its files in `directory`.

    `first_binary` creates the deployment and runs each relay until its first restart.
    """
    with contextlib.ExitStack() as cleanup:
        addresses = [f"{site}:127.0.0.1:{reserve_port_range(cleanup)}" for site in sites]
        create_deployment(first_binary or binary, directory / "deployment", addresses, seed)
        deployment = load_deployment(binary, directory / "deployment")
        proxy_addresses = {}
        if uses_proxies:
            proxy_addresses = cleanup.enter_context(run_link_proxies(deployment, directory, seed))
        relays = [
            RelayProcess(
                deployment, node, directory / node.name, directory, settings, proxy_addresses,
                first_binary,
            )
            for node in deployment.nodes
        ]
        for relay in relays:
            relay.start_relay(first_binary)
            cleanup.callback(relay.stop_relay)
        wait_until_healthy(relays)
        yield relays
