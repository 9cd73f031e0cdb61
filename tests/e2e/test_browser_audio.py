"""The samples that the browser player schedules, in headless Chromium."""

import pytest
from test_input_cases import H264, RECENT_FFMPEG, VIDEO_INPUT, needs_recent_ffmpeg

STREAM = "show"
# For each scheduled buffer, the fraction of its first channel's energy at 440 Hz.
RECORD_TONE_RATIOS_SCRIPT = """
window.toneRatios = [];
AudioBufferSourceNode.prototype.start = function () {
  const samples = this.buffer.getChannelData(0);
  const step = (2 * Math.PI * 440) / this.buffer.sampleRate;
  const correlate = (basis) => samples.reduce((sum, value, index) => sum + value * basis(index), 0);
  const real = correlate((index) => Math.cos(step * index));
  const imaginary = correlate((index) => Math.sin(step * index));
  const energy = correlate((index) => samples[index]) + 1e-12;
  toneRatios.push((2 * (real * real + imaginary * imaginary)) / samples.length / energy);
};
"""


@needs_recent_ffmpeg
@pytest.mark.parametrize("layout", ["mono|c0=c0", "stereo|FL=c0", "5.1|FL=c0|FC=c0|BR=c0"])
def test_player_decodes_opus(layout, start_relay, start_process, browser, wait_until):
    relay = start_relay()
    browser.get(f"{relay.get_http_url()}/live/{STREAM}")
    browser.execute_script(RECORD_TONE_RATIOS_SCRIPT)
    browser.select_element("#sound").click()
    start_process(
        f"{RECENT_FFMPEG} -v error -re {VIDEO_INPUT} -re -f lavfi -i sine=f=440:r=48000 {H264}"
        f" -tune zerolatency -g 25 -af pan={layout} -c:a libopus"
        f" -f flv {relay.create_publish_url(STREAM)}".split()
    )
    wait_until(lambda: browser.execute_script("return toneRatios.length") >= 50)
    ratios = sorted(browser.execute_script("return toneRatios"))
    assert ratios[len(ratios) // 2] > 0.9
