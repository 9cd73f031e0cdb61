/** Slightly longer than the frame interval of video at 1 fps. */
export const MEDIA_TIMEOUT_MS = 1200;

/** Tells whether an event has occurred in the last `timeoutMs`, so that a page's claims expire. */
export class ActivityTimer {
  private timer?: number;

  /** `onChange` is called whenever `isActive` changes. */
  constructor(
    private readonly timeoutMs: number,
    private readonly onChange?: () => void,
  ) {}

  get isActive(): boolean {
    return this.timer !== undefined;
  }

  recordActivity(): void {
    const wasActive = this.isActive;
    clearTimeout(this.timer);
    this.timer = setTimeout(() => {
      this.expireActivity();
    }, this.timeoutMs);
    if (!wasActive) {
      this.onChange?.();
    }
  }

  expireActivity(): void {
    if (this.isActive) {
      clearTimeout(this.timer);
      this.timer = undefined;
      this.onChange?.();
    }
  }
}
