"""The samples that the browser player schedules, in headless Chromium."""

import statistics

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
# With its default mapping, ffmpeg's encoder swaps two channels of 6.1.
OPUS = "libopus -mapping_family 1"
# Its multiples have whole periods in a frame of either codec.
BASE_FREQUENCY_HZ = 750
# For each scheduled buffer and each of two speakers, the amplitudes at the given frequencies.
RECORD_STEREO_AMPLITUDES_SCRIPT = """
const frequencies = arguments[0];
window.amplitudes = [];
const start = AudioBufferSourceNode.prototype.start;
AudioBufferSourceNode.prototype.start = async function () {
  const { buffer } = this;
  const context = new OfflineAudioContext(2, buffer.length, buffer.sampleRate);
  const source = new AudioBufferSourceNode(context, { buffer });
  source.connect(context.destination);
  start.call(source);
  const output = await context.startRendering();
  const measureAmplitude = (samples, frequency) => {
    const step = (2 * Math.PI * frequency) / buffer.sampleRate;
    const correlate = (basis) =>
      samples.reduce((sum, value, index) => sum + value * basis(step * index), 0);
    return (2 * Math.hypot(correlate(Math.cos), correlate(Math.sin))) / samples.length;
  };
  amplitudes.push([0, 1].map((speaker) =>
    frequencies.map((frequency) => measureAmplitude(output.getChannelData(speaker), frequency))));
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


@pytest.mark.parametrize(
    "codec, layout",
    [
        ("aac", "FL+FR+FC"),
        ("aac", "FL+FR+FC+BC"),
        ("aac", "FL+FR+FC+BL+BR"),
        ("aac", "FL+FR+FC+LFE+BL+BR+SL+SR"),
        (OPUS, "FL+FR+BL+BR"),
        (OPUS, "FL+FR+FC+LFE+BL+BR"),
        (OPUS, "FL+FR+FC+LFE+BC+SL+SR"),
        (OPUS, "FL+FR+FC+LFE+BL+BR+SL+SR"),
    ],
)
@needs_recent_ffmpeg
def test_stereo_output_has_every_channel_on_its_side(
    codec, layout, start_relay, start_process, browser, wait_until
):
    channels = layout.split("+")
    frequencies = {
        channel: BASE_FREQUENCY_HZ * (index + 1)
        for index, channel in enumerate(channels)
        if channel != "LFE"
    }
    tones = "|".join(f"0.1*sin(2*PI*{frequencies.get(channel, 0)}*t)" for channel in channels)
    relay = start_relay()
    browser.get(f"{relay.get_http_url()}/live/{STREAM}")
    browser.execute_script(RECORD_STEREO_AMPLITUDES_SCRIPT, list(frequencies.values()))
    browser.select_element("#sound").click()
    start_process(
        f"{RECENT_FFMPEG} -v error -re {VIDEO_INPUT} -re -f lavfi"
        f" -i aevalsrc={tones}:c={layout}:s=48000 {H264} -tune zerolatency -g 25 -c:a {codec}"
        f" -f flv {relay.create_publish_url(STREAM)}".split()
    )
    wait_until(lambda: browser.execute_script("return amplitudes.length") >= 30)
    amplitudes = browser.execute_script("return amplitudes")
    for speaker, sides in enumerate(["LC", "RC"]):
        audible_channels = [
            channel
            for index, channel in enumerate(frequencies)
            if statistics.median(row[speaker][index] for row in amplitudes) > 0.02
        ]
        assert audible_channels == [channel for channel in frequencies if channel[1] in sides]
