import type { FlowState, Frame } from "../client/messages";
import { WebSocketPlayer } from "../player/websocket_player";
import { ActivityTimer, MEDIA_TIMEOUT_MS } from "./activity_timer";
import { DelayChart } from "./delay_chart";
import { describeError, getElement, getQueryParameter, setText } from "./dom";
import { getKnownEdges } from "./known_edges";
import {
  AUDIO_ONLY_STATUS,
  ENDED_STATUS,
  STOPPED_STATUS,
  WAITING_STATUS,
  type PanelOptions,
  StreamPanel,
} from "./stream_panel";

function createTotals() {
  return { frameCount: 0, byteCount: 0, arrivalDelayMs: 0, pictureCount: 0, displayDelayMs: 0 };
}

export class WebSocketPanel extends StreamPanel {
  private readonly player?: WebSocketPlayer;
  private readonly chart = new DelayChart(getElement(".chart", HTMLCanvasElement, this.root));
  /** Sums since the last update of the statistics. */
  private totals = createTotals();
  /** Consecutive gap reports count as one gap. */
  private isInGap = false;
  private gapCount = 0;
  private lostFrameCount = 0;
  /** With an unknown gap or overdue frames, `lostFrameCount` is only a lower bound. */
  private hasUnknownGap = false;
  private flowState: FlowState = "idle";
  private readonly videoArrival = new ActivityTimer(MEDIA_TIMEOUT_MS);
  private isDecodable = false;
  private hasReceivedFrame = false;
  /** The stream's end can be announced before its last frames arrive. */
  private hasEnded = false;
  private isStopped = false;
  /** Empty while the player is subscribed at an edge. */
  private connectionStatus = "Connecting";
  private decodeErrors = { video: "", audio: "" };
  /** An audio decoder that keeps failing does so at every frame. */
  private readonly audioErrors = new ActivityTimer(MEDIA_TIMEOUT_MS);

  constructor(options: PanelOptions) {
    super("#websocket-panel", options.stream);
    try {
      this.player = this.createPlayer(options);
    } catch (error) {
      this.connectionStatus = `${describeError(error)}. Choose WebRTC instead.`;
    }
  }

  setMuted(isMuted: boolean): void {
    this.player?.setMuted(isMuted);
  }

  setPlayoutDelay(delayMs: number): void {
    if (this.player) {
      this.player.playoutDelayMs = delayMs;
    }
  }

  updateStatistics(intervalMs: number): void {
    const { totals } = this;
    this.totals = createTotals();
    this.setDuration("display-delay", totals.displayDelayMs / totals.pictureCount);
    this.setDuration("arrival-delay", totals.arrivalDelayMs / totals.frameCount);
    this.setRates(totals.pictureCount, totals.byteCount, intervalMs);
    this.setStatistic("gaps", String(this.gapCount));
    const boundSuffix = this.hasUnknownGap || this.flowState === "overdue" ? "+" : "";
    this.setStatistic("lost-frames", String(this.lostFrameCount) + boundSuffix);
    setText(
      ".warning",
      this.decodeErrors.video || (this.audioErrors.isActive ? this.decodeErrors.audio : ""),
      this.root,
    );
    this.chart.drawChart(this.player?.playoutDelayMs ?? 0);
  }

  override close(): void {
    this.player?.close();
    super.close();
  }

  protected describeInterruption(): string {
    if (this.connectionStatus) {
      return this.connectionStatus;
    }
    if (this.hasEnded) {
      return this.isStopped ? STOPPED_STATUS : ENDED_STATUS;
    }
    if (this.flowState === "overdue") {
      return "Frames are overdue";
    }
    if (this.videoArrival.isActive) {
      return this.isDecodable ? "Waiting for the video decoder" : "Waiting for a keyframe";
    }
    if (this.flowState === "flowing") {
      return AUDIO_ONLY_STATUS;
    }
    return this.hasReceivedFrame ? "The publisher is silent or disconnected" : WAITING_STATUS;
  }

  private createPlayer(options: PanelOptions): WebSocketPlayer {
    const canvas = getElement(".picture", HTMLCanvasElement, this.root);
    return new WebSocketPlayer(canvas, {
      ...options,
      usesFastStart: getQueryParameter("fast_start") !== "0",
      edgeUrls: getKnownEdges(),
      onFrame: (frame, isDecodable) => {
        this.isDecodable = isDecodable;
        this.recordFrame(frame);
      },
      onPicture: (ingestTimeMs) => {
        this.totals.pictureCount += 1;
        this.totals.displayDelayMs += performance.now() - ingestTimeMs;
        this.decodeErrors.video = "";
        if (!this.hasEnded) {
          this.recordPicture(canvas.width, canvas.height);
        }
      },
      onGap: ({ first, last }) => {
        this.lostFrameCount += last - first + 1;
        this.recordGap();
      },
      onUnknownGap: () => {
        this.hasUnknownGap = true;
        this.recordGap();
      },
      onFlowState: (state) => {
        this.flowState = state;
      },
      onStreamState: (state, isStopped) => {
        this.isStopped = isStopped;
        this.hasEnded = state === "ended";
        if (this.hasEnded) {
          this.hasReceivedFrame = false;
          this.decodeErrors = { video: "", audio: "" };
          this.presentation.expireActivity();
        }
      },
      onEdgeChange: (edgeUrl, transport) => {
        this.setStatistic("transport", transport === "websocket" ? "WebSocket" : "WebTransport");
        this.connectionStatus = "";
        this.hasEnded = false;
        this.setStatistic("edge", new URL(edgeUrl).host);
        this.showEdge(edgeUrl);
      },
      onError: (detail, isFinal) => {
        this.connectionStatus = isFinal ? detail : `Reconnecting: ${detail}`;
        this.setStatistic("edge", "–");
        this.showEdge();
      },
      onDecodeError: (detail, track) => {
        this.decodeErrors[track] = detail;
        if (track === "audio") {
          this.audioErrors.recordActivity();
        }
      },
    });
  }

  private recordGap(): void {
    this.gapCount += this.isInGap ? 0 : 1;
    this.isInGap = true;
    this.chart.addSample();
  }

  private recordFrame(frame: Frame): void {
    const delayMs = performance.now() - frame.ingestTimeMs;
    this.isInGap = false;
    this.totals.frameCount += 1;
    this.totals.byteCount += frame.payload.length;
    this.totals.arrivalDelayMs += delayMs;
    this.chart.addSample(delayMs);
    this.hasReceivedFrame = true;
    if (frame.track === "video") {
      this.videoArrival.recordActivity();
    }
  }
}
