import type { Client } from "../client/client";
import { WebSocketPlayer } from "../player/websocket_player";
import { cloneTemplate, getElement, setText } from "./dom";

const FLOW_TEXTS = { idle: "The publisher is silent or absent", overdue: "Frames are overdue" };

/** One stream of the feed page. It prefetches until `play`. */
export class FeedSlide {
  readonly element = cloneTemplate("#slide");
  private readonly player: WebSocketPlayer;
  private playTimeMs = 0;
  /** From `play` to the first picture. */
  private joinTimeMs?: number;
  private hasEnded = false;

  constructor(
    client: Client,
    readonly index: number,
    stream: string,
    token: string | undefined,
  ) {
    setText("h2", stream, this.element);
    this.setStatus("Waiting for the stream");
    this.player = new WebSocketPlayer(getElement("canvas", HTMLCanvasElement, this.element), {
      client,
      stream,
      token,
      prefetch: "frames",
      onPicture: () => {
        this.joinTimeMs ??= performance.now() - this.playTimeMs;
        this.setStatus(`LIVE · first picture after ${this.joinTimeMs.toFixed(0)} ms`);
      },
      onFlowState: (state) => {
        if (state !== "flowing") {
          this.setStatus(FLOW_TEXTS[state]);
        }
      },
      onStreamState: (state) => {
        this.hasEnded = false;
        if (state === "ended") {
          this.setStatus("The broadcast has ended");
          this.hasEnded = true;
        }
      },
      onError: this.setStatus.bind(this),
      onDecodeError: this.setStatus.bind(this),
    });
  }

  /** `position` is -1 above the viewport, 0 inside it and 1 below it. */
  setPosition(position: number): void {
    this.element.style.setProperty("--position", String(position));
    this.element.classList.toggle("current", position === 0);
  }

  play(): void {
    this.playTimeMs = performance.now();
    this.player.play();
  }

  setMuted(isMuted: boolean): void {
    this.player.setMuted(isMuted);
  }

  /** The element keeps its last picture. */
  close(): void {
    this.player.close();
  }

  private setStatus(text: string): void {
    if (!this.hasEnded) {
      setText("[role=status]", text, this.element);
    }
  }
}
