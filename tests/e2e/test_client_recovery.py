"""The commands' fallback between transports and addresses, and their ends and exit codes."""

import re
import signal
import subprocess

import pytest
from media_tools import encode_file
from network_clients import ADMIN_URL, STREAM, publish_clip

pytest_plugins = ["network_fixtures"]


@pytest.fixture
def start_command(zephyr_binary):
    """start_command(host, command, *arguments) returns a Popen for STREAM with a piped log."""

    def start(host, command, *arguments, **options):
        return host.start_process(
            [zephyr_binary, command, STREAM, *arguments],
            stderr=subprocess.PIPE,
            text=True,
            **options,
        )

    return start


def read_until(process, pattern):
    assert any(re.search(pattern, line) for line in process.stderr), f"no log line has {pattern}"


def test_watch_uses_tcp_if_udp_passes_only_the_handshake(
    network, start_lone_relay, start_command, noise_clip
):
    host = network.add_host()
    start_lone_relay(host)
    publish_clip(host, noise_clip)
    # Only the packets of a QUIC handshake have the first bit set.
    host.filter_packets("input", "udp dport 7401 @th,64,1 0 drop")
    read_until(start_command(host, "watch", "--duration-s=20"), "first picture")


@pytest.mark.parametrize("transport", ["auto", "tcp"])
def test_watch_reaches_second_address_while_first_relay_is_paused(
    network, start_command, zephyr_binary, wait_until, noise_clip, tmp_path, transport
):
    client = network.add_host()
    relays = []
    for number in (1, 2):
        host = network.add_host()
        network.connect_hosts(client, host)
        directory = tmp_path / str(number)
        subprocess.check_call([zephyr_binary, "init", directory])
        relays.append(host.start_relay(zephyr_binary, directory, "auth.anonymous_publish=true"))
        wait_until(lambda: "listens on" in relays[-1].read_log())
    publish_clip(host, noise_clip)
    relays[0].process.send_signal(signal.SIGSTOP)
    client.set_hosts_file(tmp_path / "hosts", "10.0.1.2 edge.test\n10.0.2.2 edge.test\n")
    options = ["--edge=edge.test:7401", f"--transport={transport}", "--duration-s=20"]
    try:
        read_until(start_command(client, "watch", *options), "first picture")
    finally:
        relays[0].process.kill()


def test_watch_ends_without_a_frame_and_replay_reports_a_full_output(
    network, start_lone_relay, start_command, wait_until, tmp_path
):
    host = network.add_host()
    start_lone_relay(host, "auth.anonymous_replay=true")
    clip = encode_file(
        tmp_path / "clip.flv",
        "-f lavfi -i testsrc=size=160x90:rate=25 -t 60 -pix_fmt yuv420p -c:v libx264"
        " -preset ultrafast -g 9999",
    )

    def wait_for_frames(count):
        def count_frames():
            return sum(host.read_metric(ADMIN_URL, "edge_published_frames_total"))

        end_count = count_frames() + count
        wait_until(lambda: count_frames() >= end_count)

    publisher = start_command(host, "publish", clip)
    read_until(publisher, "live at")
    # The only keyframe expires meanwhile, and the viewer then has time to learn the state.
    wait_for_frames(50)
    viewer = start_command(host, "watch")
    wait_until(lambda: sum(host.read_metric(ADMIN_URL, "edge_viewers")) == 1)
    wait_for_frames(25)
    publisher.terminate()
    assert viewer.wait(timeout=20) == 1
    read_until(viewer, "received no frame")

    def replay_to(path):
        with open(path, "w") as output:
            return start_command(host, "replay", stdout=output).wait(timeout=30)

    wait_until(lambda: replay_to(tmp_path / "listing") == 0)
    assert replay_to("/dev/full") == 1
