"""Damaged and unreadable data files, on real relays. ZEPHYR_DAMAGE_SEED selects other damage."""

import os
import pathlib
import random
import re
import shutil
import subprocess

import pytest
from releases import find_release
from restartable_deployment import deployment, encode_short_clip  # noqa: F401

SEED = int(os.environ.get("ZEPHYR_DAMAGE_SEED", 1))
STREAMS = ["first", "second", "third"]
BLOCK_BYTES = 4096
TWO_SITES = {"north": ["n1"], "west": ["w1"]}


@pytest.fixture(scope="module")
def clip(tmp_path_factory):
    return encode_short_clip(tmp_path_factory.mktemp("damage") / "clip.flv", 4)


@pytest.fixture(scope="module")
def short_clip(tmp_path_factory):
    return encode_short_clip(tmp_path_factory.mktemp("damage") / "clip.flv", 0.3)


def overwrite_bytes(path, offset, content):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(content)


def flip_bit(path, offset):
    overwrite_bytes(path, offset, bytes([path.read_bytes()[offset] ^ 1]))


def damage_randomly(path, kind, generator):
    size = path.stat().st_size
    if kind == "truncate":
        os.truncate(path, generator.randrange(size))
    elif kind == "keys":
        for match in re.finditer(b"session/", path.read_bytes()):
            overwrite_bytes(path, match.start(), b"t")
    elif kind == "scatter":
        for _ in range(100):
            overwrite_bytes(path, generator.randrange(size), generator.randbytes(1))
    else:
        overwrite_bytes(path, generator.randrange(max(size - 100, 1)), generator.randbytes(100))


def replay_streams(relays, site):
    return {stream: relays.replay_segments(site, stream) for stream in STREAMS}


def record_only_copy(relays, clip):
    """Leave n1 stopped with the only copy of each returned segment, and w1 stopped and empty."""
    relays.write_topology(TWO_SITES)
    relays.start_relays()
    relays.publish_clip("n1", STREAMS, clip)
    recordings = replay_streams(relays, "n1")
    assert [len(segments) for segments in recordings.values()] == [2, 2, 2]
    relays.kill_relays()
    shutil.rmtree(relays.get_data_directory("w1"))
    return recordings, relays.get_data_directory("n1") / "segments/0000000001.log"


def start_alone(relays, **options):
    """Start n1 with w1 as a registrar that refuses repair copies."""
    if "w1" not in relays.processes:
        relays.launch_relays(["w1"], [f"record.min_free_bytes={2**60}"])
    relays.start_relays(["n1"], **options)
    relays.wait_until(lambda: relays.is_healthy("w1"))


def test_damaged_headers_lose_no_segment(deployment, clip, wait_until):  # noqa: F811
    recordings, log = record_only_copy(deployment, clip)
    summary, intact_content = log.with_suffix(".summary"), log.read_bytes()
    damages = {
        "magic": lambda: flip_bit(log, 0),
        "salt, with a summary": lambda: flip_bit(log, 7),
        "salt and summary": lambda: (flip_bit(log, 7), flip_bit(summary, 40)),
        "file and record header": lambda: overwrite_bytes(log, 0, bytes(BLOCK_BYTES + 256)),
        "record header": lambda: flip_bit(log, BLOCK_BYTES + 30),
    }
    for name, apply_damage in damages.items():
        log.write_bytes(intact_content)
        apply_damage()
        damaged_content = log.read_bytes()
        start_alone(deployment)
        assert replay_streams(deployment, "n1") == recordings, name
        assert log.read_bytes() == damaged_content
        assert log.name in deployment.list_damaged_files("n1")
        assert deployment.read_metrics("n1")["storage_damaged_files"] >= 1
        wait_until(lambda: f"{log} is damaged" in deployment.read_log("n1"))
        command = [deployment.binary, "status", "--admin-url", deployment.get_admin_url("n1")]
        assert f"{log} is damaged" in subprocess.check_output(command, text=True)
        deployment.kill_relays(["n1"])


def test_random_log_damage_loses_only_the_segments_that_it_touches(deployment, clip):  # noqa: F811
    recordings, log = record_only_copy(deployment, clip)
    intact_content, generator = log.read_bytes(), random.Random(SEED)
    for kind in ("range", "truncate", "range", "scatter"):
        log.write_bytes(intact_content)
        damage_randomly(log, kind, generator)
        if log.with_suffix(".summary").exists() and generator.random() < 0.5:
            damage_randomly(log.with_suffix(".summary"), "range", generator)
        content = log.read_bytes()
        start_alone(deployment)
        for stream, segments in replay_streams(deployment, "n1").items():
            assert segments == {k: v for k, v in recordings[stream].items() if v in content}, kind
        deployment.kill_relays(["n1"])
        assert content in [path.read_bytes() for path in log.parent.glob(log.name + "*")]


def test_read_errors_delete_nothing(deployment, clip, wait_until, tmp_path):  # noqa: F811
    library, trigger = tmp_path / "failing_reads.so", tmp_path / "reads-fail"
    source = pathlib.Path(__file__).with_name("failing_reads.c")
    subprocess.check_call(["cc", "-shared", "-fPIC", "-o", library, source])
    environment = os.environ | {"LD_PRELOAD": str(library), "FAILING_READS_FILE": str(trigger)}
    recordings, log = record_only_copy(deployment, clip)

    trigger.touch()
    start_alone(deployment, env=environment)
    assert log.exists()
    assert deployment.list_damaged_files("n1") == [log.name]
    deployment.kill_relays(["n1"])

    trigger.unlink()
    start_alone(deployment, env=environment)
    trigger.touch()
    assert replay_streams(deployment, "n1") == {stream: {} for stream in STREAMS}
    assert deployment.list_damaged_files("n1") == [log.name]
    trigger.unlink()
    wait_until(lambda: deployment.read_metrics("n1")["storage_suspect_segments"] == 0)
    assert replay_streams(deployment, "n1") == recordings


@pytest.mark.parametrize("is_running", [False, True], ids=["stopped", "running"])
def test_one_node_survives_metadata_damage(deployment, short_clip, is_running):  # noqa: F811
    """Nothing is recorded, so only the damaged file knows the earlier generations."""
    deployment.write_topology({"north": ["n1"]})
    database = deployment.get_data_directory("n1") / "metadata/data.mdb"
    generator, generations = random.Random(SEED), dict.fromkeys(STREAMS, 0)

    def publish_streams():
        earlier = dict(generations)
        generations.update(deployment.publish_clip("n1", STREAMS, short_clip, "--no-record"))
        assert [stream for stream in STREAMS if generations[stream] <= earlier[stream]] == []

    deployment.start_relays()
    # Random damage can miss every entry, so the last round hits them.
    for kind in ("scatter", "truncate", "range", "scatter", "keys"):
        publish_streams()
        if not is_running:
            deployment.kill_relays()
        damage_randomly(database, kind, generator)
        if is_running:
            publish_streams()
            deployment.kill_relays()
        deployment.start_relays()
    publish_streams()
    assert "data.mdb.1.damaged" in deployment.list_damaged_files("n1")


def test_one_node_replays_in_order_after_metadata_damage(deployment, short_clip):  # noqa: F811
    deployment.write_topology({"north": ["n1"]})
    deployment.start_relays()
    for _ in range(2):
        deployment.publish_clip("n1", ["show"], short_clip)
    deployment.wait_until(lambda: len(deployment.replay_segments("n1", "show")) == 2)
    recording = list(deployment.replay_segments("n1", "show").items())
    deployment.kill_relays()
    os.truncate(deployment.get_data_directory("n1") / "metadata/data.mdb", 0)
    deployment.start_relays()
    deployment.publish_clip("n1", ["show"], short_clip)
    deployment.wait_until(lambda: len(deployment.replay_segments("n1", "show")) == 3)
    assert list(deployment.replay_segments("n1", "show").items())[:2] == recording


def test_one_node_survives_damaged_metadata_of_the_last_release(
    deployment, short_clip  # noqa: F811
):
    """That release stored no checksum."""
    deployment.write_topology({"north": ["n1"]})
    deployment.start_relays(binary=find_release("0.2.0"))
    for _ in range(2):
        earlier = deployment.publish_clip("n1", STREAMS, short_clip, "--no-record")
    deployment.kill_relays()
    database = deployment.get_data_directory("n1") / "metadata/data.mdb"
    intact_content, generator = database.read_bytes(), random.Random(SEED)
    for kind in ("scatter", "truncate", "name"):
        shutil.rmtree(database.parent)
        for mirror_name in ("generation-floor", "metadata-commits", "metadata-commits.identity"):
            (database.parent.parent / mirror_name).unlink(missing_ok=True)
        database.parent.mkdir()
        database.write_bytes(intact_content)
        if kind == "name":
            database.write_bytes(intact_content.replace(b"second", b"sekond"))
        else:
            damage_randomly(database, kind, generator)
        deployment.start_relays()
        later = deployment.publish_clip("n1", STREAMS, short_clip, "--no-record")
        assert [stream for stream in STREAMS if later[stream] <= earlier[stream]] == [], kind
        deployment.kill_relays()


@pytest.mark.parametrize("damaged_sites", [["n1"], ["n1", "n2", "w1"]], ids=["member", "cell"])
def test_cell_recovers_from_metadata_damage(deployment, short_clip, damaged_sites):  # noqa: F811
    """The stores at the other two sites keep running, so they register no extent again."""
    regions = {"north": ["n1", "n2", "n3"], "west": ["w1", "w2"]}
    deployment.write_topology(regions, dict.fromkeys(regions, ["n1", "n2", "w1"]))
    deployment.start_relays()
    for site in ("n1", "n3"):
        earlier = deployment.publish_clip(site, STREAMS, short_clip)
    recordings = replay_streams(deployment, "n3")
    deployment.kill_relays(damaged_sites)
    generator = random.Random(SEED)
    for site in damaged_sites:
        database = deployment.get_data_directory(site) / "metadata/data.mdb"
        damage_randomly(database, "scatter", generator)
        # Scattered bytes can miss the few pages in use.
        os.truncate(database, 2 * BLOCK_BYTES)
    deployment.start_relays(damaged_sites)
    assert deployment.list_damaged_files("n1") == ["data.mdb.1.damaged"]
    assert replay_streams(deployment, "n1") == recordings
    later = deployment.publish_clip("n1", STREAMS, short_clip)
    assert [stream for stream in STREAMS if later[stream] <= earlier[stream]] == []


@pytest.mark.parametrize("kind", ["unreadable", "flipped", "truncated", "absent"])
def test_relay_starts_and_reports_damage_to_every_other_file(
    deployment, clip, kind  # noqa: F811
):
    """Only the log file stays intact, and suffices for the replay."""
    deployment.write_topology({"north": ["n1"]})
    deployment.start_relays()
    deployment.publish_clip("n1", STREAMS, clip)
    recordings = replay_streams(deployment, "n1")
    deployment.kill_relays()
    # The second boot finishes the summary, and writes a table of the catalog.
    deployment.start_relays()
    assert deployment.list_damaged_files("n1") == []
    deployment.kill_relays()
    directory, generator = deployment.get_data_directory("n1"), random.Random(SEED)
    (directory / "declared-incarnation").write_text("damaged")
    for path in sorted(directory.rglob("*")):
        if not path.is_file() or path.match("segments/*.log") or path.name == "journal-marker":
            continue
        size = len(path.read_bytes().rstrip(b"\0"))
        if kind in ("absent", "unreadable"):
            path.unlink()
            if kind == "unreadable":
                # A read then fails with EISDIR, which counts like EIO.
                path.mkdir()
        elif size > 0 and kind == "flipped":
            # The end of configuration.bin is the identity of the file, which has no checksum.
            flip_bit(path, generator.randrange(size // 2 + 1))
        elif size > 0:
            os.truncate(path, size // 2 | 1)
    if kind == "unreadable":
        # Unlike a file with a bad sector, a directory cannot be overwritten.
        (directory / "metadata/commit-count").rmdir()
    deployment.start_relays()
    assert replay_streams(deployment, "n1") == recordings
    reported_names = {name.split(".")[0] for name in deployment.list_damaged_files("n1")}
    expected_names = {"journal"} if kind == "absent" else {
        "0000000001", "manifest", "metadata-commits", "catalog-commits", "configuration",
        "declared-incarnation",
    }
    assert expected_names <= reported_names
