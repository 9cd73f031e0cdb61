/** WHIP (RFC 9725) and WHEP signaling. Edges are ICE-lite, so no candidates are trickled. */

const NOTICE_TIMEOUT_MS = 3000;
/** A grant lasts 3 minutes. */
const GRANT_RENEWAL_INTERVAL_MS = 30_000;
/** A viewer has other edges to try, and a publisher has only this one. */
const ANSWER_TIMEOUTS_MS = { whep: 5000, whip: 8000 };

export interface WebRtcOptions {
  edgeUrl: string;
  stream: string;
  token?: string;
  /** For a co-host's feed: `playWhep` presents each picture as soon as it is decoded. */
  prefersLowDelay?: boolean;
  /** From `getGrant` of an earlier session. It admits a viewer whose `token` has expired. */
  grant?: string;
}

export interface WebRtcSession {
  peerConnection: RTCPeerConnection;
  /** Resolves to why a track is not played or why the edge closed the session, if it says. */
  fetchNotice: () => Promise<string>;
  /** Resolves to true if the edge answers that it has no such session, as after its restart. */
  detectLostSession: () => Promise<boolean>;
  /** Returns the latest grant, if the viewer needed a token. */
  getGrant: () => string | undefined;
  /** Closes the peer connection and ends the session at the edge. */
  close: () => void;
}

/** Rejects with the edge's reason if it refuses the offer. */
async function negotiateSession(
  peerConnection: RTCPeerConnection,
  protocol: "whip" | "whep",
  { edgeUrl, stream, token, prefersLowDelay, grant }: WebRtcOptions,
): Promise<WebRtcSession> {
  const authorization: Record<string, string> = token ? { Authorization: `Bearer ${token}` } : {};
  try {
    await peerConnection.setLocalDescription();
    const url = new URL(
      `${edgeUrl.replace(/\/$/, "")}/live/${encodeURIComponent(stream)}/${protocol}`,
    );
    // A full edge redirects to another origin, and browsers drop the Authorization header there.
    url.searchParams.set("token", token ?? "");
    if (grant) {
      url.searchParams.set("grant", grant);
    }
    if (prefersLowDelay) {
      url.searchParams.set("low_delay", "true");
    }
    const response = await fetch(url, {
      method: "POST",
      headers: { "Content-Type": "application/sdp" },
      body: peerConnection.localDescription?.sdp,
      signal: AbortSignal.timeout(ANSWER_TIMEOUTS_MS[protocol]),
    });
    const body = await response.text();
    if (!response.ok) {
      throw new Error(body);
    }
    await peerConnection.setRemoteDescription({ type: "answer", sdp: body });
    // Location lacks the path of a proxy that does not state it to the edge.
    const resourceName = response.headers.get("Location")?.split("/").at(-1) ?? "";
    const resourceUrl = new URL(`${protocol}/${resourceName}`, response.url);
    let latestGrant = response.headers.get("Zephyr-Grant") ?? undefined;
    const fetchResource = async () => {
      const reply = await fetch(resourceUrl, {
        headers: authorization,
        signal: AbortSignal.timeout(NOTICE_TIMEOUT_MS),
      });
      latestGrant = reply.headers.get("Zephyr-Grant") ?? latestGrant;
      return reply;
    };
    const renewalTimer = setInterval(() => {
      if (latestGrant && peerConnection.signalingState !== "closed") {
        void fetchNotice();
      } else {
        clearInterval(renewalTimer);
      }
    }, GRANT_RENEWAL_INTERVAL_MS);
    const close = () => {
      // If the request fails, the edge's timeout ends the session.
      void fetch(resourceUrl, { method: "DELETE", headers: authorization, keepalive: true }).catch(
        () => undefined,
      );
      peerConnection.close();
    };
    const fetchNotice = () =>
      fetchResource()
        .then((reply) => (reply.ok ? reply.text() : ""))
        .catch(() => "");
    const detectLostSession = () =>
      fetchResource()
        .then((reply) => reply.status === 404)
        .catch(() => false);
    return { peerConnection, fetchNotice, detectLostSession, getGrant: () => latestGrant, close };
  } catch (error) {
    peerConnection.close();
    if (error instanceof DOMException && error.name === "TimeoutError") {
      const timeoutSeconds = ANSWER_TIMEOUTS_MS[protocol] / 1000;
      throw new Error(`the edge has not answered within ${timeoutSeconds} s`, { cause: error });
    }
    throw error;
  }
}

/** Publishes the tracks of `media` as H.264 and Opus. */
export function publishWhip(media: MediaStream, options: WebRtcOptions): Promise<WebRtcSession> {
  const peerConnection = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  for (const track of media.getTracks()) {
    peerConnection.addTransceiver(track, { direction: "sendonly", streams: [media] });
  }
  return negotiateSession(peerConnection, "whip", options);
}

/** Plays a stream in `video`. */
export function playWhep(video: HTMLVideoElement, options: WebRtcOptions): Promise<WebRtcSession> {
  const peerConnection = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  const media = new MediaStream();
  for (const kind of ["video", "audio"]) {
    const { track } = peerConnection.addTransceiver(kind, { direction: "recvonly" }).receiver;
    media.addTrack(track);
  }
  video.srcObject = media;
  return negotiateSession(peerConnection, "whep", options);
}

/** Calls `onFailure` when the edge closes the session or becomes unreachable. */
export function watchForFailure({ peerConnection }: WebRtcSession, onFailure: () => void): void {
  const transport = peerConnection.getReceivers()[0]?.transport;
  const checkState = () => {
    const hasFailed = peerConnection.connectionState === "failed" || transport?.state === "closed";
    if (hasFailed && peerConnection.signalingState !== "closed") {
      onFailure();
    }
  };
  peerConnection.addEventListener("connectionstatechange", checkState);
  transport?.addEventListener("statechange", checkState);
}
