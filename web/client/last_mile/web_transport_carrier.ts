import { type Carrier, type CarrierListener, openWebSocket } from "../carrier";
import {
  type QuicOffer,
  encodeTunnelHello,
  encodeTunneledPacket,
  isFrameMessage,
  parseEdgeMessage,
} from "../messages";
import { DatagramChannel } from "./datagram_channel";
import { MediaSession } from "./media_session";
import { FEEDBACK_PACKET, LONG_INTERVAL_FLAG, PROBE_PACKET } from "./packet_format";

/** The edge sends a packet at least this often, for a second after each frame. */
const KEEPALIVE_INTERVAL_MS = 50;
const KEEPALIVE_DURATION_MS = 500;
const TUNNEL_TICK_COUNT = 2;
const TUNNELED_PROBE_TICK_COUNT = 20;

/**
 * Runs a media session over WebTransport datagrams. While those do not pass, the same session
 * continues in a WebSocket tunnel.
 */
export class WebTransportCarrier implements Carrier {
  private readonly session = new MediaSession();
  private readonly datagrams: DatagramChannel;
  private tunnel?: Carrier;
  private isTunneled = false;
  private sessionToken?: Uint8Array<ArrayBuffer>;
  private outputTimer?: number;
  private outputTimeMs = Infinity;
  private readonly pathTimer = setInterval(() => {
    this.supervisePath();
  }, KEEPALIVE_INTERVAL_MS);
  /** Counted in ticks, so that a blocked thread does not blame the path. */
  private suspectTickCount = 0;
  private hasDatagramSinceTick = false;
  /** The edge has announced a tick without a datagram. */
  private expectsSilentTick = false;
  private expectsKeepalive = false;
  private frameTimeMs = -Infinity;

  constructor(
    private readonly edgeUrl: string,
    offer: QuicOffer,
    private listener: CarrierListener | undefined,
  ) {
    this.datagrams = new DatagramChannel(edgeUrl, offer, {
      handleOpen: () => this.listener?.handleOpen(),
      handleDatagram: (bytes) => {
        this.handleDatagram(bytes);
      },
      handleClose: (detail) => {
        if (!this.tunnel) {
          this.listener?.handleClose(detail);
        }
      },
    });
  }

  send(message: ArrayBuffer): void {
    this.session.queueMessage(new Uint8Array(message));
    this.sendDuePackets();
  }

  close(): void {
    this.listener = undefined;
    clearTimeout(this.outputTimer);
    clearInterval(this.pathTimer);
    this.datagrams.close();
    this.closeTunnel();
  }

  private handleDatagram(bytes: Uint8Array): void {
    if (bytes[0] === PROBE_PACKET) {
      // Other datagrams prove only the downlink.
      this.suspectTickCount = 0;
      this.closeTunnel();
      this.listener?.handleActivity?.();
    } else {
      this.handlePacket(bytes);
      if (bytes[0] !== FEEDBACK_PACKET) {
        this.expectsSilentTick = ((bytes[0] ?? 0) & LONG_INTERVAL_FLAG) !== 0;
      }
    }
    this.hasDatagramSinceTick = true;
    this.expectsKeepalive = performance.now() - this.frameTimeMs < KEEPALIVE_DURATION_MS;
  }

  private handlePacket(packet: Uint8Array): void {
    const nowMs = performance.now();
    const hadSessionToken = this.sessionToken !== undefined;
    let messages: Uint8Array[];
    try {
      messages = this.session.handlePacket(packet, nowMs);
      this.sessionToken ??= messages
        .map(parseEdgeMessage)
        .find((message) => message.type === "edge_status")
        ?.sessionToken.slice();
    } catch (error) {
      this.listener?.handleClose(`malformed packet: ${String(error)}`);
      return;
    }
    if (!hadSessionToken && this.sessionToken) {
      this.listener?.handleSessionToken?.(this.sessionToken);
    }
    this.sendDuePackets();
    this.listener?.handleActivity?.();
    for (const message of messages) {
      this.frameTimeMs = isFrameMessage(message) ? nowMs : this.frameTimeMs;
      this.listener?.handleMessage(message);
    }
  }

  private sendDuePackets(): void {
    const nowMs = performance.now();
    for (const packet of this.session.createDuePackets(nowMs)) {
      if (this.isTunneled) {
        this.tunnel?.send(encodeTunneledPacket(packet));
      } else {
        this.datagrams.sendDatagram(packet);
      }
    }
    if (this.session.dueTimeMs < this.outputTimeMs) {
      this.outputTimeMs = this.session.dueTimeMs;
      clearTimeout(this.outputTimer);
      this.outputTimer = setTimeout(
        () => {
          this.outputTimeMs = Infinity;
          this.sendDuePackets();
        },
        Math.ceil(this.outputTimeMs - nowMs),
      );
    }
  }

  private supervisePath(): void {
    const isSilent = this.expectsKeepalive && !this.hasDatagramSinceTick && !this.expectsSilentTick;
    this.expectsSilentTick &&= this.hasDatagramSinceTick;
    this.hasDatagramSinceTick = false;
    if (!this.tunnel && !isSilent && !this.session.hasOverdueMessage(performance.now())) {
      this.suspectTickCount = 0;
      return;
    }
    this.suspectTickCount += 1;
    // A probe also tells the edge a new address.
    if (!this.isTunneled || this.suspectTickCount % TUNNELED_PROBE_TICK_COUNT === 0) {
      this.datagrams.sendDatagram(Uint8Array.of(PROBE_PACKET));
    }
    if (this.suspectTickCount >= TUNNEL_TICK_COUNT && this.sessionToken) {
      this.tunnel ??= this.openTunnel(this.sessionToken);
    }
  }

  private openTunnel(sessionToken: Uint8Array): Carrier {
    return openWebSocket(this.edgeUrl, {
      handleOpen: () => {
        this.tunnel?.send(encodeTunnelHello(sessionToken));
      },
      handleMessage: (bytes) => {
        const message = parseEdgeMessage(bytes);
        if (message.type === "packet") {
          // The edge waits with its first packet while datagrams may still pass.
          this.isTunneled = true;
          this.handlePacket(message.packet);
        }
      },
      handleClose: (detail) => this.listener?.handleClose(detail),
    });
  }

  private closeTunnel(): void {
    this.tunnel?.close();
    this.tunnel = undefined;
    this.isTunneled = false;
  }
}
