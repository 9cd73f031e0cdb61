"""The browser client as an app gets it: packed, installed, type-checked and bundled."""

import functools
import http.server
import json
import shutil
import subprocess
import threading

import pytest
from scenario_tools import SOURCE_DIRECTORY

NODE_MODULES = SOURCE_DIRECTORY / "web/node_modules"
APP_SOURCE = """
import { WebSocketPlayer, type Frame } from "zephyr-client";

const report = { transport: "", pictureCount: 0, tracks: [] as Frame["track"][] };
Object.assign(window, { report });
new WebSocketPlayer(document.createElement("canvas"), {
  edgeUrls: [location.hash.slice(1)],
  stream: "show",
  onFrame: (frame) => (report.tracks = [frame.track]),
  onPicture: () => report.pictureCount++,
  onEdgeChange: (_url, transport) => Object.assign(report, { transport, pictureCount: 0 }),
});
"""


def run_command(directory, *command):
    return subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=300)


@pytest.fixture(scope="module")
def app_directory(tmp_path_factory):
    source, app = tmp_path_factory.mktemp("source"), tmp_path_factory.mktemp("app")
    ignore = shutil.ignore_patterns("node_modules", "dist")
    shutil.copytree(SOURCE_DIRECTORY / "web", source / "web", ignore=ignore)
    shutil.copy(SOURCE_DIRECTORY / "LICENSE", source)
    (source / "web/node_modules").symlink_to(NODE_MODULES)
    result = run_command(source / "web", "npm", "pack", "--offline", "--pack-destination", app)
    assert result.returncode == 0, result
    (app / "package.json").write_text('{"type": "module"}')
    result = run_command(app, "npm", "install", "--offline", "--no-audit", *app.glob("*.tgz"))
    assert result.returncode == 0, result
    (app / "app.ts").write_text(APP_SOURCE)
    return app


def test_package_has_the_version_of_the_relay(app_directory, zephyr_binary):
    package = json.loads((app_directory / "node_modules/zephyr-client/package.json").read_text())
    assert package["version"] in subprocess.check_output([zephyr_binary, "--version"], text=True)


@pytest.mark.parametrize("module, resolution", [("es2022", "bundler"), ("nodenext", "nodenext")])
def test_types_accept_an_app_and_refuse_a_wrong_option(app_directory, module, resolution):
    (app_directory / "wrong.ts").write_text(APP_SOURCE.replace('stream: "show"', "stream: 7"))
    result = run_command(
        app_directory, NODE_MODULES / ".bin/tsc", "--noEmit", "--strict", "--target", "es2022",
        "--module", module, "--moduleResolution", resolution, "app.ts", "wrong.ts",
    )
    assert result.stdout.splitlines() == [
        "wrong.ts(8,3): error TS2322: Type 'number' is not assignable to type 'string'."
    ]


def test_bundled_app_plays_over_webtransport(
    app_directory, start_relay, publish_stream, browser, wait_until
):
    site = app_directory / "site"
    command = ["esbuild", "app.ts", "--bundle", "--minify", "--format=esm", f"--outdir={site}"]
    subprocess.run(command, cwd=app_directory, check=True)
    (site / "index.html").write_text('<script type="module" src="app.js"></script>')
    relay = start_relay()
    publish_stream(relay.create_publish_url("show"))

    def is_playing():
        report = browser.execute_script("return window.report")
        return report and report["transport"] == "webtransport" and report["pictureCount"] > 15

    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=site)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        browser.get(f"http://127.0.0.1:{server.server_port}/#{relay.get_http_url()}")
        server.shutdown()
        wait_until(is_playing)
    assert browser.execute_script("return window.report.tracks") == ["video"]
