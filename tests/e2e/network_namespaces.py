"""Hosts in private network namespaces, which have no route to the machine's own network."""

import re
import subprocess

from deployments import Relay


class Host:
    """A network namespace that exists while `start_process` keeps its holder process."""

    def __init__(self, start_process, unshare_command):
        self.start_outer_process = start_process
        holder = start_process(
            [*unshare_command, "cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
        )
        holder.stdin.write(b"\n")
        assert holder.stdout.readline(), f"{unshare_command} failed"
        self.pid = holder.pid
        self.prefix = ["nsenter", f"--target={self.pid}", "--user", "--net", "--mount"]
        self.prefix += ["--preserve-credentials"]
        self.configure("link set lo up")
        # Duplicate address detection would delay IPv6 by a second.
        self.write_sysctl("net/ipv6/conf/default/accept_dad", 0)

    def start_process(self, arguments, **options):
        return self.start_outer_process([*self.prefix, *arguments], **options)

    def run_command(self, arguments, **options):
        """Return the standard output."""
        return subprocess.check_output([*self.prefix, *arguments], text=True, **options)

    def configure(self, *ip_commands):
        self.run_command(["ip", "-batch", "-"], input="\n".join(ip_commands))

    def write_sysctl(self, name, value):
        """`name` is below /proc/sys/net, whose values belong to the namespace."""
        self.run_command(["tee", f"/proc/sys/{name}"], input=str(value))

    def set_hosts_file(self, path, text):
        path.write_text(text)
        self.run_command(["mount", "--bind", path, "/etc/hosts"])

    def filter_packets(self, hook, *rules):
        """Add nftables `rules`, which see IP fragments before their reassembly."""
        chain = f"type filter hook {hook} priority -500; " + "; ".join(rules)
        self.run_command(["nft", f"table inet test {{ chain on_{hook} {{ {chain}; }}; }}"])

    def read_metric(self, admin_url, name):
        """Return the values of all series of the metric."""
        text = self.run_command(["curl", "--silent", f"{admin_url}/metrics"])
        return [float(value) for value in re.findall(rf"^zephyr_{name}\b.* (\S+)$", text, re.M)]

    def start_relay(self, binary, directory, *settings, config="relay.toml"):
        """Start a relay on the default ports, from the files of `zephyr init` in `directory`."""
        node_directory = directory / config.removesuffix(".toml")
        node_directory.mkdir()
        with (node_directory / "relay.log").open("w") as log:
            process = self.start_process(
                [binary, "relay", "--config", directory / config, "--data-dir", node_directory]
                + [f"--set={setting}" for setting in ("edge.workers=1", *settings)],
                stderr=log,
            )
        return Relay(binary, process, node_directory)


class Network:
    """Creates hosts in one user namespace, so it needs no privileges."""

    def __init__(self, start_process, zephyr_binary=None):
        """Only links with conditions need `zephyr_binary`."""
        self.zephyr_binary = zephyr_binary
        self.start_process = start_process
        self.root = Host(start_process, ["unshare", "--map-root-user", "--net", "--mount"])
        self.link_count = 0

    def add_host(self):
        return Host(self.start_process, [*self.root.prefix, "unshare", "--net", "--mount"])

    def add_router(self):
        router = self.add_host()
        router.write_sysctl("net/ipv4/ip_forward", 1)
        router.write_sysctl("net/ipv6/conf/all/forwarding", 1)
        return router

    def connect_hosts(self, gateway, host, **conditions):
        """Add link N (from 1), named `linkN` at both ends, as the default route of `host`.

        `gateway` gets 10.0.N.1 and fd00:N::1, and `host` gets 10.0.N.2 and fd00:N::2. With
        `conditions`, the keys of a last-mile profile and `seed`, it passes through `zephyr shape`.
        """
        self.link_count += 1
        number, name = self.link_count, f"link{self.link_count}"
        if conditions:
            seed = conditions.pop("seed", 1)
            shaper = self.root.start_process(
                [self.zephyr_binary, "shape", "--devices", "first", "second", f"--seed={seed}"]
                + [f"--set={key}={value}" for key, value in conditions.items()],
                stdout=subprocess.PIPE,
            )
            assert shaper.stdout.readline(), "the shaper failed"
        else:
            self.root.configure("link add first type veth peer name second")
        for index, (end, device) in enumerate([(gateway, "first"), (host, "second")], 1):
            self.root.configure(f"link set {device} netns {end.pid} name {name}")
            end.configure(
                f"address add 10.0.{number}.{index}/24 dev {name}",
                f"address add fd00:{number}::{index}/64 dev {name}",
                f"link set {name} up",
            )
        host.configure(
            f"route replace default via 10.0.{number}.1",
            f"route replace default via fd00:{number}::1",
        )


class RoutedPath:
    """first -- link1 -- router -- link2 -- second"""

    def __init__(self, network):
        self.router = network.add_router()
        self.first, self.second = self.hosts = [network.add_host(), network.add_host()]
        for host in self.hosts:
            network.connect_hosts(self.router, host)

    def set_first_link_mtu(self, mtu):
        """`first` then has a small interface, and `second` a small hop in mid-path."""
        for host in (self.first, self.router):
            host.configure(f"link set link1 mtu {mtu}")

    def drop_icmp_and_fragments(self):
        self.router.filter_packets(
            "output", "icmp type destination-unreachable drop", "icmpv6 type packet-too-big drop"
        )
        self.router.filter_packets(
            "prerouting", "ip frag-off & 0x3fff != 0 drop", "exthdr frag exists drop"
        )
