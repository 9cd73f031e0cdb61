"""Reads a relay's Prometheus metrics."""

import urllib.request


def read_metrics(admin_url):
    """Return the value of each series, by its name and labels without the prefix."""
    text = urllib.request.urlopen(f"{admin_url}/metrics", timeout=30).read().decode()
    rows = [line.rpartition(" ") for line in text.splitlines() if line.startswith("zephyr_")]
    return {name.removeprefix("zephyr_"): float(value) for name, _, value in rows}
