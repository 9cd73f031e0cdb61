"""The Debian packages, unpacked outside the checkout."""

import re
import subprocess

import pytest
from scenario_tools import SOURCE_DIRECTORY


@pytest.fixture(scope="module")
def installed_prefix(zephyr_binary, tmp_path_factory):
    directory = tmp_path_factory.mktemp("packages")
    config = zephyr_binary.parent / "CPackConfig.cmake"
    subprocess.check_call(["cpack", "--config", config, "-B", directory])
    packages = sorted(directory.glob("*.deb"))
    assert [path.name.split("_")[0] for path in packages] == ["libzephyr-client-dev", "zephyr"]
    for package in packages:
        subprocess.check_call(["dpkg-deb", "--extract", package, directory / "root"])
    return directory / "root/usr"


def test_example_built_on_the_package_watches_the_packaged_relay(
    installed_prefix, start_relay, publish_stream, start_process, tmp_path
):
    for path in (installed_prefix / "lib").rglob("*.cmake"):
        assert str(SOURCE_DIRECTORY) not in path.read_text()
    build_directory = tmp_path / "example"
    subprocess.check_call(
        ["cmake", "-S", SOURCE_DIRECTORY / "examples/print_frames", "-B", build_directory]
        + [f"-DCMAKE_PREFIX_PATH={installed_prefix}"]
    )
    subprocess.check_call(["cmake", "--build", build_directory])

    relay = start_relay(binary=installed_prefix / "bin/zephyr")
    viewer = start_process(
        [build_directory / "print_frames", "show", relay.get_address("native")],
        stdout=subprocess.PIPE,
        text=True,
    )
    publish_stream(relay.create_publish_url("show"))
    assert re.match(r"frame \d+: [1-9]\d* bytes", viewer.stdout.readline())


def test_packaged_program_runs_testbed_commands(installed_prefix):
    output = subprocess.check_output([installed_prefix / "bin/zephyr", "simulate"], text=True)
    assert output.startswith("1 of 1 seeds passed")


def test_packaged_topology_initializes_a_deployment(installed_prefix, tmp_path):
    topology = installed_prefix / "share/zephyr/topology.toml"
    command = [installed_prefix / "bin/zephyr", "init", tmp_path, "--topology", topology]
    assert subprocess.run(command, capture_output=True, check=True).stderr == b""
    assert len(list(tmp_path.glob("relay-*.toml"))) == 3


def test_installation_configures_an_existing_directory(zephyr_binary, tmp_path):
    directory = tmp_path / "etc"
    (directory / "tls").mkdir(parents=True)
    script = (SOURCE_DIRECTORY / "packaging/debian/postinst").read_text()
    script = script.replace("/etc/zephyr", str(directory))
    script = script.replace("/run/systemd", str(tmp_path / "absent"))
    stubs = f'adduser() {{ :; }}; chown() {{ :; }}; PATH="{zephyr_binary.parent}:$PATH"\n'
    subprocess.check_call(["sh", "-c", stubs + script, "postinst", "configure"])
    modes = {path.name: path.stat().st_mode & 0o777 for path in directory.glob("*.*")}
    assert modes == dict.fromkeys(["relay.toml", "cluster.secret", "token.key"], 0o640)


def test_service_runs_unprivileged(installed_prefix):
    unit = (installed_prefix / "lib/systemd/system/zephyr.service").read_text().splitlines()
    assert {"User=zephyr", "NoNewPrivileges=yes"} <= set(unit)


def test_service_is_not_reloaded_before_the_relay_handles_signals(installed_prefix):
    unit = (installed_prefix / "lib/systemd/system/zephyr.service").read_text().splitlines()
    assert "Type=notify" in unit


def test_service_manager_cuts_no_start_or_drain_short(installed_prefix):
    unit = (installed_prefix / "lib/systemd/system/zephyr.service").read_text().splitlines()
    assert {"TimeoutStartSec=infinity", "TimeoutStopSec=infinity"} <= set(unit)


def test_installed_headers_include_only_installed_ones(installed_prefix):
    directory = installed_prefix / "include/zephyr"
    included_names = {
        name
        for header in directory.rglob("*.h")
        for name in re.findall(r'^#include "(.+)"', header.read_text(), re.MULTILINE)
    }
    assert "base/frame.h" in included_names
    assert [name for name in included_names if not (directory / name).exists()] == []


def test_service_restarts_without_a_start_limit(installed_prefix):
    unit = (installed_prefix / "lib/systemd/system/zephyr.service").read_text().splitlines()
    assert "StartLimitIntervalSec=0" in unit[: unit.index("[Service]")]


def test_package_provides_bbr_without_changing_the_default(installed_prefix):
    modules = (installed_prefix / "lib/modules-load.d/zephyr.conf").read_text().splitlines()
    settings = (installed_prefix / "lib/sysctl.d/60-zephyr.conf").read_text()
    assert "tcp_bbr" in modules
    assert re.search(r"^net.ipv4.tcp_allowed_congestion_control = .*\bbbr$", settings, re.MULTILINE)
    assert "net.ipv4.tcp_congestion_control" not in settings


def test_packaged_c_example_builds_with_pkg_config(installed_prefix, tmp_path):
    source_directory = installed_prefix / "share/zephyr/examples/round_trip"
    subprocess.check_call(
        ["cmake", "-S", source_directory, "-B", tmp_path, f"-DCMAKE_PREFIX_PATH={installed_prefix}"]
        + ["-DCMAKE_C_FLAGS=-std=gnu11 -Wall -Wpedantic -Werror"]
    )
    subprocess.check_call(["cmake", "--build", tmp_path])
    result = subprocess.run([tmp_path / "round_trip"], capture_output=True, text=True)
    assert result.stderr.startswith("usage: round_trip")
