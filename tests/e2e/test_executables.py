"""`zephyr` executes `zephyr-testbed` for the commands of the testbed and the simulator."""

import os
import shutil
import subprocess

from scenario_tools import SOURCE_DIRECTORY


def test_relay_executable_contains_neither_testbed_nor_simulator(zephyr_binary):
    relay_symbols = subprocess.check_output(["nm", "-C", zephyr_binary], text=True)
    testbed_symbols = subprocess.check_output(["nm", "-C", f"{zephyr_binary}-testbed"], text=True)
    for symbol in ("zephyr::LinkEmulator::", "zephyr::parse_scenario", "zephyr::Simulation::"):
        assert (symbol in relay_symbols, symbol in testbed_symbols) == (False, True), symbol


def test_version_is_the_newest_of_the_changelog(zephyr_binary):
    changelog = (SOURCE_DIRECTORY / "CHANGELOG.md").read_text()
    version = changelog.partition("\n## ")[2].split()[0]
    assert subprocess.check_output([zephyr_binary, "--version"], text=True).split()[-1] == version


def test_up_keeps_its_process_id_and_stops_on_sigterm(start_cluster, zephyr_binary):
    cluster = start_cluster("small")
    relay_pid = cluster.get_node("sin")["pid"]
    assert os.readlink(f"/proc/{cluster.process.pid}/exe") == f"{zephyr_binary.resolve()}-testbed"
    assert os.readlink(f"/proc/{relay_pid}/exe") == str(zephyr_binary.resolve())

    cluster.process.terminate()

    assert cluster.process.wait(timeout=30) == 0
    assert not os.path.exists(f"/proc/{relay_pid}")


def test_symbolic_link_finds_the_testbed(zephyr_binary, tmp_path):
    (tmp_path / "link").symlink_to(zephyr_binary.resolve())
    assert "--report" in subprocess.check_output([tmp_path / "link", "run", "--help"], text=True)


def test_missing_testbed_is_named(zephyr_binary, tmp_path):
    binary = shutil.copy(zephyr_binary, tmp_path / "zephyr")
    assert "simulate" in subprocess.check_output([binary, "--help"], text=True)

    result = subprocess.run([binary, "simulate"], capture_output=True, text=True)

    assert result.returncode == 1
    assert f"cannot execute {binary}-testbed" in result.stderr
