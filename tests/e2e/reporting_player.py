"""Serves a page that plays a stream, runs a command that opens it, and prints the page's reports.

Usage: reporting_player.py STREAM COMMAND...; the page's URL is appended to the command.
"""

import http.server
import subprocess
import sys

PAGE = """<!doctype html><canvas></canvas><script type="module">
const edgeUrl = "http://127.0.0.1:8080";
const { WebSocketPlayer } = await import(edgeUrl + "/web/zephyr.js");
const report = { transports: [], videoChecksums: [], pictureCount: 0,
  errors: [], decodeErrors: [] };
new WebSocketPlayer(document.querySelector("canvas"), {
  edgeUrls: [edgeUrl],
  stream: location.pathname.slice(1),
  onEdgeChange: (_, transport) => report.transports.push(transport),
  onFrame: ({ track, payload }) => track === "video" &&
    report.videoChecksums.push(payload.reduce((sum, byte) => (sum * 257 + byte) >>> 0, 0)),
  onPicture: () => report.pictureCount++,
  onError: (detail) => report.errors.push(detail),
  onDecodeError: (detail) => report.decodeErrors.push(detail),
});
for (;;) {
  await fetch("/", { method: "POST", body: JSON.stringify(report) });
  await new Promise((resolve) => setTimeout(resolve, 300));
}
</script>"""


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Type", "text/html")
        self.end_headers()
        self.wfile.write(PAGE.encode())

    def do_POST(self):
        print(self.rfile.read(int(self.headers["Content-Length"])).decode(), flush=True)
        self.send_response(204)
        self.end_headers()

    def log_message(self, *arguments):
        pass


server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
url = f"http://127.0.0.1:{server.server_port}/{sys.argv[1]}"
subprocess.Popen([*sys.argv[2:], url], stdout=subprocess.DEVNULL)
server.serve_forever()
