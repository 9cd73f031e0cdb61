"""Runs a scenario in the background, so that a benchmark can act on its processes."""

import contextlib
import json
import os
import pathlib
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from typing import Any

from benchmark_tools import BUILD_DIRECTORY

Table = dict[str, Any]
# The testbed starts its workload this long after it has written cluster.json.
WARM_UP_S = 1.0


def sleep_until(monotonic_time: float) -> None:
    time.sleep(max(monotonic_time - time.monotonic(), 0))


def list_threads(pid: int) -> list[int]:
    return [int(name) for name in os.listdir(f"/proc/{pid}/task")]


@contextlib.contextmanager
def create_run_directory(output_directory: pathlib.Path | None) -> Iterator[pathlib.Path]:
    """Yield a new directory, which is kept only if it is in `output_directory`."""
    if output_directory is not None:
        output_directory.mkdir(parents=True, exist_ok=True)
        yield pathlib.Path(tempfile.mkdtemp(dir=output_directory))
    else:
        with tempfile.TemporaryDirectory() as directory:
            yield pathlib.Path(directory)


def format_toml(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_toml(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml, value)) + "]"
    return json.dumps(value)


class TestbedRun:
    """`zephyr run` on `cores`, with `relay_binary` for the relays if given. `start_time` is
    run time 0 on the monotonic clock."""

    def __init__(
        self,
        scenario: Table,
        directory: pathlib.Path,
        cores: Sequence[int],
        relay_binary: str | None,
        options: Sequence[str],
    ) -> None:
        self.directory = directory
        lines = [f"{key} = {format_toml(value)}\n" for key, value in scenario.items()]
        (directory / "scenario.toml").write_text("".join(lines))
        command = ["taskset", "-c", ",".join(map(str, cores)), str(BUILD_DIRECTORY / "zephyr")]
        command += ["run", "scenario.toml", "--report=report.json", "--state-dir=state", *options]
        command += [f"--upgrade-from={os.path.abspath(relay_binary)}"] if relay_binary else []
        with (directory / "run.log").open("w") as log:
            self.process = subprocess.Popen(command, cwd=directory, stdout=log, stderr=log)
        cluster_path = directory / "state/cluster.json"
        while not cluster_path.exists():
            if self.process.poll() is not None:
                raise SystemExit((directory / "run.log").read_text())
            time.sleep(0.01)
        self.start_time = time.monotonic() + WARM_UP_S
        self.nodes: list[Table] = json.loads(cluster_path.read_text())["nodes"]

    def __enter__(self) -> "TestbedRun":
        return self

    def __exit__(self, *_: object) -> None:
        self.process.terminate()
        self.process.wait()

    def wait_for_report(self) -> Table:
        self.process.wait()
        report: Table = json.loads((self.directory / "report.json").read_text())
        return report
