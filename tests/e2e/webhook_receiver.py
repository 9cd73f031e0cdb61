"""An HTTP server that collects a relay's webhooks."""

import hashlib
import hmac
import http.server
import json
import re
import threading


class WebhookReceiver(http.server.HTTPServer):
    """A context manager. It answers 503 while `failure_count` is positive, and counts it down."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), WebhookHandler)
        self.url = f"http://127.0.0.1:{self.server_port}/"
        self.requests = []
        self.failure_count = 0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def server_close(self):
        self.shutdown()
        super().server_close()

    def list_events(self, event_type):
        events = [event for _, body in self.requests for event in json.loads(body)["events"]]
        return [event for event in events if event["type"] == event_type]

    def is_last_request_signed_with(self, secret):
        header, body = self.requests[-1]
        time_s, signature = re.fullmatch(r"t=(\d+),sha256=(\w+)", header).groups()
        signed = time_s.encode() + b"." + body
        return signature == hmac.new(secret, signed, hashlib.sha256).hexdigest()


class WebhookHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.server.failure_count > 0:
            self.server.failure_count -= 1
            self.send_response(503)
        else:
            self.server.requests.append((self.headers["Zephyr-Signature"], body))
            self.send_response(204)
        self.end_headers()
