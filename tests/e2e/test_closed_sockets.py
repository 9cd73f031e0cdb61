"""A client socket that outlives the relay's descriptor, as while a monitor reads /proc/PID/fd."""

import ctypes
import os
import pathlib
import socket
import urllib.request

PIDFD_GETFD_SYSCALL = 438


def find_server_descriptor(pid, client):
    """Return the descriptor of the connection of `client` in the process, or None."""
    peer_suffix = f":{client.getsockname()[1]:04X}"
    rows = [line.split() for line in pathlib.Path("/proc/net/tcp").read_text().splitlines()[1:]]
    targets = {f"socket:[{row[9]}]" for row in rows if row[2].endswith(peer_suffix)}
    for path in pathlib.Path(f"/proc/{pid}/fd").iterdir():
        if os.path.basename(os.path.realpath(path)) in targets:
            return int(path.name)
    return None


def test_relay_survives_a_closed_socket_that_another_process_holds(start_relay, wait_until):
    relay = start_relay()
    pid = relay.process.pid
    host, port = relay.get_address("HTTP").split(":")
    with socket.create_connection((host, int(port))) as client:
        wait_until(lambda: find_server_descriptor(pid, client) is not None)
        descriptor = find_server_descriptor(pid, client)
        process_descriptor = os.pidfd_open(pid)
        libc = ctypes.CDLL(None, use_errno=True)
        copy = libc.syscall(PIDFD_GETFD_SYSCALL, process_descriptor, descriptor, 0)
        os.close(process_descriptor)
        assert copy >= 0, os.strerror(ctypes.get_errno())
    with socket.socket(fileno=copy):
        wait_until(lambda: not os.path.exists(f"/proc/{pid}/fd/{descriptor}"))
        for _ in range(20):
            with urllib.request.urlopen(relay.get_http_url() + "/", timeout=5) as response:
                assert response.status == 200
    assert relay.process.poll() is None, relay.read_log()
