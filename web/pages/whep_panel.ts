import { type WebRtcSession, playWhep, watchForFailure } from "../client/webrtc_session";
import { describeError, getElement, setText } from "./dom";
import { type PanelOptions, StreamPanel } from "./stream_panel";

const RETRY_DELAY_MS = 2000;

export class WhepPanel extends StreamPanel {
  private readonly video = getElement(".picture", HTMLVideoElement, this.root);
  private session?: WebRtcSession;
  private previousReport: Partial<RTCInboundRtpStreamStats> = {};
  private isDecoding = false;
  private retryTimer?: number;

  constructor(private readonly options: PanelOptions) {
    super("#whep-panel", options.stream);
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
        }
      });
    });
  }

  override close(): void {
    clearTimeout(this.retryTimer);
    this.session?.close();
    super.close();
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
      this.setStatus("Waiting for the stream");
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
    this.setStatus(status);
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
    const isDecoding = getIncrease("framesDecoded") > 0;
    if (this.session && isDecoding !== this.isDecoding) {
      this.isDecoding = isDecoding;
      this.setStatus(isDecoding ? "" : "Waiting for video");
      void this.session.fetchNotice().then((notice) => {
        setText(".warning", notice, this.root);
      });
    }
  }
}
