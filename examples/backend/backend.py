#!/usr/bin/env python3
"""A small app backend: it issues tokens, keeps a list of broadcasts, and bans users.

    POST /users/USER/publish-token   a token for the user's stream
    GET  /broadcasts                 the live and the recorded ones, newest first
    POST /users/USER/ban             ends the user's broadcast, and refuses further tokens

It has no login, so it listens on loopback only. It needs PyJWT.
"""

import argparse
import contextlib
import http.client
import http.server
import json
import logging
import re
import sqlite3
import threading
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import jwt

TOKEN_LIFETIME_S = 3600
POLL_INTERVAL_S = 0.5
REQUEST_TIMEOUT_S = 15
SCHEMA = """
CREATE TABLE IF NOT EXISTS cursors (id INTEGER PRIMARY KEY, value TEXT);
CREATE TABLE IF NOT EXISTS handled_events (id TEXT PRIMARY KEY);
CREATE TABLE IF NOT EXISTS banned_users (name TEXT PRIMARY KEY);
CREATE TABLE IF NOT EXISTS broadcasts (
    stream TEXT, generation INTEGER, started_at REAL, state TEXT, duration_s REAL,
    PRIMARY KEY (stream, generation));
"""
STATES = {
    "broadcast.started": "live",
    "broadcast.resumed": "live",
    "broadcast.ended": "ended",
    "broadcast.resumption_ended": "ended",
    "recording.completed": "recorded",
}


class Backend:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.token_key = options.key_file.read_bytes().strip()
        with self.open_transaction() as database:
            database.executescript(SCHEMA)

    @contextlib.contextmanager
    def open_transaction(self) -> Iterator[sqlite3.Connection]:
        with contextlib.closing(sqlite3.connect(self.options.database)) as database, database:
            database.row_factory = sqlite3.Row
            yield database

    def call_zephyr(self, path: str, body: dict[str, Any] | None = None) -> Any:
        """Any node answers for the whole network, and a repeated request is harmless."""
        file = self.options.admin_token_file
        headers = {"Authorization": f"Bearer {file.read_text().strip()}"} if file else {}
        data = None if body is None else json.dumps(body).encode()
        for url in self.options.admin_url:
            try:
                request = urllib.request.Request(url + path, data, headers)
                with urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT_S) as response:
                    return json.load(response)
            except (OSError, http.client.HTTPException) as error:
                logging.warning("the request to %s has failed: %s", url, error)
        raise ConnectionError("no node has answered")

    def create_token(self, stream: str, scope: str, **claims: str) -> str:
        now = time.time()
        times = {"iat": now, "exp": now + TOKEN_LIFETIME_S}
        return str(jwt.encode({"sub": stream, "scope": scope, **times, **claims}, self.token_key))

    def issue_publish_token(self, user: str) -> tuple[int, object]:
        with self.open_transaction() as database:
            if database.execute("SELECT 1 FROM banned_users WHERE name = ?", [user]).fetchone():
                return 403, {"error": f"the user {user} is banned"}
        stream = f"user-{user}"
        return 200, {"stream": stream, "token": self.create_token(stream, "publish", uid=user)}

    def ban_user(self, user: str) -> tuple[int, object]:
        with self.open_transaction() as database:
            database.execute("INSERT OR IGNORE INTO banned_users VALUES (?)", [user])
        # The stop takes effect even at an edge that the revocation cannot reach.
        self.call_zephyr(f"/v1/streams/user-{user}/stop", {"ban_s": TOKEN_LIFETIME_S})
        expiry = int(time.time()) + TOKEN_LIFETIME_S + 1
        self.call_zephyr("/v1/revocations", {"user_id": user, "tokens_expire_at": expiry})
        return 200, {}

    def list_broadcasts(self) -> tuple[int, object]:
        with self.open_transaction() as database:
            rows = database.execute("SELECT * FROM broadcasts ORDER BY started_at DESC LIMIT 100")
            broadcasts = [dict(row) for row in rows]
        for broadcast in broadcasts:
            if broadcast["state"] == "recorded":
                broadcast["replay_token"] = self.create_token(broadcast["stream"], "replay")
        return 200, broadcasts

    def read_event_page(self) -> bool:
        """Return whether more events wait. The page and its cursor are one transaction."""
        with self.open_transaction() as database:
            cursor = database.execute("SELECT value FROM cursors").fetchone()
            page = self.call_zephyr("/v1/events?after=" + (cursor["value"] if cursor else ""))
            for event in page["events"]:
                insertion = "INSERT OR IGNORE INTO handled_events VALUES (?)"
                if database.execute(insertion, [event["id"]]).rowcount and event["type"] in STATES:
                    database.execute(
                        "INSERT INTO broadcasts VALUES (?, ?, ?, ?, ?) ON CONFLICT DO UPDATE"
                        " SET state = excluded.state, duration_s = excluded.duration_s",
                        [event["stream"], event["epoch"]["generation"], event["time"]]
                        + [STATES[event["type"]], event.get("duration_s")],
                    )
            database.execute("REPLACE INTO cursors VALUES (0, ?)", [page["next_cursor"]])
        return bool(page["has_more"])

    def follow_events(self) -> None:
        while True:
            with contextlib.suppress(ConnectionError):
                while self.read_event_page():
                    pass
            time.sleep(POLL_INTERVAL_S)

    def handle_request(self, method: str, path: str) -> tuple[int, object]:
        match = re.fullmatch(r"/users/([A-Za-z0-9_-]{1,64})/(publish-token|ban)", path)
        if method == "POST" and match:
            return (self.ban_user if match[2] == "ban" else self.issue_publish_token)(match[1])
        if (method, path) == ("GET", "/broadcasts"):
            return self.list_broadcasts()
        return 404, {"error": f"{method} {path} is unknown"}


def serve_requests(backend: Backend, port: int) -> None:
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            try:
                status, body = backend.handle_request(self.command, self.path)
            except ConnectionError as error:
                status, body = 503, {"error": str(error)}
            self.send_response(status)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

        do_POST = do_GET

    with http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler) as server:
        print(f"http://127.0.0.1:{server.server_port}", flush=True)
        server.serve_forever()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--admin-url", action="append", required=True, help="of a node; repeatable")
    parser.add_argument("--admin-token-file", type=Path, help="with the scope moderate")
    parser.add_argument("--key-file", type=Path, required=True, help="the relays' token.key")
    parser.add_argument("--database", type=Path, default=Path("backend.sqlite"))
    parser.add_argument("--port", type=int, default=8000)
    options = parser.parse_args()
    backend = Backend(options)
    threading.Thread(target=backend.follow_events, daemon=True).start()
    serve_requests(backend, options.port)


if __name__ == "__main__":
    main()
