"""An edge behind nginx, which has only `proxy_pass` unless a test says otherwise."""

import contextlib
import socket
import subprocess
import urllib.parse
import urllib.request

import pytest
from http_tools import fetch_json, fetch_status, read_metrics
from media_tools import FFMPEG
from scenario_tools import SOURCE_DIRECTORY
from test_webrtc import PeerPage

NGINX = SOURCE_DIRECTORY / "build/tools/usr/sbin/nginx"
STREAM = "europe.show"
WEBSOCKET_DIRECTIVES = """proxy_http_version 1.1; proxy_set_header Upgrade $http_upgrade;
    proxy_set_header Connection upgrade;"""
RECORD_DELETE_SCRIPT = """const originalFetch = fetch;
window.fetch = async (url, options) => {
  const response = await originalFetch(url, options);
  if (options?.method === "DELETE") window.deleteStatus = response.status;
  return response;
};"""


@pytest.fixture
def start_nginx(start_process, wait_until, tmp_path):
    """start_nginx(locations) returns the URL of a server with these `location` blocks."""

    def is_serving(url):
        with contextlib.suppress(OSError):
            return fetch_status(url)

    def start(locations):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            port = listener.getsockname()[1]
        modules = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        (tmp_path / "nginx.conf").write_text(
            "daemon off; master_process off; pid nginx.pid; events {} http { access_log off;"
            + "".join(f"{name}_temp_path nginx-{name};" for name in modules)
            + f"server {{ listen 127.0.0.1:{port}; {locations} }} }}"
        )
        start_process([NGINX, "-p", tmp_path, "-c", "nginx.conf", "-e", "stderr"])
        wait_until(lambda: is_serving(f"http://127.0.0.1:{port}/"), description="nginx listens")
        return f"http://127.0.0.1:{port}"

    return start


def test_http_flv_is_forwarded_before_a_buffer_fills(
    start_relay, start_nginx, start_process, wait_until
):
    relay = start_relay()
    proxy_url = start_nginx(f"location / {{ proxy_pass {relay.get_http_url()}; }}")
    with urllib.request.urlopen(f"{proxy_url}/live/{STREAM}.flv", timeout=20) as response:
        # The publisher keeps its input open, and sends less than nginx's buffer of 4 KiB.
        publisher = start_process(
            [*FFMPEG, *"-probesize 32 -f s16le -ar 8000 -i pipe: -c:a aac -flush_packets 1".split()]
            + ["-f", "flv", relay.create_publish_url(STREAM)],
            stdin=subprocess.PIPE,
        )
        publisher.stdin.write(bytes(2 * 8000 * 4))
        publisher.stdin.flush()
        assert response.read(3) == b"FLV"
        assert read_metrics(relay.get_http_url("admin"))["edge_publishers"] == 1


def test_location_has_the_forwarded_prefix(start_relay, start_nginx, browser, wait_until):
    relay = start_relay()
    proxy_url = start_nginx(
        "".join(
            f"location /{path}/ {{ proxy_pass {relay.get_http_url()}/;"
            f" proxy_set_header X-Forwarded-Prefix {prefix}; }}"
            for path, prefix in [("video", "/video/"), ("invalid", "//video")]
        )
    )
    page = PeerPage(browser, f"{proxy_url}/video/v1/edges", wait_until)
    token = relay.create_token(STREAM)
    refusal = page.publish_stream("refused", f"{proxy_url}/invalid", token)
    assert refusal["status"] == 400 and "X-Forwarded-Prefix" in refusal["body"]
    for session in (
        page.publish_stream("publisher", f"{proxy_url}/video", token),
        page.play_stream("viewer", f"{proxy_url}/video"),
    ):
        assert session["location"].startswith(f"{proxy_url}/video/live/{STREAM}/wh")
        assert fetch_status(session["location"], "DELETE") == 200


def test_pages_work_under_a_prefix_that_the_edge_does_not_know(
    start_relay, start_nginx, publish_stream, browser, wait_until
):
    relay = start_relay()
    directives = f"proxy_pass {relay.get_http_url()}/; {WEBSOCKET_DIRECTIVES}"
    proxy_url = start_nginx(f"location /live/video/ {{ {directives} }}")
    edge_url = f"{proxy_url}/live/video"
    admin_url = relay.get_http_url("admin")
    publisher = publish_stream(relay.create_publish_url(STREAM))
    browser.get(f"{edge_url}/")
    browser.select_element("#stream").send_keys(f"{STREAM}\n")
    wait_until(lambda: browser.current_url == f"{edge_url}/live/{STREAM}")
    width_script = """const player = document.querySelector(".panel :is(video, canvas)");
        return player && (player.videoWidth ?? player.width)"""
    for path in (STREAM, f"{STREAM}/watch?transport=whep"):
        browser.get(f"{edge_url}/live/{path}")
        wait_until(lambda: browser.execute_script(width_script) == 160, description=path)
        resource_urls = browser.execute_script(
            "return performance.getEntriesByType('resource').map((entry) => entry.name)"
        )
        assert f"{edge_url}/web/style.css" in resource_urls
        assert all(url.startswith(f"{edge_url}/") for url in resource_urls), resource_urls

    publish_url = browser.select_element("#publish").get_attribute("href")
    assert publish_url == f"{edge_url}/live/{STREAM}/publish"
    browser.get(f"{publish_url}?{urllib.parse.urlencode({'token': relay.create_token(STREAM)})}")
    assert browser.select_element("#watch").get_attribute("href") == f"{edge_url}/live/{STREAM}"

    def read_state():
        return fetch_json(f"{admin_url}/v1/streams/{STREAM}")["registrar"]["state"]

    assert publisher.poll() is None
    browser.select_element("#toggle").click()
    # The page supersedes ffmpeg.
    publisher.wait(timeout=30)
    wait_until(lambda: browser.read_texts(".status") == [""])
    browser.execute_script(RECORD_DELETE_SCRIPT)
    browser.select_element("#toggle").click()
    assert wait_until(lambda: browser.execute_script("return window.deleteStatus")) == 200
    wait_until(lambda: read_state() == "ended")
