/** The page at /live/STREAM/publish: goes live from the camera over WHIP. */
import { type WebRtcSession, publishWhip, watchForFailure } from "../client/webrtc_session";
import { BroadcastMonitor } from "./broadcast_monitor";
import {
  PAGE_EDGE_URL,
  formatWatchUrl,
  getElement,
  getPageStream,
  getQueryParameter,
  setText,
} from "./dom";
import { explainPublishError } from "./publish_errors";

const stream = getPageStream();
const preview = getElement(".picture", HTMLVideoElement);
const tokenInput = getElement("#token", HTMLInputElement);
const button = getElement("#toggle", HTMLButtonElement);
let media: MediaStream | undefined;
let session: WebRtcSession | undefined;
let monitor: BroadcastMonitor | undefined;

/** An empty `text` means that the broadcast is live. */
function setStatus(text: string): void {
  getElement(".panel", HTMLElement).classList.toggle("failed", text.startsWith("Not live:"));
  setText(".status", text);
  getElement(".panel", HTMLElement).classList.toggle("playing", text === "");
  button.textContent = session ? "End broadcast" : "Go live";
}

function stopBroadcast(status: string): void {
  monitor?.close();
  session?.close();
  session = undefined;
  for (const track of media?.getTracks() ?? []) {
    track.stop();
  }
  setStatus(status);
}

async function startBroadcast(): Promise<void> {
  if (!isSecureContext) {
    throw new Error("browsers offer the camera only on HTTPS and localhost");
  }
  setStatus("Opening the camera");
  media = await navigator.mediaDevices.getUserMedia({
    video: { width: 1280, height: 720, frameRate: 30 },
    audio: true,
  });
  preview.srcObject = media;
  const token = tokenInput.value.trim();
  setStatus("Connecting");
  session = await publishWhip(media, { edgeUrl: PAGE_EDGE_URL, stream, token });
  // The button now ends the broadcast.
  setStatus("Connecting");
  const { peerConnection, fetchNotice } = session;
  monitor = new BroadcastMonitor(session, setStatus);
  watchForFailure(session, () => {
    monitor?.close();
    setStatus("The connection to the edge has ended");
    void fetchNotice().then((notice) => {
      if (session?.peerConnection === peerConnection) {
        stopBroadcast(explainPublishError(notice || "the connection to the edge failed"));
      }
    });
  });
}

document.title = `Go live: ${stream} · Zephyr`;
setText(".stream-name", stream);
getElement("#watch", HTMLAnchorElement).href = formatWatchUrl(stream);
tokenInput.value = getQueryParameter("token") ?? "";

button.addEventListener("click", () => {
  if (session) {
    stopBroadcast("The broadcast has ended");
    return;
  }
  button.disabled = true;
  startBroadcast()
    .catch((error: unknown) => {
      stopBroadcast(explainPublishError(error));
    })
    .finally(() => {
      button.disabled = false;
    });
});
tokenInput.addEventListener("keydown", ({ key }) => {
  if (key === "Enter" && !session) {
    button.click();
  }
});
addEventListener("pagehide", () => {
  stopBroadcast("The broadcast has ended");
});
