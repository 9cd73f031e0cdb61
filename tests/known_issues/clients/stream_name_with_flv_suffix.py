#!/usr/bin/python3
"""The watch page of the valid stream name "clip.flv" is the FLV of the stream "clip".

--control uses "clip.mp4".
"""

import urllib.request

from connector_harness import HTTP_URL, run_reproduction


def fetch_page(relay, is_control):
    url = f"{HTTP_URL}/live/clip.{'mp4' if is_control else 'flv'}"
    content_type = urllib.request.urlopen(url, timeout=5).headers["Content-Type"]
    return "html" not in content_type, f"the watch page is {content_type}"


run_reproduction(fetch_page)
