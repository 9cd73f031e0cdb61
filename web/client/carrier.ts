export interface CarrierListener {
  handleOpen(): void;
  /** `message` is one whole message of the native protocol. */
  handleMessage(message: Uint8Array): void;
  /** The edge has sent something that completes no message. */
  handleActivity?(): void;
  /** `token` names the carrier's QUIC session at the edge. */
  handleSessionToken?(token: Uint8Array<ArrayBuffer>): void;
  /** No other call follows. */
  handleClose(detail: string): void;
}

/** Carries native messages in order between the page and an edge. */
export interface Carrier {
  send(message: ArrayBuffer): void;
  /** No call of the listener follows. */
  close(): void;
}

export function openWebSocket(edgeUrl: string, listener: CarrierListener): Carrier {
  const socket = new WebSocket(`${edgeUrl.replace(/^http/, "ws")}/v1/native`);
  socket.binaryType = "arraybuffer";
  socket.onopen = () => {
    listener.handleOpen();
  };
  socket.onmessage = (event: MessageEvent<ArrayBuffer>) => {
    listener.handleMessage(new Uint8Array(event.data));
  };
  socket.onclose = () => {
    listener.handleClose("the connection closed");
  };
  return {
    send: (message) => {
      socket.send(message);
    },
    close: () => {
      socket.onopen = socket.onmessage = socket.onclose = null;
      socket.close();
    },
  };
}
