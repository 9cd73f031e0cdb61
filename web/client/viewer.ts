import { EdgeConnection } from "./edge_connection";
import { EdgeList } from "./edge_list";
import {
  type EdgeMessage,
  type Epoch,
  type Frame,
  type Gap,
  type GapReason,
  type Position,
  type StreamState,
  compareEpochs,
  encodeKeyframeRequest,
  encodeSubscribe,
} from "./messages";

/** A frame that is older on arrival becomes a gap. */
export const FRAME_DEADLINE_MS = 500;
const KEYFRAME_REQUEST_INTERVAL_MS = 500;

export interface ViewerOptions {
  /** HTTP URLs of edges, best first. The viewer learns further ones from /v1/edges. */
  edgeUrls: string[];
  stream: string;
  token?: string;
  /** Exempts the viewer from the edge's write coalescing, as for a co-host feed. */
  prefersLowDelay?: boolean;
  /** `isDecodable` is false from a gap or a new session until the next keyframe. */
  onFrame?: (frame: Frame, isDecodable: boolean) => void;
  /**
   * Setting this opts in to fast start: before the first frame, it may get the current group of
   * pictures. Those frames are past their deadline: decode them, and never present them.
   */
  onDecodeOnlyFrame?: (frame: Frame) => void;
  onGap?: (gap: Gap) => void;
  onStreamState?: (state: StreamState) => void;
  /** The viewer has subscribed at `edgeUrl`. */
  onEdgeChange?: (edgeUrl: string) => void;
  /** Unless `isFinal`, the viewer reconnects by itself. */
  onError?: (detail: string, isFinal: boolean) => void;
}

/**
 * Receives one stream over WebSocket. Frames arrive in order, without duplicates and within the
 * deadline, across publisher sessions and edge failures; every other frame is reported in a gap.
 */
export class Viewer {
  private readonly edges: EdgeList;
  private edgeUrl = "";
  private connection?: EdgeConnection;
  private retryTimer?: number;
  /** The first frame that is neither delivered nor in a gap. */
  private next?: Position;
  private isDecodable = false;
  private hasFrameFromEdge = false;
  private nextKeyframeRequestTimeMs = 0;

  constructor(private readonly options: ViewerOptions) {
    this.edges = new EdgeList(options.edgeUrls.map((url) => url.replace(/\/$/, "")));
    this.connectNextEdge();
  }

  /** No callback follows. */
  close(): void {
    clearTimeout(this.retryTimer);
    this.connection?.close();
    this.connection = undefined;
  }

  /** Asks the publisher for a keyframe; rate-limited. */
  requestKeyframe(): void {
    const nowMs = performance.now();
    if (this.hasFrameFromEdge && nowMs >= this.nextKeyframeRequestTimeMs) {
      this.nextKeyframeRequestTimeMs = nowMs + KEYFRAME_REQUEST_INTERVAL_MS;
      this.connection?.send(encodeKeyframeRequest());
    }
  }

  private connectNextEdge(): void {
    this.close();
    const { edgeUrl, delayMs } = this.edges.selectEdge(performance.now());
    this.edgeUrl = edgeUrl;
    this.hasFrameFromEdge = false;
    this.retryTimer = setTimeout(() => {
      const connection = new EdgeConnection(edgeUrl, {
        handleOpen: () => {
          this.subscribeAtEdge(connection);
        },
        handleMessage: (message, nowMs) => {
          this.handleMessage(connection, message, nowMs);
        },
        handleFailure: (detail) => {
          this.handleEdgeFailure(detail);
        },
      });
      this.connection = connection;
    }, delayMs);
  }

  private subscribeAtEdge(connection: EdgeConnection): void {
    const { stream, token = "", prefersLowDelay = false } = this.options;
    const resumeAfter = this.next && { ...this.next, sequence: this.next.sequence - 1 };
    const usesFastStart = !resumeAfter && this.options.onDecodeOnlyFrame !== undefined;
    connection.send(
      encodeSubscribe({ stream, token, prefersLowDelay, usesFastStart, resumeAfter }),
    );
    void this.edges.discoverEdges(this.edgeUrl);
    this.options.onEdgeChange?.(this.edgeUrl);
  }

  private handleEdgeFailure(detail: string): void {
    const failedUrl = this.edgeUrl;
    this.edges.recordFailure(failedUrl, performance.now());
    this.connectNextEdge();
    this.options.onError?.(`edge ${failedUrl}: ${detail}`, false);
  }

  private handleMessage(connection: EdgeConnection, message: EdgeMessage, nowMs: number): void {
    if (message.type === "frame") {
      this.handleFrame(connection, message.frame, nowMs);
    } else if (message.type === "decode_only_frame") {
      this.handleDecodeOnlyFrame(message.frame);
    } else if (message.type === "gap") {
      const { epoch, first, last, reason } = message.gap;
      this.reportGapBefore(this.enterEpoch(epoch, first), last + 1, reason);
    } else if (message.type === "state") {
      this.options.onStreamState?.(message.state);
    } else if (message.type === "closed" && message.isRejected) {
      this.close();
      this.options.onError?.(message.detail, true);
    } else if (message.type === "closed") {
      this.handleEdgeFailure(message.detail);
    } else if (message.type === "edge_status" && message.isUnavailable) {
      this.edges.recordFailure(this.edgeUrl, nowMs);
      // An isolated edge still serves its local streams, so it is left only for another one.
      if (this.edges.selectEdge(nowMs).delayMs === 0) {
        this.handleEdgeFailure("it is isolated or draining");
      }
    }
  }

  private handleFrame(connection: EdgeConnection, frame: Frame, nowMs: number): void {
    const next = this.enterEpoch(frame.epoch, frame.sequence);
    if (!next || frame.sequence < next.sequence) {
      return;
    }
    this.reportGapBefore(next, frame.sequence, this.hasFrameFromEdge ? "expired" : "failover");
    this.hasFrameFromEdge = true;
    if (nowMs - connection.clock.getEarliestLocalTime(frame.ingestTimeMs) > FRAME_DEADLINE_MS) {
      this.reportGapBefore(next, frame.sequence + 1, "expired");
      return;
    }
    next.sequence = frame.sequence + 1;
    frame.ingestTimeMs = connection.clock.estimateLocalTime(frame.ingestTimeMs);
    this.isDecodable ||= frame.isKeyframe;
    if (!this.isDecodable) {
      this.requestKeyframe();
    }
    if (this.connection) {
      this.options.onFrame?.(frame, this.isDecodable);
    }
  }

  private handleDecodeOnlyFrame(frame: Frame): void {
    const next = this.enterEpoch(frame.epoch, frame.sequence);
    if (next?.sequence === frame.sequence) {
      next.sequence += 1;
      this.isDecodable ||= frame.isKeyframe;
      this.options.onDecodeOnlyFrame?.(frame);
    }
  }

  /** Returns the viewer's position in `epoch`, or nothing if it has seen a newer session. */
  private enterEpoch(epoch: Epoch, firstSequence: number): Position | undefined {
    this.next ??= { epoch, sequence: firstSequence };
    const order = compareEpochs(epoch, this.next.epoch);
    if (order > 0) {
      this.next = { epoch, sequence: 0 };
      this.isDecodable = false;
    }
    return order < 0 ? undefined : this.next;
  }

  private reportGapBefore(next: Position | undefined, end: number, reason: GapReason): void {
    if (next && next.sequence < end && this.connection) {
      const gap = { epoch: next.epoch, first: next.sequence, last: end - 1, reason };
      next.sequence = end;
      this.isDecodable = false;
      this.options.onGap?.(gap);
    }
  }
}
