"""The C library against real relays. ZEPHYR_CLIENT_PRESET=aarch64 selects the cross build."""

import os
import re
import subprocess

import pytest
from scenario_tools import SOURCE_DIRECTORY

IS_CROSS_BUILD = os.environ.get("ZEPHYR_CLIENT_PRESET") == "aarch64"
# libc, libm, libgcc_s, libstdc++ and the loader, then the libraries of client-dependencies.cmake.
PORTABLE_LIBRARIES = (
    r"ld-linux|lib(c|m|gcc_s|stdc\+\+)\.|lib(absl_|crypto\.|ssl\.|curl\.|fmt\.|protobuf-lite\.)"
    r"|libngtcp2|libgnutls\."
)


@pytest.fixture
def build_directory(zephyr_binary):
    return SOURCE_DIRECTORY / "build/aarch64" if IS_CROSS_BUILD else zephyr_binary.parent


@pytest.fixture
def run_round_trip(build_directory):
    emulator = ["qemu-aarch64", "-L", SOURCE_DIRECTORY / "build/aarch64-sysroot"]
    command = (emulator if IS_CROSS_BUILD else []) + [
        build_directory / "examples/round_trip/round_trip"
    ]
    return lambda *arguments: subprocess.run(
        [*command, *arguments], capture_output=True, text=True, timeout=120
    )


def read_elf(build_directory, option):
    library = build_directory / "src/client/c_api/libzephyr-client.so"
    return subprocess.check_output(["readelf", "--wide", option, library], text=True)


def test_library_needs_no_server_library(build_directory):
    names = re.findall(r"\(NEEDED\).*\[(.*)\]", read_elf(build_directory, "--dynamic"))
    assert any(name.startswith("libssl") for name in names)
    assert [name for name in names if not re.match(PORTABLE_LIBRARIES, name)] == []


def test_library_exports_exactly_the_functions_of_its_header(build_directory):
    table = read_elf(build_directory, "--dyn-syms")
    symbols = re.findall(r"(?:GLOBAL|WEAK) +\w+ +\d+ (\S+)", table)
    header = (SOURCE_DIRECTORY / "src/client/c_api/zephyr_client.h").read_text()
    assert set(symbols) == set(re.findall(r"(zephyr_\w+)\(", header))


@pytest.mark.parametrize("transport", ["tcp", "quic"])
def test_example_publishes_watches_and_replays(
    start_cluster, run_round_trip, monkeypatch, transport
):
    monkeypatch.setenv("TRANSPORT", transport)
    cluster = start_cluster("small")
    http_url = cluster.get_node("cgk")["http_url"]
    result = run_round_trip("show", http_url, cluster.create_token("show"))
    assert result.returncode == 0, result.stderr
    assert re.search(r"published 90 frames, watched [1-9]\d*, replayed 90\n", result.stdout)


def test_example_reports_an_invalid_token(start_cluster, run_round_trip):
    result = run_round_trip("show", start_cluster("small").get_node("cgk")["http_url"], "invalid")
    assert result.returncode == 1
    assert "publisher of show was rejected" in result.stderr
