"""Registrars whose disks are erased or restored, and `zephyr recover`."""

import shutil
import subprocess

import pytest
from restartable_deployment import deployment, encode_short_clip  # noqa: F401

STREAM = "europe.show"


@pytest.fixture(scope="module")
def clip(tmp_path_factory):
    return encode_short_clip(tmp_path_factory.mktemp("quorum") / "clip.flv", 0.3)


def run_recover_command(relays, site, incarnation):
    command = [relays.binary, "recover", "--data-dir", relays.get_data_directory(site)]
    command.append(f"--incarnation={incarnation}")
    return subprocess.run(command, capture_output=True, text=True)


def test_lost_quorum_waits_for_a_silent_node_or_a_declaration(
    deployment, clip, wait_until  # noqa: F811
):
    def publish_stream():
        return deployment.publish_clip("b", [STREAM], clip, "--no-record")[STREAM]

    def erase_registrar_disk():
        deployment.kill_relays(["a"])
        shutil.rmtree(deployment.get_data_directory("a") / "metadata")

    deployment.write_topology({"europe": ["a", "b", "c"]}, cells={"europe": ["a"]})
    deployment.start_relays()
    generations = [publish_stream()]
    erase_registrar_disk()
    deployment.start_relays(["a"])
    generations.append(publish_stream())

    deployment.kill_relays(["c"])
    erase_registrar_disk()
    deployment.launch_relays(["a"])
    message = "a/0 lost their disk contents, and c/0 did not answer"
    wait_until(lambda: message in deployment.read_log("a"))
    assert not deployment.is_healthy("a")
    assert "stop it first" in run_recover_command(deployment, "a", 7).stderr
    deployment.kill_relays(["a"])
    assert run_recover_command(deployment, "a", 0).returncode != 0
    assert run_recover_command(deployment, "a", 7).returncode == 0
    deployment.start_relays(["a"])
    generations.append(publish_stream())

    assert generations[0] < generations[1] < generations[2] < 2**53
    assert deployment.read_metrics("b")["session_incarnation"] == 7
    declaration = deployment.get_data_directory("a") / "declared-incarnation"
    wait_until(lambda: not declaration.exists(), description="the declaration applies once")


def test_lone_relay_repeats_no_generation_after_a_restore(deployment, clip, tmp_path):  # noqa: F811
    directory, backup = deployment.get_data_directory("a"), tmp_path / "backup"
    deployment.write_topology({"europe": ["a"]})
    deployment.start_relays()
    deployment.publish_clip("a", [STREAM], clip)
    shutil.copytree(directory / "metadata", backup)
    lost_generation = deployment.publish_clip("a", [STREAM], clip, "--no-record")[STREAM]
    deployment.kill_relays()
    shutil.rmtree(directory / "metadata")
    backup.rename(directory / "metadata")
    deployment.start_relays()
    assert deployment.publish_clip("a", [STREAM], clip)[STREAM] > lost_generation
