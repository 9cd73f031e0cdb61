/** The minimum covers one to two windows, so it follows a publisher whose clock drifts. */
const WINDOW_MS = 2000;

export class WindowedMinimum {
  private previous = Infinity;
  private current = Infinity;
  private windowEndMs = -Infinity;

  addSample(value: number, timeMs: number): void {
    if (timeMs >= this.windowEndMs) {
      this.previous = this.current;
      this.current = Infinity;
      this.windowEndMs = timeMs + WINDOW_MS;
    }
    this.current = Math.min(this.current, value);
  }

  /** Returns negative infinity if there was no sample in the last window. */
  getMinimum(timeMs: number): number {
    return timeMs < this.windowEndMs + WINDOW_MS
      ? Math.min(this.previous, this.current)
      : -Infinity;
  }
}
