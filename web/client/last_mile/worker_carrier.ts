/**
 * Runs each `WebTransportCarrier` in a worker. Drawing and scripts delay the page's thread, and the
 * edge would take that for queueing on the path.
 */
import type { Carrier, CarrierListener } from "../carrier";
import type { QuicOffer } from "../messages";

/** Comes with a `MessagePort`, which takes messages for the edge, and null to close. */
export interface CarrierRequest {
  edgeUrl: string;
  offer: QuicOffer;
}

export type CarrierEvent =
  | { type: "open" | "activity" }
  | { type: "message"; message: Uint8Array }
  | { type: "session"; token: Uint8Array<ArrayBuffer> }
  | { type: "close"; detail: string };

/** Only the npm package defines it. */
declare const INLINE_WORKER_SOURCE: string | undefined;

/** Covers the other `pagehide` listeners of a page that closes its carrier in one. */
const CLOSE_DELAY_MS = 1000;

let worker: Worker | undefined;

/** Starts the page's worker if it is not running. */
export function acquireWorker(): Worker {
  // A page of another origin cannot name the script directly.
  const source =
    typeof INLINE_WORKER_SOURCE === "string"
      ? INLINE_WORKER_SOURCE
      : `import ${JSON.stringify(new URL("transport_worker.js", import.meta.url))};`;
  return (worker ??= new Worker(
    URL.createObjectURL(new Blob([source], { type: "text/javascript" })),
    { type: "module" },
  ));
}

export function openWebTransport(request: CarrierRequest, listener: CarrierListener): Carrier {
  const { port1: port, port2: workerPort } = new MessageChannel();
  let sessionToken: Uint8Array<ArrayBuffer> | undefined;
  // The worker ends with its page, and the browser then sends the edge no packet of the session.
  const sendCloseBeacon = () => {
    if (sessionToken) {
      navigator.sendBeacon(`${request.edgeUrl}/v1/native/close`, sessionToken);
    }
  };
  addEventListener("pagehide", sendCloseBeacon);
  port.onmessage = ({ data: event }: MessageEvent<CarrierEvent>) => {
    if (event.type === "session") {
      sessionToken = event.token;
    } else if (event.type === "message") {
      listener.handleMessage(event.message);
    } else if (event.type === "close") {
      listener.handleClose(event.detail);
    } else if (event.type === "open") {
      listener.handleOpen();
    } else {
      listener.handleActivity?.();
    }
  };
  acquireWorker().postMessage(request, [workerPort]);
  return {
    send: (message) => {
      port.postMessage(message);
    },
    close: () => {
      port.onmessage = () => undefined;
      port.postMessage(null);
      setTimeout(() => {
        removeEventListener("pagehide", sendCloseBeacon);
      }, CLOSE_DELAY_MS);
    },
  };
}
