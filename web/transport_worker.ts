/** The worker's side of client/last_mile/worker_carrier.ts. */
import { WebTransportCarrier } from "./client/last_mile/web_transport_carrier";
import type { CarrierEvent, CarrierRequest } from "./client/last_mile/worker_carrier";

const MIN_ACTIVITY_INTERVAL_MS = 40;

function serveCarrier({ edgeUrl, offer }: CarrierRequest, port: MessagePort): void {
  let eventTimeMs = 0;
  const postEvent = (event: CarrierEvent, transfer: Transferable[] = []) => {
    eventTimeMs = performance.now();
    port.postMessage(event, transfer);
  };
  const carrier = new WebTransportCarrier(edgeUrl, offer, {
    handleOpen: () => {
      postEvent({ type: "open" });
    },
    handleMessage: (message) => {
      postEvent({ type: "message", message }, [message.buffer]);
    },
    handleActivity: () => {
      if (performance.now() - eventTimeMs >= MIN_ACTIVITY_INTERVAL_MS) {
        postEvent({ type: "activity" });
      }
    },
    handleSessionToken: (token) => {
      postEvent({ type: "session", token });
    },
    handleClose: (detail) => {
      postEvent({ type: "close", detail });
    },
  });
  port.onmessage = ({ data: message }: MessageEvent<ArrayBuffer | null>) => {
    if (message) {
      carrier.send(message);
    } else {
      carrier.close();
      port.close();
    }
  };
}

onmessage = ({ data, ports }: MessageEvent<CarrierRequest>) => {
  for (const port of ports) {
    serveCarrier(data, port);
  }
};
