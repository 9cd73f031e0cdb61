import type { EdgeConnection } from "./edge_connection";
import { EdgeList } from "./edge_list";
import type { EdgeMessage } from "./messages";
import { TransportSelector } from "./transport_selector";

/** After a lost connection, other edges are tried too if the next one is silent for this long. */
const PROBE_DELAY_MS = 80;
const DISCOVERY_RETRY_DELAY_MS = 1000;

export interface EdgeConnectorListener {
  handleOpen(connection: EdgeConnection): void;
  handleMessage(connection: EdgeConnection, message: EdgeMessage, nowMs: number): void;
  /** The connector moves to another edge by itself. */
  handleError(detail: string): void;
}

/**
 * Keeps one connection to a working edge. The next edges of the list may have failed together with
 * the current one, as the nodes of a site do, so it tries several and keeps the first that opens.
 */
export class EdgeConnector {
  private readonly edges: EdgeList;
  /** Any number that are connecting, or one that is open. */
  private readonly connections = new Set<TransportSelector>();
  private timer?: number;

  constructor(
    edgeUrls: string[],
    stream: string,
    private readonly usesWebTransport: boolean,
    private readonly listener: EdgeConnectorListener,
  ) {
    this.edges = new EdgeList(
      edgeUrls.map((url) => url.replace(/\/$/, "")),
      stream,
    );
    this.connectNextEdge(false);
  }

  /** No call of the listener follows. */
  closeConnections(): void {
    this.closeOtherConnections(undefined);
  }

  private closeOtherConnections(keptConnection: TransportSelector | undefined): void {
    clearTimeout(this.timer);
    for (const connection of this.connections) {
      if (connection !== keptConnection) {
        connection.close();
        this.connections.delete(connection);
      }
    }
  }

  private connectNextEdge(probesOtherEdges: boolean): void {
    const { edgeUrl, delayMs } = this.edges.selectEdge(performance.now());
    this.timer = setTimeout(() => {
      this.openConnection(edgeUrl);
      if (probesOtherEdges) {
        this.timer = setTimeout(() => {
          for (const url of this.edges.selectProbeUrls(edgeUrl, performance.now())) {
            this.openConnection(url);
          }
        }, PROBE_DELAY_MS);
      }
    }, delayMs);
  }

  private openConnection(edgeUrl: string): void {
    const selector = new TransportSelector(edgeUrl, this.usesWebTransport, {
      handleOpen: (connection) => {
        this.closeOtherConnections(selector);
        if (connection.transport === "websocket") {
          void this.discoverEdges(selector);
        }
        this.listener.handleOpen(connection);
      },
      handleMessage: (connection, message, nowMs) => {
        if (!this.handleEdgeMessage(selector, message, nowMs)) {
          this.listener.handleMessage(connection, message, nowMs);
        }
      },
      handleFailure: (detail) => {
        this.leaveEdge(selector, detail, true);
      },
    });
    this.connections.add(selector);
  }

  /** An edge offers no list while it is cut off. */
  private async discoverEdges(connection: TransportSelector): Promise<void> {
    while (
      this.connections.has(connection) &&
      !(await this.edges.discoverEdges(connection.edgeUrl))
    ) {
      await new Promise((resolve) => setTimeout(resolve, DISCOVERY_RETRY_DELAY_MS));
    }
  }

  /** Returns false for a message that does not concern the choice of the edge. */
  private handleEdgeMessage(
    connection: TransportSelector,
    message: EdgeMessage,
    nowMs: number,
  ): boolean {
    if (message.type === "closed" && !message.isRejected) {
      this.leaveEdge(connection, message.detail, false);
    } else if (message.type === "edge_status" && message.isUnavailable) {
      this.edges.recordFailure(connection.edgeUrl, nowMs);
      // An isolated edge still serves its local streams, so it is left only for another one.
      if (this.edges.selectEdge(nowMs).delayMs === 0) {
        this.leaveEdge(connection, "it is isolated or draining", false);
      }
    } else {
      return false;
    }
    return true;
  }

  private leaveEdge(
    connection: TransportSelector,
    detail: string,
    isConnectionLost: boolean,
  ): void {
    connection.close();
    this.connections.delete(connection);
    this.edges.recordFailure(connection.edgeUrl, performance.now());
    if (this.connections.size === 0) {
      clearTimeout(this.timer);
      this.connectNextEdge(isConnectionLost);
    }
    this.listener.handleError(`edge ${connection.edgeUrl}: ${detail}`);
  }
}
