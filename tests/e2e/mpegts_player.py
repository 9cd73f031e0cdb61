"""Plays HTTP-FLV with mpegts.js."""

import urllib.parse

from scenario_tools import SOURCE_DIRECTORY

MPEGTS_SCRIPT = SOURCE_DIRECTORY / "web/node_modules/mpegts.js/dist/mpegts.js"
START_MPEGTS_SCRIPT = """
window.video = document.body.appendChild(document.createElement("video"));
video.muted = true;
window.errors = [];
window.player = mpegts.createPlayer({ type: "flv", isLive: true, url: arguments[0] });
player.on(mpegts.Events.ERROR, (...details) => errors.push(JSON.stringify(details)));
player.attachMediaElement(video);
player.load();
void video.play();
"""


def open_mpegts_player(browser, flv_url):
    """Afterwards, the page has the globals `video` and `errors`."""
    browser.get(urllib.parse.urljoin(flv_url, "/v1/edges"))
    browser.execute_script(MPEGTS_SCRIPT.read_text())
    browser.execute_script(START_MPEGTS_SCRIPT, flv_url)
