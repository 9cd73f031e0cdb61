"""A slow name server, a resource limit or the system's authorities do not break a promise."""

import pathlib
import signal
import subprocess

import pytest
from http_tools import read_metrics
from media_tools import encode_clip
from test_tls import write_certificate
from webhook_receiver import WebhookReceiver

pytest_plugins = ["relay_launcher"]

MAX_STOP_DURATION_S = 3 + 5 + 2 + 3
LOG_EXIT_TIMEOUT_S = 2


def compile_library(name, output_directory):
    library = output_directory / f"{name}.so"
    source = pathlib.Path(__file__).with_name(f"{name}.c")
    subprocess.check_call(["cc", "-shared", "-fPIC", "-o", library, source])
    return library


@pytest.fixture
def start_webhook_relay(launcher, publish_stream, wait_until, tmp_path):
    """start_webhook_relay(port, lookup_delay_s) returns a relay that has had a publisher."""

    def start(port, lookup_delay_s):
        library = compile_library("slow_lookups", tmp_path)
        launcher.initialize_directory(tmp_path)
        (tmp_path / "webhook.secret").write_text("s" * 32)
        relay = launcher.launch_relay(
            tmp_path,
            f"--set=webhook.url=http://slow.test:{port}/",
            f"--set=webhook.secret_file={tmp_path / 'webhook.secret'}",
            prefix=["env", f"LD_PRELOAD={library}", f"LOOKUP_DELAY_S={lookup_delay_s}"],
        )
        publisher = publish_stream(relay.create_publish_url("show"))
        wait_until(lambda: read_metrics(relay.get_http_url("admin"))["edge_published_frames_total"])
        publisher.kill()
        return relay

    return start


def test_webhook_survives_lookup_longer_than_its_timeout(start_webhook_relay, wait_until):
    with WebhookReceiver() as receiver:
        start_webhook_relay(receiver.server_port, lookup_delay_s=4)
        wait_until(lambda: receiver.list_events("session.started"))


def test_stop_does_not_wait_for_webhook_lookup(start_webhook_relay):
    with WebhookReceiver() as receiver:
        relay = start_webhook_relay(receiver.server_port, lookup_delay_s=100)
        relay.process.send_signal(signal.SIGTERM)
        assert relay.process.wait(timeout=MAX_STOP_DURATION_S) == 0


def test_file_size_limit_is_a_write_error(launcher, publish_stream, wait_until, tmp_path):
    launcher.initialize_directory(tmp_path)
    relay = launcher.launch_relay(tmp_path)
    subprocess.check_call(["prlimit", f"--pid={relay.process.pid}", "--core=0", "--fsize=16384"])
    publish_stream(relay.create_publish_url("show"))
    wait_until(lambda: "File too large" in relay.read_log() or relay.process.poll() is not None)
    assert relay.process.poll() is None


def test_hung_log_file_blocks_neither_reload_nor_stop(launcher, wait_until, tmp_path):
    launcher.initialize_directory(tmp_path)
    flag_path = tmp_path / "blocks_writes"
    library = compile_library("blocking_log_writes", tmp_path)
    relay = launcher.launch_relay(
        tmp_path, prefix=["env", f"LD_PRELOAD={library}", f"BLOCKING_WRITES_FILE={flag_path}"]
    )
    # Each reload writes this file.
    key_source_path = tmp_path / "token-key-source"
    key_source_path.unlink()
    flag_path.touch()
    try:
        relay.process.send_signal(signal.SIGHUP)
        wait_until(key_source_path.exists)
        assert read_metrics(relay.get_http_url("admin"))
        relay.process.send_signal(signal.SIGTERM)
        assert relay.process.wait(timeout=MAX_STOP_DURATION_S + LOG_EXIT_TIMEOUT_S) == 0
        assert "relay stopped" not in relay.read_log()
    finally:
        flag_path.unlink()
    wait_until(lambda: "relay stopped" in relay.read_log())
    assert "configuration reloaded" in relay.read_log()


@pytest.mark.parametrize("is_dedicated", ["true", "false"])
def test_task_limit_does_not_end_relay(
    launcher, publish_stream, wait_until, tmp_path, is_dedicated
):
    """The threads of the shards start after the relay."""
    launcher.initialize_directory(tmp_path)
    prefix = ["env", f"LD_PRELOAD={compile_library('failing_threads', tmp_path)}"]
    options = ["--set=backbone.threads=2", f"--set=backbone.dedicated_threads={is_dedicated}"]
    relay = launcher.launch_relay(tmp_path, *options, prefix=prefix)
    wait_until(lambda: "has recovered" in relay.read_log())
    publish_stream(relay.create_publish_url("show"))
    admin_url = relay.get_http_url("admin")
    wait_until(lambda: read_metrics(admin_url)["edge_published_frames_total"] >= 15)


def test_ca_file_replaces_system_authorities(zephyr_binary, start_relay, tmp_path):
    system_directory = tmp_path / "certs"
    system_directory.mkdir()
    server_path, other_path = tmp_path / "server.pem", tmp_path / "other.pem"
    (system_directory / "ca-certificates.crt").write_text(write_certificate(server_path))
    subprocess.check_call(["openssl", "rehash", system_directory])
    # Authorities of the same name would hide those of the system.
    command = "openssl req -x509 -newkey ed25519 -noenc -subj /CN=other -keyout /dev/null -out"
    subprocess.check_call([*command.split(), other_path], stderr=subprocess.DEVNULL)
    relay = start_relay("admin.tls_listen=127.0.0.1:0", f"tls.certificate_file={server_path}")
    script = 'mount --bind "$0" /etc/ssl/certs; exec "$@"'
    status = ["unshare", "--map-root-user", "--mount", "sh", "-ec", script, system_directory]
    status += [zephyr_binary, "status", f"--admin-url=https://{relay.get_address('admin-TLS')}"]
    assert "local" in subprocess.check_output(status, text=True)
    result = subprocess.run([*status, f"--ca-file={other_path}"], capture_output=True, text=True)
    assert "certificate" in result.stderr


@pytest.fixture
def publish_after_slow_lookup(zephyr_binary, start_relay, start_process, wait_until, tmp_path):
    """publish_after_slow_lookup(hosts, lookup_delay_s) returns once a frame has been published."""

    def publish(hosts, lookup_delay_s):
        relay = start_relay()
        port = relay.get_address("native").rpartition(":")[2]
        library = compile_library("slow_lookups", tmp_path)
        clip = encode_clip(tmp_path / "clip.flv", "testsrc2", "160x90", 10)
        start_process(
            ["env", f"LD_PRELOAD={library}", f"LOOKUP_DELAY_S={lookup_delay_s}", zephyr_binary]
            + ["publish", "show", clip, "--token", relay.create_token("show")]
            + [f"--edge={host}:{port}" for host in hosts]
        )
        wait_until(lambda: read_metrics(relay.get_http_url("admin"))["edge_published_frames_total"])

    return publish


def test_slow_lookup_delays_no_other_edge(publish_after_slow_lookup):
    publish_after_slow_lookup(["slow.test", "127.0.0.1"], lookup_delay_s=100)


def test_client_connects_after_lookup_longer_than_its_timeout(publish_after_slow_lookup):
    publish_after_slow_lookup(["slow.test"], lookup_delay_s=4)
