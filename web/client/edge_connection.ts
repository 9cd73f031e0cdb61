import { type Carrier, type CarrierListener, openWebSocket } from "./carrier";
import { EdgeClock } from "./edge_clock";
import { openWebTransport } from "./last_mile/worker_carrier";
import {
  type EdgeMessage,
  type QuicOffer,
  encodeHello,
  encodePing,
  parseEdgeMessage,
} from "./messages";
import { SleepDetector } from "./sleep_detector";

const TICK_INTERVAL_MS = 20;
/** The edge is overdue, then silent, when nothing arrives for a round trip plus these times. */
const PONG_OVERDUE_MS = 30;
const PONG_TIMEOUT_MS = 300;
/** Covers the TCP, TLS and WebSocket handshakes and the first pong, and ends any later silence. */
const CONNECT_TIMEOUT_MS = 3000;
/** Longer than a loaded edge's write interval, since each pong costs the edge a write. */
const IDLE_PING_DELAY_MS = 150;
const CLOCK_PING_INTERVAL_MS = 1000;
/** The first samples are taken quickly, since page loading delays the very first one. */
const INITIAL_PING_COUNT = 5;
const INITIAL_PING_INTERVAL_MS = 50;

export type Transport = "websocket" | "webtransport";

export type Liveness = "responsive" | "overdue" | "silent";

export interface EdgeConnectionListener {
  handleLiveness(liveness: Liveness): void;
  handleOpen(): void;
  handleMessage(message: EdgeMessage, nowMs: number): void;
  /** The connection is closed; no other call follows. */
  handleFailure(detail: string): void;
}

/** One connection to an edge: the handshake, clock samples and failure detection. */
export class EdgeConnection {
  readonly clock = new EdgeClock();
  readonly transport: Transport;
  private readonly sleepDetector = new SleepDetector();
  private readonly carrier: Carrier;
  private readonly timer = setInterval(() => {
    this.checkLiveness();
  }, TICK_INTERVAL_MS);
  private lastReceiveTimeMs = performance.now();
  private lastPingTimeMs = 0;
  private pingCount = 0;
  /** Counted in ticks, not read from the clock, so that a blocked page does not blame the edge. */
  private silenceMs = 0;
  private isAwaitingReply = true;
  private liveness: Liveness = "responsive";

  /** Uses WebTransport if it has `quicOffer`. */
  constructor(
    readonly edgeUrl: string,
    quicOffer: QuicOffer | undefined,
    private readonly listener: EdgeConnectionListener,
  ) {
    const carrierListener: CarrierListener = {
      handleOpen: () => {
        this.send(encodeHello(!quicOffer));
        // The pong precedes every frame, so each frame's ingest time can be translated.
        this.sendPing(performance.now());
        listener.handleOpen();
      },
      handleMessage: this.receiveMessage.bind(this),
      handleActivity: this.recordActivity.bind(this),
      handleClose: this.failConnection.bind(this),
    };
    this.transport = quicOffer ? "webtransport" : "websocket";
    this.carrier = quicOffer
      ? openWebTransport({ edgeUrl, offer: quicOffer }, carrierListener)
      : openWebSocket(edgeUrl, carrierListener);
  }

  send(message: ArrayBuffer): void {
    this.carrier.send(message);
  }

  close(): void {
    clearInterval(this.timer);
    this.carrier.close();
  }

  private recordActivity(): void {
    this.lastReceiveTimeMs = performance.now();
    this.isAwaitingReply = false;
    this.silenceMs = 0;
    this.setLiveness("responsive");
  }

  private setLiveness(liveness: Liveness): void {
    if (liveness !== this.liveness) {
      this.liveness = liveness;
      this.listener.handleLiveness(liveness);
    }
  }

  private receiveMessage(bytes: Uint8Array): void {
    // The clock offset is invalid, and buffered pongs would confirm it.
    if (this.sleepDetector.detectSleep()) {
      this.failConnection("the system slept, or its wall clock stepped forward");
      return;
    }
    const nowMs = performance.now();
    this.recordActivity();
    // Hidden pages have their timers throttled, but not their messages.
    this.sendPingIfDue(nowMs);
    let message: EdgeMessage;
    try {
      message = parseEdgeMessage(bytes);
    } catch (error) {
      this.failConnection(`malformed message: ${String(error)}`);
      return;
    }
    if (message.type === "pong") {
      this.clock.addSample(message.clientTimeMs, message.edgeTimeMs, nowMs);
    } else {
      this.listener.handleMessage(message, nowMs);
    }
  }

  private checkLiveness(): void {
    this.silenceMs += this.isAwaitingReply ? TICK_INTERVAL_MS : 0;
    const overdueMs = this.silenceMs - Math.max(this.clock.getRoundTripMs(), 0);
    if (this.silenceMs > CONNECT_TIMEOUT_MS) {
      this.failConnection(`no reply for ${this.silenceMs} ms`);
    } else if (overdueMs > PONG_OVERDUE_MS) {
      this.setLiveness(overdueMs > PONG_TIMEOUT_MS ? "silent" : "overdue");
    } else if (!this.isAwaitingReply) {
      this.sendPingIfDue(performance.now());
    }
  }

  private sendPingIfDue(nowMs: number): void {
    const intervalMs =
      this.pingCount < INITIAL_PING_COUNT ? INITIAL_PING_INTERVAL_MS : CLOCK_PING_INTERVAL_MS;
    if (
      nowMs - this.lastPingTimeMs >= intervalMs ||
      nowMs - this.lastReceiveTimeMs >= IDLE_PING_DELAY_MS
    ) {
      this.sendPing(nowMs);
    }
  }

  private sendPing(nowMs: number): void {
    this.send(encodePing(nowMs));
    this.lastPingTimeMs = nowMs;
    this.pingCount += 1;
    this.isAwaitingReply = true;
  }

  private failConnection(detail: string): void {
    this.close();
    this.listener.handleFailure(detail);
  }
}
