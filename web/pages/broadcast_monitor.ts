import type { WebRtcSession } from "../client/webrtc_session";
import { ActivityTimer, MEDIA_TIMEOUT_MS } from "./activity_timer";

const POLL_INTERVAL_MS = 200;
const NOTICE_POLL_INTERVAL_MS = 500;

/**
 * A WHIP broadcast is live while its video frames are sent, the edge's RTCP feedback arrives, and
 * the edge has no notice. A cut-off edge keeps sending feedback for the media that it holds.
 */
export class BroadcastMonitor {
  private readonly sentVideo = new ActivityTimer(MEDIA_TIMEOUT_MS);
  private readonly edgeFeedback = new ActivityTimer(MEDIA_TIMEOUT_MS);
  private sentFrameCount = 0;
  private receivedPacketCount = 0;
  private notice = "";
  private isClosed = false;

  /** `onStatus` gets the reason why the broadcast is not live, or an empty text if it is. */
  constructor(
    private readonly session: WebRtcSession,
    private readonly onStatus: (text: string) => void,
  ) {
    void this.pollStatistics();
    void this.pollNotice();
  }

  /** No call of `onStatus` follows. */
  close(): void {
    this.isClosed = true;
  }

  private async pollStatistics(): Promise<void> {
    const reports = await this.session.peerConnection.getStats();
    if (this.isClosed) {
      return;
    }
    reports.forEach((report: RTCOutboundRtpStreamStats & Partial<RTCIceCandidatePairStats>) => {
      const { type, kind, framesSent = 0, packetsReceived = 0 } = report;
      if (type === "outbound-rtp" && kind === "video" && framesSent > this.sentFrameCount) {
        this.sentFrameCount = framesSent;
        this.sentVideo.recordActivity();
      } else if (type === "transport" && packetsReceived > this.receivedPacketCount) {
        this.receivedPacketCount = packetsReceived;
        this.edgeFeedback.recordActivity();
      }
    });
    this.onStatus(this.describeInterruption());
    setTimeout(() => void this.pollStatistics(), POLL_INTERVAL_MS);
  }

  private async pollNotice(): Promise<void> {
    if (!this.isClosed) {
      this.notice = (await this.session.fetchNotice()).trim();
      setTimeout(() => void this.pollNotice(), NOTICE_POLL_INTERVAL_MS);
    }
  }

  private describeInterruption(): string {
    if (["new", "connecting"].includes(this.session.peerConnection.connectionState)) {
      return "Connecting";
    }
    if (!this.edgeFeedback.isActive) {
      return "Not live: the edge confirms no media";
    }
    if (this.notice) {
      return `Not live: ${this.notice}`;
    }
    return this.sentVideo.isActive ? "" : "Not live: no video is being sent";
  }
}
