"""The command line of a client that is built on the client library."""

from pathlib import Path

from .carrier import Carrier
from .deployment import NATIVE_PORT, Node
from .stream_context import StreamContext


def get_edge_address(edge: Node, carrier: Carrier) -> str:
    arguments = carrier.get_connection_arguments(edge, NATIVE_PORT)
    return f"{'tls://' if carrier.tls_context else ''}{arguments['host']}:{arguments['port']}"


def build_library_command(
    subcommand: str, stream: StreamContext, edge: Node, carrier: Carrier
) -> list[str | Path]:
    """The client starts at `edge`, and fails over to the others in random order."""
    deployment = stream.deployment
    others = [node for node in deployment.nodes if node != edge]
    stream.generator.shuffle(others)
    return [
        deployment.binary, subcommand,
        *(f"--edge={get_edge_address(node, carrier)}" for node in (edge, *others)),
        f"--ca-file={deployment.get_certificate_path()}", stream.name,
        *["--transport=quic"] * carrier.uses_quic,
    ]
