"""The commands read their options as a user means them."""

import http.server
import json
import subprocess
import threading

import pytest


@pytest.fixture
def delete_recordings(zephyr_binary):
    """Run the command against a mock admin API, and return its result and the request targets."""
    targets = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_DELETE(self):
            targets.append(self.path)
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps({"is_erased": True, "last_generation": 1}).encode())

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()

        def run_command(*options):
            command = [zephyr_binary, "streams", "delete-recordings", "show", *options]
            command += ["--admin-url", f"http://127.0.0.1:{server.server_port}"]
            return subprocess.run(command, capture_output=True, text=True, timeout=30), targets

        yield run_command
        server.shutdown()


@pytest.mark.parametrize(
    "options", [["--all=false"], ["--last-generation", ""], ["--generation", "0x10"]]
)
def test_ambiguous_option_deletes_nothing(delete_recordings, options):
    result, targets = delete_recordings(*options)
    assert result.returncode != 0
    assert options[0].removeprefix("--").split("=")[0] in result.stderr
    assert targets == []


def test_number_with_leading_zero_is_decimal(delete_recordings):
    result, targets = delete_recordings("--generation", "010")
    assert result.returncode == 0, result.stderr
    assert targets == ["/v1/streams/show/recordings?generation=10"]
