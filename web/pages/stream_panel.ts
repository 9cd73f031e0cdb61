import { ActivityTimer, MEDIA_TIMEOUT_MS } from "./activity_timer";
import { cloneTemplate, getElement, setText } from "./dom";

export interface PanelOptions {
  stream: string;
  token?: string;
  playoutDelayMs: number;
}

export const AUDIO_ONLY_STATUS = "Audio only: no video is arriving";

/** One stream on the watch page. It is marked as live only while new pictures are presented. */
export abstract class StreamPanel {
  protected readonly root: HTMLElement;
  /** Each presented picture is an activity. */
  protected readonly presentation = new ActivityTimer(MEDIA_TIMEOUT_MS, () => {
    this.updateStatus();
  });

  constructor(templateSelector: string, stream: string) {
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
    setText(".status", this.presentation.isActive ? "" : this.describeInterruption(), this.root);
    this.root.classList.toggle("playing", this.presentation.isActive);
  }

  /** Returns the reason why no picture is presented. */
  protected abstract describeInterruption(): string;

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
