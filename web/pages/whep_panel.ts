import { type WebRtcSession, playWhep, watchForFailure } from "../client/webrtc_session";
import { ActivityTimer, MEDIA_TIMEOUT_MS } from "./activity_timer";
import { describeError, getElement, setText } from "./dom";
import { AUDIO_ONLY_STATUS, type PanelOptions, StreamPanel } from "./stream_panel";

const RETRY_DELAY_MS = 2000;

export class WhepPanel extends StreamPanel {
  private readonly video = getElement(".picture", HTMLVideoElement, this.root);
  private session?: WebRtcSession;
  private previousReport: Partial<RTCInboundRtpStreamStats> = {};
  private audioByteCount = 0;
  private readonly videoArrival = new ActivityTimer(MEDIA_TIMEOUT_MS);
  private readonly audioArrival = new ActivityTimer(MEDIA_TIMEOUT_MS);
  private isDecoding = false;
  /** Shown while there is no `session`. */
  private connectionStatus = "Connecting";
  private retryTimer?: number;

  constructor(private readonly options: PanelOptions) {
    super("#whep-panel", options.stream);
    this.observePictures();
    void this.openSession();
  }

  setMuted(isMuted: boolean): void {
    this.video.muted = isMuted;
  }

  /** The browser's jitter buffer sets the delay. */
  setPlayoutDelay(): void {
    return;
  }

  updateStatistics(intervalMs: number): void {
    void this.session?.peerConnection.getStats().then((reports) => {
      reports.forEach((report: RTCInboundRtpStreamStats) => {
        if (report.type === "inbound-rtp" && report.kind === "video") {
          this.showReport(report, intervalMs);
        } else if (report.type === "inbound-rtp" && report.bytesReceived) {
          if (report.bytesReceived > this.audioByteCount) {
            this.audioArrival.recordActivity();
          }
          this.audioByteCount = report.bytesReceived;
        }
      });
    });
  }

  override close(): void {
    clearTimeout(this.retryTimer);
    this.session?.close();
    super.close();
  }

  protected describeInterruption(): string {
    if (!this.session) {
      return this.connectionStatus;
    }
    if (this.session.peerConnection.connectionState === "disconnected") {
      return "The edge does not answer";
    }
    if (this.videoArrival.isActive && this.previousReport.framesDecoded && this.video.paused) {
      return "Playback is paused";
    }
    if (this.audioArrival.isActive && !this.videoArrival.isActive) {
      return AUDIO_ONLY_STATUS;
    }
    return this.previousReport.bytesReceived ? "Waiting for video" : "Waiting for the stream";
  }

  private observePictures(): void {
    this.video.requestVideoFrameCallback(() => {
      this.presentation.recordActivity();
      this.observePictures();
    });
  }

  private async openSession(): Promise<void> {
    try {
      const session = await playWhep(this.video, { ...this.options, edgeUrl: location.origin });
      if (!this.root.isConnected) {
        session.close();
        return;
      }
      this.session = session;
      this.previousReport = {};
      this.isDecoding = false;
      this.audioByteCount = 0;
      watchForFailure(session, () => {
        void session.fetchNotice().then((notice) => {
          this.retrySession(notice || "Reconnecting: the connection to the edge failed");
        });
      });
    } catch (error) {
      this.retrySession(describeError(error));
    }
  }

  private retrySession(status: string): void {
    clearTimeout(this.retryTimer);
    this.connectionStatus = status;
    this.setRates(0, 0, 1);
    this.setDuration("jitter-buffer", NaN);
    setText(".warning", "", this.root);
    this.session?.close();
    this.session = undefined;
    if (this.root.isConnected) {
      this.retryTimer = setTimeout(() => void this.openSession(), RETRY_DELAY_MS);
    }
  }

  private showReport(report: RTCInboundRtpStreamStats, intervalMs: number): void {
    const previous = this.previousReport;
    this.previousReport = report;
    const getIncrease = (
      key: "framesDecoded" | "bytesReceived" | "jitterBufferDelay" | "jitterBufferEmittedCount",
    ) => (report[key] ?? 0) - (previous[key] ?? 0);
    this.setRates(getIncrease("framesDecoded"), getIncrease("bytesReceived"), intervalMs);
    this.setDuration(
      "jitter-buffer",
      (1000 * getIncrease("jitterBufferDelay")) / getIncrease("jitterBufferEmittedCount"),
    );
    this.setStatistic("freezes", String(report.freezeCount ?? 0));
    this.setStatistic("lost-packets", String(report.packetsLost ?? 0));
    if (getIncrease("bytesReceived") > 0) {
      this.videoArrival.recordActivity();
    }
    const isDecoding = getIncrease("framesDecoded") > 0;
    if (this.session && isDecoding !== this.isDecoding) {
      this.isDecoding = isDecoding;
      void this.session.fetchNotice().then((notice) => {
        setText(".warning", notice, this.root);
      });
    }
  }
}
