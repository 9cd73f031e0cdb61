"""Clients behind a long or lossy last mile, with real kernel TCP."""

import pathlib
import subprocess

import pytest
from network_clients import ADMIN_URL, STREAM, publish_clip, watch_until_first_picture

pytest_plugins = ["network_fixtures"]

ALGORITHMS = pathlib.Path("/proc/sys/net/ipv4/tcp_available_congestion_control").read_text()


@pytest.mark.skipif("bbr" not in ALGORITHMS, reason="the module tcp_bbr is not loaded")
def test_client_connections_use_bbr_whatever_the_host_default(
    zephyr_binary, network, start_lone_relay, noise_clip
):
    host = network.add_host()
    host.write_sysctl("net/ipv4/tcp_congestion_control", "reno")
    start_lone_relay(host)
    publish_clip(host, noise_clip)
    watch_until_first_picture(host, zephyr_binary, "--transport=tcp")
    for selector, algorithm in [
        ("sport = 7401", "bbr"),
        ("dport = 7401", "bbr"),
        ("sport = 1935", "bbr"),
        ("dport = 1935", "reno"),
    ]:
        assert algorithm in host.run_command(["ss", "--tcp", "--info", selector]).split(), selector


@pytest.mark.parametrize("round_trip_ms", [220, 600])
def test_first_tls_connection_succeeds_at_long_round_trip(
    zephyr_binary, network, start_lone_relay, wait_until, tmp_path, round_trip_ms
):
    edge, phone = network.add_host(), network.add_host()
    network.connect_hosts(edge, phone, round_trip_ms=round_trip_ms)
    certificate = tmp_path / "certificate.pem"
    subprocess.check_call(
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=edge"
        " -addext subjectAltName=IP:10.0.1.1".split()
        + ["-keyout", certificate, "-out", certificate]
    )
    start_lone_relay(edge, "native.tls_listen=0.0.0.0:7443", f"tls.certificate_file={certificate}")
    viewer = phone.start_process(
        [zephyr_binary, "watch", STREAM, "--edge=tls://10.0.1.1:7443", f"--ca-file={certificate}"],
        stderr=subprocess.PIPE,
        text=True,
    )
    wait_until(lambda: edge.read_metric(ADMIN_URL, "edge_viewers") == [1])
    viewer.terminate()
    assert "[warning]" not in viewer.stderr.read()
