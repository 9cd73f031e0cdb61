"""The native clients choose QUIC, and keep their session when the path fails or changes."""

import re
import signal
import subprocess
import time

import pytest

from media_tools import FFMPEG
from network_clients import ADMIN_URL, STREAM, publish_clip, watch_until_first_picture
from releases import find_release
from test_tls import write_certificate

pytest_plugins = ["network_fixtures"]

DROP_UPLINK = "udp dport 7401 drop"
DROP_DOWNLINK = "udp sport 7401 drop"
DROP_FIRST_EDGE = "ip daddr 127.0.0.2 drop; ip saddr 127.0.0.2 drop"
SECOND_ADMIN_URL = "http://127.0.0.1:7502"


@pytest.fixture
def host(network):
    return network.add_host()


@pytest.fixture
def read_metric(host):
    return lambda name: sum(host.read_metric(ADMIN_URL, name))


@pytest.fixture
def wait_for_delivery(read_metric, wait_until):
    """wait_for_delivery() returns once the edge has sent 60 more frames."""

    def wait():
        frame_count = read_metric("edge_delivered_frames_total") + 60
        wait_until(lambda: read_metric("edge_delivered_frames_total") >= frame_count)

    return wait


def start_viewer(host, binary, *prefix):
    command = [*prefix, binary, "watch", STREAM, "--transport=quic", "--duration-s=12"]
    return host.start_process(command, stderr=subprocess.PIPE, text=True)


def start_second_deployment(binary, host, directory, wait_until):
    """Start a lone relay with its own secrets, whose native port is 7501."""
    subprocess.check_call([binary, "init", directory])
    ports = {"native": 7501, "admin": 7502, "backbone": 7500, "rtmp": 7504, "http": 7505}
    settings = [f"{name}.listen=127.0.0.1:{port}" for name, port in ports.items()]
    relay = host.start_relay(binary, directory, *settings, "srt.listen=", "webrtc.listen=")
    wait_until(lambda: "listens on" in relay.read_log())


def assert_uninterrupted(viewer):
    """Wait for `viewer`, which must have had frames from one connection to its end."""
    log = viewer.communicate(timeout=60)[1]
    assert viewer.returncode == 0, log
    assert "edge 127.0.0.1:7401:" not in log, log
    frame_count, gap_count = re.search(r"received (\d+) frames; (\d+) in gaps", log).groups()
    assert int(frame_count) > 2 * int(gap_count), log


@pytest.mark.parametrize("rules", [[DROP_UPLINK], [DROP_DOWNLINK], ["udp dport 7401 reject"]])
def test_viewer_starts_on_tcp_where_udp_is_blocked(
    zephyr_binary, host, start_lone_relay, noise_clip, read_metric, rules
):
    start_lone_relay(host)
    host.filter_packets("input", *rules)
    publish_clip(host, noise_clip)
    watch_until_first_picture(host, zephyr_binary)
    assert read_metric("edge_quic_connections") == 0


@pytest.mark.parametrize("settings", [[], ["edge.write_delay_ms=100"]], ids=["idle", "long"])
@pytest.mark.parametrize("rules", [[DROP_UPLINK, DROP_DOWNLINK], [DROP_UPLINK], [DROP_DOWNLINK]])
def test_session_moves_to_a_tunnel_and_back(
    zephyr_binary, host, start_lone_relay, noise_clip, read_metric, wait_for_delivery, wait_until,
    rules, settings,
):
    start_lone_relay(host, "edge.workers=3", *settings)
    publish_clip(host, noise_clip)
    viewer = start_viewer(host, zephyr_binary)
    wait_for_delivery()
    host.filter_packets("input", *rules)
    wait_until(lambda: read_metric("quic_tunnels_total") >= 1)
    wait_for_delivery()
    host.run_command(["nft", "flush", "ruleset"])
    wait_until(lambda: "7401" not in host.run_command(["ss", "--tcp", "state", "established"]))
    assert read_metric("edge_quic_connections") == 1
    assert_uninterrupted(viewer)


def test_session_leaves_a_tunnel_whose_close_is_lost(
    zephyr_binary, host, start_lone_relay, noise_clip, read_metric, wait_for_delivery, wait_until
):
    start_lone_relay(host)
    publish_clip(host, noise_clip)
    viewer = start_viewer(host, zephyr_binary)
    wait_for_delivery()
    host.filter_packets("input", DROP_UPLINK, DROP_DOWNLINK)
    wait_until(lambda: read_metric("quic_tunnels_total") >= 1)
    host.filter_packets("output", "tcp dport 7401 tcp flags & (fin | rst) != 0 drop")
    host.run_command(["nft", "flush", "chain", "inet", "test", "on_input"])
    log = viewer.communicate(timeout=60)[1]
    assert "edge 127.0.0.1:7401:" not in log, log
    frame_count = int(re.search(r"received (\d+) frames", log)[1])
    assert frame_count > read_metric("edge_published_frames_total") / 2, log


def test_sessions_survive_address_changes_at_several_workers(
    dedicated_cores, zephyr_binary, network, start_lone_relay, noise_clip
):
    host = network.root
    start_lone_relay(host, "edge.workers=4")
    publish_clip(host, noise_clip)
    changes = "--set=changes=[{at_s = 3, new_address = true}, {at_s = 5, new_address = true}]"
    shape = [zephyr_binary, "shape", "--set=round_trip_ms=20", changes, "--"]
    viewers = [start_viewer(host, zephyr_binary, *shape) for _ in range(3)]
    for viewer in viewers:
        assert_uninterrupted(viewer)
    assert host.read_metric(ADMIN_URL, "quic_migrations_total") == [6]


def test_publisher_keeps_its_session_when_udp_is_blocked(
    zephyr_binary, host, start_lone_relay, noise_clip, read_metric, wait_for_delivery, wait_until
):
    start_lone_relay(host, "record.enabled=false")
    remux = ["-re", "-stream_loop", "-1", "-i", noise_clip, "-c", "copy", "-f", "flv", "-"]
    source = host.start_process(FFMPEG + remux, stdout=subprocess.PIPE)
    command = [zephyr_binary, "publish", STREAM, "-", "--transport=quic", "--no-record"]
    publisher = host.start_process(command, stdin=source.stdout, stderr=subprocess.PIPE, text=True)
    watch_until_first_picture(host, zephyr_binary, "--transport=tcp")
    host.filter_packets("input", DROP_UPLINK, DROP_DOWNLINK)
    wait_until(lambda: read_metric("quic_tunnels_total") >= 1)
    wait_for_delivery()
    source.send_signal(signal.SIGINT)
    log = publisher.communicate(timeout=60)[1]
    assert publisher.returncode == 0, log
    assert "edge 127.0.0.1:7401:" not in log, log


def test_viewer_leaves_an_edge_that_no_longer_receives_its_packets(
    zephyr_binary, dedicated_cores, network, host, start_lone_relay, noise_clip, wait_for_delivery
):
    start_lone_relay(host)
    publish_clip(host, noise_clip)
    phone = network.add_host()
    for _ in range(2):
        network.connect_hosts(host, phone, round_trip_ms=50, downlink_mbps=2)
    command = [zephyr_binary, "watch", STREAM, "--transport=quic", "--duration-s=20"]
    command += ["--edge=10.0.1.1:7401", "--edge=10.0.2.1:7401"]
    viewer = phone.start_process(command, stderr=subprocess.PIPE, text=True)
    wait_for_delivery()
    host.filter_packets("input", "ip daddr 10.0.1.1 drop")
    start_time = time.monotonic()
    assert any("edge 10.0.1.1:7401: silent" in line for line in viewer.stderr)
    # The stall starts only when the edge has sent its congestion window.
    assert time.monotonic() - start_time < 1.5


@pytest.mark.parametrize("has_impostor", [False, True])
def test_tls_client_uses_only_the_quic_certificate_that_its_edge_names(
    zephyr_binary, host, start_lone_relay, noise_clip, read_metric, tmp_path, wait_until,
    has_impostor,
):
    certificate = tmp_path / "certificate.pem"
    write_certificate(certificate)
    tls_files = [f"tls.certificate_file={certificate}", f"tls.key_file={certificate}"]
    start_lone_relay(host, "native.tls_listen=127.0.0.1:7403", *tls_files)
    publish_clip(host, noise_clip)
    if has_impostor:
        # Another relay, which lacks the stream, gets the datagrams for the first one's TLS port.
        start_second_deployment(zephyr_binary, host, tmp_path / "impostor", wait_until)
        rule = "type nat hook output priority -100; udp dport 7403 redirect to 7501"
        host.run_command(["nft", f"table ip test {{ chain on_output {{ {rule}; }}; }}"])
    options = ["--edge=tls://127.0.0.1:7403", f"--ca-file={certificate}"]
    options.append("--transport=auto" if has_impostor else "--transport=quic")
    watch_until_first_picture(host, zephyr_binary, *options)
    assert read_metric("edge_quic_connections") == (0 if has_impostor else 1)
    if has_impostor:
        assert host.read_metric(SECOND_ADMIN_URL, "edge_received_bytes_total") > [0]
        assert host.read_metric(SECOND_ADMIN_URL, "edge_viewers") == [0]


def test_clients_and_edges_of_the_release_interoperate(
    zephyr_binary, network, noise_clip, tmp_path, wait_until
):
    released_binary = find_release("0.2.0")
    for edge, client in [(released_binary, zephyr_binary), (zephyr_binary, released_binary)]:
        host, directory = network.add_host(), tmp_path / str(edge == zephyr_binary)
        subprocess.check_call([edge, "init", directory])
        relay = host.start_relay(edge, directory, "auth.anonymous_publish=true")
        wait_until(lambda: "listens on" in relay.read_log())
        host.start_process([client, "publish", STREAM, noise_clip, "--no-record"])
        watch_until_first_picture(host, client)


def test_viewer_limit_counts_quic_viewers(zephyr_binary, host, start_lone_relay, noise_clip):
    start_lone_relay(host, "edge.workers=1", "edge.max_viewers=1")
    publish_clip(host, noise_clip)
    watch_until_first_picture(host, zephyr_binary, "--transport=quic")
    command = [zephyr_binary, "watch", STREAM]
    log = host.start_process(command, stderr=subprocess.PIPE, text=True).stderr
    assert any("at its limit of 1" in line for line in log)


@pytest.fixture
def start_viewer_of_two_edges(zephyr_binary, host, start_lone_relay, noise_clip, wait_for_delivery):
    """start(second_edge) returns once a viewer has frames from the relay's address 127.0.0.2."""

    def start(second_edge):
        start_lone_relay(host, "edge.workers=3")
        publish_clip(host, noise_clip)
        edges = ["--edge=127.0.0.2:7401", f"--edge={second_edge}"]
        host.start_process([zephyr_binary, "watch", STREAM, "--duration-s=60", *edges])
        wait_for_delivery()

    return start


def test_resumed_session_needs_no_tcp_and_survives_address_change_and_blocked_udp(
    dedicated_cores, host, start_viewer_of_two_edges, read_metric, wait_for_delivery, wait_until
):
    start_viewer_of_two_edges("127.0.0.3:7401")
    host.filter_packets("input", DROP_FIRST_EDGE, "ip daddr 127.0.0.3 tcp dport 7401 drop")
    wait_until(lambda: read_metric("quic_resumptions_total") == 1)
    wait_until(lambda: read_metric("edge_viewers") == 2)
    host.configure("route replace local 127.0.0.3 dev lo src 127.0.0.9 table local")
    host.filter_packets("input", "ip daddr 127.0.0.1 udp sport 7401 drop")
    wait_until(lambda: read_metric("quic_migrations_total") == 1)
    host.run_command(["nft", "flush", "ruleset"])
    host.filter_packets("input", DROP_FIRST_EDGE, DROP_UPLINK, DROP_DOWNLINK)
    wait_until(lambda: read_metric("quic_tunnels_total") >= 1)
    wait_for_delivery()
    assert read_metric("quic_resumptions_total") == 1


def test_viewer_with_a_ticket_uses_tcp_where_the_next_edge_gets_no_udp(
    dedicated_cores, host, start_viewer_of_two_edges, read_metric, wait_until
):
    start_viewer_of_two_edges("127.0.0.3:7401")
    host.filter_packets("input", DROP_FIRST_EDGE, DROP_UPLINK)
    wait_until(lambda: read_metric("edge_viewers") == 2)
    assert read_metric("edge_quic_connections") == 1


def test_edge_with_another_cluster_secret_rejects_the_ticket_and_shakes_hands(
    dedicated_cores, zephyr_binary, host, start_viewer_of_two_edges, tmp_path, wait_until
):
    start_viewer_of_two_edges("127.0.0.1:7501")
    start_second_deployment(zephyr_binary, host, tmp_path / "second", wait_until)
    host.filter_packets("input", DROP_FIRST_EDGE)
    wait_until(lambda: host.read_metric(SECOND_ADMIN_URL, "edge_viewers") == [1])
    assert host.read_metric(SECOND_ADMIN_URL, "quic_rejected_resumptions_total") > [0]
    assert host.read_metric(SECOND_ADMIN_URL, "quic_resumptions_total") == [0]
    assert host.read_metric(SECOND_ADMIN_URL, "edge_quic_connections") == [1]
