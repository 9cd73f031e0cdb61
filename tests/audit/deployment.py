"""A seeded topology, deployed with `zephyr init`."""

import base64
import functools
import hmac
import itertools
import json
import random
import secrets
import ssl
import subprocess
import time
import tomllib
from dataclasses import dataclass, field, replace
from pathlib import Path

LINK_CAPACITY_MBPS = 100
MIN_LINKS_PER_SITE = 3
TOKEN_LIFETIME_S = 30 * 86400
BACKBONE_PORT, NATIVE_PORT, RTMP_PORT, HTTP_PORT, ADMIN_PORT = range(5)
TLS_PORTS = {NATIVE_PORT: 5, RTMP_PORT: 6, HTTP_PORT: 7}
CLOSED_PORT, PORTS_PER_NODE = 8, 9
CERTIFICATE_NAME, CERTIFICATE_FILE = "audit", "tls.pem"
ADMIN_TOKEN_FILE = "audit-admin.token"
SECRET_FILE, NEW_SECRET_FILE = "cluster.secret", "audit-new.secret"
# Topology changes remove and add these sites, so no client starts there.
SPARE_NODES = ("east:waw", "east:waw", "north:osl")
SPARE_SITES = {node.split(":")[1] for node in SPARE_NODES}
# A spare site that is alone in its region returns in each of these in turn.
ADDED_REGIONS = ("north1", "north2")


@dataclass(frozen=True)
class Node:
    """A relay. It listens on `base_port` plus each of the port offsets above."""

    name: str
    site: str
    region: str
    host: str
    base_port: int

    def get_address(self, port_offset: int) -> str:
        return f"{self.host}:{self.base_port + port_offset}"


@dataclass(frozen=True)
class Deployment:
    binary: Path
    directory: Path
    nodes: list[Node]
    links: list[tuple[str, str]]
    # Every token gets these too.
    claims: dict[str, str] = field(default_factory=dict)
    # No client starts at these, but an edge can refer it to one.
    spare_nodes: list[Node] = field(default_factory=list)

    def exclude_spare_sites(self) -> "Deployment":
        nodes = [node for node in self.nodes if node.site not in SPARE_SITES]
        return replace(self, nodes=nodes, spare_nodes=[n for n in self.nodes if n not in nodes])

    def list_site_nodes(self, *sites: str) -> list[str]:
        return [node.name for node in self.nodes if node.site in sites]

    def list_sites(self, node_names: list[str]) -> set[str]:
        return {node.site for node in self.nodes if node.name in node_names}

    def get_certificate_path(self) -> Path:
        return self.directory / CERTIFICATE_FILE

    def get_admin_token_path(self) -> Path:
        return self.directory / ADMIN_TOKEN_FILE

    @functools.cached_property
    def tls_context(self) -> ssl.SSLContext:
        return ssl.create_default_context(cafile=self.get_certificate_path())

    def create_publish_token(self, stream: str) -> bytes:
        return self.create_token(stream, "publish")

    def create_token(self, stream: str, scope: str) -> bytes:
        claims = {"sub": stream, "scope": scope, "exp": int(time.time()) + TOKEN_LIFETIME_S}
        parts = ({"alg": "HS256", "typ": "JWT"}, claims | self.claims)
        signed = b".".join(encode_base64(json.dumps(part).encode()) for part in parts)
        key = (self.directory / "token.key").read_bytes().strip()
        return signed + b"." + encode_base64(hmac.digest(key, signed, "sha256"))


def encode_base64(content: bytes) -> bytes:
    return base64.urlsafe_b64encode(content).rstrip(b"=")


def choose_links(sites: list[str], generator: random.Random) -> list[tuple[str, str]]:
    """Return a ring, which survives the loss of any one site or link, and random chords."""
    spare_sites = sorted(SPARE_SITES & set(sites))
    sites = [site for site in sites if site not in SPARE_SITES]
    links = {(min(pair), max(pair)) for pair in zip(sites, sites[1:] + sites[:1])}
    chords = list(itertools.combinations(sorted(sites), 2))
    generator.shuffle(chords)
    for chord in chords:
        if min(sum(site in link for link in links) for site in chord) < MIN_LINKS_PER_SITE:
            links.add(chord)
    for spare_site in spare_sites:
        links |= {(site, spare_site) for site in generator.sample(sites, MIN_LINKS_PER_SITE)}
    return sorted(links)


def create_certificate(path: Path, hosts: set[str]) -> None:
    """Write a self-signed certificate for `hosts` and its key to `path`."""
    names = [("IP:" if host[0].isdigit() else "DNS:") + host for host in (CERTIFICATE_NAME, *hosts)]
    command = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -keyout -"
        f" -subj /CN={CERTIFICATE_NAME} -addext subjectAltName={','.join(names)}"
    )
    path.write_bytes(subprocess.check_output(command.split(), stderr=subprocess.DEVNULL))


def create_deployment(binary: Path, directory: Path, addresses: list[str], seed: int) -> None:
    """Write the configuration of the nodes in `addresses`, each REGION:SITE:HOST:BASE_PORT."""
    generator = random.Random(seed)
    rows = [address.split(":") for address in addresses]
    regions = list(dict.fromkeys(row[0] for row in rows))
    site_regions = {site: region for region, site, _, _ in rows}
    lines = []
    for site, region in site_regions.items():
        lines += ["[[sites]]", f'name = "{site}"', f'region = "{region}"']
        lines += [f"latitude = {generator.uniform(10, 15):.2f}"]
        lines += [f"longitude = {50 * regions.index(region) - generator.uniform(50, 55):.2f}"]
        for host, port in ((row[2], int(row[3])) for row in rows if row[1] == site):
            lines += [
                "[[sites.nodes]]",
                f'backbone_address = "{host}:{port + BACKBONE_PORT}"',
                f'native_address = "{host}:{port + NATIVE_PORT}"',
                f'rtmp_url = "rtmp://{host}:{port + RTMP_PORT}"',
                f'http_url = "http://{host}:{port + HTTP_PORT}"',
            ]
    for link in choose_links(list(site_regions), generator):
        lines += ["[[links]]", f"sites = {json.dumps(link)}"]
        lines += [f"capacity_mbps = {LINK_CAPACITY_MBPS}"]
    directory.mkdir(parents=True)
    source = directory / "source.toml"
    source.write_text("\n".join(lines) + "\n")
    subprocess.run([binary, "init", directory, "--topology", source], check=True)
    for name in (ADMIN_TOKEN_FILE, NEW_SECRET_FILE):
        (directory / name).write_text(secrets.token_hex())
    create_certificate(directory / CERTIFICATE_FILE, {row[2] for row in rows})


def load_deployment(binary: Path, directory: Path) -> Deployment:
    topology = tomllib.loads((directory / "topology.toml").read_text())
    nodes = []
    for site in topology["sites"]:
        for index, node in enumerate(site["nodes"]):
            host, port = node["backbone_address"].split(":")
            name = f"{site['name']}-{index}"
            nodes.append(Node(name, site["name"], site["region"], host, int(port)))
    links = [(link["sites"][0], link["sites"][1]) for link in topology["links"]]
    return Deployment(binary, directory.resolve(), nodes, links)
