"""A founder whose data directory is erased or restored after the deployment has grown."""

import shutil
import signal
import tomllib

from restartable_deployment import deployment  # noqa: F401

SITES = ["a", "b", "c"]


def test_isolated_founder_with_an_empty_or_restored_disk_runs_no_former_cell(
    deployment, wait_until, tmp_path  # noqa: F811
):
    file, grown_file = deployment.directory / "topology.toml", tmp_path / "grown.toml"
    directory, backup = deployment.get_data_directory("a"), tmp_path / "backup"
    deployment.write_topology({"europe": SITES}, cells={"europe": SITES})
    file.rename(grown_file)
    deployment.write_topology({"europe": ["a"]})
    deployment.start_relays()
    shutil.copytree(directory, backup)

    result = deployment.run_topology_command("a", "apply", grown_file)
    assert result.returncode != 0 and "file of a/0 has only its own site" in result.stderr
    shutil.copy(grown_file, file)
    deployment.processes["a"].send_signal(signal.SIGHUP)
    deployment.start_relays(["b", "c"])
    deployment.wait_for_topology()
    deployment.kill_relays()

    shutil.rmtree(directory)
    deployment.launch_relays(["a"])
    wait_until(lambda: "no peer has sent a configuration" in deployment.read_log("a"))
    assert not deployment.is_healthy("a")
    deployment.kill_relays()

    shutil.rmtree(directory)
    backup.rename(directory)
    deployment.launch_relays(["a"])
    wait_until(lambda: "has been copied or restored" in deployment.read_log("a"))
    assert not deployment.is_healthy("a")
    deployment.start_relays(["b", "c"])
    deployment.wait_for_topology()
    (cell,) = tomllib.loads(deployment.run_topology_command("a", "show").stdout)["cells"]
    assert sorted(cell["members"]) == ["a/0", "b/0", "c/0"]
