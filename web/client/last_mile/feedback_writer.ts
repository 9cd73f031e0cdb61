import { encodeFeedback } from "./packet_format";

/** The limits of src/last_mile/feedback_writer.cpp, which the sender's timers assume. */
const MAX_DELAY_MS = 25;
const LOSS_REPORT_DELAY_MS = 5;
const MAX_UNREPORTED_COUNT = 32;
const MAX_ENTRY_COUNT = 300;
const MIN_REPORT_COUNT = 3;
const MIN_REPORT_DURATION_MS = 100;

/** Records the arrival of each packet, and reports it in several consecutive feedbacks. */
export class FeedbackWriter {
  /** Infinite if every packet is reported. */
  dueTimeMs = Infinity;
  /** From `firstNumber` to the highest received; infinite for a missing packet. */
  private readonly arrivalTimesMs: number[] = [];
  private firstNumber = 0;
  /** With the lowest packet number that was new in each. */
  private reports: { timeMs: number; firstNumber: number }[] = [];
  private firstUnreportedNumber = 0;
  private unreportedCount = 0;

  recordPacket(truncatedNumber: number, nowMs: number): void {
    const distance = (truncatedNumber - this.endNumber) | 0;
    const number = this.endNumber + distance;
    this.discardEntriesBefore(number + 1 - MAX_ENTRY_COUNT);
    while (this.endNumber <= number) {
      this.arrivalTimesMs.push(Infinity);
    }
    if (this.arrivalTimesMs[number - this.firstNumber] === Infinity) {
      this.arrivalTimesMs[number - this.firstNumber] = nowMs;
      this.firstUnreportedNumber = Math.min(this.firstUnreportedNumber, number);
    }
    this.unreportedCount += 1;
    const delayMs = distance > 0 ? LOSS_REPORT_DELAY_MS : MAX_DELAY_MS;
    this.dueTimeMs = Math.min(
      this.dueTimeMs,
      this.unreportedCount >= MAX_UNREPORTED_COUNT ? nowMs : nowMs + delayMs,
    );
  }

  createFeedback(deliveredCount: number, nowMs: number): Uint8Array {
    this.reports = [
      ...this.reports,
      { timeMs: nowMs, firstNumber: this.firstUnreportedNumber },
    ].filter(
      ({ timeMs }, index, { length }) =>
        length - index <= MIN_REPORT_COUNT || nowMs - timeMs <= MIN_REPORT_DURATION_MS,
    );
    this.discardEntriesBefore(Math.min(...this.reports.map((report) => report.firstNumber)));
    this.firstUnreportedNumber = this.endNumber;
    this.unreportedCount = 0;
    this.dueTimeMs = Infinity;
    return encodeFeedback(nowMs, deliveredCount, this.firstNumber, this.arrivalTimesMs);
  }

  private get endNumber(): number {
    return this.firstNumber + this.arrivalTimesMs.length;
  }

  private discardEntriesBefore(number: number): void {
    if (number > this.firstNumber) {
      this.arrivalTimesMs.splice(0, number - this.firstNumber);
      this.firstNumber = number;
    }
  }
}
