"""The other servers that compare_servers.py measures, and their settings."""

import argparse
import contextlib
import dataclasses
import functools
import os
import pathlib
import shlex
import shutil
from collections.abc import Callable

import janus_adapter

NGINX_MODULE = pathlib.Path("/usr/lib/nginx/modules/ngx_rtmp_module.so")

NGINX_CONFIG = """
load_module {module};
daemon off;
master_process off;
pid {directory}/nginx.pid;
error_log stderr warn;
events {{ worker_connections 15000; }}
rtmp {{
  access_log off;
  server {{ listen {rtmp_host}:{rtmp_port}; chunk_size 60000; application live {{ live on; }} }}
}}
"""

# The settings of SRS's conf/realtime.conf: a merged write every 100 ms.
SRS_CONFIG = """
rtmp {{ listen {rtmp_host}:{rtmp_port}; }}
max_connections 15000;
daemon off;
pid {directory}/srs.pid;
srs_log_tank console;
srs_log_level warn;
vhost __defaultVhost__ {{
  tcp_nodelay on;
  min_latency on;
  play {{ gop_cache off; queue_length 10; mw_latency 100; }}
  publish {{ mr off; }}
}}
"""

SRS_WHEP_CONFIG = SRS_CONFIG.replace(
    "vhost __defaultVhost__ {{",
    """http_api {{ enabled on; listen {host}:{http_port}; }}
rtc_server {{ enabled on; listen {host}:{http_port}; candidate {host}; }}
vhost __defaultVhost__ {{
  rtc {{ enabled on; rtmp_to_rtc on; }}""",
)

MEDIAMTX_CONFIG = """
logLevel: warn
rtsp: no
hls: no
srt: no
rtmpAddress: :{rtmp_port}
webrtcAddress: :{http_port}
webrtcLocalUDPAddress: {host}:{http_port}
webrtcIPsFromInterfaces: no
webrtcAdditionalHosts: [{host}]
paths: {{all_others: }}
"""


@dataclasses.dataclass
class Instance:
    """The directory and addresses of one server process. `stack` closes after the measurement."""

    stack: contextlib.ExitStack
    directory: pathlib.Path
    host: str
    rtmp_port: int
    http_port: int
    native_port: int
    whep_path = "/live/STREAM/whep"

    def write_config(self, name: str, template: str) -> str:
        path = self.directory / name
        path.write_text(template.format(module=NGINX_MODULE, rtmp_host=self.host, **vars(self)))
        return str(path)


CommandBuilder = Callable[[Instance], list[str]]


def build_nginx_command(binary: str, instance: Instance) -> list[str]:
    return [binary, "-c", instance.write_config("nginx.conf", NGINX_CONFIG)]


def build_srs_command(binary: str, instance: Instance) -> list[str]:
    return [binary, "-c", instance.write_config("srs.conf", SRS_CONFIG)]


def build_srs_whep_command(binary: str, instance: Instance) -> list[str]:
    instance.whep_path = "/rtc/v1/whep/?app=live&stream=STREAM"
    return [binary, "-c", instance.write_config("srs.conf", SRS_WHEP_CONFIG)]


def build_mediamtx_command(binary: str, instance: Instance) -> list[str]:
    return [binary, instance.write_config("mediamtx.yml", MEDIAMTX_CONFIG)]


def build_janus_command(binary: str, instance: Instance) -> list[str]:
    """`native_port` has Janus's own API, and its RTP input."""
    if not instance.host.startswith("127."):
        raise SystemExit("--janus does not work with --veth")
    janus_adapter.write_config(instance.directory, binary, instance.native_port)
    janus_adapter.add_interface(instance.stack)
    janus_adapter.start_ingest(instance.stack, instance.rtmp_port, instance.native_port)
    janus_adapter.start_whep_server(instance.stack, instance.http_port, instance.native_port)
    return [binary, f"--configs-folder={instance.directory}"]


def build_custom_command(template: str, instance: Instance) -> list[str]:
    return shlex.split(template.format(**vars(instance)))


# By the name of the option, and by protocol.
PEERS: dict[str, dict[str | None, Callable[[str, Instance], list[str]]]] = {
    "srs": {"rtmp": build_srs_command, "whep": build_srs_whep_command},
    "mediamtx": {"whep": build_mediamtx_command},
    "janus": {"whep": build_janus_command},
}


def add_peer_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--no-nginx", action="store_true")
    for name in PEERS:
        parser.add_argument(f"--{name}", metavar="BINARY")
    parser.add_argument(
        "--peer",
        action="append",
        default=[],
        metavar="LABEL=COMMAND",
        help="a single-process server that takes RTMP and serves the workload at Zephyr's URLs;"
        " COMMAND may use {host}, {rtmp_port}, {http_port}, {native_port} and {directory}",
    )


def list_peers(arguments: argparse.Namespace, protocol: str | None) -> dict[str, CommandBuilder]:
    """Exit if `arguments` name a built-in peer that does not serve `protocol`."""
    peers: dict[str, CommandBuilder] = {}
    for peer in arguments.peer:
        label, command = peer.split("=", 1)
        peers[label] = functools.partial(build_custom_command, command)
    nginx = shutil.which("nginx", path=os.environ["PATH"] + ":/usr/sbin")
    if protocol == "rtmp" and nginx and NGINX_MODULE.exists() and not arguments.no_nginx:
        peers["nginx-rtmp"] = functools.partial(build_nginx_command, nginx)
    for name, builders in PEERS.items():
        if binary := getattr(arguments, name):
            if protocol not in builders:
                raise SystemExit(
                    f"--{name} serves only the workload whep-video"
                    + (", and RTMP workloads with one worker" if "rtmp" in builders else "")
                )
            peers[name] = functools.partial(builders[protocol], os.path.abspath(binary))
    return peers
