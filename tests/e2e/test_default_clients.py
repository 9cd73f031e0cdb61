"""Node faults with stream affinity, QUIC clients and publishers that take no keyframe requests."""

import pytest
from scenario_tools import assert_promises_held, resolve_scenario, write_small_scenario

TRANSPORT_KEY = 'transport = "automatic"'


@pytest.mark.parametrize("name", ["node-faults", "slow-node"])
def test_faults_of_nodes_without_clients_keep_every_promise(run_scenario, tmp_path, name):
    text = resolve_scenario(name).read_text()
    text = text.replace("count = 300,", f"count = 15, keyframe_requests = false, {TRANSPORT_KEY},")
    path = tmp_path / "scenario.toml"
    path.write_text(text.replace("count = 1200,", f"count = 60, {TRANSPORT_KEY},"))

    report = run_scenario(path)

    assert_promises_held(report)
    assert report["clients"]["streams"] == 15


def test_faults_of_stream_owners_keep_every_promise(run_scenario, tmp_path):
    events = [
        'at_s = 4\ntype = "kill_node"\nsite = "sin"\nnode = 1',
        'at_s = 8\ntype = "pause_node"\nsite = "lon"\nnode = 1\nduration_s = 1.5',
    ]
    path = write_small_scenario(tmp_path, 14, events, f'{TRANSPORT_KEY}\nsites = ["sin", "lon"]\n')
    text = path.read_text()
    text = text.replace("count = 6\n", f"count = 12\nkeyframe_requests = false\n{TRANSPORT_KEY}\n")
    for site in ("sin", "lon"):
        text = text.replace(f'\nname = "{site}"\n', f'\nname = "{site}"\nnodes = 2\n')
    path.write_text(text)

    report = run_scenario(path)

    assert_promises_held(report)
    assert report["edge_failover_stall_ms"] > 0
    assert report["segments"]["replayed"] > 0
