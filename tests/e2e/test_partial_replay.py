"""The C library states whether a replay's listing is partial."""

import ctypes
import queue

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


def is_replay_partial(library, address, token):
    errors = queue.Queue()
    config = ReplayConfig(b"show", token)
    config.handle_finish = FinishCallback(lambda _, message: errors.put(message))
    addresses = (ctypes.c_char_p * 1)(address.encode())
    edges = create_handle(library.zephyr_create_edge_list, addresses, ctypes.c_size_t(1))
    client = create_handle(library.zephyr_create_client, None)
    reader = create_handle(library.zephyr_create_replay_reader, client, edges, ctypes.byref(config))
    try:
        assert errors.get(timeout=60) is None
        library.zephyr_is_replay_partial.restype = ctypes.c_bool
        return library.zephyr_is_replay_partial(reader)
    finally:
        library.zephyr_destroy_replay_reader(reader)
        library.zephyr_destroy_client(client)
        library.zephyr_destroy_edge_list(edges)


def test_replay_is_partial_while_one_of_two_sites_is_down(deployment, tmp_path):  # noqa: F811
    library = ctypes.CDLL(deployment.binary.parent / "src/client/c_api/libzephyr-client.so")
    deployment.write_topology({"east": ["a"], "west": ["b"]})
    deployment.start_relays()
    deployment.publish_clip("a", ["show"], encode_short_clip(tmp_path / "clip.flv", 1))
    address = deployment.get_address("a", ports.NATIVE_PORT)
    token = deployment.create_token("show", "replay")
    assert not is_replay_partial(library, address, token)
    deployment.kill_relays(["b"])
    assert is_replay_partial(library, address, token)
