"""Changes of regions and cells move names between registrars, across a stop of every relay."""

import subprocess

import pytest
from restartable_deployment import deployment, encode_short_clip  # noqa: F401

# The prefix of the last one names a region only in some topologies.
STREAMS = [*(f"show{number}" for number in range(8)), "south.show"]
NORTH, WEST, SOUTH = ["n1", "n2"], ["w1"], ["s1", "s2", "s3"]
TWO_REGIONS = {"north": NORTH, "west": WEST}
THREE_REGIONS = TWO_REGIONS | {"south": SOUTH}


@pytest.fixture(scope="module")
def clip(tmp_path_factory):
    return encode_short_clip(tmp_path_factory.mktemp("regions") / "clip.flv", 1)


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
def test_broadcasts_keep_their_order(deployment, clip, topologies):  # noqa: F811
    generations = dict.fromkeys(STREAMS, 0)
    recordings = {stream: [] for stream in STREAMS}
    for topology in topologies:
        deployment.write_topology(*topology)
        deployment.start_relays()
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
        deployment.kill_relays()


def test_added_region_needs_no_wall_clock(deployment, clip, tmp_path):  # noqa: F811
    offset_file = tmp_path / "wall-offset"
    offset_file.write_text("-1e13")
    settings = [f"clock.wall_offset_file={offset_file}"]
    generations = dict.fromkeys(STREAMS, 0)
    for regions in (TWO_REGIONS, THREE_REGIONS):
        deployment.write_topology(regions)
        deployment.start_relays(settings=settings)
        for _ in range(2):
            earlier = generations
            generations = deployment.publish_clip("n1", STREAMS, clip, "--no-record")
            assert_generations_rose(earlier, generations)
        deployment.kill_relays()


def test_added_region_may_start_before_the_others(deployment, clip):  # noqa: F811
    deployment.write_topology(TWO_REGIONS)
    deployment.start_relays()
    for _ in range(2):
        earlier = deployment.publish_clip("n1", ["south.show"], clip)
    recording = deployment.replay_segments("n1", "south.show")
    deployment.kill_relays()

    deployment.write_topology(THREE_REGIONS, {"north": NORTH + WEST, "west": NORTH + WEST})
    # No node of the region knows an earlier generation.
    (directory := deployment.get_data_directory("s1")).mkdir()
    arguments = ["recover", "--data-dir", directory, "--incarnation=1"]
    subprocess.check_call([deployment.binary, *arguments])
    deployment.start_relays(SOUTH)
    later = deployment.publish_clip("s1", ["south.show"], clip, "--no-record")
    assert later["south.show"] > earlier["south.show"]
    deployment.start_relays(NORTH + WEST)
    assert deployment.replay_segments("n1", "south.show") == recording


def test_removed_region_takes_the_only_record_of_its_names(deployment, clip):  # noqa: F811
    deployment.write_topology(THREE_REGIONS)
    deployment.start_relays()
    for _ in range(2):
        earlier = deployment.publish_clip("n1", ["south.show"], clip, "--no-record")
    deployment.kill_relays()

    deployment.write_topology(TWO_REGIONS)
    deployment.start_relays()
    later = deployment.publish_clip("n1", ["south.show"], clip, "--no-record")
    assert later["south.show"] > earlier["south.show"]
