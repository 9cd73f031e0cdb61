"""Chromium plays all audio of MP4 segments in which the AAC format changes."""

import pathlib
import urllib.request
from typing import Any

import pytest
from replay_tools import HLS_SCRIPT, fetch_playlist, sum_durations, wait_for_end
from scripted_broadcast import ScriptedPublisher, encode_packets

STREAM = "europe.show"
DURATION_S = 10
# The first interval is inside one segment. The second has the middle of its first segment, which
# is therefore configured for it.
CHANGED_INTERVALS_S = [(4.2, 4.9), (6.6, 8.7)]
# Plays from 3.5 s on, and measures the silence by the media time, so a stall does not count.
PLAY_SCRIPT = """
const [url, usesHlsJs, finish] = arguments;
const video = document.body.appendChild(document.createElement("video"));
const context = new AudioContext();
const analyser = new AnalyserNode(context, { fftSize: 512 });
context.createMediaElementSource(video).connect(analyser);
const samples = new Float32Array(analyser.fftSize);
let silence = 0, previousTime = Infinity;
setInterval(() => {
  analyser.getFloatTimeDomainData(samples);
  if (previousTime > 4 && previousTime < 9.5 && samples.every((value) => Math.abs(value) < 0.01)) {
    silence += Math.min(video.currentTime - previousTime, 0.05);
  }
  previousTime = video.currentTime;
}, 10);
video.onloadeddata = () => {
  video.currentTime = 3.5;
  video.play();
};
video.onended = video.onerror = () => finish({
  silence_s: silence, error: video.error?.message ?? null, range_count: video.buffered.length,
});
if (usesHlsJs) {
  const hls = new Hls({ enableWorker: false });
  hls.loadSource(url);
  hls.attachMedia(video);
} else {
  video.src = url;
}
"""


def is_changed(packet: Any) -> bool:
    return packet.track == "audio" and any(
        start_s <= packet.decode_time_s < end_s for start_s, end_s in CHANGED_INTERVALS_S
    )


@pytest.mark.parametrize("options", ["-ar 16000", "-ac 6"])
def test_running_mp4_playlist_has_all_audio(
    start_cluster: Any, browser: Any, wait_until: Any, tmp_path: pathlib.Path, options: str
) -> None:
    cluster = start_cluster("small")
    first = encode_packets(tmp_path / "first.mp4", DURATION_S, options="-bf 0")
    second = encode_packets(tmp_path / "second.mp4", DURATION_S, options=f"-bf 0 {options}")
    packets = [p for p in first if not is_changed(p)] + [p for p in second if is_changed(p)]
    packets.sort(key=lambda packet: packet.decode_time_s)
    url = cluster.get_replay_url("fra", STREAM)
    with ScriptedPublisher(cluster, "lon", STREAM) as publisher:
        publisher.send_packets([p for p in packets if p.decode_time_s < 4.15])
        wait_until(lambda: sum_durations(fetch_playlist(url)) > 1)
        with urllib.request.urlopen(url, timeout=30) as response:
            reload_url = response.url
        publisher.send_packets([p for p in packets if p.decode_time_s >= 4.15])
    assert ".m4s" in wait_for_end(wait_until, reload_url, DURATION_S)
    browser.set_script_timeout(60)
    for uses_hls_js in (True, False):
        browser.get(f"{cluster.get_node('fra')['http_url']}/no-page")
        # Sound needs a gesture.
        browser.select_element("body").click()
        browser.execute_script(HLS_SCRIPT.read_text())
        report = browser.execute_async_script(PLAY_SCRIPT, reload_url, uses_hls_js)
        assert (report["error"], report["range_count"]) == (None, 1), uses_hls_js
        assert report["silence_s"] < 0.5, uses_hls_js
