import { EdgeConnection, type EdgeConnectionListener, type Liveness } from "./edge_connection";
import { acquireWorker } from "./last_mile/worker_carrier";
import type { EdgeMessage, QuicOffer } from "./messages";

export interface TransportSelectorListener {
  /** Subscribe on `connection`. It is called again when a better transport replaces that one. */
  handleOpen(connection: EdgeConnection): void;
  handleMessage(connection: EdgeConnection, message: EdgeMessage, nowMs: number): void;
  handleLiveness(liveness: Liveness): void;
  /** The connections are closed; no other call follows. */
  handleFailure(detail: string): void;
}

/** Connects to one edge by WebSocket, and moves to WebTransport once the edge answers there. */
export class TransportSelector {
  private current: EdgeConnection;
  private candidate?: EdgeConnection;

  constructor(
    readonly edgeUrl: string,
    private readonly usesWebTransport: boolean,
    private readonly listener: TransportSelectorListener,
  ) {
    this.current = this.openConnection(undefined);
    if (usesWebTransport) {
      // Its script loads during the WebSocket's handshake.
      acquireWorker();
    }
  }

  close(): void {
    this.current.close();
    this.candidate?.close();
  }

  private openConnection(offer: QuicOffer | undefined): EdgeConnection {
    const listener: EdgeConnectionListener = {
      handleOpen: () => {
        if (connection === this.current) {
          this.listener.handleOpen(connection);
        }
      },
      handleMessage: (message, nowMs) => {
        this.handleMessage(connection, message, nowMs);
      },
      handleLiveness: (liveness) => {
        if (connection === this.current) {
          this.listener.handleLiveness(liveness);
        }
      },
      handleFailure: (detail) => {
        if (connection === this.current) {
          this.close();
          this.listener.handleFailure(detail);
        }
      },
    };
    const connection = new EdgeConnection(this.edgeUrl, offer, listener);
    return connection;
  }

  private handleMessage(connection: EdgeConnection, message: EdgeMessage, nowMs: number): void {
    if (message.type === "edge_status" && connection !== this.current) {
      this.current.close();
      this.current = connection;
      this.listener.handleOpen(connection);
    } else if (message.type === "edge_status" && message.quicOffer && this.usesWebTransport) {
      this.candidate ??= this.openConnection(message.quicOffer);
    }
    if (connection === this.current) {
      this.listener.handleMessage(connection, message, nowMs);
    }
  }
}
