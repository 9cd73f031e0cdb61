import { EdgeList } from "../client/edge_list";
import { type WebRtcSession, playWhep, watchForFailure } from "../client/webrtc_session";
import { ActivityTimer, MEDIA_TIMEOUT_MS } from "./activity_timer";
import { describeError, getElement, setText } from "./dom";
import { getKnownEdges } from "./known_edges";
import {
  AUDIO_ONLY_STATUS,
  ENDED_STATUS,
  STOPPED_STATUS,
  WAITING_STATUS,
  type PanelOptions,
  StreamPanel,
} from "./stream_panel";

/** While no picture is presented, the edge is asked for the reason this often. */
const CHECK_INTERVAL_MS = 1000;
/** The notice of src/protocols/webrtc/whep_session.cpp. */
const ENDED_NOTICE = "the broadcast has ended";
const STOPPED_NOTICE = "a moderator has stopped the broadcast";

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
  private readonly edges: EdgeList;
  private edgeUrl = "";
  private grant?: string;
  private hasEnded = false;
  /** Holds across sessions until the next picture, because a stop closes the session. */
  private isStopped = false;

  constructor(private readonly options: PanelOptions) {
    super("#whep-panel", options.stream);
    this.edges = new EdgeList(getKnownEdges(), options.stream);
    this.observePictures();
    this.scheduleSession();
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
    this.session = undefined;
    super.close();
  }

  protected describeInterruption(): string {
    if (this.isStopped) {
      return STOPPED_STATUS;
    }
    if (!this.session) {
      return this.connectionStatus;
    }
    if (this.session.peerConnection.connectionState === "disconnected") {
      return "The edge does not answer";
    }
    if (!this.isConnected()) {
      return "Connecting to the edge over UDP";
    }
    if (this.hasEnded) {
      return ENDED_STATUS;
    }
    if (this.videoArrival.isActive && this.previousReport.framesDecoded && this.video.paused) {
      return "Playback is paused";
    }
    if (this.audioArrival.isActive && !this.videoArrival.isActive) {
      return AUDIO_ONLY_STATUS;
    }
    return this.previousReport.bytesReceived ? "Waiting for video" : WAITING_STATUS;
  }

  private isConnected(): boolean {
    const peerConnection = this.session?.peerConnection;
    return (
      peerConnection?.connectionState === "connected" &&
      peerConnection.getReceivers()[0]?.transport?.state === "connected"
    );
  }

  private observePictures(): void {
    this.video.requestVideoFrameCallback(() => {
      // Closing a peer connection presents a black picture.
      if (this.isConnected() && !this.video.paused) {
        this.isStopped = false;
        this.recordPicture(this.video.videoWidth, this.video.videoHeight);
      }
      this.observePictures();
    });
  }

  private scheduleSession(): void {
    const { edgeUrl, delayMs } = this.edges.selectEdge(performance.now());
    this.edgeUrl = edgeUrl;
    this.retryTimer = setTimeout(() => void this.openSession(), delayMs);
  }

  /** WebRTC itself takes half a minute to give up a dead edge. */
  private async superviseSession(session: WebRtcSession): Promise<void> {
    await this.edges.discoverEdges(this.edgeUrl);
    for (;;) {
      await new Promise((resolve) => setTimeout(resolve, CHECK_INTERVAL_MS));
      if (session !== this.session) {
        return;
      }
      if (!this.presentation.isActive) {
        void this.showNotice(session);
        const [hasEdgeList, isSessionLost] = await Promise.all([
          this.edges.discoverEdges(this.edgeUrl),
          session.detectLostSession(),
        ]);
        if (session === this.session && isSessionLost) {
          this.retrySession("Reconnecting: the edge has lost the session");
        } else if (session === this.session && !hasEdgeList) {
          this.leaveFailedEdge();
        }
      }
    }
  }

  /** An isolated edge still serves its local streams, so it is left only for another one. */
  private leaveFailedEdge(): void {
    this.edges.recordFailure(this.edgeUrl, performance.now());
    if (this.edges.selectEdge(performance.now()).delayMs === 0) {
      this.retrySession("Reconnecting: the edge has failed");
    }
  }

  private async showNotice(session: WebRtcSession): Promise<void> {
    const notice = await session.fetchNotice();
    if (session === this.session) {
      const isStopped = notice.trim() === STOPPED_NOTICE;
      this.hasEnded = isStopped || notice.trim() === ENDED_NOTICE;
      this.isStopped = this.hasEnded ? isStopped : this.isStopped && notice === "";
      setText(".warning", this.hasEnded ? "" : notice, this.root);
    }
  }

  private async openSession(): Promise<void> {
    try {
      const { edgeUrl, grant } = this;
      const session = await playWhep(this.video, { ...this.options, edgeUrl, grant });
      if (!this.root.isConnected) {
        session.close();
        return;
      }
      this.session = session;
      this.showEdge(this.edgeUrl);
      void this.superviseSession(session);
      this.hasEnded = false;
      this.previousReport = {};
      this.isDecoding = false;
      this.audioByteCount = 0;
      watchForFailure(session, () => {
        void session.fetchNotice().then((notice) => {
          if (session !== this.session) {
            return;
          }
          if (notice.trim() === STOPPED_NOTICE) {
            // The edge is healthy, and may get the name's next broadcast.
            this.isStopped = true;
            this.closeSession(STOPPED_STATUS);
            void this.openSession();
          } else {
            this.retrySession(notice || "Reconnecting: the connection to the edge failed");
          }
        });
      });
    } catch (error) {
      const isNetworkError = error instanceof TypeError;
      this.retrySession(
        isNetworkError ? "Reconnecting: the edge is unreachable" : describeError(error),
      );
    }
  }

  private closeSession(status: string): void {
    clearTimeout(this.retryTimer);
    this.connectionStatus = status;
    this.setRates(0, 0, 1);
    this.setDuration("jitter-buffer", NaN);
    setText(".warning", "", this.root);
    this.grant = this.session?.getGrant() ?? this.grant;
    this.session?.close();
    this.session = undefined;
    this.showEdge();
    this.presentation.expireActivity();
  }

  private retrySession(status: string): void {
    // The player's own failure replaces the reason for the broadcast's end.
    this.isStopped = false;
    this.closeSession(status);
    this.edges.recordFailure(this.edgeUrl, performance.now());
    if (this.root.isConnected) {
      this.scheduleSession();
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
      void this.showNotice(this.session);
    }
  }
}
