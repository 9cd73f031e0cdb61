import { type ChannelListener, Client } from "./client";
import { DecoderPosition } from "./decoder_position";
import type { EdgeConnection, Transport } from "./edge_connection";
import { FlowReporter } from "./flow_reporter";
import {
  type EdgeMessage,
  type Epoch,
  type FlowState,
  type Frame,
  type Gap,
  type GapReason,
  type Position,
  type PrefetchMode,
  type StreamState,
  type UnknownGap,
  compareEpochs,
  encodeKeyframeRequest,
  encodeSubscribe,
} from "./messages";

/** A frame that is older on arrival becomes a gap. */
export const FRAME_DEADLINE_MS = 500;
const KEYFRAME_REQUEST_INTERVAL_MS = 500;
/** The limits of a timely join; see src/base/late_join.h. */
const MAX_JOIN_DELAY_MS = 1000;
const MAX_CONNECT_DELAY_MS = 200;

/** True if `frame` only occupies the sequence number of a picture that its rendition lacks. */
function isPlaceholder(frame: Frame): boolean {
  return frame.isDisposable && frame.payload.length === 0;
}

export interface ViewerOptions {
  /** HTTP URLs of edges, best first. The viewer learns further ones from /v1/edges. */
  edgeUrls?: string[];
  /** In place of `edgeUrls` and `usesWebTransport`: a connection that viewers share. */
  client?: Client;
  stream: string;
  token?: string;
  /** Exempts the viewer from the edge's write coalescing, as for a co-host feed. */
  prefersLowDelay?: boolean;
  /** On by default where the browser has it. A WebSocket serves while it does not work. */
  usesWebTransport?: boolean;
  /**
   * On by default. On a slow downlink the edge may switch to a lower rendition, whose keyframe
   * brings another configuration, and may omit disposable frames.
   */
  isAdaptive?: boolean;
  /**
   * `isDecodable` is false from a new session or a gap that is not disposable until a keyframe, or
   * until the end of a catch-up.
   */
  onFrame?: (frame: Frame, isDecodable: boolean) => void;
  /**
   * If set, a session's first video frame may follow the frames since the latest keyframe: at a
   * fast start, or if a fault cost the viewer a new session's first keyframe. Those frames are past
   * their deadline: decode them, and never present them.
   */
  onDecodeOnlyFrame?: (frame: Frame) => void;
  /** Needs `onDecodeOnlyFrame`, and is the default with it. */
  usesFastStart?: boolean;
  /**
   * After a gap the picture resumes without a keyframe: the missed frames follow in
   * `onDecodeOnlyFrame`. Off by default because the decoder must then keep its state at a gap, and
   * get no undecodable frame; the player turns it on. See journal/catch-up.md.
   */
  usesCatchUp?: boolean;
  /** Needs `onDecodeOnlyFrame`. The viewer only prepares the stream until `play` is called. */
  prefetch?: PrefetchMode;
  onGap?: (gap: Gap) => void;
  /**
   * Frames that have no known sequence numbers were lost: at a late join, or at the end of a
   * session whose ingest node has failed.
   */
  onUnknownGap?: (gap: UnknownGap) => void;
  /**
   * The state has changed; it starts as `idle`. It is `overdue` from the deadline of the last frame
   * on, unless the publisher is known to be silent, and `flowing` before the next frame. Frames that
   * prove to be lost follow in `onGap` or `onUnknownGap`.
   */
  onFlowState?: (state: FlowState) => void;
  /** With `isStopped`, a moderator has ended the broadcast. */
  onStreamState?: (state: StreamState, isStopped: boolean) => void;
  /** The viewer has subscribed at `edgeUrl`, or has changed its transport to it. */
  onEdgeChange?: (edgeUrl: string, transport: Transport) => void;
  /** Unless `isFinal`, the viewer reconnects by itself. */
  onError?: (detail: string, isFinal: boolean) => void;
}

/**
 * Receives one stream. Frames arrive in order, without duplicates and within the
 * deadline, across publisher sessions and edge failures; every other frame is reported in a gap.
 */
export class Viewer {
  private readonly client: Client;
  private readonly channelListener: ChannelListener;
  private readonly flow: FlowReporter;
  private connection?: EdgeConnection;
  private channel = 0;
  private prefetch?: PrefetchMode;
  /** While prefetching: the edge has left out a frame that the next one may need. */
  private isPrefetchInterrupted = false;
  /** Before `next` is set: the frame that the decode-only frames so far make decodable. */
  private decodeOnlyEnd?: Position;
  private decoder = new DecoderPosition();
  private startTimeMs = performance.now();
  /** The current edge cannot know how long the viewer has waited. */
  private isSubscriptionLate = false;
  /** The highest one that has ended before the first frame or gap. */
  private endedEpoch?: Epoch;
  /** The first frame that is neither delivered nor in a gap. */
  private next?: Position;
  /** Of the last unknown gap, which another edge may repeat, until a frame follows it. */
  private unknownGapEpoch?: Epoch;
  private isDecodable = false;
  /** No keyframe or video frame of the current session has been delivered. */
  private lacksFirstKeyframe = true;
  /** The current edge's decode-only frames make the frame at `next` decodable. */
  private hasDecodeOnlyFrames = false;
  private hasFrameFromEdge = false;
  /** Of the last keyframe. */
  private rendition = 0;
  private grant = "";
  private nextKeyframeRequestTimeMs = 0;

  constructor(private readonly options: ViewerOptions) {
    this.flow = new FlowReporter(this.startTimeMs + MAX_JOIN_DELAY_MS, options.onFlowState);
    if (options.prefetch && !options.onDecodeOnlyFrame) {
      throw new TypeError(`prefetch is "${options.prefetch}", but onDecodeOnlyFrame is not set`);
    }
    if (options.usesCatchUp && !options.onDecodeOnlyFrame) {
      throw new TypeError("usesCatchUp is true, but onDecodeOnlyFrame is not set");
    }
    this.prefetch = options.prefetch;
    this.channelListener = {
      handleOpen: this.subscribeAtEdge.bind(this),
      handleMessage: this.handleMessage.bind(this),
      handleError: (detail) => {
        this.hasFrameFromEdge = false;
        this.flow.recordEdgeFailure();
        options.onError?.(detail, false);
      },
    };
    this.client = options.client ?? new Client({ ...options, edgeUrls: options.edgeUrls ?? [] });
    this.client.openChannel(this.channelListener);
  }

  /** No callback follows. */
  close(): void {
    if (this.options.client) {
      this.client.closeChannel(this.channelListener);
    } else {
      this.client.close();
    }
    this.flow.stopTimer();
    this.connection = this.prefetch = undefined;
  }

  /** Ends a prefetch: from the next frame on, the viewer gets frames to present. */
  play(): void {
    if (!this.prefetch) {
      return;
    }
    this.prefetch = undefined;
    this.startTimeMs = performance.now();
    this.isSubscriptionLate = false;
    this.flow.setDeadline(this.startTimeMs + MAX_JOIN_DELAY_MS);
    if (this.isPrefetchInterrupted) {
      this.client.openChannel(this.channelListener);
    } else {
      this.connection?.send(encodeKeyframeRequest(this.channel));
    }
  }

  /** Asks the publisher for a keyframe; rate-limited. */
  requestKeyframe(): void {
    const nowMs = performance.now();
    if (this.hasFrameFromEdge && nowMs >= this.nextKeyframeRequestTimeMs) {
      this.nextKeyframeRequestTimeMs = nowMs + KEYFRAME_REQUEST_INTERVAL_MS;
      this.connection?.send(encodeKeyframeRequest(this.channel));
    }
  }

  private subscribeAtEdge(connection: EdgeConnection, channel: number): void {
    const { stream, token = "", prefersLowDelay = false, usesFastStart = true } = this.options;
    const resumeAfter = this.next && { ...this.next, sequence: this.next.sequence - 1 };
    const acceptsDecodeOnlyFrames = this.options.onDecodeOnlyFrame !== undefined;
    connection.send(
      encodeSubscribe(channel, {
        stream,
        token,
        grant: this.grant,
        prefersLowDelay,
        usesFastStart: acceptsDecodeOnlyFrames && usesFastStart && !resumeAfter,
        acceptsDecodeOnlyFrames,
        usesCatchUp: this.options.usesCatchUp ?? false,
        resumeAfter,
        resumeRendition: this.rendition,
        resumeDecoderSequence:
          resumeAfter && this.decoder.findNextSequence(resumeAfter.epoch, this.rendition),
        isAdaptive: this.options.isAdaptive ?? true,
        lacksFirstKeyframe: acceptsDecodeOnlyFrames && this.lacksFirstKeyframe,
        prefetch: this.prefetch,
      }),
    );
    this.connection = connection;
    this.channel = channel;
    this.decodeOnlyEnd = undefined;
    this.isPrefetchInterrupted = false;
    this.hasDecodeOnlyFrames = false;
    this.isSubscriptionLate = performance.now() - this.startTimeMs > MAX_CONNECT_DELAY_MS;
    this.options.onEdgeChange?.(connection.edgeUrl, connection.transport);
  }

  private handleMessage(connection: EdgeConnection, message: EdgeMessage, nowMs: number): void {
    if (this.prefetch && message.type === "frame") {
      this.addFastStartFrame(message.frame);
      this.isPrefetchInterrupted = !this.decodeOnlyEnd;
    } else if (this.prefetch && (message.type === "gap" || message.type === "unknown_gap")) {
      this.isPrefetchInterrupted = true;
    } else if (message.type === "frame") {
      this.handleFrame(connection, message.frame, nowMs);
    } else if (message.type === "decode_only_frame") {
      this.handleDecodeOnlyFrame(message.frame);
    } else if (message.type === "catch_up_frame") {
      this.handleCatchUpFrame(message.frame);
    } else if (message.type === "gap") {
      const { epoch, first, last, reason, isDisposable } = message.gap;
      if (reason === "slow_viewer") {
        this.flow.recordEdgeFrame();
      }
      this.detectLateJoin({ epoch, sequence: first }, nowMs);
      const next = this.enterEpoch(epoch, first);
      this.reportGapBefore(next, last + 1, reason, isDisposable && first <= (next?.sequence ?? 0));
    } else if (message.type === "unknown_gap") {
      this.reportUnknownGap(message.gap);
    } else if (message.type === "flow_state") {
      this.flow.recordEdgeState(message.state);
    } else if (message.type === "state") {
      if (message.state === "ended" && !this.prefetch) {
        this.recordBroadcastEnd(message.epoch, nowMs);
      }
      this.options.onStreamState?.(message.state, message.isStopped);
    } else if (message.type === "play_grant") {
      this.grant = message.grant;
    } else if (message.type === "closed") {
      this.close();
      this.options.onError?.(message.detail, true);
    }
  }

  private handleFrame(connection: EdgeConnection, frame: Frame, nowMs: number): void {
    const ingestTimeMs = connection.clock.estimateLocalTime(frame.ingestTimeMs);
    this.flow.recordEdgeFrame();
    this.detectLateJoin(frame, ingestTimeMs);
    this.hasDecodeOnlyFrames ||= !this.next && this.followsDecodeOnlyFrames(frame);
    const next = this.enterEpoch(frame.epoch, frame.sequence);
    if (!next || frame.sequence < next.sequence) {
      return;
    }
    this.reportGapBefore(next, frame.sequence, this.hasFrameFromEdge ? "expired" : "failover");
    this.hasFrameFromEdge = true;
    if (frame.track === "video" && !frame.isKeyframe && frame.rendition !== this.rendition) {
      // The previous edge sent another rendition, or this one's keyframe was lost.
      this.reportGapBefore(next, frame.sequence + 1, "failover");
      return;
    }
    const ageMs = nowMs - connection.clock.getEarliestLocalTime(frame.ingestTimeMs);
    if (ageMs > FRAME_DEADLINE_MS || isPlaceholder(frame)) {
      const isDisposable = !frame.isKeyframe && (frame.isDisposable || frame.track === "audio");
      this.reportGapBefore(next, frame.sequence + 1, "expired", isDisposable);
      this.handleCatchUpFrame(frame);
      return;
    }
    this.rendition = frame.isKeyframe ? frame.rendition : this.rendition;
    next.sequence = frame.sequence + 1;
    frame.ingestTimeMs = ingestTimeMs;
    this.unknownGapEpoch = undefined;
    this.isDecodable ||= this.hasDecodeOnlyFrames || this.decoder.acceptsFrame(frame);
    this.isDecodable ||= frame.isKeyframe;
    this.lacksFirstKeyframe &&= !frame.isKeyframe && frame.track === "audio";
    if (this.isDecodable) {
      this.decoder.addFrame(frame);
    } else if (!this.options.usesCatchUp || frame.track === "video") {
      // The audio continues during a catch-up.
      this.requestKeyframe();
    }
    if (this.connection) {
      this.flow.recordDelivery(ingestTimeMs + FRAME_DEADLINE_MS);
    }
    // The callback of the flow state may have closed the viewer.
    if (this.connection) {
      this.options.onFrame?.(frame, this.isDecodable);
    }
  }

  private handleDecodeOnlyFrame(frame: Frame): void {
    if (!this.next) {
      this.addFastStartFrame(frame);
      return;
    }
    const next = this.enterEpoch(frame.epoch, frame.sequence);
    // The frames after a lost keyframe are already in a gap.
    if (next && frame.sequence <= next.sequence && this.lacksFirstKeyframe && this.connection) {
      next.sequence = Math.max(next.sequence, frame.sequence + 1);
      this.hasDecodeOnlyFrames ||= frame.isKeyframe;
      // These frames omit the audio, so only the live frame after them has a known position.
      this.decoder = new DecoderPosition();
      this.deliverDecodeOnlyFrame(frame);
    }
  }

  private handleCatchUpFrame(frame: Frame): void {
    if (!this.next) {
      this.addFastStartFrame(frame);
      return;
    }
    if (!this.options.usesCatchUp || !this.decoder.acceptsFrame(frame)) {
      return;
    }
    const next = this.enterEpoch(frame.epoch, frame.sequence);
    this.reportGapBefore(next, frame.sequence + 1, "failover");
    if (next && this.connection) {
      this.decoder.addFrame(frame);
      this.hasDecodeOnlyFrames = false;
      this.isDecodable = frame.sequence + 1 === next.sequence;
      if (frame.track === "video") {
        this.deliverDecodeOnlyFrame(frame);
      }
    }
  }

  /** The edge may abandon a group of pictures, and continue at a later keyframe. */
  private addFastStartFrame(frame: Frame): void {
    const isDecodable = frame.isKeyframe || this.followsDecodeOnlyFrames(frame);
    const end = { epoch: frame.epoch, sequence: frame.sequence + 1 };
    this.decodeOnlyEnd = isDecodable ? end : undefined;
    if (isDecodable) {
      this.decoder.addFrame(frame);
      this.deliverDecodeOnlyFrame(frame);
    }
  }

  private followsDecodeOnlyFrames({ epoch, sequence }: Position): boolean {
    const end = this.decodeOnlyEnd;
    return end?.sequence === sequence && compareEpochs(end.epoch, epoch) === 0;
  }

  private deliverDecodeOnlyFrame(frame: Frame): void {
    this.rendition = frame.rendition;
    if (!isPlaceholder(frame)) {
      this.options.onDecodeOnlyFrame?.(frame);
    }
  }

  /** Reports the frames before `first` that the viewer has missed in its search for an edge. */
  private detectLateJoin(first: Position, ingestTimeMs: number): void {
    const isLate = this.isSubscriptionLate && ingestTimeMs - this.startTimeMs > MAX_JOIN_DELAY_MS;
    if (!this.next && isLate && first.sequence > 0) {
      this.reportUnknownGap({ epoch: first.epoch, reason: "failover" });
    }
  }

  /** Reports a broadcast that may have ended during the search for an edge. */
  private recordBroadcastEnd(epoch: Epoch, nowMs: number): void {
    if (this.next || (this.endedEpoch && compareEpochs(epoch, this.endedEpoch) <= 0)) {
      return;
    }
    this.endedEpoch = epoch;
    if (this.isSubscriptionLate && nowMs - this.startTimeMs > MAX_JOIN_DELAY_MS) {
      this.reportUnknownGap({ epoch, reason: "failover" });
    }
    this.unknownGapEpoch = undefined;
  }

  private reportUnknownGap(gap: UnknownGap): void {
    const isRepeated = this.unknownGapEpoch && this.unknownGapEpoch[0] >= gap.epoch[0];
    if (!isRepeated && compareEpochs(gap.epoch, this.next?.epoch ?? gap.epoch) >= 0) {
      this.unknownGapEpoch = gap.epoch;
      this.options.onUnknownGap?.(gap);
    }
  }

  /** Returns the viewer's position in `epoch`, or nothing if it has seen a newer session. */
  private enterEpoch(epoch: Epoch, firstSequence: number): Position | undefined {
    this.next ??= { epoch, sequence: firstSequence };
    const order = compareEpochs(epoch, this.next.epoch);
    if (order > 0) {
      this.next = { epoch, sequence: 0 };
      this.isDecodable = this.hasDecodeOnlyFrames = false;
      this.lacksFirstKeyframe = true;
    }
    return order < 0 ? undefined : this.next;
  }

  private reportGapBefore(
    next: Position | undefined,
    end: number,
    reason: GapReason,
    isDisposable = false,
  ): void {
    if (next && next.sequence < end && this.connection) {
      const gap = { epoch: next.epoch, first: next.sequence, last: end - 1, reason, isDisposable };
      next.sequence = end;
      this.isDecodable &&= isDisposable;
      this.hasDecodeOnlyFrames &&= isDisposable;
      this.decoder.addGap(gap);
      this.options.onGap?.(gap);
    }
  }
}
