"""Starts and signals one relay. A pid file lets it outlive the process that started it."""

import os
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from . import deployment as ports
from .deployment import Deployment, Node

EXIT_TIMEOUT_S = 30.0
LISTENERS = {
    "native": ports.NATIVE_PORT, "rtmp": ports.RTMP_PORT, "http": ports.HTTP_PORT,
}


@dataclass(frozen=True)
class RelayProcess:
    binary: Path
    deployment: Deployment
    node: Node
    data_directory: Path
    output_directory: Path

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

    def start_relay(self) -> None:
        host = "127.0.0.1" if self.node.host == "127.0.0.1" else "0.0.0.0"
        port = self.node.base_port
        settings = [f"{name}.listen={host}:{port + offset}" for name, offset in LISTENERS.items()]
        settings += [f"admin.listen=127.0.0.1:{port + ports.ADMIN_PORT}", "edge.workers=1"]
        configuration = self.deployment.directory / f"relay-{self.node.name}.toml"
        self.output_directory.mkdir(parents=True, exist_ok=True)
        with self.get_output_path(".log").open("a") as log:
            process = subprocess.Popen(
                [self.binary, "relay", "--config", configuration, "--data-dir", self.data_directory,
                 *(f"--set={setting}" for setting in settings)],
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

    def measure_resources(self) -> dict[str, int]:
        directory = Path(f"/proc/{self.get_pid()}")
        resident_pages = int((directory / "statm").read_text().split()[1])
        return {
            "pid": self.get_pid(),
            "resident_mib": resident_pages * os.sysconf("SC_PAGE_SIZE") >> 20,
            "descriptor_count": len(os.listdir(directory / "fd")),
        }
