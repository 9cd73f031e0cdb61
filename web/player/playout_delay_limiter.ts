import { type Epoch, type Frame, compareEpochs } from "../client/messages";
import { FRAME_DEADLINE_MS } from "../client/viewer";
import { WindowedMinimum } from "./windowed_minimum";

/** Leaves two display refreshes between a picture's due time and its deadline. */
const MAX_DUE_AGE_MS = FRAME_DEADLINE_MS - 30;
/** Audio needs this much between its arrival and its due time. */
const MIN_BUFFER_MS = 50;
/** Waits are rounded to this, which bounds their number. */
const WAIT_RESOLUTION_MS = 10;

/**
 * A picture that B-frames refer to is ingested before them and presented after them, and that wait
 * counts against its deadline. This shortens the playout delay by the longest wait that the path's
 * delay leaves room for. A picture with a longer wait is decoded, but not drawn.
 */
export class PlayoutDelayLimiter {
  private epoch?: Epoch;
  /** How long the session's pictures wait beyond the playout delay. */
  private waitsMs = new Set<number>();
  private readonly arrivalDelays = new WindowedMinimum();
  private minDelayMs = 0;

  /** `mappedTimeMs` is the result of `PlayoutClock.mapFrame`. */
  addFrame(frame: Frame, mappedTimeMs: number, nowMs: number): void {
    if (!this.epoch || compareEpochs(frame.epoch, this.epoch) !== 0) {
      this.epoch = frame.epoch;
      this.waitsMs = new Set();
    }
    this.arrivalDelays.addSample(nowMs - frame.ingestTimeMs, nowMs);
    this.minDelayMs = this.arrivalDelays.getMinimum(nowMs) + MIN_BUFFER_MS;
    const waitMs = frame.compositionOffsetMs + Math.max(mappedTimeMs - frame.ingestTimeMs, 0);
    if (frame.track === "video" && waitMs >= 0 && waitMs < MAX_DUE_AGE_MS) {
      this.waitsMs.add(Math.round(waitMs / WAIT_RESOLUTION_MS) * WAIT_RESOLUTION_MS);
    }
  }

  limitDelay(requestedDelayMs: number): number {
    const delaysMs = [...this.waitsMs].map((waitMs) => MAX_DUE_AGE_MS - waitMs);
    return Math.min(requestedDelayMs, ...delaysMs.filter((delayMs) => delayMs >= this.minDelayMs));
  }
}
