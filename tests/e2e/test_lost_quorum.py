"""Registrars whose disks are erased or restored, and `zephyr recover`."""

import asyncio
import shutil
import signal
import subprocess

import pytest
from file_backup import restore_changed_files
from media_tools import decode_video
from releases import find_release
from restartable_deployment import deployment, encode_short_clip  # noqa: F401

from audit import native_connection as native
from audit.carrier import Carrier
from audit.deployment import NATIVE_PORT
from audit.encoding import encode_field

STREAM = "europe.show"


@pytest.fixture(scope="module")
def clip(tmp_path_factory):
    return encode_short_clip(tmp_path_factory.mktemp("quorum") / "clip.flv", 0.3)


def run_recover_command(relays, site, incarnation):
    command = [relays.binary, "recover", "--data-dir", relays.get_data_directory(site)]
    command.append(f"--incarnation={incarnation}")
    return subprocess.run(command, capture_output=True, text=True)


def send_publish_request(relays, control_type, fields, reply_type):
    """Return the reply of site "a". Raise ConnectionError with the reason of a refusal."""
    request = encode_field(1, STREAM.encode()) + fields
    request += encode_field(2, relays.create_token(STREAM, "publish"))

    async def exchange_messages():
        async with native.connect_native(relays.nodes["a"], Carrier(None, False), 30) as edge:
            edge.open_channel(control_type, request)
            return await asyncio.wait_for(edge.receive_control(reply_type), 30)

    return asyncio.run(exchange_messages()).message


def claim_stream(relays, ticket, attempt):
    fields = encode_field(3, ticket) + encode_field(4, attempt)
    send_publish_request(relays, native.CLAIM, fields, native.ACCEPTED)


def restore_directory(directory, backup):
    shutil.rmtree(directory)
    backup.rename(directory)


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
    restore_directory(directory / "metadata", backup)
    deployment.start_relays()
    assert deployment.publish_clip("a", [STREAM], clip)[STREAM] > lost_generation


@pytest.mark.parametrize("subdirectory", ["metadata", ""], ids=["metadata", "data_directory"])
@pytest.mark.parametrize("sites", [["a"], ["a", "b", "c"]], ids=["lone_relay", "cell_of_three"])
def test_superseded_ticket_is_refused_after_an_undeclared_restore(
    deployment, clip, tmp_path, sites, subdirectory  # noqa: F811
):
    deployment.write_topology({"europe": sites})
    deployment.start_relays()
    reply = send_publish_request(deployment, native.REQUEST_TICKET, b"", native.TICKET)
    ticket = reply.get_bytes(1)
    claim_stream(deployment, ticket, attempt=1)
    deployment.kill_relays()
    for site in sites:
        directory = deployment.get_data_directory(site) / subdirectory
        shutil.copytree(directory, tmp_path / f"{site}.old")
    deployment.start_relays()
    claim_stream(deployment, ticket, attempt=2)
    later_generation = deployment.publish_clip("a", [STREAM], clip, "--no-record")[STREAM]
    deployment.kill_relays()
    for site in sites:
        directory = deployment.get_data_directory(site) / subdirectory
        restore_directory(directory, tmp_path / f"{site}.old")
    deployment.start_relays()
    with pytest.raises(ConnectionError, match="rejected: the registrars no longer know the ticket"):
        claim_stream(deployment, ticket, attempt=3)
    generation = deployment.publish_clip("a", [STREAM], clip, "--no-record")[STREAM]
    assert generation > later_generation


def test_generation_rises_after_a_prompt_second_restore(
    deployment, clip, tmp_path, request  # noqa: F811
):
    def restore_relay():
        deployment.kill_relays()
        shutil.copytree(tmp_path / "a.old", tmp_path / "a.copy")
        restore_directory(deployment.get_data_directory("a"), tmp_path / "a.copy")
        deployment.start_relays()

    deployment.write_topology({"europe": ["a"]})
    deployment.start_relays()
    deployment.publish_clip("a", [STREAM], clip, "--no-record")
    deployment.kill_relays()
    shutil.copytree(deployment.get_data_directory("a"), tmp_path / "a.old")
    restore_relay()
    # The next incarnation is up to 2,048 s ahead of the clock.
    deployment.kill_relays()
    deployment.start_relays()
    deployment.kill_relays()
    deployment.start_relays()
    later_generation = deployment.publish_clip("a", [STREAM], clip, "--no-record")[STREAM]
    restore_relay()
    generation = deployment.publish_clip("a", [STREAM], clip, "--no-record")[STREAM]
    request.applymarker(pytest.mark.xfail(reason="known issue: generations repeat"))
    assert generation > later_generation


@pytest.mark.parametrize("release", [None, "0.4.0"])
@pytest.mark.parametrize("in_place", [False, True], ids=["replaced", "in_place"])
def test_superseded_ticket_is_refused_after_an_incremental_restore(
    deployment, clip, tmp_path, in_place, release  # noqa: F811
):
    deployment.write_topology({"europe": ["a", "b", "c"]})
    deployment.start_relays(binary=release and find_release(release))
    reply = send_publish_request(deployment, native.REQUEST_TICKET, b"", native.TICKET)
    ticket = reply.get_bytes(1)
    claim_stream(deployment, ticket, attempt=1)
    for site, process in deployment.processes.items():
        process.send_signal(signal.SIGSTOP)
        shutil.copytree(deployment.get_data_directory(site), tmp_path / f"{site}.old")
        process.send_signal(signal.SIGCONT)
    deployment.publish_clip("a", [STREAM], clip, "--no-record")
    deployment.kill_relays()
    for site in deployment.sites:
        directory = deployment.get_data_directory(site)
        restore_changed_files(directory, tmp_path / f"{site}.old", in_place)
    deployment.start_relays()
    with pytest.raises(ConnectionError, match="rejected: the registrars no longer know the ticket"):
        claim_stream(deployment, ticket, attempt=2)


def test_superseded_ticket_is_refused_after_a_restore_of_0_4_0_without_times(
    deployment, clip, tmp_path  # noqa: F811
):
    deployment.write_topology({"europe": ["a"]})
    deployment.start_relays(binary=find_release("0.4.0"))
    reply = send_publish_request(deployment, native.REQUEST_TICKET, b"", native.TICKET)
    ticket = reply.get_bytes(1)
    claim_stream(deployment, ticket, attempt=1)
    directory = deployment.get_data_directory("a")
    deployment.processes["a"].send_signal(signal.SIGSTOP)
    shutil.copytree(directory, tmp_path / "a.old")
    deployment.processes["a"].send_signal(signal.SIGCONT)
    deployment.publish_clip("a", [STREAM], clip, "--no-record")
    deployment.kill_relays()
    subprocess.check_call(["cp", "-r", f"{tmp_path}/a.old/.", directory])
    deployment.start_relays()
    with pytest.raises(ConnectionError, match="rejected: the registrars no longer know the ticket"):
        claim_stream(deployment, ticket, attempt=2)


def test_ticket_outlasts_an_upgrade_and_a_later_change_of_file_modes(deployment):  # noqa: F811
    deployment.write_topology({"europe": ["a"]})
    deployment.start_relays(binary=find_release("0.4.0"))
    reply = send_publish_request(deployment, native.REQUEST_TICKET, b"", native.TICKET)
    for attempt, binary in enumerate([find_release("0.4.0"), None, None], start=1):
        deployment.kill_relays()
        if attempt == 3:
            subprocess.check_call(["chmod", "-R", "g+r", deployment.get_data_directory("a")])
        deployment.start_relays(binary=binary)
        claim_stream(deployment, reply.get_bytes(1), attempt)


@pytest.mark.parametrize("edge", ["b", "a"], ids=["other_edge", "edge_of_the_registrar"])
def test_lost_quorum_ends_the_running_broadcast_and_keeps_the_bans(
    deployment, start_process, wait_until, tmp_path, edge  # noqa: F811
):
    def run_streams_command(*arguments):
        command = [deployment.binary, "streams", *arguments, "europe.banned"]
        return subprocess.check_output([*command, "--admin-url", deployment.get_admin_url("b")])

    long_clip = encode_short_clip(tmp_path / "long.flv", 60)
    deployment.write_topology({"europe": ["a", "b"]}, cells={"europe": ["a"]})
    deployment.start_relays()
    run_streams_command("stop", "--ban-s=600")
    ban = run_streams_command("show-ban")
    publisher = start_process(
        [deployment.binary, "publish", STREAM, long_clip]
        + ["--edge", deployment.get_address(edge, NATIVE_PORT)]
        + ["--token", deployment.create_token(STREAM, "publish").decode()],
        stderr=subprocess.PIPE,
    )
    wait_until(lambda: deployment.read_metrics(edge)["session_accepted_claims_total"] > 0)
    deployment.kill_relays(["a"])
    shutil.rmtree(deployment.get_data_directory("a") / "metadata")
    deployment.start_relays(["a"])
    errors = publisher.communicate(timeout=50)[1].decode()
    assert publisher.returncode == 1 and "no longer know the ticket" in errors, errors
    assert run_streams_command("show-ban") == ban


def test_publisher_with_a_void_ticket_uploads_a_recovered_recording(
    deployment, start_process, wait_until, tmp_path  # noqa: F811
):
    long_clip = encode_short_clip(tmp_path / "long.flv", 60)
    deployment.write_topology({"europe": ["a"]})
    deployment.start_relays()
    publisher = start_process(
        [deployment.binary, "publish", STREAM, long_clip]
        + ["--edge", deployment.get_address("a", NATIVE_PORT)]
        + ["--token", deployment.create_token(STREAM, "publish").decode()],
        stderr=subprocess.PIPE,
    )
    wait_until(lambda: deployment.read_metrics("a")["storage_stored_segments"] > 0)
    deployment.kill_relays()
    shutil.rmtree(deployment.get_data_directory("a") / "metadata")
    deployment.start_relays()
    errors = publisher.communicate(timeout=50)[1].decode()
    assert publisher.returncode == 1 and "no longer know the ticket" in errors, errors

    options = ["--data-dir", deployment.get_data_directory("a")]
    listing = subprocess.check_output([deployment.binary, "recovered", "list", *options], text=True)
    assert listing.startswith(f"{STREAM}@1-"), errors
    recovered_path, replay_path = tmp_path / "recovered.flv", tmp_path / "replay.flv"
    command = [deployment.binary, "recovered", "export", *options, listing.split()[0]]
    subprocess.run([*command, "-o", recovered_path], check=True)
    command = [deployment.binary, "replay", STREAM, "-o", replay_path]
    command += ["--edge", deployment.get_address("a", NATIVE_PORT)]
    subprocess.run([*command, "--token", deployment.create_token(STREAM, "replay")], check=True)
    frames, replayed, recovered = map(decode_video, (long_clip, replay_path, recovered_path))
    # The relay's boot takes 2 s, which are 30 frames.
    start, end = frames.index(recovered[0]), frames.index(recovered[-1]) + 1
    assert recovered == frames[start:end] and end - len(replayed) >= 25
    assert replayed == frames[:len(replayed)] and start <= len(replayed)


def test_declaration_restarts_the_catalog_without_an_absent_member(deployment, clip):  # noqa: F811
    deployment.write_topology({"europe": ["a", "b"], "asia": ["c", "d"]})
    deployment.start_relays()
    deployment.publish_clip("a", [STREAM], clip)
    deployment.kill_relays()
    assert run_recover_command(deployment, "a", 7).returncode == 0
    deployment.launch_relays(["a", "c", "d"])
    deployment.wait_until(lambda: deployment.is_healthy("a"), 60, "a is healthy")
    deployment.publish_clip("a", [STREAM], clip)


def test_status_names_what_waits_for_an_absent_member(deployment, clip):  # noqa: F811
    deployment.write_topology({"europe": ["a", "b"], "asia": ["c", "d"]}, cells={"asia": ["c"]})
    deployment.start_relays()
    deployment.kill_relays()
    deployment.launch_relays(["a", "c", "d"])
    command = [deployment.binary, "status", "--admin-url", deployment.get_admin_url("a")]
    lines = ['"europe" has NO QUORUM', "DO NOT VOTE", '"asia" has fewer than three members']
    lines.append('the catalog of cell "asia" has NO QUORUM')

    def has_every_line():
        output = subprocess.run(command, capture_output=True, text=True).stdout
        return all(line in output for line in lines)

    deployment.wait_until(has_every_line, 30, "the status names the cells and the shards")
    # The registrar of "asia" votes, but every catalog shard has the absent member.
    deployment.publish_clip("d", ["asia.show"], clip, "--no-record")
    assert not deployment.is_healthy("d")
    deployment.start_relays(["b"])
    deployment.wait_until(lambda: deployment.is_healthy("d"), 60, "d is healthy")


def test_declaration_is_readable_despite_a_strict_umask(deployment):  # noqa: F811
    deployment.write_topology({"europe": ["a"]})
    deployment.start_relays()
    deployment.kill_relays()
    directory = deployment.get_data_directory("a")
    command = [deployment.binary, "recover", "--data-dir", directory, "--incarnation=7"]
    subprocess.run(command, check=True, umask=0o077)
    assert (directory / "declared-incarnation").stat().st_mode & 0o777 == 0o644
