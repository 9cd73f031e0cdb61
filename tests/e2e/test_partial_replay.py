"""A listing that cannot be proven complete fails, unless the reader accepts a partial one."""

import ctypes
import json
import queue
import subprocess

from http_tools import fetch_status, fetch_url
from replay_tools import fetch_playlist, list_segment_urls
from restartable_deployment import deployment, encode_short_clip, ports  # noqa: F401

FinishCallback = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_char_p)


class ReplayConfig(ctypes.Structure):
    _fields_ = [
        ("stream", ctypes.c_char_p),
        ("token", ctypes.c_char_p),
        ("user_data", ctypes.c_void_p),
        ("handle_segment", ctypes.c_void_p),
        ("handle_finish", FinishCallback),
    ]


def create_handle(function, *arguments):
    function.restype = ctypes.c_void_p
    return ctypes.c_void_p(function(*arguments, None))


def replay_with_library(relays, site, function_name, token=None):
    """Return the error message, and whether the replay was partial."""
    library = ctypes.CDLL(relays.binary.parent / "src/client/c_api/libzephyr-client.so")
    errors = queue.Queue()
    config = ReplayConfig(b"show", token)
    config.handle_finish = FinishCallback(lambda _, message: errors.put(message))
    addresses = (ctypes.c_char_p * 1)(relays.get_address(site, ports.NATIVE_PORT).encode())
    edges = create_handle(library.zephyr_create_edge_list, addresses, ctypes.c_size_t(1))
    client = create_handle(library.zephyr_create_client, None)
    reader = create_handle(getattr(library, function_name), client, edges, ctypes.byref(config))
    try:
        library.zephyr_is_replay_partial.restype = ctypes.c_bool
        return errors.get(timeout=60), library.zephyr_is_replay_partial(reader)
    finally:
        library.zephyr_destroy_replay_reader(reader)
        library.zephyr_destroy_client(client)
        library.zephyr_destroy_edge_list(edges)


def replay_with_command(relays, site, *options):
    edge = relays.get_address(site, ports.NATIVE_PORT)
    command = [relays.binary, "replay", "show", "--edge", edge, *options]
    return subprocess.run(command, capture_output=True, text=True, timeout=60)


def list_urls(relays, site):
    return [
        f"http://{relays.get_address(site, ports.HTTP_PORT)}/replay/show/index.m3u8",
        f"{relays.get_admin_url(site)}/v1/streams/show/segments",
    ]


def record_clip(relays, regions, directory):
    """Return the output of `zephyr replay` and the playlist, at site a."""
    relays.write_topology(regions)
    relays.start_relays(settings=["auth.anonymous_replay=true"])
    relays.publish_clip("a", ["show"], encode_short_clip(directory / "clip.flv", 5))
    url = list_urls(relays, "a")[0]
    relays.wait_until(lambda: b"#EXT-X-ENDLIST" in fetch_url(url)[1])
    return replay_with_command(relays, "a").stdout, fetch_url(url)[1]


def test_replay_needs_no_option_while_one_of_two_sites_is_down(deployment, tmp_path):  # noqa: F811
    segments, playlist = record_clip(deployment, {"east": ["a"], "west": ["b"]}, tmp_path)
    deployment.kill_relays(["a"])
    assert replay_with_library(deployment, "b", "zephyr_create_replay_reader") == (None, False)
    replay = replay_with_command(deployment, "b")
    assert (replay.returncode, replay.stdout) == (0, segments)
    playlist_url, admin_url = list_urls(deployment, "b")
    assert fetch_url(playlist_url) == (200, playlist)
    assert "is_partial" not in json.loads(fetch_url(admin_url)[1])


def test_replay_needs_the_option_without_a_quorum(deployment, tmp_path):  # noqa: F811
    segments, _ = record_clip(deployment, {"east": ["a", "b", "c"]}, tmp_path)
    deployment.kill_relays(["b", "c"])
    playlist_url, admin_url = list_urls(deployment, "a")
    deployment.wait_until(lambda: fetch_status(playlist_url) == 503)
    assert fetch_status(admin_url) == 503
    replay = replay_with_command(deployment, "a")
    assert replay.returncode == 1 and "--allow-partial" in replay.stderr, replay.stderr
    assert b"cannot list" in replay_with_library(deployment, "a", "zephyr_create_replay_reader")[0]

    # This edge cannot know whether the others have deleted the recording.
    replay = replay_with_command(deployment, "a", "--allow-partial")
    assert replay.returncode == 1 and "--without-quorum" in replay.stderr, replay.stderr
    assert fetch_status(playlist_url + "?partial=1") == 503
    token = subprocess.check_output(
        [deployment.binary, "token", "--state-dir", deployment.directory]
        + ["--replay", "show", "--without-quorum"],
        text=True,
    ).strip()

    replay = replay_with_command(deployment, "a", "--allow-partial", "--token", token)
    assert (replay.returncode, replay.stdout) == (0, segments)
    function_name = "zephyr_create_partial_replay_reader"
    assert replay_with_library(deployment, "a", function_name, token.encode()) == (None, True)
    assert json.loads(fetch_url(admin_url + "?partial=1")[1])["is_partial"]
    playlist = fetch_playlist(f"{playlist_url}?partial=1&token={token}")
    urls = list_segment_urls(playlist_url, playlist)
    assert [fetch_status(url) for url in urls] == [200] * len(segments.splitlines())
