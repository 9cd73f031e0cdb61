import type { EdgeConnection, Liveness } from "./edge_connection";
import { EdgeList, RETRY_DELAY_MS } from "./edge_list";
import type { EdgeMessage } from "./messages";
import { TransportSelector } from "./transport_selector";

/** After a lost connection, other edges are tried too if the next one is silent for this long. */
const PROBE_DELAY_MS = 80;
/** The same for any other connection. It exceeds the handshakes on a mobile link. */
const HANDSHAKE_PROBE_DELAY_MS = 500;
/** An edge whose connection was lost sooner is not preferred, since it may fail each one. */
const MIN_STABLE_DURATION_MS = 1000;
const DISCOVERY_RETRY_DELAY_MS = 1000;
const UNAVAILABLE_DETAIL = "it is isolated or draining";

export interface EdgeConnectorListener {
  handleOpen(connection: EdgeConnection): void;
  handleMessage(connection: EdgeConnection, message: EdgeMessage, nowMs: number): void;
  /** The connector moves to another edge by itself. */
  handleError(detail: string): void;
}

/**
 * Keeps one connection to a working edge. The next edges of the list may have failed together with
 * the current one, as the nodes of a site do, so it tries several and keeps the first that opens.
 * A silence may also be an outage of the viewer's own network, so it leaves a silent edge only for
 * a connection that has opened, and that edge is among those that it tries. It repeats the probes
 * for as long as it lacks a responsive and available edge.
 */
export class EdgeConnector {
  private readonly edges: EdgeList;
  /** The active connection and the probes. */
  private readonly connections = new Set<TransportSelector>();
  private active?: {
    selector: TransportSelector;
    startTimeMs: number;
    liveness: Liveness;
    hasMessage?: boolean;
    isUnavailable?: boolean;
  };
  /** The probes that have opened, in that order. The first replaces `active` once that is silent. */
  private readonly standbys = new Map<TransportSelector, EdgeConnection>();
  /** The edge of a stable connection that was lost. */
  private lostEdgeUrl?: string;
  private timer?: number;

  constructor(
    edgeUrls: string[],
    stream: string | undefined,
    private readonly usesWebTransport: boolean,
    private readonly listener: EdgeConnectorListener,
  ) {
    this.edges = new EdgeList(
      edgeUrls.map((url) => url.replace(/\/$/, "")),
      stream,
    );
    this.connectNextEdge(HANDSHAKE_PROBE_DELAY_MS);
  }

  /** No call of the listener follows. */
  closeConnections(): void {
    this.closeOtherConnections(undefined);
  }

  private closeOtherConnections(keptConnection: TransportSelector | undefined): void {
    clearTimeout(this.timer);
    for (const connection of this.connections) {
      if (connection !== keptConnection) {
        this.closeConnection(connection);
      }
    }
  }

  private closeConnection(connection: TransportSelector): void {
    connection.close();
    this.connections.delete(connection);
    this.active = this.active?.selector === connection ? undefined : this.active;
    this.standbys.delete(connection);
  }

  private connectNextEdge(probeDelayMs: number): void {
    const { edgeUrl, delayMs } = this.edges.selectEdge(performance.now());
    this.timer = setTimeout(() => {
      this.openConnections([this.lostEdgeUrl ?? edgeUrl, edgeUrl], probeDelayMs);
    }, delayMs);
  }

  /** Opens the previous and the next edge, which may be equal, and others after `probeDelayMs`. */
  private openConnections(urls: [string, string], probeDelayMs: number): void {
    for (const url of new Set(urls)) {
      this.openConnection(url);
    }
    this.scheduleProbes(urls[1], probeDelayMs);
  }

  private scheduleProbes(currentUrl: string, delayMs: number): void {
    clearTimeout(this.timer);
    this.timer = setTimeout(() => {
      for (const url of this.edges.selectProbeUrls(currentUrl, performance.now())) {
        if (![...this.connections].some(({ edgeUrl }) => edgeUrl === url)) {
          this.openConnection(url);
        }
      }
      this.scheduleProbes(currentUrl, RETRY_DELAY_MS);
    }, delayMs);
  }

  private openConnection(edgeUrl: string): void {
    const selector = new TransportSelector(edgeUrl, this.usesWebTransport, {
      handleOpen: (connection) => {
        if (selector === this.active?.selector) {
          this.handleLiveness("responsive");
          this.listener.handleOpen(connection);
        } else {
          this.standbys.set(selector, connection);
          this.activateStandbyIfDue();
        }
      },
      handleMessage: (connection, message, nowMs) => {
        if (
          !this.handleEdgeMessage(selector, message, nowMs) &&
          selector === this.active?.selector
        ) {
          this.active.hasMessage = true;
          this.listener.handleMessage(connection, message, nowMs);
        }
      },
      handleLiveness: (liveness) => {
        if (selector === this.active?.selector) {
          this.handleLiveness(liveness);
        } else if (this.standbys.has(selector) && liveness !== "responsive") {
          this.closeConnection(selector);
        }
      },
      handleFailure: (detail) => {
        this.leaveEdge(selector, detail, true);
      },
    });
    this.connections.add(selector);
  }

  private handleLiveness(liveness: Liveness): void {
    if (!this.active) {
      return;
    }
    const { selector } = this.active;
    this.active.liveness = liveness;
    if (liveness === "responsive") {
      this.closeOtherConnections(selector);
      if (this.active.isUnavailable) {
        this.scheduleProbes(selector.edgeUrl, RETRY_DELAY_MS);
      }
    } else if (this.connections.size === 1) {
      const { edgeUrl } = selector;
      const [nextUrl = edgeUrl] = this.edges.selectOtherUrls(edgeUrl, performance.now());
      this.openConnections([edgeUrl, nextUrl], PROBE_DELAY_MS);
    }
    this.activateStandbyIfDue();
  }

  private activateStandbyIfDue(): void {
    const { active } = this;
    const [standby] = this.standbys;
    if (!standby || (active && active.liveness !== "silent")) {
      return;
    }
    if (active) {
      this.leaveEdge(active.selector, "it does not reply", true);
      return;
    }
    const [selector, connection] = standby;
    this.standbys.delete(selector);
    this.lostEdgeUrl = undefined;
    this.active = { selector, startTimeMs: performance.now(), liveness: "responsive" };
    this.closeOtherConnections(selector);
    void this.discoverEdges(selector);
    this.listener.handleOpen(connection);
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
    } else if (message.type === "edge_status") {
      this.handleStatus(connection, message.isUnavailable, nowMs);
      return message.isUnavailable;
    } else {
      return false;
    }
    return true;
  }

  private handleStatus(connection: TransportSelector, isUnavailable: boolean, nowMs: number): void {
    const { active } = this;
    if (isUnavailable) {
      this.edges.recordFailure(connection.edgeUrl, nowMs);
    }
    // An isolated edge still serves its local streams, so it is left only for another one.
    if (
      isUnavailable &&
      (connection !== active?.selector || this.edges.selectEdge(nowMs).delayMs === 0)
    ) {
      this.leaveEdge(connection, UNAVAILABLE_DETAIL, false);
    } else if (connection === active?.selector) {
      active.isUnavailable = isUnavailable;
      this.handleLiveness(active.liveness);
    } else if (active?.isUnavailable) {
      for (const other of this.standbys.keys()) {
        if (other !== connection) {
          this.closeConnection(other);
        }
      }
      this.leaveEdge(active.selector, UNAVAILABLE_DETAIL, false);
    }
  }

  private leaveEdge(
    connection: TransportSelector,
    detail: string,
    isConnectionLost: boolean,
  ): void {
    const nowMs = performance.now();
    if (connection === this.active?.selector) {
      const isStable =
        this.active.hasMessage && nowMs - this.active.startTimeMs >= MIN_STABLE_DURATION_MS;
      this.lostEdgeUrl = isConnectionLost && isStable ? connection.edgeUrl : undefined;
    }
    this.closeConnection(connection);
    this.edges.recordFailure(connection.edgeUrl, nowMs);
    if (this.connections.size === 0) {
      clearTimeout(this.timer);
      this.connectNextEdge(isConnectionLost ? PROBE_DELAY_MS : HANDSHAKE_PROBE_DELAY_MS);
    }
    if (!this.active) {
      this.listener.handleError(`edge ${connection.edgeUrl}: ${detail}`);
      this.activateStandbyIfDue();
    }
  }
}
