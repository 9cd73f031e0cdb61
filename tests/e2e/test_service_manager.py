"""The start of a relay under systemd's Type=notify."""

import secrets
import signal
import socket
import subprocess

import pytest
from relay_launcher import LISTENERS


@pytest.mark.parametrize("is_abstract", [False, True], ids=["path", "abstract"])
def test_reload_right_after_the_notification_is_applied(
    zephyr_binary, start_process, wait_until, monkeypatch, tmp_path, is_abstract
):
    # An absolute path may exceed the limit of a socket address.
    monkeypatch.chdir(tmp_path)
    name = f"zephyr-test-{secrets.token_hex(8)}"
    monkeypatch.setenv("NOTIFY_SOCKET", f"@{name}" if is_abstract else name)
    log_path = tmp_path / "relay.log"
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager, log_path.open("w") as log:
        manager.bind(f"\0{name}" if is_abstract else name)
        manager.settimeout(30)
        settings = [f"--set={listener}.listen=127.0.0.1:0" for listener in LISTENERS]
        relay = start_process(
            [zephyr_binary, "relay", "--data-dir=data", "--set=edge.workers=1", *settings],
            stderr=log,
        )
        assert manager.recv(100) == b"READY=1"
    relay.send_signal(signal.SIGHUP)
    wait_until(lambda: relay.poll() is not None or "reloaded" in log_path.read_text())
    assert relay.poll() is None


def test_relay_that_cannot_start_sends_no_notification(zephyr_binary, monkeypatch, tmp_path):
    name = f"zephyr-test-{secrets.token_hex(8)}"
    monkeypatch.setenv("NOTIFY_SOCKET", f"@{name}")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(f"\0{name}")
        command = [zephyr_binary, "relay", f"--data-dir={tmp_path}", "--set=node.unknown=1"]
        assert subprocess.run(command, timeout=30).returncode == 1
        with pytest.raises(BlockingIOError):
            manager.recv(100, socket.MSG_DONTWAIT)
