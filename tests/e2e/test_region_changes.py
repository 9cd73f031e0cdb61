"""Broadcasts keep their order and recordings while regions and cells change."""

import pytest
from http_tools import fetch_json
from restartable_deployment import deployment, encode_short_clip  # noqa: F401

# The prefix of the last one names a region only in some topologies.
STREAMS = [*(f"show{number}" for number in range(8)), "south.show"]
NORTH, WEST, SOUTH = ["n1", "n2"], ["w1"], ["s1", "s2", "s3"]
TWO_REGIONS = {"north": NORTH, "west": WEST}
THREE_REGIONS = TWO_REGIONS | {"south": SOUTH}


@pytest.fixture(scope="module")
def clip(tmp_path_factory):
    return encode_short_clip(tmp_path_factory.mktemp("regions") / "clip.flv", 1)


def change_topology(deployment, *topology):  # noqa: F811
    """Apply the topology at n1, start the sites that it adds, and stop those that it removes."""
    deployment.write_topology(*topology)
    if deployment.processes:
        path = deployment.directory / "topology.toml"
        result = deployment.run_topology_command("n1", "apply", path, "--timeout-s=0")
        assert "committed" in result.stdout, result.stderr
    if added_sites := [site for site in deployment.sites if site not in deployment.processes]:
        deployment.start_relays(added_sites)
    state_url = deployment.get_admin_url("n1") + "/v1/network"
    deployment.wait_until(lambda: not fetch_json(state_url)["configuration"]["pending_steps"], 60)
    if removed_sites := [site for site in deployment.processes if site not in deployment.sites]:
        deployment.kill_relays(removed_sites)
    deployment.wait_for_topology()


def change_topology_during_stop(deployment, *topology):  # noqa: F811
    """The relays propose their edited file when they start."""
    deployment.kill_relays()
    previous_sites = deployment.sites
    deployment.write_topology(*topology)
    deployment.launch_relays(deployment.sites)
    if set(previous_sites) - set(deployment.sites):
        deployment.wait_until(lambda: "apply --force" in deployment.read_log("n1"))
        path = deployment.directory / "topology.toml"
        result = deployment.run_topology_command("n1", "apply", path, "--force")
        assert result.returncode == 0, result.stderr
    deployment.wait_for_topology()


def assert_generations_rose(earlier, later):
    assert [stream for stream in STREAMS if later[stream] <= earlier[stream]] == []


@pytest.mark.parametrize(
    "topologies",
    [
        [(TWO_REGIONS,), (THREE_REGIONS,), (TWO_REGIONS,), (THREE_REGIONS,)],
        [(TWO_REGIONS,), ({"west": WEST, "arctic": NORTH},)],
        [
            (THREE_REGIONS, {region: NORTH + WEST for region in THREE_REGIONS}),
            (THREE_REGIONS, {region: SOUTH for region in THREE_REGIONS}),
        ],
    ],
    ids=["add-remove-add", "rename-and-reorder", "replace-every-member"],
)
@pytest.mark.parametrize("apply_change", [change_topology, change_topology_during_stop])
def test_broadcasts_keep_their_order(deployment, clip, topologies, apply_change):  # noqa: F811
    generations = dict.fromkeys(STREAMS, 0)
    recordings = {stream: [] for stream in STREAMS}
    for topology in topologies:
        apply_change(deployment, *topology)
        for stream in STREAMS:
            assert list(deployment.replay_segments("n2", stream).items()) == recordings[stream]
        for _ in range(2):
            earlier, generations = generations, deployment.publish_clip("n1", STREAMS, clip)
            assert_generations_rose(earlier, generations)
        for stream in STREAMS:
            segments = list(deployment.replay_segments("w1", stream).items())
            assert segments[:-2] == recordings[stream]
            assert segments[-1][0][0] == generations[stream]
            recordings[stream] = segments


def test_added_region_needs_no_wall_clock(deployment, clip, tmp_path):  # noqa: F811
    offset_file = tmp_path / "wall-offset"
    offset_file.write_text("-1e13")
    settings = [f"clock.wall_offset_file={offset_file}"]
    generations = dict.fromkeys(STREAMS, 0)
    for regions in (TWO_REGIONS, THREE_REGIONS):
        deployment.write_topology(regions)
        deployment.start_relays(settings=settings)
        deployment.wait_for_topology()
        for _ in range(2):
            earlier = generations
            generations = deployment.publish_clip("n1", STREAMS, clip, "--no-record")
            assert_generations_rose(earlier, generations)
        deployment.kill_relays()


def test_added_region_that_starts_first_waits_for_the_others(deployment, clip):  # noqa: F811
    deployment.write_topology(TWO_REGIONS)
    deployment.start_relays()
    for _ in range(2):
        earlier = deployment.publish_clip("n1", ["south.show"], clip)
    recording = deployment.replay_segments("n1", "south.show")
    deployment.kill_relays()

    deployment.write_topology(THREE_REGIONS, {"north": NORTH + WEST, "west": NORTH + WEST})
    deployment.launch_relays(SOUTH)
    deployment.wait_until(lambda: "no peer has sent a configuration" in deployment.read_log("s1"))
    assert not any(map(deployment.is_healthy, SOUTH))
    deployment.start_relays(NORTH + WEST)
    deployment.wait_for_topology()
    later = deployment.publish_clip("s1", ["south.show"], clip, "--no-record")
    assert later["south.show"] > earlier["south.show"]
    assert deployment.replay_segments("n1", "south.show") == recording


def test_removed_region_takes_the_only_record_of_its_names(deployment, clip):  # noqa: F811
    deployment.write_topology(THREE_REGIONS)
    deployment.start_relays()
    for _ in range(2):
        earlier = deployment.publish_clip("n1", ["south.show"], clip, "--no-record")
    deployment.kill_relays()

    deployment.write_topology(TWO_REGIONS)
    deployment.launch_relays(NORTH + WEST)
    deployment.wait_until(lambda: "apply --force" in deployment.read_log("n1"))
    path = deployment.directory / "topology.toml"
    result = deployment.run_topology_command("n1", "apply", path, "--force")
    assert result.returncode == 0, result.stderr
    later = deployment.publish_clip("n1", ["south.show"], clip, "--no-record")
    assert later["south.show"] > earlier["south.show"]
