import { FRAME_DEADLINE_MS } from "../client/viewer";

const HISTORY_MS = 20_000;
const COLORS = { onTime: "#38bdf8", late: "#fbbf24", gap: "#f87171", playout: "#94a3b8" };

/** Plots each frame's delay from ingest to arrival, and each gap, against the playout delay. */
export class DelayChart {
  /** A gap has no delay. */
  private samples: { timeMs: number; delayMs?: number }[] = [];

  constructor(private readonly canvas: HTMLCanvasElement) {}

  addSample(delayMs?: number): void {
    this.samples.push({ timeMs: performance.now(), delayMs });
  }

  drawChart(playoutDelayMs: number): void {
    const startTimeMs = performance.now() - HISTORY_MS;
    this.samples = this.samples.filter(({ timeMs }) => timeMs >= startTimeMs);
    const width = (this.canvas.width = this.canvas.clientWidth * devicePixelRatio);
    const height = (this.canvas.height = this.canvas.clientHeight * devicePixelRatio);
    const context = this.canvas.getContext("2d");
    if (!context) {
      return;
    }
    const toY = (delayMs: number) => (height - 2) * (1 - delayMs / FRAME_DEADLINE_MS);
    context.fillStyle = COLORS.playout;
    context.fillRect(0, toY(playoutDelayMs), width, 1);
    for (const { timeMs, delayMs } of this.samples) {
      const x = ((timeMs - startTimeMs) / HISTORY_MS) * width;
      if (delayMs === undefined) {
        context.fillStyle = COLORS.gap;
        context.fillRect(x, 0, 2, height);
      } else {
        context.fillStyle = delayMs > playoutDelayMs ? COLORS.late : COLORS.onTime;
        context.fillRect(x, toY(delayMs), 2, 2);
      }
    }
  }
}
