// Sources and players for test_orientation.py. A source has a white top left quarter.
const CORNERS = ["top left", "top right", "bottom left", "bottom right"];
const players = {};
let rotation = 0;

async function negotiateSession(connection, url) {
  await connection.setLocalDescription();
  const response = await fetch(url, {
    method: "POST",
    headers: { "Content-Type": "application/sdp" },
    body: connection.localDescription.sdp,
  });
  await connection.setRemoteDescription({ type: "answer", sdp: await response.text() });
  return new URL(response.headers.get("Location"), url).href;
}

function createVideo() {
  const video = Object.assign(document.createElement("video"), { autoplay: true, muted: true });
  return document.body.appendChild(video);
}

function describePicture(source) {
  const [width, height] = [source.videoWidth ?? source.width, source.videoHeight ?? source.height];
  const context = new OffscreenCanvas(16, 16).getContext("2d");
  context.drawImage(source, 0, 0, 16, 16);
  const isWhite = (index) =>
    context.getImageData(4 + 8 * (index % 2), 4 + 8 * (index >> 1), 1, 1).data[1] > 200;
  return `${width}x${height} ${CORNERS.filter((_, index) => isWhite(index))}`;
}

window.setRotation = (degrees) => (rotation = degrees);

// Returns the session's URL. The frames carry the rotation as metadata, as a phone's camera's do.
window.publishRotatingSource = (url) => {
  const canvas = new OffscreenCanvas(320, 180);
  const context = canvas.getContext("2d");
  const track = new MediaStreamTrackGenerator({ kind: "video" });
  const writer = track.writable.getWriter();
  track.contentHint = "detail";
  setInterval(() => {
    context.fillStyle = `rgb(${(performance.now() / 20) % 100} 0 0)`;
    context.fillRect(0, 0, 320, 180);
    context.fillStyle = "white";
    context.fillRect(0, 0, 160, 90);
    const timestamp = performance.now() * 1000;
    writer.write(new VideoFrame(canvas, { timestamp, rotation, alpha: "discard" }));
  }, 40);
  const connection = new RTCPeerConnection();
  connection.addTransceiver(track, { direction: "sendonly" });
  return negotiateSession(connection, url);
};

window.startLivePlayers = async (edgeUrl, stream) => {
  const { WebSocketPlayer } = await import(`${edgeUrl}/web/zephyr.js`);
  players.websocket = document.body.appendChild(document.createElement("canvas"));
  new WebSocketPlayer(players.websocket, { edgeUrls: [edgeUrl], stream });
  const connection = new RTCPeerConnection();
  const { track } = connection.addTransceiver("video", { direction: "recvonly" }).receiver;
  players.whep = Object.assign(createVideo(), { srcObject: new MediaStream([track]) });
  await negotiateSession(connection, `${edgeUrl}/live/${stream}/whep`);
};

window.describeLivePicture = (name) => describePicture(players[name]);

// Plays a replay with hls.js, and describes its first picture and each different one that lasts
// 0.5 s. Chromium changes the rotation and the size about 0.2 s apart.
window.describeReplay = (url) => {
  const video = createVideo();
  const descriptions = [];
  let current = {};
  const recordPicture = () => {
    const description = describePicture(video);
    if (description !== current.description) current = { description, time: video.currentTime };
    const isSettled = descriptions.length === 0 || video.currentTime - current.time >= 0.5;
    if (isSettled && description !== descriptions.at(-1)) descriptions.push(description);
    video.requestVideoFrameCallback(recordPicture);
  };
  video.requestVideoFrameCallback(recordPicture);
  const hls = new Hls({ enableWorker: false });
  hls.loadSource(url);
  hls.attachMedia(video);
  return new Promise((resolve) => (video.onended = video.onerror = () => resolve(descriptions)));
};
