import { cloneTemplate, getElement, setText } from "./dom";

export interface PanelOptions {
  stream: string;
  token?: string;
  playoutDelayMs: number;
}

/** One stream on the watch page: its picture, status and statistics. */
export abstract class StreamPanel {
  protected readonly root: HTMLElement;

  constructor(templateSelector: string, stream: string) {
    this.root = cloneTemplate(templateSelector);
    setText(".stream-name", stream, this.root);
    getElement("#panels", HTMLElement).append(this.root);
    this.setStatus("Connecting");
  }

  abstract setMuted(isMuted: boolean): void;
  abstract setPlayoutDelay(delayMs: number): void;
  /** Shows the statistics of the `intervalMs` since the previous call. */
  abstract updateStatistics(intervalMs: number): void;

  close(): void {
    this.root.remove();
  }

  /** An empty `text` means that the stream is playing. */
  protected setStatus(text: string): void {
    setText(".status", text, this.root);
    this.root.classList.toggle("playing", text === "");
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
