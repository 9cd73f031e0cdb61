import { ActivityTimer, MEDIA_TIMEOUT_MS } from "./activity_timer";
import { cloneTemplate, getElement, setText } from "./dom";
import { recordWorkingEdge } from "./known_edges";

export interface PanelOptions {
  stream: string;
  token?: string;
  playoutDelayMs: number;
}

/** A stream that has not started by then may be misspelled. */
export const HINT_DELAY_MS = 4000;

export const WAITING_STATUS = "Waiting for the stream";
export const ENDED_STATUS = "The broadcast has ended";
export const STOPPED_STATUS = "A moderator has stopped the broadcast";
export const AUDIO_ONLY_STATUS = "Audio only: no video is arriving";

export function formatWaitingHint(stream: string): string {
  return (
    `No broadcast of “${stream}” has reached this edge. Either it has not started, or its ` +
    "region is unreachable. Check its spelling, case and region prefix."
  );
}

/** One stream on the watch page. It is marked as live only while new pictures are presented. */
export abstract class StreamPanel {
  protected readonly root: HTMLElement;
  /** Each presented picture is an activity. */
  protected readonly presentation = new ActivityTimer(MEDIA_TIMEOUT_MS, () => {
    this.updateStatus();
  });

  private readonly startTimeMs = performance.now();

  constructor(
    templateSelector: string,
    private readonly stream: string,
  ) {
    this.root = cloneTemplate(templateSelector);
    setText(".stream-name", stream, this.root);
    getElement("#panels", HTMLElement).append(this.root);
    setText(".status", "Connecting", this.root);
  }

  abstract setMuted(isMuted: boolean): void;
  abstract setPlayoutDelay(delayMs: number): void;
  /** Shows the statistics of the `intervalMs` since the previous call. */
  abstract updateStatistics(intervalMs: number): void;

  close(): void {
    this.root.remove();
  }

  updateStatus(): void {
    const status = this.presentation.isActive ? "" : this.describeInterruption();
    const needsHint =
      status === WAITING_STATUS && performance.now() - this.startTimeMs > HINT_DELAY_MS;
    setText(".status", status, this.root);
    setText(".hint", needsHint ? formatWaitingHint(this.stream) : "", this.root);
    this.root.classList.toggle("playing", this.presentation.isActive);
  }

  /** Returns the reason why no picture is presented. */
  protected abstract describeInterruption(): string;

  /** A battle of portrait pictures stays side by side on a phone. */
  protected recordPicture(width: number, height: number): void {
    this.root.classList.toggle("portrait", height > width);
    this.presentation.recordActivity();
  }

  /** Without `edgeUrl`, the panel has no edge. */
  protected showEdge(edgeUrl?: string): void {
    if (edgeUrl) {
      recordWorkingEdge(edgeUrl, this.stream);
    }
    const host = edgeUrl && new URL(edgeUrl).host;
    setText(
      ".other-edge",
      host && host !== location.host ? `Moved to edge ${host}` : "",
      this.root,
    );
  }

  protected setStatistic(name: string, text: string): void {
    setText(`[data-statistic="${name}"]`, text, this.root);
  }

  protected setDuration(name: string, durationMs: number): void {
    this.setStatistic(name, Number.isFinite(durationMs) ? `${durationMs.toFixed(0)} ms` : "–");
  }

  protected setRates(pictureCount: number, byteCount: number, intervalMs: number): void {
    this.setStatistic("frame-rate", `${((pictureCount * 1000) / intervalMs).toFixed(0)} fps`);
    this.setStatistic("bitrate", `${((byteCount * 8) / intervalMs / 1000).toFixed(1)} Mbit/s`);
  }
}
