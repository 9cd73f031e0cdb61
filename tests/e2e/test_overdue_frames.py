"""What a viewer is told while its stream stops: overdue frames, gaps or silence."""

import contextlib
import os
import re
import signal
import time

import pytest
from background_viewer import BackgroundViewer

STREAM = "europe.show"
PUBLISHER_FRAME_RATE = 15
OUTAGE_S = 3
# Records the events of a viewer.
START_VIEWER_SCRIPT = """
const [stream, done] = arguments;
window.events = [];
import("/web/zephyr.js").then(({ Viewer }) => new Viewer({
  edgeUrls: [location.origin],
  stream,
  onFrame: () => done(),
  onGap: () => events.push("gap"),
  onUnknownGap: () => events.push("unknown_gap"),
  onFlowState: (state) => events.push(state),
}));
"""


@contextlib.contextmanager
def pause_process(process_id):
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("small")


@pytest.fixture
def publisher(cluster, publish_stream):
    return publish_stream(cluster.create_publish_url("cgk", STREAM))


@pytest.fixture
def start_viewer(zephyr_binary, start_process, cluster, wait_until, tmp_path):
    """start_viewer() runs `zephyr watch` until its first picture, and returns a log reader."""

    def start():
        log_path = tmp_path / "watch.log"
        edge = cluster.get_node("lon")["native_address"]
        with log_path.open("w") as log:
            start_process([zephyr_binary, "watch", STREAM, "--follow", "--edge", edge], stderr=log)
        wait_until(lambda: "first picture" in log_path.read_text(), description="a picture arrives")
        start_offset = len(log_path.read_text())
        return lambda: log_path.read_text()[start_offset:]

    return start


@pytest.mark.usefixtures("publisher")
def test_edge_reports_overdue_frames_to_flv_viewer(cluster, wait_until):
    viewer = BackgroundViewer(cluster, "lon", STREAM)
    wait_until(lambda: viewer.arrival_times_s, description="a picture arrives")
    start_offset = len(viewer.data)
    with pause_process(cluster.get_node("cgk")["pid"]):
        wait_until(lambda: b"overdue" in viewer.data[start_offset:], 10, "onFlowState")


def test_ffprobe_survives_the_reports_of_http_flv(cluster, publisher, start_process, wait_until):
    url = f"{cluster.get_node('lon')['http_url']}/live/{STREAM}.flv"
    command = "ffprobe -v quiet -analyzeduration 200000 -count_frames -show_frames -show_streams"
    output_path = cluster.state_directory / "ffprobe.txt"
    with output_path.open("w") as output:
        ffprobe = start_process([*command.split(), url], stdout=output)
    viewer = BackgroundViewer(cluster, "lon", STREAM)
    # ffprobe prints frames only after it has opened the streams.
    wait_until(lambda: "[FRAME]" in output_path.read_text(), description="ffprobe has probed")
    start_offset = len(viewer.data)
    with pause_process(cluster.get_node("cgk")["pid"]):
        wait_until(lambda: b"overdue" in viewer.data[start_offset:], 10, "onFlowState")
    publisher.terminate()
    assert ffprobe.wait(timeout=60) == 0
    assert output_path.read_text().count("[STREAM]") == 1


@pytest.mark.usefixtures("publisher")
def test_watch_reports_overdue_frames_during_partition(cluster, start_viewer, wait_until):
    read_log = start_viewer()
    cluster.apply_fault(type="partition", sides=[["cgk"], ["sin", "fra", "lon"]])
    wait_until(lambda: "frames are overdue" in read_log(), 10, "the report")


@pytest.mark.usefixtures("publisher")
def test_death_of_ingest_node_is_gap_of_unknown_length(
    cluster, start_viewer, publish_stream, wait_until
):
    read_log = start_viewer()
    cluster.apply_fault(type="kill_site", site="cgk")
    publish_stream(cluster.create_publish_url("fra", STREAM))
    wait_until(lambda: re.search("new session.*in gaps", read_log(), re.DOTALL))
    assert "in gaps; gaps of unknown length: " in read_log()


def test_browser_tells_silent_publisher_from_paused_relay(cluster, publisher, browser, wait_until):
    def get_last_event():
        return browser.execute_script("return events.at(-1)")

    browser.get(cluster.get_node("lon")["http_url"])
    browser.execute_async_script(START_VIEWER_SCRIPT, STREAM)
    with pause_process(publisher.pid):
        wait_until(lambda: get_last_event() == "idle", 10, "the idle state")
        browser.execute_script("events.length = 0")
        with pause_process(cluster.get_node("cgk")["pid"]):
            wait_until(lambda: get_last_event() == "overdue", 10, "the overdue state")
        wait_until(lambda: get_last_event() == "idle", 10, "the idle state")
        assert set(browser.execute_script("return events")) == {"overdue", "idle"}
    wait_until(lambda: get_last_event() == "flowing", 10, "the flowing state")


@pytest.mark.usefixtures("publisher")
def test_player_counts_no_frames_that_were_never_sent(cluster, publish_stream, browser, wait_until):
    def read_statistic(name):
        return "".join(browser.read_texts(f"[data-statistic={name}]"))

    browser.get(f"{cluster.get_node('lon')['http_url']}/live/{STREAM}")
    wait_until(lambda: read_statistic("arrival-delay")[:1].isdigit(), 30, "frames arrive")
    cluster.apply_fault(type="kill_site", site="cgk")
    time.sleep(OUTAGE_S)
    gap_count = int(read_statistic("gaps"))
    publish_stream(cluster.create_publish_url("fra", STREAM))
    wait_until(lambda: int(read_statistic("gaps")) > gap_count, description="the session ends")
    lost_frames = read_statistic("lost-frames")
    assert int(lost_frames.rstrip("+")) < OUTAGE_S * PUBLISHER_FRAME_RATE
    assert lost_frames.endswith("+")
