import { ActivityTimer, MEDIA_TIMEOUT_MS } from "./activity_timer";

const POLL_INTERVAL_MS = 200;

/** A WHIP broadcast is live while its video frames are sent and the edge's RTCP feedback arrives. */
export class BroadcastMonitor {
  private readonly sentVideo = new ActivityTimer(MEDIA_TIMEOUT_MS);
  private readonly edgeFeedback = new ActivityTimer(MEDIA_TIMEOUT_MS);
  private sentFrameCount = 0;
  private receivedPacketCount = 0;
  private isClosed = false;

  /** `onStatus` gets the reason why the broadcast is not live, or an empty text if it is. */
  constructor(
    private readonly peerConnection: RTCPeerConnection,
    private readonly onStatus: (text: string) => void,
  ) {
    void this.pollStatistics();
  }

  /** No call of `onStatus` follows. */
  close(): void {
    this.isClosed = true;
  }

  private async pollStatistics(): Promise<void> {
    const reports = await this.peerConnection.getStats();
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

  private describeInterruption(): string {
    if (["new", "connecting"].includes(this.peerConnection.connectionState)) {
      return "Connecting";
    }
    if (!this.edgeFeedback.isActive) {
      return "Not live: the edge confirms no media";
    }
    return this.sentVideo.isActive ? "" : "Not live: no video is being sent";
  }
}
