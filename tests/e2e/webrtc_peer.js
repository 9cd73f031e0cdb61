// WHIP and WHEP peers for test_webrtc.py, independent of the relay's own pages.
const peers = new Map();

async function createSourceStream() {
  const canvas = Object.assign(document.createElement("canvas"), { width: 640, height: 360 });
  const context = canvas.getContext("2d");
  let frameIndex = 0;
  setInterval(() => {
    frameIndex += 1;
    for (let index = 0; index < 200; index += 1) {
      const seed = (frameIndex * 200 + index) * 7919;
      context.fillStyle = `hsl(${seed % 360} 80% 50%)`;
      context.fillRect(seed % 631, seed % 353, 24, 24);
    }
  }, 40);
  const stream = await navigator.mediaDevices.getUserMedia({ audio: true });
  stream.addTrack(canvas.captureStream().getVideoTracks()[0]);
  return stream;
}

// Publishes if `token` is set, else plays. `proxyPort` replaces the relay's UDP port, and
// `sendEncodings` lists simulcast layers.
window.connectPeer = async (name, url, token, proxyPort, sendEncodings) => {
  const connection = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  if (token) {
    const stream = await createSourceStream();
    for (const track of stream.getTracks()) {
      const options = track.kind === "video" && sendEncodings ? { sendEncodings } : {};
      const { sender } = connection.addTransceiver(track, {
        direction: "sendonly",
        streams: [stream],
        ...options,
      });
      if (options.sendEncodings) {
        const degradationPreference = "maintain-resolution";
        await sender.setParameters({ ...sender.getParameters(), degradationPreference });
      }
    }
  } else {
    connection.addTransceiver("video", { direction: "recvonly" });
    connection.addTransceiver("audio", { direction: "recvonly" });
    const video = Object.assign(document.createElement("video"), { autoplay: true, muted: true });
    connection.ontrack = (event) => (video.srcObject = event.streams[0]);
    document.body.append(video);
  }
  await connection.setLocalDescription();
  const response = await fetch(url, {
    method: "POST",
    headers: { "Content-Type": "application/sdp", Authorization: `Bearer ${token}` },
    body: connection.localDescription.sdp,
  });
  const body = await response.text();
  if (response.status === 201) {
    const sdp = proxyPort ? body.replaceAll(/ \d+ typ host/g, ` ${proxyPort} typ host`) : body;
    await connection.setRemoteDescription({ type: "answer", sdp });
    peers.set(name, connection);
  }
  const location = response.headers.get("Location");
  return { status: response.status, body, location: location && new URL(location, url).href };
};

// Returns the statistics by type and, for RTP streams, by kind: "inbound-rtp video".
window.readStatistics = async (name) => {
  const entries = [...(await peers.get(name).getStats()).values()];
  return Object.fromEntries(
    entries.map((entry) => [`${entry.type} ${entry.kind ?? ""}`.trim(), entry]),
  );
};

window.sendRequest = async (url, method) => {
  const response = await fetch(url, { method });
  return { status: response.status, body: await response.text() };
};
