// Runs one viewer of the browser client after another, and posts what its callbacks get.
const POST_INTERVAL_MS = 200;
const CLOCK_SAMPLE_COUNT = 20;

async function sendRequest(path, body) {
  const reply = await fetch(path, { method: "POST", body: JSON.stringify(body) });
  return reply.json();
}

let events = [];
async function postEvents() {
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, POST_INTERVAL_MS));
    await sendRequest("/events", events.splice(0));
  }
}

async function runViewer(Viewer, { viewer, durationMs, acceptsDecodeOnly, ...options }) {
  const addEvent = (kind, fields) =>
    events.push({ kind, timeMs: performance.now(), viewer, ...fields });
  const addFrame = (kind) => (frame, is_decodable) =>
    addEvent(kind, {
      epoch: frame.epoch.map(String),
      sequence: frame.sequence,
      is_decodable,
      type: frame.track === "audio" ? "AUDIO" : frame.isKeyframe ? "KEYFRAME" : "DELTA",
      payload: frame.payload.toBase64(),
    });
  addEvent("viewer_start", { protocol: "browser" });
  const client = new Viewer({
    ...options,
    onFrame: addFrame("frame"),
    onDecodeOnlyFrame: acceptsDecodeOnly ? addFrame("reference_frame") : undefined,
    usesCatchUp: acceptsDecodeOnly,
    onGap: ({ epoch, first, last, reason }) =>
      addEvent("gap", { epoch: epoch.map(String), first, last, reason }),
    onUnknownGap: ({ epoch, reason }) =>
      addEvent("unknown_gap", { epoch: epoch.map(String), reason }),
    onEdgeChange: (url, carrier) => addEvent("viewer_move", { url, carrier }),
    onError: (reason, isFinal) => isFinal && addEvent("viewer_disconnect", { reason }),
  });
  await new Promise((resolve) => setTimeout(resolve, durationMs));
  client.close();
  addEvent("viewer_end", {});
}

for (let index = 0; index < CLOCK_SAMPLE_COUNT; index++) {
  await sendRequest("/clock", performance.now());
}
void postEvents();
let module;
for (;;) {
  const options = await sendRequest("/viewer", {});
  module ??= await import(`${options.edgeUrls[0]}/web/zephyr.js`).catch(() => undefined);
  if (module) {
    await runViewer(module.Viewer, options);
  }
}
