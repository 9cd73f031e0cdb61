/** 500 ppm, the largest frequency correction that the Linux kernel applies to a clock. */
const MAX_DRIFT_RATIO = 0.0005;
/** Browsers round `performance.now()` to as much as 1 ms. */
const CLOCK_RESOLUTION_MS = 1;

/**
 * Bounds the offset of an edge's clock from `performance.now()`. A ping gives an upper bound and a
 * pong a lower one, whatever their queueing delay; each bound relaxes at the maximum drift rate.
 */
export class EdgeClock {
  private minOffsetMs = -Infinity;
  private maxOffsetMs = Infinity;
  private sampleTimeMs = 0;

  addSample(pingTimeMs: number, edgeTimeMs: number, pongTimeMs: number): void {
    const sampleMinMs = edgeTimeMs - pongTimeMs - CLOCK_RESOLUTION_MS;
    const sampleMaxMs = edgeTimeMs - pingTimeMs + CLOCK_RESOLUTION_MS;
    const driftMs = (pongTimeMs - this.sampleTimeMs) * MAX_DRIFT_RATIO;
    this.minOffsetMs = Math.max(this.minOffsetMs - driftMs, sampleMinMs);
    this.maxOffsetMs = Math.min(this.maxOffsetMs + driftMs, sampleMaxMs);
    this.sampleTimeMs = pongTimeMs;
    // Contradictory bounds mean that a clock stepped, as after system sleep.
    if (this.minOffsetMs > this.maxOffsetMs) {
      this.minOffsetMs = sampleMinMs;
      this.maxOffsetMs = sampleMaxMs;
    }
  }

  /** The error is at most half the round trip. */
  estimateLocalTime(edgeTimeMs: number): number {
    return edgeTimeMs - (this.minOffsetMs + this.maxOffsetMs) / 2;
  }

  /** The earliest local time that `edgeTimeMs` can denote; for deadlines. */
  getEarliestLocalTime(edgeTimeMs: number): number {
    return edgeTimeMs - this.maxOffsetMs;
  }

  /** Infinite before the first sample. */
  getRoundTripMs(): number {
    return this.maxOffsetMs - this.minOffsetMs;
  }
}
