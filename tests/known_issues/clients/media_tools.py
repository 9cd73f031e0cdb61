"""Browsers, ffmpeg publishers and viewers for the deployments of harness.py."""

import ctypes
import json
import os
import shlex
import shutil
import subprocess
import threading
import time

from connector_harness import FlvViewer, list_frames  # noqa: F401
from harness import start_process, wait_until

RECENT_FFMPEG = os.environ.get("ZEPHYR_RECENT_FFMPEG", "ffmpeg")
CHROMIUM_ARGUMENTS = """--headless --disable-gpu --disable-dev-shm-usage --no-sandbox
    --disable-background-networking --disable-component-update --allow-loopback-in-peer-connection
    --disable-features=WebRtcHideLocalIpsWithMdns --use-fake-device-for-media-stream
    --use-fake-ui-for-media-stream --autoplay-policy=no-user-gesture-required""".split()


def open_chromium():
    from selenium import webdriver
    from selenium.webdriver.chrome.service import Service

    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    options.accept_insecure_certs = True
    for argument in CHROMIUM_ARGUMENTS:
        options.add_argument(argument)
    return webdriver.Chrome(options=options, service=Service(shutil.which("chromedriver")))


def read_page_status(browser):
    """Return (is_live, status text, other edge) of the page's first panel."""
    return tuple(
        browser.execute_script(
            """
        const panel = document.querySelector('.panel');
        const getText = (selector) => panel?.querySelector(selector)?.textContent ?? '';
        return [!!panel?.classList.contains('playing'), getText('.status'), getText('.other-edge')];
    """
        )
    )


def record_page_statuses(browser, duration_s, stop_predicate=lambda history: False):
    """Return (seconds, is_live, status text, other edge) for each change."""
    start_time, history = time.monotonic(), []
    while (elapsed_s := time.monotonic() - start_time) < duration_s:
        status = read_page_status(browser)
        if not history or history[-1][1:] != status:
            history.append((round(elapsed_s, 1), *status))
        if stop_predicate(history):
            break
        time.sleep(0.1)
    return history


def wait_for_live_page(browser):
    wait_until(lambda: read_page_status(browser)[0], "the page shows LIVE")


def create_source(path, duration_s, audio="aac", keyframe_interval=30, video_options=""):
    """Write H.264 at 30 frames per second, with `audio` as the audio encoder."""
    subprocess.run(
        shlex.split(
            "ffmpeg -v error -f lavfi -i testsrc2=size=320x180:rate=30 -f lavfi -i sine=r=48000"
            f" -t {duration_s} -c:v libx264 -preset ultrafast -tune zerolatency -pix_fmt yuv420p"
            f" -g {keyframe_interval} {video_options} -c:a {audio} -ac 2 {path}"
        ),
        check=True,
        timeout=120,
    )
    return path


def start_publisher(
    deployment,
    protocol,
    host,
    stream,
    source,
    token=None,
    port=None,
    query="linger=1",
    prefix=(),
    input_options="-re",
):
    token = token or deployment.create_token(stream)
    output = {
        "rtmp": f"-f flv rtmp://{host}:{port or 1935}/live/{stream}?token={token}",
        "rtmps": f"-f flv rtmps://{host}:{port or 1936}/live/{stream}?token={token}",
        "srt": (
            f"-pes_payload_size 0 -f mpegts -srt_streamid live/{stream}?token={token}"
            f" srt://{host}:{port or 1935}?{query}"
        ),
        "whip": (
            f"-bsf:v filter_units=remove_types=6 -f whip -authorization {token}"
            f" http://{host}:{port or 8080}/live/{stream}/whip"
        ),
    }[protocol]
    program = RECENT_FFMPEG if protocol == "whip" else "ffmpeg"
    with open(deployment.directory / f"{protocol}-{stream}.log", "a") as log:
        return start_process(
            [
                *prefix,
                *shlex.split(
                    f"{program} -v warning -nostdin {input_options} -i {source} -c copy {output}"
                ),
            ],
            stderr=log,
        )


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def enter_namespace(link):
    """Move this thread, and the processes that it starts, behind the `AccessLink`."""
    with open(f"/proc/{link.prefix[2]}/ns/net") as namespace:
        if ctypes.CDLL(None).setns(namespace.fileno(), 0) != 0:
            raise OSError("setns failed")


def start_module_viewer(browser, http_url, stream):
    """Log the callbacks of /web/zephyr.js's Viewer in the page's global `events`."""
    browser.get(f"{http_url}/")
    browser.execute_async_script(
        """
        const [stream, resolve] = arguments;
        window.events = [];
        const log = (kind, fields) => events.push({kind, time: performance.now(), ...fields});
        import("/web/zephyr.js").then(({Viewer}) => {
          new Viewer({edgeUrls: [location.origin], stream,
            onFrame: ({epoch, sequence, track, isKeyframe, ingestTimeMs}, isDecodable) => log(
              "frame", {epoch, sequence, track, isKeyframe, ingestTimeMs, isDecodable}),
            onDecodeOnlyFrame: ({epoch, sequence}) => log("decode_only", {epoch, sequence}),
            onGap: (gap) => log("gap", gap),
            onUnknownGap: (gap) => log("unknown_gap", gap),
            onStreamState: (state) => log("state", {state}),
            onEdgeChange: (edgeUrl, transport) => log("edge", {edgeUrl, transport}),
            onError: (detail, isFinal) => log("error", {detail, isFinal})});
          resolve();
        });""",
        stream,
    )


def read_module_events(browser):
    return json.loads(
        browser.execute_script(
            "return JSON.stringify(events, (_, v) => typeof v === 'bigint' ? Number(v):v)"
        )
    )
