#!/usr/bin/python3
"""The browser player presents pictures of H.264 with B-frames over 500 ms after their ingest.

--control encodes with `-bf 0`.
"""

from connector_harness import HTTP_URL, get_rtmp_url, open_browser, run_reproduction

SCRIPT = """
const finish = arguments[0], agesMs = [];
const { WebSocketPlayer } = await import("/web/zephyr.js");
let gapCount = 0;
new WebSocketPlayer(document.createElement("canvas"), {
  edgeUrls: [location.origin], stream: "show", onGap: () => gapCount++,
  onPicture: (ingestTimeMs) => agesMs.push(performance.now() - ingestTimeMs) });
setTimeout(() => finish([agesMs, gapCount]), 12000);
"""


def measure_picture_ages(relay, is_control):
    browser = open_browser(relay.stack)
    browser.get(f"{HTTP_URL}/no-page")
    relay.start_process(
        "ffmpeg -v error -re -f lavfi -i testsrc2=rate=25 -c:v libx264 -preset veryfast -g 50"
        f" {'-bf 0' * is_control} -f flv {get_rtmp_url('show')}"
    )
    ages_ms, gap_count = browser.execute_async_script(SCRIPT)
    late_count = sum(age_ms > 500 for age_ms in ages_ms)
    return late_count > len(ages_ms) / 100, (
        f"{late_count} of {len(ages_ms)} pictures were drawn over 500 ms after ingest, the latest"
        f" after {max(ages_ms):.0f} ms; {gap_count} gaps"
    )


run_reproduction(measure_picture_ages)
