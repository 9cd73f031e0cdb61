"""Requests to a relay's HTTP and admin ports."""

import json
import urllib.error
import urllib.request


def fetch_url(url, method="GET", **headers):
    """Return the status and the body."""
    request = urllib.request.Request(url, method=method, headers=headers)
    try:
        with urllib.request.urlopen(request, timeout=30) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()


def fetch_status(url, method="GET", **headers):
    return fetch_url(url, method, **headers)[0]


def fetch_json(url):
    """Return the decoded body, or None for status 404."""
    status, body = fetch_url(url)
    assert status in (200, 404), f"{url} answered {status}: {body}"
    return json.loads(body) if status == 200 else None


def read_metrics(admin_url):
    """Return the value of each series, by its name and labels without the prefix."""
    lines = fetch_url(f"{admin_url}/metrics")[1].decode().splitlines()
    rows = [line.rpartition(" ") for line in lines if line.startswith("zephyr_")]
    return {name.removeprefix("zephyr_"): float(value) for name, _, value in rows}


def count_durable_segments(node, stream):
    """Return 0 also while the node reaches no index quorum."""
    status, body = fetch_url(f"{node['admin_url']}/v1/streams/{stream}/segments")
    return len(json.loads(body)["segments"]) if status == 200 else 0
