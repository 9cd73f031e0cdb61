import type { Frame } from "../client/messages";
import { WebSocketPlayer } from "../player/websocket_player";
import { DelayChart } from "./delay_chart";
import { describeError, getElement, getQueryParameter, setText } from "./dom";
import { type PanelOptions, StreamPanel } from "./stream_panel";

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
  /** With either, `lostFrameCount` is only a lower bound. */
  private hasUnknownGap = false;
  private isOverdue = false;
  /** The stream's end can be announced before its last frames arrive. */
  private hasEnded = false;

  constructor(options: PanelOptions) {
    super("#websocket-panel", options.stream);
    try {
      this.player = this.createPlayer(options);
    } catch (error) {
      this.setStatus(`${describeError(error)}. Choose WebRTC instead.`);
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
    const boundSuffix = this.hasUnknownGap || this.isOverdue ? "+" : "";
    this.setStatistic("lost-frames", String(this.lostFrameCount) + boundSuffix);
    this.chart.drawChart(this.player?.playoutDelayMs ?? 0);
  }

  override close(): void {
    this.player?.close();
    super.close();
  }

  private createPlayer(options: PanelOptions): WebSocketPlayer {
    return new WebSocketPlayer(getElement(".picture", HTMLCanvasElement, this.root), {
      ...options,
      usesFastStart: getQueryParameter("fast_start") !== "0",
      edgeUrls: [location.origin],
      onFrame: (frame) => {
        this.recordFrame(frame);
      },
      onPicture: (ingestTimeMs) => {
        this.totals.pictureCount += 1;
        this.totals.displayDelayMs += performance.now() - ingestTimeMs;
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
        this.isOverdue = state === "overdue";
      },
      onStreamState: (state) => {
        this.hasEnded = state === "ended";
        if (this.hasEnded) {
          this.setStatus("The broadcast has ended");
        }
      },
      onEdgeChange: (edgeUrl) => {
        this.setStatistic("edge", new URL(edgeUrl).host);
        this.setStatus("Waiting for the stream");
      },
      onError: (detail, isFinal) => {
        this.setStatus(isFinal ? detail : `Reconnecting: ${detail}`);
      },
      onDecodeError: (detail) => {
        setText(".warning", detail, this.root);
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
    if (!this.hasEnded) {
      this.setStatus("");
    }
  }
}
