"""An HTTP server that collects the webhook events of relays."""

import http.server
import json
import threading


class WebhookReceiver(http.server.ThreadingHTTPServer):
    """Serves on a free loopback port inside a `with` block."""

    def __init__(self, directory):
        super().__init__(("127.0.0.1", 0), EventHandler)
        self.events = []
        secret_file = directory / "webhook.key"
        secret_file.write_text("0123456789abcdef" * 4)
        self.settings = [
            f"webhook.url=http://127.0.0.1:{self.server_port}/",
            f"webhook.secret_file={secret_file}",
        ]

    def __enter__(self):
        threading.Thread(target=self.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *exception):
        self.shutdown()
        self.server_close()

    def list_segment_indexes(self, event_type):
        return sorted(event["segment_index"] for event in self.events if event["type"] == event_type)


class EventHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.server.events.extend(json.loads(body)["events"])
        self.send_response(204)
        self.end_headers()
