"""Publishes and plays over TLS with ffmpeg, and replaces the certificate of a running relay."""

import signal
import ssl
import subprocess
import urllib.request

import pytest
from media_tools import decode_video, encode_clip

TLS_LISTENERS = [f"{name}.tls_listen=127.0.0.1:0" for name in ("native", "rtmp", "http", "admin")]


def write_certificate(path):
    """Write a new self-signed certificate and its key to path; return the certificate."""
    command = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=test"
        " -addext subjectAltName=IP:127.0.0.1 -keyout -"
    )
    text = subprocess.check_output(command.split(), text=True, stderr=subprocess.DEVNULL)
    path.write_text(text)
    return "".join(text.partition("-----BEGIN CERTIFICATE")[1:])


def fetch_certificate(address):
    host, port = address.split(":")
    return ssl.get_server_certificate((host, int(port)), timeout=30)


@pytest.fixture
def certificate_path(tmp_path):
    return tmp_path / "tls.pem"


def test_stream_published_over_rtmps_plays_over_tls(start_relay, publish_stream, certificate_path):
    write_certificate(certificate_path)
    relay = start_relay(*TLS_LISTENERS, f"tls.certificate_file={certificate_path}")
    rtmps_url = f"rtmps://{relay.get_address('RTMPS')}"
    publish_stream(relay.create_publish_url("show", "rtmps"))
    for url in (f"{rtmps_url}/live/show", f"https://{relay.get_address('HTTPS')}/live/show.flv"):
        command = "ffmpeg -nostdin -v error -xerror -analyzeduration 200000 -i".split() + [url]
        output = subprocess.check_output(
            command + "-frames:v 20 -f framecrc -".split(), text=True, timeout=60
        )
        assert sum(line.startswith("0,") for line in output.splitlines()) == 20


def test_reload_replaces_certificate_and_keeps_viewers(
    start_relay, publish_stream, wait_until, certificate_path
):
    old_certificate = write_certificate(certificate_path)
    relay = start_relay(*TLS_LISTENERS, f"tls.certificate_file={certificate_path}")
    publish_stream(relay.create_publish_url("show", "rtmps"))
    viewer = urllib.request.urlopen(
        f"https://{relay.get_address('HTTPS')}/live/show.flv",
        context=ssl.create_default_context(cadata=old_certificate),
        timeout=30,
    )
    assert viewer.read(3) == b"FLV"

    certificate_path.write_text("not a certificate")
    relay.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "tls.certificate_file is unusable" in relay.read_log())
    assert fetch_certificate(relay.get_address("HTTPS")) == old_certificate

    new_certificate = write_certificate(certificate_path)
    relay.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "configuration reloaded" in relay.read_log())
    for listener in ("native-TLS", "RTMPS", "HTTPS", "admin-TLS"):
        assert fetch_certificate(relay.get_address(listener)) == new_certificate
    assert len(viewer.read(50_000)) == 50_000


def test_native_client_verifies_certificate(
    zephyr_binary, start_relay, start_process, certificate_path, tmp_path
):
    write_certificate(certificate_path)
    relay = start_relay(*TLS_LISTENERS, f"tls.certificate_file={certificate_path}")
    address = relay.get_address("native-TLS")
    trusted = [f"--edge=tls://{address}", f"--ca-file={certificate_path}"]
    clip = encode_clip(tmp_path / "clip.flv", "testsrc2", "320x180")
    token = f"--token={relay.create_token('show')}"
    start_process([zephyr_binary, "publish", "show", clip, token, *trusted])
    watch = [zephyr_binary, "watch", "show"]
    subprocess.check_call(watch + [*trusted, "--duration-s=4", "-o", tmp_path / "received.flv"])
    assert set() < set(decode_video(tmp_path / "received.flv")) <= set(decode_video(clip))

    other_name = f"--edge=tls://{address.replace('127.0.0.1', 'localhost')}"
    for options, cause in (([trusted[0]], "self-signed"), ([other_name, trusted[1]], "mismatch")):
        command = watch + [*options, "--duration-s=2"]
        result = subprocess.run(command, capture_output=True, text=True)
        assert result.returncode == 1
        assert cause in result.stderr


def test_admin_api_over_tls_needs_its_token(zephyr_binary, start_relay, certificate_path, tmp_path):
    write_certificate(certificate_path)
    token_path = tmp_path / "admin.token"
    token_path.write_text("t" * 32)
    relay = start_relay(
        *TLS_LISTENERS, f"tls.certificate_file={certificate_path}", f"admin.token_file={token_path}"
    )
    status = [zephyr_binary, "status", f"--ca-file={certificate_path}"]
    status.append(f"--admin-url=https://{relay.get_address('admin-TLS')}")
    assert "401" in subprocess.run(status, capture_output=True, text=True).stderr
    assert "local" in subprocess.check_output(status + [f"--token-file={token_path}"], text=True)


def test_tls_listener_needs_certificate(zephyr_binary, tmp_path):
    result = subprocess.run(
        [zephyr_binary, "relay", "--data-dir", tmp_path, "--set", TLS_LISTENERS[1]],
        capture_output=True,
        text=True,
        timeout=30,
    )
    assert result.returncode != 0
    assert "rtmp.tls_listen needs tls.certificate_file" in result.stderr
