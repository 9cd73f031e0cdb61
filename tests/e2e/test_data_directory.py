"""Data directories of the last release, their permissions, and the limit of clock drift."""

import shutil
import subprocess

import pytest
from control_client import ControlClient
from releases import RELEASE_PATHS, find_release
from restartable_deployment import deployment, encode_short_clip  # noqa: F401

pytest_plugins = ["relay_launcher"]

STREAMS = ["north.show", "west.show", "unprefixed"]
REGIONS = {"north": ["n1", "n2"], "west": ["w1", "w2"]}


def list_shared_paths(paths):
    return [path for path in paths if path.stat().st_mode & 0o077]


@pytest.mark.parametrize("version", RELEASE_PATHS)
def test_directories_of_an_earlier_release_replay_whole(
    deployment, version, tmp_path  # noqa: F811
):
    earlier_binary = find_release(version)
    clip = encode_short_clip(tmp_path / "clip.flv", 4)
    deployment.write_topology(REGIONS)
    # Two boots leave log files with and without summaries.
    for site in ("n1", "w2"):
        deployment.kill_relays()
        deployment.start_relays(binary=earlier_binary)
        generations = deployment.publish_clip(site, STREAMS, clip, binary=earlier_binary)
    recordings = {stream: deployment.replay_segments("n2", stream) for stream in STREAMS}
    assert [len(segments) for segments in recordings.values()] == [4, 4, 4]

    # The second boot reads what the first has migrated.
    for _ in range(2):
        deployment.kill_relays()
        deployment.start_relays()
        for site in deployment.sites:
            for stream, expected in recordings.items():
                assert list(deployment.replay_segments(site, stream).items()) == [*expected.items()]
            assert "damaged" not in deployment.read_log(site)
        assert {stream: deployment.find_generation(stream) for stream in STREAMS} == generations
    later = deployment.publish_clip("n2", STREAMS, clip)
    assert all(later[stream] > generations[stream] for stream in STREAMS)
    assert list_shared_paths(deployment.get_data_directory("n1").rglob("*")) == []


def test_only_the_owner_can_read_a_data_directory(deployment, tmp_path):  # noqa: F811
    deployment.write_topology({"north": ["n1"], "west": ["w1"]})
    deployment.start_relays(umask=0)
    deployment.publish_clip("n1", ["show"], encode_short_clip(tmp_path / "clip.flv", 1))
    deployment.kill_relays()
    deployment.start_relays(umask=0)
    directory = deployment.get_data_directory("n1")
    assert (directory / "segments/0000000001.summary").exists()
    assert list_shared_paths([directory, *directory.rglob("*")]) == []


def test_clock_drift_beyond_the_lease_tolerance_is_refused(zephyr_binary, tmp_path):
    listeners = [f"--set={name}.listen=127.0.0.1:0" for name in ("native", "rtmp", "http", "admin")]
    for drift_ppm in (25_000, -25_000):
        result = subprocess.run(
            [zephyr_binary, "relay", "--data-dir", tmp_path, *listeners]
            + [f"--set=clock.drift_ppm={drift_ppm}"],
            capture_output=True,
            text=True,
            timeout=20,
        )
        assert result.returncode != 0
        assert "clock.drift_ppm" in result.stderr and "23390" in result.stderr


def test_address_space_limit_sets_no_healthy_database_aside(launcher, wait_until, tmp_path):
    relay = launcher.launch_relay(tmp_path)
    wait_until(lambda: "has recovered" in relay.read_log())
    relay.process.terminate()
    relay.process.wait(timeout=60)
    database = (tmp_path / "metadata/data.mdb").read_bytes()
    paths = sorted(tmp_path.glob("metadata/*"))
    relay = launcher.launch_relay(tmp_path, prefix=["prlimit", f"--as={16 << 30}"])
    assert "cannot use the metadata database" in relay.read_log()
    assert sorted(tmp_path.glob("metadata/*")) == paths
    assert (tmp_path / "metadata/data.mdb").read_bytes() == database


def check_refusal(deployment, site, message):  # noqa: F811
    """The second start shows that the first has left the data directory as it was."""
    for _ in range(2):
        deployment.launch_relays([site])
        assert deployment.processes.pop(site).wait(timeout=30) == 1
        assert message in deployment.read_log(site)


def test_node_refuses_the_streams_of_a_lone_relay(deployment, launcher, wait_until):  # noqa: F811
    deployment.write_topology({"north": ["used", "unused"]})
    for site in deployment.sites:
        relay = launcher.launch_relay(deployment.get_data_directory(site))
        wait_until(lambda: "has recovered" in relay.read_log())
        if site == "used":
            client = ControlClient(relay.get_http_url("admin"))
            client.call_operation("POST", "/v1/streams/show/stop")
        relay.process.terminate()
        relay.process.wait(timeout=60)
    check_refusal(deployment, "used", "has the streams of a lone relay")
    shutil.rmtree(deployment.get_data_directory("used"))
    deployment.start_relays()


def test_node_refuses_the_data_of_another_deployment(deployment):  # noqa: F811
    deployment.write_topology({"staging": ["old"]})
    deployment.start_relays()
    deployment.kill_relays()
    deployment.write_topology({"north": ["n1", "n2", "n3"]})
    deployment.start_relays()
    deployment.kill_relays(["n3"])
    shutil.rmtree(deployment.get_data_directory("n3"))
    deployment.get_data_directory("old").rename(deployment.get_data_directory("n3"))
    check_refusal(deployment, "n3", "has the data of deployment")
