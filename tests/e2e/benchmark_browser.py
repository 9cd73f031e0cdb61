"""Send-to-display delay in Chromium from cgk to gru, in the topology of steady.toml.

Usage: python3 -m pytest -sq tests/e2e/benchmark_browser.py
BENCHMARK_QUERIES (watch page queries, separated by spaces), BENCHMARK_REPEATS,
BENCHMARK_DURATION_S and BENCHMARK_HEIGHT replace the defaults.
"""

import os
import statistics
import time

from display_probe import FRAME_RATE, DisplayProbe, encode_marked_clip, publish_clip

QUERIES = os.environ.get("BENCHMARK_QUERIES", "transport=websocket transport=whep").split()
REPEAT_COUNT = int(os.environ.get("BENCHMARK_REPEATS", "3"))
DURATION_S = int(os.environ.get("BENCHMARK_DURATION_S", "40"))
HEIGHT = int(os.environ.get("BENCHMARK_HEIGHT", "720"))
WARMUP_S = 6
STREAM = "southeast-asia.host"
LOCAL_STREAM = "americas.guest"
VIDEO_OPTIONS = "-profile:v baseline -g 60 -b:v 2770k -maxrate 2770k -bufsize 2770k"
# Three frame intervals: viewers notice a longer pause.
FREEZE_THRESHOLD_MS = 100


def format_percentiles(values):
    if len(values) < 2:
        return "-"
    cuts = statistics.quantiles(values, n=100, method="inclusive")
    return f"{cuts[49]:.0f} / {cuts[98]:.0f} / {max(values):.0f}"


def measure_page(cluster, browser, clip, query):
    """Return one row of the result table."""
    urls = [cluster.create_publish_url("cgk", STREAM)]
    if "battle" in query:
        urls.append(cluster.create_publish_url("gru", LOCAL_STREAM))
    with publish_clip(clip, *urls) as send_times_ms:
        browser.get(f"{cluster.get_node('gru')['http_url']}/live/{STREAM}?{query}")
        browser.select_element("#sound").click()
        time.sleep(WARMUP_S)
        probe = DisplayProbe(browser)
        time.sleep(DURATION_S)
        # The probe first sees a picture that was already displayed.
        pictures = probe.list_pictures()[1:]
        audio_offsets_ms = [abs(offset) for offset in probe.list_audio_offsets_ms()[1:-1]]
        skews_ms = probe.list_battle_skews_ms()[1:]
    browser.get("about:blank")
    assert len(pictures) > DURATION_S * FRAME_RATE / 2, "the page displayed too few frames"
    intervals_ms = [later[1] - earlier[1] for earlier, later in zip(pictures, pictures[1:])]
    return [
        query,
        format_percentiles([time_ms - send_times_ms[index] for index, time_ms in pictures]),
        f"{100 * len(pictures) / (pictures[-1][0] - pictures[0][0] + 1):.1f}",
        str(sum(interval_ms > FREEZE_THRESHOLD_MS for interval_ms in intervals_ms)),
        format_percentiles(audio_offsets_ms),
        format_percentiles(skews_ms),
    ]


def test_send_to_display_delay(start_cluster, browser, tmp_path):
    duration_s = WARMUP_S + DURATION_S + 10
    width = HEIGHT * 16 // 9
    clip = encode_marked_clip(tmp_path / "clip.flv", duration_s, width, HEIGHT, VIDEO_OPTIONS)
    cluster = start_cluster("steady", "--set", "record.enabled=false", "--set", "edge.workers=1")
    print("\nTimes are p50 / p99 / max in ms.")
    print("Query | Send to display | Frames displayed, % | Freezes | Audio offset | Battle skew")
    for query in QUERIES * REPEAT_COUNT:
        print(" | ".join(measure_page(cluster, browser, clip, query)), flush=True)
