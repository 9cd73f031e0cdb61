"""Which configuration a relay starts with, and what SIGHUP does with each key."""

import pytest
from http_tools import fetch_status
from network_namespaces import Network
from webhook_receiver import WebhookReceiver

pytest_plugins = ["relay_launcher"]

PRIVATE_PLAY = "anonymous_play = false\n"
ONE_SITE_TOPOLOGY = """[[sites]]
name = "sin"
region = "asia"
latitude = 1
longitude = 104
nodes = [{backbone_address = "127.0.0.1:0"}]
"""


@pytest.fixture
def write_config(launcher, tmp_path):
    """write_config(text) appends text to the relay.toml of `zephyr init`, which ends in [auth]."""
    launcher.initialize_directory(tmp_path)
    path = tmp_path / "relay.toml"
    initial_text = path.read_text()
    return lambda text: path.write_text(initial_text + text)


def fetch_play_status(relay):
    return fetch_status(f"{relay.get_http_url()}/live/show.flv")


def test_data_directory_supplies_the_configuration(launcher, write_config, tmp_path):
    write_config(PRIVATE_PLAY)
    relay = launcher.launch_relay(tmp_path)
    assert fetch_play_status(relay) == 403


@pytest.mark.parametrize("text", ["", "\ufeff\r\n", "# sin/0\n[node]\n"])
def test_empty_configuration_starts_no_relay(launcher, tmp_path, text):
    path = tmp_path / "relay-sin-0.toml"
    path.write_text(text)
    assert f"{path} has no keys" in launcher.read_startup_error(tmp_path, "--config", path)
    assert not (tmp_path / "cluster.secret").exists()


def test_omitted_node_configuration_starts_no_relay(launcher, tmp_path):
    assert "--config" in launcher.read_startup_error(tmp_path, "--config", "")
    (tmp_path / "sites.toml").write_text(ONE_SITE_TOPOLOGY)
    launcher.initialize_directory(tmp_path, "--topology", tmp_path / "sites.toml")
    assert "relay-SITE-INDEX.toml with --config" in launcher.read_startup_error(tmp_path)


def test_reload_of_truncated_or_deleted_file_keeps_streams_private(
    launcher, write_config, tmp_path
):
    write_config(PRIVATE_PLAY)
    relay = launcher.launch_relay(tmp_path)
    (tmp_path / "relay.toml").write_text("")
    assert "reload refused" in launcher.reload_relay(relay)
    (tmp_path / "relay.toml").unlink()
    assert "reload refused" in launcher.reload_relay(relay)
    assert fetch_play_status(relay) == 403


def test_reload_applies_the_admin_token(launcher, write_config, tmp_path):
    relay = launcher.launch_relay(tmp_path, "--config", tmp_path / "relay.toml")
    tokens = ["", "a" * 32, "b" * 32]

    def list_accepted_tokens():
        url = f"{relay.get_http_url('admin')}/metrics"
        return [t for t in tokens if fetch_status(url, Authorization=f"Bearer {t}") == 200]

    write_config('[admin]\ntoken_file = "admin.token"\n')
    for token in tokens[1:]:
        (tmp_path / "admin.token").write_text(token)
        outcome = launcher.reload_relay(relay)
        assert list_accepted_tokens() == [token]
        assert outcome.endswith("configuration reloaded; applied: admin.token_file")
    write_config("")
    launcher.reload_relay(relay)
    assert list_accepted_tokens() == tokens


def test_reload_does_not_open_an_admin_api_beyond_loopback(launcher, start_process, tmp_path):
    host = Network(start_process).root
    launcher.initialize_directory(tmp_path)
    path = tmp_path / "relay.toml"
    initial_text = path.read_text()
    path.write_text(initial_text + '[admin]\nlisten = "0.0.0.0:7402"\ntoken_file = "token.key"\n')
    relay = host.start_relay(launcher.binary, tmp_path)
    launcher.wait_until(lambda: "listens on" in relay.read_log())
    path.write_text(initial_text)
    assert "admin.token_file is required" in launcher.reload_relay(relay)
    assert "expected the admin token" in host.run_command(["curl", "-s", "127.0.0.1:7402/metrics"])


def test_reload_applies_the_webhook_settings(
    launcher, write_config, publish_stream, wait_until, tmp_path
):
    relay = launcher.launch_relay(tmp_path, "--config", tmp_path / "relay.toml")
    with WebhookReceiver() as first, WebhookReceiver() as second:
        for receiver, stream in ((first, "first"), (second, "second")):
            secret = stream.encode() * 8
            (tmp_path / "webhook.key").write_bytes(secret)
            write_config(f'[webhook]\nurl = "{receiver.url}"\nsecret_file = "webhook.key"\n')
            assert "applied: webhook.secret_file, webhook.url" in launcher.reload_relay(relay)
            publish_stream(relay.create_publish_url(stream))
            events = wait_until(lambda: receiver.list_events("session.started"))
            assert [event["stream"] for event in events] == [stream]
            assert receiver.is_last_request_signed_with(secret)
        assert len(first.list_events("session.started")) == 1


def test_reload_names_the_keys_that_it_did_not_apply(launcher, write_config, tmp_path):
    relay = launcher.launch_relay(tmp_path, "--config", tmp_path / "relay.toml")
    write_config(
        PRIVATE_PLAY + '[edge]\nmax_viewers = 5\n[record]\nenabled = false\n[rtmp]\nlisten = ""\n'
    )
    restart_text = "not applied until a restart: edge.max_viewers, record.enabled"
    assert launcher.reload_relay(relay).endswith(
        f"partly reloaded; applied: auth.anonymous_play; {restart_text}; "
        "not applied, because --set overrides the file: rtmp.listen"
    )
    assert fetch_play_status(relay) == 403
    assert launcher.reload_relay(relay).endswith(f"partly reloaded; {restart_text}")
