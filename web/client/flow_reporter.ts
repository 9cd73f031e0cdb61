import type { FlowState } from "./messages";

/** The rest of the deadline when an `idle` edge proves to have failed. */
const FAILOVER_ALLOWANCE_MS = 250;

/**
 * Reports each change of a stream's `FlowState`. It keeps the deadline itself, because an edge that
 * is stalled, congested or lost reports nothing. Times are those of `performance.now()`.
 */
export class FlowReporter {
  private state: FlowState = "idle";
  private isEdgeIdle = false;
  /** A frame does not move the timer, which is renewed when it expires. */
  private timer?: number;

  /** Nothing is overdue before `deadlineMs`. */
  constructor(
    private deadlineMs: number,
    private readonly onChange?: (state: FlowState) => void,
  ) {}

  /** A frame is delivered; without another, the stream is overdue at `deadlineMs`. */
  recordDelivery(deadlineMs: number): void {
    this.deadlineMs = deadlineMs;
    if (this.state !== "flowing") {
      this.startTimer();
      this.setState("flowing");
    }
  }

  recordEdgeState(state: FlowState): void {
    this.isEdgeIdle = state === "idle";
    this.setState(state);
  }

  /** The edge has sent or withheld a frame, which ends the `idle` state even if it is late. */
  recordEdgeFrame(): void {
    if (this.isEdgeIdle || this.state === "idle") {
      this.isEdgeIdle = false;
      this.startTimer();
    }
  }

  recordEdgeFailure(): void {
    if (this.isEdgeIdle) {
      this.isEdgeIdle = false;
      this.deadlineMs = Math.max(this.deadlineMs, performance.now() + FAILOVER_ALLOWANCE_MS);
    }
    this.startTimer();
  }

  setDeadline(deadlineMs: number): void {
    this.deadlineMs = deadlineMs;
  }

  stopTimer(): void {
    clearTimeout(this.timer);
  }

  private startTimer(): void {
    this.stopTimer();
    this.timer = setTimeout(() => {
      if (performance.now() < this.deadlineMs) {
        this.startTimer();
      } else {
        this.setState(this.isEdgeIdle ? "idle" : "overdue");
      }
    }, this.deadlineMs - performance.now());
  }

  private setState(state: FlowState): void {
    if (this.state !== state) {
      this.state = state;
      this.onChange?.(state);
    }
  }
}
