"""Host names and address families of the backbone, in a network namespace without any uplink."""

import itertools
import json
import subprocess
import sys

import pytest
from network_namespaces import Network
from site_deployment import SiteDeployment, format_topology

pytest_plugins = ["relay_launcher"]

INTERFACE_ADDRESSES = ("10.0.0.1/32", "10.0.0.2/32", "fd00::1/128", "fd00::2/128")


class IsolatedDeployment(SiteDeployment):
    """The linked sites sin and fra in one network namespace. Each has a hosts file of its own."""

    def __init__(self, launcher, directory, prefix):
        super().__init__(launcher, directory)
        self.prefix = prefix
        (directory / "nsswitch.conf").write_text("hosts: files\n")
        (directory / "host.conf").write_text("multi on\n")
        (directory / "resolv.conf").write_text(
            "nameserver 127.0.0.1\noptions timeout:30 attempts:5\n"
        )

    def write_hosts(self, site, text):
        (self.directory / f"{site}.hosts").write_text(text)

    def start_sites(self, sin_address, fra_address, **settings):
        sites = {"sin": ("asia", [sin_address]), "fra": ("asia", [fra_address])}
        self.write_topology(format_topology(sites, [sites]))
        self.start_nodes(sites, **settings)

    def start_nodes(self, names, **settings):
        script = 'for name in nsswitch host resolv; do mount -B "$0/$name.conf" /etc/$name.conf;'
        script += ' done; mount -B "$0/$1.hosts" /etc/hosts; shift; exec "$@"'
        for name in names:
            site = name.split("/")[0]
            (self.directory / f"{site}.hosts").touch()
            prefix = [*self.prefix, "unshare", "--mount", "sh", "-ec", script, self.directory, site]
            self.start_node(name, *settings.get(name, ()), prefix=prefix)

    def read_status(self, site, *options):
        command = [*self.prefix, self.launcher.binary, "status", *options]
        command += ["--admin-url", self.relays[site].get_http_url("admin")]
        return subprocess.check_output(command, text=True)

    def is_link_up(self, site):
        return all(link["up"] for link in json.loads(self.read_status(site, "--json"))["links"])

    def check_playback(self):
        """Publish at sin with ffmpeg, and decode at fra."""
        self.launcher.wait_until(
            lambda: all(json.loads(self.read_status(s, "--json"))["healthy"] for s in self.relays),
            description="both nodes are healthy",
        )
        ffmpeg = [*self.prefix, "ffmpeg", "-v", "error", "-nostdin"]
        publisher = self.launcher.start_process(
            ffmpeg
            + "-re -f lavfi -i testsrc=s=160x90:r=15 -c:v libx264 -tune zerolatency -g 15".split()
            + ["-f", "flv", self.relays["sin"].create_publish_url("show")]
        )
        url = f"{self.relays['fra'].get_http_url()}/live/show.flv"
        subprocess.check_call(
            ffmpeg + ["-probesize", "1000", "-i", url, "-frames:v", "5", "-f", "null", "-"],
            timeout=30,
        )
        publisher.kill()


@pytest.fixture
def deployment(launcher, start_process, tmp_path):
    host = Network(start_process).root
    host.configure(*(f"address add {address} dev lo nodad" for address in INTERFACE_ADDRESSES))
    return IsolatedDeployment(launcher, tmp_path, host.prefix)


@pytest.mark.parametrize(
    "own_address, settings",
    [("127.0.1.1", []), ("127.0.0.1", []), ("127.0.1.1", ["backbone.listen=sin.test:7400"])],
)
def test_own_name_resolves_to_loopback(deployment, own_address, settings):
    deployment.write_hosts("sin", f"{own_address} sin.test\n10.0.0.2 fra.test\n")
    deployment.write_hosts("fra", f"{own_address} fra.test\n10.0.0.1 sin.test\n")
    deployment.start_sites("sin.test:7400", "fra.test:7410", sin=settings)
    deployment.check_playback()


@pytest.mark.parametrize("sin_host, fra_host", [("10.0.0.1", "[fd00::2]"), ("127.0.0.1", "[::1]")])
def test_ipv4_and_ipv6_nodes_reach_each_other(deployment, sin_host, fra_host):
    deployment.start_sites(f"{sin_host}:7400", f"{fra_host}:7410")
    deployment.check_playback()


def test_peer_is_reached_at_its_second_address(deployment):
    hosts = "fd00::1 sin.test\n10.0.0.1 sin.test\nfd00::2 fra.test\n10.0.0.2 fra.test\n"
    for site in ("sin", "fra"):
        deployment.write_hosts(site, hosts)
    deployment.start_sites(
        "sin.test:7400",
        "fra.test:7410",
        sin=["backbone.listen=10.0.0.1:7400"],
        fra=["backbone.listen=[::]:7410"],
    )
    deployment.check_playback()


@pytest.mark.parametrize(
    "fra_host, settings, reason",
    [
        ("[fd00:1::2]", [], "this host has no IPv6 route"),
        ("[fd00::2]", ["backbone.listen=0.0.0.0:7400"], "IPv6 address, which backbone.listen"),
    ],
)
def test_log_and_status_explain_an_unreachable_family(
    deployment, wait_until, fra_host, settings, reason
):
    deployment.start_sites("10.0.0.1:7400", f"{fra_host}:7410", sin=settings)
    wait_until(lambda: reason in deployment.relays["sin"].read_log())
    for text in (deployment.relays["sin"].read_log(), deployment.read_status("sin")):
        assert "the address of fra/0 is unusable" in text
        assert reason in text


def test_failed_lookup_keeps_the_peer_and_is_retried(deployment, launcher, wait_until):
    deployment.write_hosts("sin", "10.0.0.2 fra.test\n")
    deployment.write_hosts("fra", "10.0.0.2 fra.test\n")
    deployment.start_sites("10.0.0.1:7400", "fra.test:7410")
    wait_until(lambda: deployment.is_link_up("sin"))
    relay = deployment.relays["sin"]

    deployment.write_hosts("sin", "")
    assert "configuration reloaded" in launcher.reload_relay(relay)
    wait_until(lambda: "cannot resolve" in relay.read_log())
    deployment.check_playback()
    assert "cannot resolve" in deployment.read_status("sin")

    deployment.write_hosts("sin", "10.0.0.1 fra.test\n")
    wait_until(lambda: "the address of fra/0 is 10.0.0.1:7410" in relay.read_log())
    assert "unusable" not in deployment.read_status("sin")


def test_name_that_resolves_after_the_start_needs_no_reload(deployment):
    deployment.write_hosts("fra", "10.0.0.2 fra.test\n")
    deployment.start_sites("10.0.0.1:7400", "fra.test:7410")
    deployment.write_hosts("sin", "10.0.0.2 fra.test\n")
    deployment.check_playback()


def test_peer_is_resolved_again_while_another_node_of_its_site_is_connected(deployment, wait_until):
    sites = {"sin": ("asia", ["10.0.0.1:7400"]), "fra": ("asia", ["10.0.0.2:7410", "b.test:7420"])}
    deployment.write_topology(format_topology(sites, [sites]))
    deployment.write_hosts("sin", "10.0.0.1 b.test\n")
    deployment.write_hosts("fra", "10.0.0.2 b.test\n")
    deployment.start_nodes(["fra"])
    deployment.start_nodes(["fra/1"], **{"fra/1": ["backbone.listen=10.0.0.2:7420"]})
    deployment.start_nodes(["sin"])
    url = f"{deployment.relays['sin'].get_http_url('admin')}/metrics"
    script = "import sys, urllib.request as r; print(r.build_opener(r.ProxyHandler({}))"
    script += ".open(sys.argv[1]).read().decode())"

    def has_metric(line):
        command = [*deployment.prefix, sys.executable, "-c", script, url]
        return line in subprocess.check_output(command, text=True).splitlines()

    wait_until(lambda: json.loads(deployment.read_status("sin", "--json"))["healthy"])
    assert has_metric('zephyr_channel_up{neighbor="fra/1"} 0')
    deployment.write_hosts("sin", "10.0.0.2 b.test\n")
    wait_until(lambda: has_metric('zephyr_channel_up{neighbor="fra/1"} 1'))


def start_silent_name_server(deployment, start_process):
    """Return a process that prints a line at its first query, and answers none."""
    script = "import socket, sys; s = socket.socket(type=socket.SOCK_DGRAM); s.bind(('', 53));"
    script += " print(flush=True); s.recv(512); print(flush=True); sys.stdin.read()"
    name_server = start_process(
        [*deployment.prefix, sys.executable, "-c", script],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    assert name_server.stdout.readline()
    return name_server


def test_names_that_time_out_delay_no_other_site(deployment, start_process, wait_until):
    start_silent_name_server(deployment, start_process)
    (deployment.directory / "nsswitch.conf").write_text("hosts: files dns\n")
    addresses = {"ams": "ams.test:7420", "fra": "fra.test:7410", "sin": "sin.test:7400"}
    sites = {name: ("asia", [address]) for name, address in addresses.items()}
    deployment.write_topology(format_topology(sites, itertools.combinations(sites, 2)))
    for site in ("sin", "fra"):
        deployment.write_hosts(site, "10.0.0.1 sin.test\n10.0.0.2 fra.test\n")
    deployment.start_nodes(["sin", "fra"])
    wait_until(lambda: "the link to fra is up" in deployment.relays["sin"].read_log())


def test_silent_name_server_delays_neither_start_nor_stop(deployment, start_process):
    name_server = start_silent_name_server(deployment, start_process)
    (deployment.directory / "nsswitch.conf").write_text("hosts: dns\n")
    deployment.start_sites("10.0.0.1:7400", "fra.test:7410")
    assert name_server.stdout.readline()
    assert "sin/0" in deployment.read_status("sin")
    deployment.stop_node("sin")
