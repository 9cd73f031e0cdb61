#!/usr/bin/python3
"""Time the event list and the webhooks on a scenario's relays: for one event, and for many."""

import argparse
import concurrent.futures
import http.server
import json
import multiprocessing
import secrets
import socket
import tempfile
import threading
import time
from multiprocessing.sharedctypes import Synchronized
from typing import Any

from benchmark_tools import BUILD_DIRECTORY
from control_api import (
    SUBSCRIBE, Connection, Node, call_api, print_duration, run_cluster, start_idle_sessions,
)

VIEW_COUNTS = (1, 50_000)
VIEWS_PER_CONNECTION = 500


def receive_webhooks(
    server: http.server.HTTPServer, unique_count: "Synchronized[int]", count: "Synchronized[int]"
) -> None:
    ids: set[str] = set()
    lock = threading.Lock()

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            events = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["events"]
            with lock:
                ids.update(event["id"] for event in events)
                count.value += len(events)
                unique_count.value = len(ids)
            self.send_response(204)
            self.end_headers()

        def log_message(self, format: str, *arguments: Any) -> None:
            pass

    server.RequestHandlerClass = Handler
    server.serve_forever()


def read_event_ids(node: Node, cursor: str) -> tuple[set[str], str]:
    ids: set[str] = set()
    while True:
        page = call_api(node, f"/v1/events?limit=10000&after={cursor}")
        ids.update(event["id"] for event in page["events"])
        cursor = page["next_cursor"]
        if not page["has_more"]:
            return ids, cursor


def run_views(node: Node, name: str, count: int) -> int:
    """Each view ends once it has the stream's state."""
    for first in range(0, count, VIEWS_PER_CONNECTION):
        connection = Connection(node)
        view_count = min(VIEWS_PER_CONNECTION, count - first)
        channels = {connection.open_channel(SUBSCRIBE, name) for _ in range(view_count)}
        while channels:
            channels.discard(connection.receive_message()[1])
        connection.socket.shutdown(socket.SHUT_RDWR)
    return count


def run_measurements(nodes: list[Node], stream_count: int, posted: "Synchronized[int]") -> None:
    def wait_for_webhooks(count: int) -> int:
        while posted.value < count:
            time.sleep(0.002)
        return count

    first, last = nodes[0], nodes[-1]
    connection = Connection(last)
    for number in range(3):
        connection.claim_streams([f"{last['region']}.probe-{number}"])
        print_duration("from an acceptance to its webhook", lambda: wait_for_webhooks(number + 1))
    cursor = read_event_ids(first, "")[1]
    print_duration("a request without new events", lambda: len(read_event_ids(first, cursor)[0]))
    for count in VIEW_COUNTS:
        expected_count = posted.value + count
        print_duration("views", lambda: run_views(first, f"{last['region']}.probe-0", count))
        print_duration("from then to the last record", lambda: wait_for_webhooks(expected_count))
    expected_count = posted.value + stream_count // len(nodes) * len(nodes)
    counts = [stream_count // len(nodes)] * len(nodes)
    with concurrent.futures.ThreadPoolExecutor(len(nodes)) as pool:
        print_duration("claims", lambda: len(list(pool.map(start_idle_sessions, nodes, counts))))
    print_duration("from then to the last webhook", lambda: wait_for_webhooks(expected_count))
    for _ in range(3):
        print_duration("the whole list", lambda: len(read_event_ids(first, "")[0]))
    cursor = read_event_ids(first, cursor)[1]
    print_duration("a request without new events", lambda: len(read_event_ids(first, cursor)[0]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--binary", default=BUILD_DIRECTORY / "zephyr")
    parser.add_argument("--streams", type=int, default=250_000, help="sessions without frames")
    arguments = parser.parse_args()
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), http.server.BaseHTTPRequestHandler)
    counts: list[Any] = [multiprocessing.Value("q") for _ in range(2)]
    multiprocessing.Process(target=receive_webhooks, args=(server, *counts), daemon=True).start()
    with tempfile.NamedTemporaryFile("w", buffering=1) as secret_file:
        secret_file.write(secrets.token_hex() + "\n")
        settings = [f"webhook.url=http://127.0.0.1:{server.server_port}/"]
        settings += [f"webhook.secret_file={secret_file.name}"]
        settings += ['webhook.events=["broadcast.started", "view.ended"]']
        with run_cluster(arguments.binary, arguments.scenario, *settings) as nodes:
            run_measurements(nodes, arguments.streams, counts[0])
    print(f"repeated webhook events: {counts[1].value - counts[0].value}")


if __name__ == "__main__":
    main()
