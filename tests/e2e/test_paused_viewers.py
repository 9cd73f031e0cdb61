"""TCP viewers that stop reading, as a backgrounded app does."""

from scenario_tools import assert_promises_held

WORKLOAD = """duration_s = 14
sites = [{name = "sin", region = "southeast-asia", latitude = 1.35, longitude = 103.82}]
publishers = [{group = "live", count = 4, record = false}]
viewers = [{group = "live", count = 120, start_s = 1.0, ramp_s = 1.0}]
"""


def test_viewers_get_video_again_after_pauses_of_any_length(run_scenario, tmp_path):
    path = tmp_path / "paused-viewers.toml"
    event = '[[events]]\nat_s = 3.0\ntype = "stall_viewers"\ngroup = "live"\ncount = {}\n'
    pauses = [(15, 0.7), (15, 1.2), (20, 2.5), (60, 6.0)]
    events = [f"{event.format(count)}duration_s = {duration_s}\n" for count, duration_s in pauses]
    path.write_text(WORKLOAD + "".join(events))
    assert_promises_held(run_scenario(path))
