"""Reloads an HLS playlist as a player does, and compares the responses."""

import http.client
import re
import time
import urllib.error
import urllib.parse
import urllib.request


class Player:
    def __init__(self, stream):
        self.path = f"/replay/{stream}/index.m3u8"
        self.entries, self.violations, self.history = {}, [], []
        self.first = self.last = -1
        self.has_ended = False
        self.start_time = time.monotonic()

    def reload_playlist(self, http_url):
        def append_change(rows, *row):
            if not rows or rows[-1][2:] != row:
                rows.append((round(time.monotonic() - self.start_time, 1), http_url, *row))

        try:
            with urllib.request.urlopen(http_url + self.path, timeout=4) as response:
                self.text, url = response.read().decode(), urllib.parse.urlsplit(response.url)
                marks = [key for key in response.headers if key.startswith("Zephyr")]
        except (OSError, http.client.IncompleteRead) as error:
            if isinstance(error, urllib.error.HTTPError):
                append_change(self.history, error.code)
                if error.code != 503 and self.entries:
                    append_change(self.violations, "status", error.code)
            return False
        path = f"{url.path}?{url.query}"
        if self.entries and path != self.path:
            append_change(self.violations, "new URL")
            self.entries, self.first, self.last, self.has_ended = {}, -1, -1, False
        self.path = path
        first = number = int(re.search(r"MEDIA-SEQUENCE:(\d+)", self.text)[1])
        discontinuity = int((re.search(r"DISCONTINUITY-SEQUENCE:(\d+)", self.text) or [0, 0])[1])
        changes = []
        for line in self.text.splitlines():
            if line == "#EXT-X-DISCONTINUITY":
                discontinuity += 1
            elif line.startswith("#EXTINF"):
                duration = line[8:-1]
            elif not line.startswith("#"):
                entry = (re.sub(r".token=.*", "", line), duration, discontinuity)
                if self.entries.get(number, entry) != entry:
                    changes.append((number, self.entries[number], entry))
                self.entries[number] = entry
                number += 1
        if changes:
            append_change(self.violations, "changed", len(changes), changes[0])
        if first < self.first:
            append_change(self.violations, "first fell", self.first, first)
        if number - 1 < self.last:
            append_change(self.violations, "last fell", self.last, number - 1)
        has_ended = "#EXT-X-ENDLIST" in self.text
        if self.has_ended and (not has_ended or number - 1 > self.last):
            append_change(self.violations, "continued after ENDLIST", self.last, number - 1)
        self.first, self.last, self.has_ended = first, number - 1, has_ended
        append_change(self.history, first, self.last, has_ended, *marks)
        return True
