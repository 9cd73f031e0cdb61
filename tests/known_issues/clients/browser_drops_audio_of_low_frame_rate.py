#!/usr/bin/python3
"""The watch page plays a fraction of the audio beside video of 1 frame per second.

--control encodes 25 frames per second.
"""

import time

from connector_harness import HTTP_URL, get_rtmp_url, open_browser, run_command, run_reproduction

PROBE = """
window.playedS = 0;
const start = AudioBufferSourceNode.prototype.start;
AudioBufferSourceNode.prototype.start = function (time) {
  playedS += this.buffer.duration;
  start.call(this, time);
};
"""


def measure_played_audio(relay, is_control):
    rate = 25 if is_control else 1
    source = relay.directory / "input.mp4"
    run_command(
        f"ffmpeg -f lavfi -i testsrc2=rate={rate} -f lavfi -i sine=r=48000 -t 30 {source}",
        check=True,
    )
    browser = open_browser(relay.stack)
    browser.get(f"{HTTP_URL}/live/show")
    browser.select_element("body").click()
    browser.execute_script("document.querySelector('#sound').click()")
    relay.start_process(
        f"ffmpeg -v error -re -i {source} -c:v libx264 -preset veryfast -tune zerolatency"
        f" -pix_fmt yuv420p -g {2 * rate} -c:a aac -f flv {get_rtmp_url('show')}"
    )
    time.sleep(6)
    browser.execute_script(PROBE)
    texts, start_time = set(), time.monotonic()
    while time.monotonic() < start_time + 12:
        texts.update(browser.read_texts(".status, .warning"))
        time.sleep(0.2)
    share = browser.execute_script("return playedS") / (time.monotonic() - start_time)
    return share < 0.95, f"{share:.0%} of the audio was played; messages: {sorted(texts - {''})}"


run_reproduction(measure_played_audio)
