"""Relays whose binary, topology and data directories a test changes between starts."""

import asyncio
import contextlib
import itertools
import json
import pathlib
import secrets
import subprocess
import sys

import pytest
from http_tools import fetch_json, fetch_status, fetch_url, read_metrics
from media_tools import encode_file

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1]))

from audit import deployment as ports  # noqa: E402
from audit import native_connection as native  # noqa: E402
from audit.carrier import Carrier  # noqa: E402
from audit.encoding import encode_field  # noqa: E402
from audit.local_cluster import reserve_port_range  # noqa: E402
from audit.replay_client import receive_listing, receive_segment  # noqa: E402

LISTENERS = {
    "native": ports.NATIVE_PORT,
    "rtmp": ports.RTMP_PORT,
    "http": ports.HTTP_PORT,
    "admin": ports.ADMIN_PORT,
}


def encode_short_clip(path, duration_s):
    """Write H.264 with a keyframe, and so a segment, every 2 s."""
    return encode_file(
        path,
        f"-f lavfi -i testsrc2=size=160x90:rate=15 -t {duration_s}"
        " -c:v libx264 -preset ultrafast -g 30 -sc_threshold 0",
    )


class RestartableDeployment:
    """Fully linked sites of one node each."""

    def __init__(self, binary, directory, start_process, wait_until, cleanup):
        self.binary = binary
        self.directory = directory
        self.start_process = start_process
        self.wait_until = wait_until
        self.cleanup = cleanup
        self.nodes = {}
        self.sites = []
        self.processes = {}
        for name in ("cluster.secret", "token.key"):
            (directory / name).write_text(secrets.token_hex())

    def write_topology(self, regions, cells=None):
        """Both arguments map a region to a list of sites. A site keeps its id and its ports."""
        self.sites = [site for sites in regions.values() for site in sites]
        lines = []
        for region, sites in regions.items():
            for site in sites:
                if site not in self.nodes:
                    port = reserve_port_range(self.cleanup)
                    self.nodes[site] = ports.Node(site, site, region, "127.0.0.1", port)
                index = list(self.nodes).index(site)
                lines += ["[[sites]]", f"id = {index}", f'name = "{site}"', f'region = "{region}"']
                lines += ["latitude = 0.0", f"longitude = {index}.0", "[[sites.nodes]]"]
                lines += [f'backbone_address = "{self.get_address(site, ports.BACKBONE_PORT)}"']
        for link in itertools.combinations(self.sites, 2):
            lines += ["[[links]]", f"sites = {json.dumps(link)}", "capacity_mbps = 100"]
        for region, sites in (cells or {}).items():
            lines += ["[[cells]]", f'region = "{region}"', "version = 1"]
            lines += [f"members = {json.dumps([f'{site}/0' for site in sites])}"]
        (self.directory / "topology.toml").write_text("\n".join(lines) + "\n")

    def get_address(self, site, port_offset):
        return self.nodes[site].get_address(port_offset)

    def get_admin_url(self, site):
        return f"http://{self.get_address(site, ports.ADMIN_PORT)}"

    def get_data_directory(self, site):
        return self.directory / site

    def read_log(self, site):
        return (self.directory / f"{site}.log").read_text(errors="replace")

    def read_metrics(self, site):
        return read_metrics(self.get_admin_url(site))

    def start_relays(self, sites=None, settings=(), binary=None, **popen_options):
        """Return once the relays are healthy."""
        sites = sites or self.sites
        self.launch_relays(sites, settings, binary, **popen_options)
        for site in sites:
            self.wait_until(lambda: self.is_healthy(site), 60, f"{site} is healthy")

    def launch_relays(self, sites, settings=(), binary=None, **popen_options):
        for site in sites:
            node_settings = [
                f"node.name={site}/0",
                "node.topology_file=topology.toml",
                "node.secret_file=cluster.secret",
                'auth.token_key_files=["token.key"]',
                "edge.workers=1",
                "record.min_free_bytes=0",
                *(f"{name}.listen={self.get_address(site, n)}" for name, n in LISTENERS.items()),
                *settings,
            ]
            with (self.directory / f"{site}.log").open("w") as log:
                self.processes[site] = self.start_process(
                    [binary or self.binary, "relay", "--data-dir", self.get_data_directory(site)]
                    + [f"--set={setting}" for setting in node_settings],
                    cwd=self.directory,
                    stderr=log,
                    **popen_options,
                )

    def wait_for_topology(self):
        """Wait until every relay has completed the change that its edited file asks for."""

        def is_complete(site):
            if not self.is_healthy(site):
                return False
            state = fetch_json(self.get_admin_url(site) + "/v1/network")["configuration"]
            problems = ("file_uncommitted", "pending_steps", "lagging_nodes")
            return not any(state[key] for key in problems)

        self.wait_until(lambda: all(map(is_complete, self.processes)), 60, "the change completes")

    def run_topology_command(self, site, *arguments):
        url = self.get_admin_url(site)
        command = [self.binary, "topology", *arguments, "--admin-url", url]
        return subprocess.run(command, capture_output=True, text=True, timeout=120)

    def is_healthy(self, site):
        assert self.processes[site].poll() is None, f"{site} exited: {self.read_log(site)}"
        with contextlib.suppress(OSError):
            return fetch_status(self.get_admin_url(site) + "/healthz") == 200
        return False

    def kill_relays(self, sites=None):
        for site in sites or list(self.processes):
            process = self.processes.pop(site)
            assert process.poll() is None, f"{site} exited: {self.read_log(site)}"
            process.kill()
            process.wait()

    def create_token(self, stream, scope):
        issuer = ports.Deployment(self.binary, self.directory, [], [])
        return issuer.create_token(stream, scope)

    def publish_clip(self, site, streams, clip, *options, binary=None):
        """Return each stream's generation, once the segments are acknowledged."""
        publishers = [
            self.start_process(
                [binary or self.binary, "publish", stream, clip, *options]
                + ["--edge", self.get_address(site, ports.NATIVE_PORT)]
                + ["--token", self.create_token(stream, "publish").decode()],
                stderr=subprocess.PIPE,
            )
            for stream in streams
        ]
        for publisher in publishers:
            errors = publisher.communicate(timeout=90)[1]
            assert publisher.returncode == 0, errors
        return {stream: self.find_generation(stream) for stream in streams}

    def find_generation(self, stream):
        """Return the generation in the home cell's record."""
        site = next(iter(self.processes))

        def read_generation():
            status, body = fetch_url(f"{self.get_admin_url(site)}/v1/streams/{stream}/trace")
            return status == 200 and json.loads(body)["record"]["epoch"]["generation"]

        return self.wait_until(read_generation, description=f"the epoch of {stream}")

    def list_damaged_files(self, site):
        network = fetch_json(self.get_admin_url(site) + "/v1/network")
        return [pathlib.Path(file["path"]).name for file in network["damaged_files"]]

    def replay_segments(self, site, stream):
        """Return the bytes of each segment that can be fetched, by its id, in replay order."""
        name, token = encode_field(1, stream.encode()), self.create_token(stream, "replay")

        async def send_request(control_type, fields, receive_reply):
            async with native.connect_native(self.nodes[site], Carrier(None, False), 30) as edge:
                edge.open_channel(control_type, name + fields)
                return await asyncio.wait_for(receive_reply(edge), 30)

        segments = {}
        keys, _ = asyncio.run(send_request(native.LIST, encode_field(2, token), receive_listing))
        for key in keys:
            fields = encode_field(2, native.encode_triple(key)) + encode_field(3, token)
            with contextlib.suppress(ConnectionError):
                segments[key] = asyncio.run(send_request(native.FETCH, fields, receive_segment))
        return segments


@pytest.fixture
def deployment(zephyr_binary, start_process, wait_until, tmp_path):
    with contextlib.ExitStack() as cleanup:
        relays = RestartableDeployment(zephyr_binary, tmp_path, start_process, wait_until, cleanup)
        yield relays
        for process in relays.processes.values():
            process.kill()
            process.wait()
