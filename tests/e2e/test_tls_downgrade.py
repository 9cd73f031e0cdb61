"""A client that came over TLS is never sent to a plain address."""

import http.client
import json
import re
import ssl

from native_client import NativeClient, native
from test_tls import TLS_LISTENERS, write_certificate

# Reports the WebSocket URLs that a viewer tries after its HTTPS edge has listed others and failed.
FAILOVER_SCRIPT = """
const [done] = arguments;
const edges = [{ http_url: "http://plain.invalid" }, { http_url: "https://second.invalid" }];
const urls = [];
window.fetch = async () => ({ json: async () => ({ edges }) });
window.WebSocket = class {
  constructor(url) {
    if (urls.push(url) === 2) {
      done(urls);
      return;
    }
    queueMicrotask(() => this.onopen());
    setTimeout(() => this.onclose?.(), 100);
  }
  send() {}
  close() {}
};
import("/web/zephyr.js").then(
  ({ Viewer }) => new Viewer({ edgeUrls: ["https://first.invalid"], stream: "show", token: "t" }),
);
"""


def send_request(connection, path, **headers):
    connection.request("GET", path, headers=headers)
    response = connection.getresponse()
    return response.status, response.read()


def test_full_edge_offers_no_plain_address_over_tls(start_cluster, wait_until, tmp_path):
    context = ssl.create_default_context(cadata=write_certificate(tmp_path / "tls.pem"))
    settings = [*TLS_LISTENERS, f"tls.certificate_file={tmp_path / 'tls.pem'}"]
    settings += ["edge.workers=1", "edge.max_viewers=1"]
    cluster = start_cluster("small", *(f"--set={setting}" for setting in settings))
    node, log = cluster.get_node("fra"), (cluster.state_directory / "fra-0/relay.log").read_text()
    https_port, tls_port = (re.search(rf"{name} (\d+)", log)[1] for name in ("HTTPS", "native-TLS"))
    plain = http.client.HTTPConnection(node["http_url"].removeprefix("http://"), timeout=30)
    secure = http.client.HTTPSConnection(f"127.0.0.1:{https_port}", timeout=30, context=context)

    wait_until(lambda: len(json.loads(send_request(plain, "/v1/edges")[1])["edges"]) == 4)
    (edge,) = json.loads(send_request(secure, "/v1/edges")[1])["edges"]
    assert edge["http_url"] == f"https://127.0.0.1:{https_port}"
    assert edge["native_address"] == f"tls://127.0.0.1:{tls_port}"

    client = NativeClient(f"127.0.0.1:{tls_port}", tls_context=context)
    client.subscribe_to_streams(["admitted", "refused"])
    assert client.receive_reply(native.CLOSED).get_bytes(3) == b""
    path = "/live/show.flv?token=secret"
    assert send_request(plain, path)[0] == 307
    assert send_request(secure, path)[0] == 503
    assert send_request(plain, path, **{"X-Forwarded-Proto": "https"})[0] == 503
    assert send_request(plain, path, Forwarded="for=192.0.2.1;proto=https")[0] == 503


def test_browser_viewer_of_https_edge_skips_plain_edges(start_relay, browser):
    browser.get(start_relay().get_http_url())
    urls = browser.execute_async_script(FAILOVER_SCRIPT)
    assert urls == ["wss://first.invalid/v1/native", "wss://second.invalid/v1/native"]
