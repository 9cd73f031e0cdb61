import type { Client } from "../client/client";
import { WebSocketPlayer } from "../player/websocket_player";
import { ActivityTimer, MEDIA_TIMEOUT_MS } from "./activity_timer";
import { cloneTemplate, getElement, setText } from "./dom";
import {
  ENDED_STATUS,
  HINT_DELAY_MS,
  STOPPED_STATUS,
  WAITING_STATUS,
  formatWaitingHint,
} from "./stream_panel";

const FLOW_TEXTS = {
  flowing: "Waiting for video",
  idle: "The publisher is silent or absent",
  overdue: "Frames are overdue",
};

/** One stream of the feed page. It prefetches until `play`. */
export class FeedSlide {
  readonly element = cloneTemplate("#slide");
  private readonly player: WebSocketPlayer;
  private isHintDue = false;
  /** False until the edge names a broadcast of the stream. */
  private isStreamKnown = false;
  private hasEnded = false;
  /** The latest reason for a lack of pictures. Buffered pictures can follow its report. */
  private interruption = WAITING_STATUS;
  private readonly presentation = new ActivityTimer(MEDIA_TIMEOUT_MS, () => {
    this.updateStatus();
  });

  constructor(
    client: Client,
    readonly index: number,
    private readonly stream: string,
    token: string | undefined,
  ) {
    setText("h2", stream, this.element);
    this.updateStatus();
    this.player = new WebSocketPlayer(getElement("canvas", HTMLCanvasElement, this.element), {
      client,
      stream,
      token,
      prefetch: "frames",
      onPicture: () => {
        this.isStreamKnown = true;
        if (!this.hasEnded) {
          this.presentation.recordActivity();
        }
      },
      onFlowState: (state) => {
        this.setInterruption(FLOW_TEXTS[state]);
      },
      onStreamState: (state, isStopped) => {
        this.hasEnded = false;
        this.isStreamKnown ||= state !== "unknown";
        if (state === "ended") {
          this.reportFailure(isStopped ? STOPPED_STATUS : ENDED_STATUS);
          this.hasEnded = true;
        }
        this.updateStatus();
      },
      onError: this.reportFailure.bind(this),
      onDecodeError: this.reportFailure.bind(this),
    });
  }

  /** `position` is -1 above the viewport, 0 inside it and 1 below it. */
  setPosition(position: number): void {
    this.element.style.setProperty("--position", String(position));
    this.element.classList.toggle("current", position === 0);
  }

  play(): void {
    setTimeout(() => {
      this.isHintDue = true;
      this.updateStatus();
    }, HINT_DELAY_MS);
    this.player.play();
  }

  setMuted(isMuted: boolean): void {
    this.player.setMuted(isMuted);
  }

  /** The element keeps its last picture. */
  close(): void {
    this.player.close();
  }

  private reportFailure(text: string): void {
    this.setInterruption(text);
    this.presentation.expireActivity();
  }

  private setInterruption(text: string): void {
    if (!this.hasEnded) {
      this.interruption = text;
      this.updateStatus();
    }
  }

  private updateStatus(): void {
    const text = this.presentation.isActive ? "LIVE" : this.interruption;
    const isWaiting = text === WAITING_STATUS || text === FLOW_TEXTS.idle;
    const needsHint = isWaiting && this.isHintDue && !this.isStreamKnown;
    setText("[role=status]", text, this.element);
    setText(".hint", needsHint ? formatWaitingHint(this.stream) : "", this.element);
  }
}
