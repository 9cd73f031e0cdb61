"""Last-mile profiles in `zephyr run` and `zephyr shape`, with real kernel TCP and UDP."""

import json
import subprocess
import sys
import time

import pytest

pytest_plugins = ["network_fixtures"]

# Answers each datagram with its source address, and each connection with a greeting.
SERVER = """
import socket, threading
datagrams = socket.socket(type=socket.SOCK_DGRAM)
datagrams.bind(("127.0.0.1", 9000))
listener = socket.create_server(("127.0.0.1", 9000))
threading.Thread(target=lambda: listener.accept()[0].sendall(b"hello")).start()
print(flush=True)
while True:
    address = datagrams.recvfrom(100)[1]
    datagrams.sendto(address[0].encode(), address)
"""

SCENARIO = """
duration_s = 5
sites = [{name = "sin", region = "asia", latitude = 0, longitude = 0}]
profiles = [{name = "far", round_trip_ms = 120}, {name = "narrow", downlink_mbps = 0.2}]
publishers = [{group = "live", bitrate_kbps = 1000, audio_kbps = 64, profile = "wifi"}]
viewers = [
  {group = "live", count = 2, profile = "far"},
  {group = "live", profile = "narrow"},
  {group = "live"},
]
"""


@pytest.fixture
def run_client(zephyr_binary, network):
    """run_client(python_source, "KEY=VALUE", ...) returns what the shaped client prints."""
    server = network.root.start_process([sys.executable, "-c", SERVER], stdout=subprocess.PIPE)
    assert server.stdout.readline()
    return lambda source, *settings: network.root.run_command(
        [zephyr_binary, "shape", *(f"--set={setting}" for setting in settings), "--"]
        + [sys.executable, "-c", "import socket, time\nserver = ('127.0.0.1', 9000)\n" + source]
    )


def test_blocked_udp_leaves_tcp_with_the_round_trip(run_client):
    output = run_client(
        """
datagrams = socket.socket(type=socket.SOCK_DGRAM)
datagrams.sendto(b"", server)
start_s = time.monotonic()
assert socket.create_connection(server).recv(100) == b"hello"
print(time.monotonic() - start_s)
try:
    print(datagrams.recv(100, socket.MSG_DONTWAIT))
except BlockingIOError:
    print("blocked")
""",
        "round_trip_ms=100",
        "block_udp=true",
    )
    elapsed_s, reply = output.split()
    assert float(elapsed_s) >= 0.2
    assert reply == "blocked"


def test_one_socket_continues_under_a_new_address(run_client):
    output = run_client(
        """
datagrams = socket.socket(type=socket.SOCK_DGRAM)
datagrams.connect(server)
datagrams.settimeout(0.2)
address = own_address = datagrams.getsockname()[0]
for _ in range(200):
    datagrams.send(b"")
    try:
        address = datagrams.recv(100).decode()
    except TimeoutError:
        pass
    if address != own_address:
        break
    time.sleep(0.05)
print(own_address, address)
""",
        "changes=[{at_s = 0.5, new_address = true}]",
    )
    assert [address.split(".")[-1] for address in output.split()] == ["2", "3"]


def test_shape_exits_with_the_code_of_its_command(zephyr_binary, network):
    process = network.root.start_process([zephyr_binary, "shape", "--", "sh", "-c", "exit 7"])
    assert process.wait() == 7


def test_report_has_the_figures_of_each_profile(zephyr_binary, tmp_path):
    scenario, history = tmp_path / "scenario.toml", tmp_path / "history"
    scenario.write_text(SCENARIO)
    reports = []
    for arguments in (["run", scenario, "--history", history], ["check", history]):
        path = tmp_path / f"{arguments[0]}.json"
        assert subprocess.run([zephyr_binary, *arguments, "--report", path]).returncode == 2
        reports.append(json.loads(path.read_text())["last_mile"])
    assert reports[0] == reports[1]
    far, narrow = (reports[0]["viewers"][name] for name in ("far", "narrow"))
    assert far["clients"] == far["by_site"]["sin"]["clients"] == 2
    assert far["latency_ms"]["p50"] >= 70
    assert far["video"]["decodable"] > 0 and far["audio"]["decodable"] > 0
    assert far["downlink"]["ip_bytes"] > far["media_bytes"] > far["uplink"]["ip_bytes"]
    assert narrow["video"]["on_time_ratio"] < 0.5
    assert reports[0]["publishers"]["wifi"]["clients"] == 1


def test_machine_behind_real_last_mile_takes_the_clients_with_a_profile(
    zephyr_binary, network, tmp_path
):
    edge, phone = network.add_host(), network.add_host()
    network.connect_hosts(edge, phone, round_trip_ms=60)
    scenario, secret, report = tmp_path / "scenario.toml", tmp_path / "secret", tmp_path / "report"
    scenario.write_text(SCENARIO)
    secret.write_text("0123456789abcdef" * 2)
    histories = [tmp_path / "0.history", tmp_path / "1.history"]
    command = [zephyr_binary, "run", scenario, "--secret-file", secret]
    command += ["--hosts", "10.0.1.1,10.0.1.2=", "--start-time", str(time.time() + 10)]
    runners = [
        host.start_process([*command, f"--host-index={index}", "--history", histories[index]])
        for index, host in enumerate([edge, phone])
    ]
    assert [runner.wait() for runner in runners] == [0, 0]
    subprocess.run([zephyr_binary, "check", *histories, "--report", report])
    narrow = json.loads(report.read_text())["last_mile"]["viewers"]["narrow"]
    assert narrow["clients"] == 1
    assert narrow["downlink"]["packets"] == 0
    assert narrow["latency_ms"]["p50"] >= 60
