"""Starts and signals one relay. A pid file lets it outlive the process that started it."""

import contextlib
import os
import re
import signal
import subprocess
import time
import tomllib
import urllib.request
from collections.abc import Collection
from dataclasses import dataclass, field
from pathlib import Path

from . import deployment as ports
from .deployment import Deployment, Node
from .link_proxy import ProxyAddresses

EXIT_TIMEOUT_S = 30.0
HEALTH_TIMEOUT_S = 5.0
WORKER_COUNT = 2
# The secret and the secondary one after each step of a rotation.
ROTATION_FILES = (
    (ports.SECRET_FILE, ports.NEW_SECRET_FILE), (ports.NEW_SECRET_FILE, ports.SECRET_FILE),
    (ports.NEW_SECRET_FILE,),
)
LISTENERS = {
    "native": ports.NATIVE_PORT, "rtmp": ports.RTMP_PORT, "http": ports.HTTP_PORT,
}


def count_descriptors(process_directory: Path) -> int:
    """Omit one for each existing table file of the catalog, which stays open without clients."""
    targets = []
    for path in (process_directory / "fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.append(os.readlink(path))
    return len(targets) - len({target for target in targets if target.endswith(".sst")})


@dataclass(frozen=True)
class RelayProcess:
    deployment: Deployment
    node: Node
    data_directory: Path
    output_directory: Path
    # Further configuration, as KEY=VALUE.
    settings: tuple[str, ...] = ()
    proxy_addresses: ProxyAddresses = field(default_factory=dict)
    # The executable of the first start, and of the one after a rollback.
    older_binary: Path | None = None

    def get_output_path(self, suffix: str) -> Path:
        return self.output_directory / (self.node.name + suffix)

    def get_pid(self) -> int:
        return int(self.get_output_path(".pid").read_text())

    def is_running(self) -> bool:
        """A process whose last thread has exited holds no socket or lock, even as a zombie."""
        try:
            status = Path(f"/proc/{self.get_pid()}/status").read_text()
        except (FileNotFoundError, ProcessLookupError):
            return False
        return "State:\tZ" not in status or "Threads:\t1\n" not in status

    def write_topology(self, omitted_link: Collection[str] = ()) -> None:
        """Write this relay's copy of the topology; `omitted_link` names two sites."""
        source = self.deployment.directory / "topology.toml"
        sites, *links = source.read_text().split("[[links]]")
        links = [link for link in links if set(tomllib.loads(link)["sites"]) != set(omitted_link)]
        for node in self.deployment.nodes:
            if address := self.proxy_addresses.get((self.node.name, node.name)):
                sites = sites.replace(f'"{node.get_address(ports.BACKBONE_PORT)}"', f'"{address}"')
        self.get_output_path(".topology").write_text("[[links]]".join([sites, *links]))

    def is_healthy(self) -> bool:
        url = f"http://127.0.0.1:{self.node.base_port + ports.ADMIN_PORT}/healthz"
        try:
            with urllib.request.urlopen(url, timeout=HEALTH_TIMEOUT_S):
                return True
        except OSError:
            return False

    def get_rotation_step(self) -> int:
        path = self.get_output_path(".rotation")
        return int(path.read_text()) if path.exists() else 0

    def advance_secret_rotation(self) -> None:
        """The next start uses the secrets of the next step in docs/guides/deployment.md."""
        self.get_output_path(".rotation").write_text(str(self.get_rotation_step() + 1))

    def start_relay(self, older_binary: Path | None = None) -> None:
        host = "127.0.0.1" if self.node.host == "127.0.0.1" else "0.0.0.0"
        port = self.node.base_port
        settings = [f"{name}.listen={host}:{port + offset}" for name, offset in LISTENERS.items()]
        settings += [
            f"{name}.tls_listen={host}:{port + ports.TLS_PORTS[offset]}"
            for name, offset in LISTENERS.items()
        ]
        settings += [
            f"admin.listen={host}:{port + ports.ADMIN_PORT}", f"edge.workers={WORKER_COUNT}",
            f"admin.token_file={self.deployment.get_admin_token_path()}",
            f"backbone.listen={host}:{port + ports.BACKBONE_PORT}",
            f"tls.certificate_file={self.deployment.get_certificate_path()}",
            f"node.topology_file={self.get_output_path('.topology').resolve()}",
            *self.settings,
        ]
        if step := self.get_rotation_step():
            files = zip(("secret_file", "secondary_secret_file"), ROTATION_FILES[step - 1])
            settings += [f"node.{key}={self.deployment.directory / name}" for key, name in files]
            settings.append(f'auth.token_key_files=["{self.deployment.directory}/token.key"]')
        if not older_binary:  # Release 0.3.1 always uses the addresses of its own file.
            settings.append("node.local_backbone_addresses=true")
        configuration = self.deployment.directory / f"relay-{self.node.name}.toml"
        self.output_directory.mkdir(parents=True, exist_ok=True)
        self.write_topology()
        with self.get_output_path(".log").open("a") as log:
            process = subprocess.Popen(
                [older_binary or self.deployment.binary, "relay", "--config", configuration,
                 "--data-dir", self.data_directory, *(f"--set={setting}" for setting in settings)],
                stdin=subprocess.DEVNULL, stdout=log, stderr=log,
            )
        self.get_output_path(".pid").write_text(str(process.pid))

    def send_signal(self, number: signal.Signals) -> None:
        if self.is_running():
            os.kill(self.get_pid(), number)

    def stop_relay(self, number: signal.Signals = signal.SIGKILL) -> None:
        self.send_signal(number)
        deadline = time.monotonic() + EXIT_TIMEOUT_S
        while self.is_running():
            if time.monotonic() > deadline:
                raise TimeoutError(f"{self.node.name} runs {EXIT_TIMEOUT_S} s after {number.name}")
            time.sleep(0.02)

    def measure_resources(self) -> dict[str, float]:
        """`heap_mib` is the anonymous part of `resident_mib`, without code and mapped files."""
        directory = Path(f"/proc/{self.get_pid()}")
        status = dict(re.findall(r"(\w+):\s+(\d+)", (directory / "status").read_text()))
        block_count = 0
        for path in self.data_directory.rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                block_count += path.stat().st_blocks
        return {
            "resident_mib": round(int(status["VmRSS"]) / 1024, 1),
            "heap_mib": round(int(status["RssAnon"]) / 1024, 1),
            "descriptor_count": count_descriptors(directory),
            "thread_count": int(status["Threads"]),
            "disk_mib": block_count * 512 >> 20,
        }
