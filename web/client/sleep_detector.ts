/** Exceeds the coarsest rounding that a browser applies to its clocks, 100 ms. */
const MIN_SLEEP_MS = 250;

/**
 * Detects system sleep, during which `performance.now()` can stop while the wall clock continues. A
 * forward step of the wall clock is indistinguishable from it.
 */
export class SleepDetector {
  private wallClockOffsetMs = Date.now() - performance.now();

  /** Returns true if the system has slept since the previous call. */
  detectSleep(): boolean {
    const previousOffsetMs = this.wallClockOffsetMs;
    this.wallClockOffsetMs = Date.now() - performance.now();
    return this.wallClockOffsetMs - previousOffsetMs > MIN_SLEEP_MS;
  }
}
